package fanout

import (
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog"
)

// A writer that lacks CPU time says so in its results. Its children then keep their parents, and send fewer barriers the later
// those are answered, so that its queue shrinks. See journal/overload-order.md.

const (
	// queueDelayFactor is the number of queues in which a barrier waits.
	queueDelayFactor = 10
	// overloadedDelay is the queue delay with which barriers expire. A writer that works also reports a shorter one if its host stalls it.
	overloadedDelay = 4 * partlog.SaturatedDelay
	// suspendedBarrierInterval is the least interval of a suspended channel, whose next record ends it.
	suspendedBarrierInterval = 10 * barrierInterval
	// suspendedRoundTripCount of its round trips separate a suspended channel's barriers, if that is longer.
	suspendedRoundTripCount = 4
	// While the writer answers too late, a channel adds one barrier per lateBarrierInterval to an unanswered one, and one more for each
	// viewersPerLateBarrier.
	lateBarrierInterval, viewersPerLateBarrier = 4 * barrierInterval, 4
	// maxQueuedDuration is the longest time for which a child expects a barrier to wait in an origin's queues.
	maxQueuedDuration = 8 * time.Second
)

// isOverloaded reports that the channel cannot play whatever its path, so that less work matters more than a quick change of parent.
func isOverloaded(confirmation partlog.Confirmation) bool {
	return confirmation.IsSuspended || confirmation.QueueDelay >= overloadedDelay
}

// calculateAllowance returns the time by which an origin's results may be late, after one with queueDelay has taken roundTrip.
func calculateAllowance(queueDelay, roundTrip time.Duration) time.Duration {
	allowance := min(queueDelayFactor*queueDelay, linkOptions.SilenceTimeout)
	if queueDelay >= partlog.SaturatedDelay { // Its measurement misses the queues in the kernel.
		allowance = max(allowance, min(2*roundTrip, maxQueuedDuration))
	}
	return allowance
}

// observeQueueDelay keeps a child with a parent that is slow only for lack of CPU time at the origins.
func (c *channel) observeQueueDelay(now, start time.Duration, sender *parent, confirmation partlog.Confirmation) {
	if confirmation.QueueDelay == 0 {
		return
	}
	allowance := calculateAllowance(confirmation.QueueDelay, now-start)
	c.search.minProbeInterval = min(allowance, maxProbeInterval)
	if confirmation.Status == partlog.BarrierMoved {
		return
	}
	if c.writerBusyAt, c.busyRoundTrip = now, now-start; confirmation.IsSuspended {
		allowance += c.getSuspendedBarrierInterval() + barrierInterval
	} else if c.isTooLate(now) {
		allowance += c.getLateBarrierInterval()
	}
	// In an overload, the result of another path counts too. Which is faster is then a matter of chance, and a move would cost the writer a window.
	if sender == c.route.parent || c.route.parent != nil && isOverloaded(confirmation) {
		c.route.excusedUntil = max(c.route.answeredAt, c.route.startedAt) + barrierInterval + allowance
	}
}

// isTooLate reports that the last confirmation justifies no playlist.
func (c *channel) isTooLate(now time.Duration) bool {
	return now-c.confirmedAt > staleAfter+barrierInterval
}

// isBarrierRedundant reports that another barrier would only queue behind an unanswered one. Each costs the writer a round with its stores.
func (c *channel) isBarrierRedundant(now time.Duration) bool {
	r := &c.route
	isAtNearOrigin := r.hasParentWithRole(topology.RoleOrigin) && !r.parent.hasLanes
	progressAt := max(r.answeredStart, r.startedAt)
	switch {
	case !c.isTooLate(now) || c.lastBarrierAt <= progressAt:
		return false
	case isAtNearOrigin && now-progressAt > linkOptions.SilenceTimeout:
		return r.parent.isQueued(now, c.lastBarrierAt)
	}
	return (isAtNearOrigin || now < r.excusedUntil) && now-c.lastBarrierAt < c.getLateBarrierInterval()-barrierInterval/2
}

func (c *channel) getLateBarrierInterval() time.Duration {
	return lateBarrierInterval / time.Duration(1+c.audience.totalCount/viewersPerLateBarrier)
}

func (c *channel) getSuspendedBarrierInterval() time.Duration {
	return min(max(suspendedBarrierInterval, suspendedRoundTripCount*c.busyRoundTrip), maxQueuedDuration)
}
