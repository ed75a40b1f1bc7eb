package eventloop

import (
	"sync/atomic"
	"time"
)

// standingQueuePeriod is the time over which the shortest wait is taken. It bounds the reaction to new traffic.
const standingQueuePeriod = 500 * time.Millisecond

// A queue that stands through a drain belongs to other programs. That verdict lasts for sharedPeriodCount periods, and the last
// renewalPeriodCount of them try to renew it. A dropped write looks like an empty queue, so one try is too few.
const sharedPeriodCount, renewalPeriodCount = 8, 3

// standingQueue measures the delay that other programs' traffic causes in the network interface's queue, as the shortest
// recent wait of any loop's write. The loops share it, because each would take the others' output for such traffic.
type standingQueue struct {
	// minima holds the current and the previous period, each as its number << 32 | its shortest wait in microseconds.
	minima [2]atomic.Uint64
	// sharedEnd is the number of the first period in which the interface does not count as shared.
	sharedEnd atomic.Uint64
	// samplePeriod is the last period for which a loop has called claimSampling.
	samplePeriod atomic.Uint64
}

// findPeriod returns the number of the period that contains now, which is above 0, and the time since its start.
func findPeriod(now time.Time) (number uint64, age time.Duration) {
	return uint64(now.Sub(epoch)/standingQueuePeriod) + 1, now.Sub(epoch) % standingQueuePeriod
}

func (q *standingQueue) readMinimum(period uint64) (wait time.Duration, isKnown bool) {
	value := q.minima[period%2].Load()
	return time.Duration(uint32(value)) * time.Microsecond, value>>32 == period
}

// needsSample reports that a write which has waited for wait changes the result.
func (q *standingQueue) needsSample(now time.Time, wait time.Duration) bool {
	period, _ := findPeriod(now)
	minimum, isKnown := q.readMinimum(period)
	return !isKnown || max(wait, interfaceQueueDelay) < minimum
}

// addSample may overwrite a concurrent one, which the next samples replace.
func (q *standingQueue) addSample(now time.Time, wait time.Duration) {
	period, _ := findPeriod(now)
	// The first sample of a period replaces the one before the previous, which decided whether the previous had a drain.
	if _, isKnown := q.readMinimum(period); !isKnown && q.isStanding(period-1) && q.hasDrain(period-1) {
		q.sharedEnd.Store(period + sharedPeriodCount)
	}
	q.minima[period%2].Store(period<<32 | uint64(min(wait, maxInterfaceWait).Microseconds()))
}

// claimSampling returns the period in which the caller may write while the output drains, if it is the first to ask.
// One write of each loop would be a standing queue by itself.
func (q *standingQueue) claimSampling(now time.Time, claimedPeriod uint64) (newPeriod uint64, isClaimed bool) {
	period, _ := findPeriod(now)
	if q.samplePeriod.Swap(period) != period {
		claimedPeriod = period
	}
	return claimedPeriod, claimedPeriod == period
}

func (q *standingQueue) isStanding(period uint64) bool {
	wait, isKnown := q.readMinimum(period)
	return isKnown && wait > interfaceQueueDelay
}

func (q *standingQueue) hasDrain(period uint64) bool {
	return q.isStanding(period-1) && period+renewalPeriodCount >= q.sharedEnd.Load()
}

// isShared reports that other programs keep a queue. A window could not shorten it, and would only give them the link.
func (q *standingQueue) isShared(now time.Time) bool {
	period, _ := findPeriod(now)
	return period < q.sharedEnd.Load()
}

// calculateDelay returns the shortest wait beyond interfaceQueueDelay. While that is above 0, the loops' own output could
// be its cause, so each period starts with a time in which they let their output drain.
func (q *standingQueue) calculateDelay(now time.Time) (delay time.Duration, isDraining bool) {
	period, age := findPeriod(now)
	if !q.hasDrain(period) {
		return 0, false
	}
	wait, _ := q.readMinimum(period - 1)
	if current, isKnown := q.readMinimum(period); isKnown {
		wait = min(wait, current)
	}
	delay = max(wait-interfaceQueueDelay, 0)
	return delay, delay > 0 && age < 2*maxInterfaceWait
}
