package eventloop

import (
	"sync/atomic"
	"time"
)

// standingQueuePeriod is the time over which the shortest wait is taken. It bounds the reaction to new traffic.
const standingQueuePeriod = 500 * time.Millisecond

// standingQueue measures the delay that other programs' traffic causes in the network interface's queue, as the shortest
// recent wait of any loop's write. The loops share it, because each would take the others' output for such traffic.
type standingQueue struct {
	// minima holds the current and the previous period, each as its number << 32 | its shortest wait in microseconds.
	minima [2]atomic.Uint64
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
	q.minima[period%2].Store(period<<32 | uint64(min(wait, maxInterfaceWait).Microseconds()))
}

// calculateDelay returns the shortest wait beyond interfaceQueueDelay. While that is above 0, the loops' own output could
// be its cause, so each period starts with a time in which all of them let their output drain.
func (q *standingQueue) calculateDelay(now time.Time) (delay time.Duration, isDraining bool) {
	period, age := findPeriod(now)
	wait, isKnown := q.readMinimum(period - 1)
	if !isKnown || wait <= interfaceQueueDelay {
		return 0, false
	}
	if current, isKnown := q.readMinimum(period); isKnown {
		wait = min(wait, current)
	}
	delay = max(wait-interfaceQueueDelay, 0)
	return delay, delay > 0 && age < min(2*wait, maxInterfaceWait)
}
