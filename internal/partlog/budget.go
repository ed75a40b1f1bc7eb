package partlog

import "time"

// priority ranks a change of a channel's members. Its value is the number of tokens that the bucket must hold for it.
type priority float64

const (
	// priorityUrgent is that of a channel which cannot commit or be watched, and of a drain.
	priorityUrgent priority = 1
	// priorityRepair is that of a failed member. Until it is removed, the loss of the writer would end the timeline.
	priorityRepair priority = 100
	// priorityOptional is that of third stores and of balance. It needs a full bucket.
	priorityOptional priority = 160

	tokensPerSecond = 10
	// massFailureTokenCount is what remains when a zone leaves. Repairs resume 4 s later, and the rest after 10 s.
	massFailureTokenCount = 60
	// An optional change stops its channel for a write to etcd. For slowSwapPeriod after a slow write, such changes are
	// slowSwapFactor times rarer, and at least slowSwapPeriod apart. They never cease, because between regions every write is slow.
	slowSwapPeriod, slowSwapFactor = 2 * time.Second, 4
	// clusterChangesPerSecond is the rate of optional changes by all origins together.
	clusterChangesPerSecond = 50
	// maxRepairCost keeps a writer's rate of repairs at 2.5 a second or more, whatever the cluster's size.
	maxRepairCost = 4
)

// changeBudget is the token bucket that pays for every change that a node's writers start. A change of a higher
// priority may use tokens that a lower one may not, and so postpones it.
type changeBudget struct {
	// fullAt is the time at which the bucket is full.
	fullAt time.Duration
	// slowUntil is slowSwapPeriod after the last slow write. Before it, the next optional change waits for slowChangeAt.
	slowUntil, slowChangeAt time.Duration
}

func calculateRefillTime(tokenCount float64) time.Duration {
	return time.Duration(tokenCount / tokensPerSecond * float64(time.Second))
}

func (b *changeBudget) allows(level priority, now time.Duration) bool {
	if level == priorityOptional && now < min(b.slowUntil, b.slowChangeAt) {
		return false
	}
	return b.fullAt-now <= calculateRefillTime(float64(priorityOptional-level))
}

// calculateOptionalRate returns one origin's share of clusterChangesPerSecond.
func calculateOptionalRate(originCount int) float64 {
	return min(tokensPerSecond, clusterChangesPerSecond/float64(originCount))
}

// spend pays for one change in a cluster of originCount origins.
func (b *changeBudget) spend(level priority, originCount int, now time.Duration) {
	cost := tokensPerSecond / calculateOptionalRate(originCount)
	switch level {
	case priorityUrgent:
		cost = 1
	case priorityRepair:
		cost = min(cost, maxRepairCost)
	case priorityOptional:
		cost = min(cost, float64(priorityOptional-priorityRepair))
		b.slowChangeAt = now + max(slowSwapPeriod, slowSwapFactor*calculateRefillTime(cost))
	}
	b.fullAt = max(b.fullAt, now) + calculateRefillTime(cost)
}

// limitTokens leaves at most tokenCount tokens.
func (b *changeBudget) limitTokens(tokenCount float64, now time.Duration) {
	b.fullAt = max(b.fullAt, now+calculateRefillTime(float64(priorityOptional)-tokenCount))
}
