package player

import "time"

const (
	// freeRaceCount connections may race an open one without delay. Each further one waits a second longer.
	freeRaceCount = 3
	maxRaceCount  = 5
	// Each new part refills the budget by a share of a connection: one per minute, or one per two parts once
	// minTimelyPartCount consecutive parts have been timely.
	slowRefill         = 1.0 / 300
	fastRefill         = 1.0 / 2
	minTimelyPartCount = 10
)

// retryBudget limits the connections that reach a server while the active one is still open. An overloaded edge is
// intermittently silent for all of its viewers, and their handshakes would keep it overloaded.
type retryBudget struct {
	spentCount      float64
	timelyPartCount int
}

func (b *retryBudget) spend() { b.spentCount = min(b.spentCount+1, maxRaceCount) }

// recordFailure follows a refusal, a silence or a slow answer of the active edge.
func (b *retryBudget) recordFailure() { b.timelyPartCount = 0 }

func (b *retryBudget) recordPart() {
	refill := slowRefill
	if b.timelyPartCount++; b.timelyPartCount > minTimelyPartCount {
		refill = fastRefill
	}
	b.spentCount = max(0, b.spentCount-refill)
}

func (b *retryBudget) isFull() bool { return b.spentCount == 0 }

// delay returns the time by which the next race is postponed.
func (b *retryBudget) delay() time.Duration {
	return convertSeconds(max(0, b.spentCount+1-freeRaceCount))
}
