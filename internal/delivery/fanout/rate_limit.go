package fanout

import (
	"cmp"
	"math"
	"sync"
	"time"

	"vaselka/internal/transport/wire"
)

const (
	// maxQueueingDelay is what the upper rungs may add to a far link's round trip. A blocking request has 200 ms to spare.
	maxQueueingDelay = 60 * time.Millisecond
	// A lane is measured every rateLimitInterval, until it is idle and rateLimitDuration has passed since its last payload.
	rateLimitInterval = 50 * time.Millisecond
	rateLimitDuration = time.Second
	// Rates are in bytes per second. maxLaneRate stands for no limit.
	minLaneRate = 32 << 10
	maxLaneRate = math.MaxInt32
	// rateReduction applies once per round trip with too much delay, and rateGrowth at most once per round trip without.
	rateReduction = 0.7
	rateGrowth    = 1.15
)

// rateLimiter makes the lane of an upper rung yield at a bottleneck. Separate connections do not suffice there, because BBR
// fills the bottleneck's queue, in which barriers, headers and the lowest rung then wait or are dropped.
type rateLimiter struct {
	// rate is 0 until the first reduction. It belongs to the goroutine of run.
	rate float64
	// mutex guards activeUntil, which is zero unless that goroutine exists.
	mutex       sync.Mutex
	activeUntil time.Time
}

// update returns the lane's new limit, or 0 if it is unchanged.
func (l *rateLimiter) update(path wire.Path) (bytesPerSecond int) {
	switch {
	case path.RoundTrip-path.MinRoundTrip > maxQueueingDelay:
		l.rate = max(rateReduction*min(cmp.Or(l.rate, maxLaneRate), path.DeliveryRate), minLaneRate)
	case l.rate == 0 || path.DeliveryRate < rateReduction*l.rate:
		return 0 // The path has not shown that it carries the present limit.
	default:
		l.rate = min(rateGrowth*l.rate, maxLaneRate)
	}
	return int(l.rate)
}

// activate is called with each payload.
func (l *rateLimiter) activate(conn *wire.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeUntil.IsZero() {
		go l.run(conn)
	}
	l.activeUntil = time.Now().Add(rateLimitDuration)
}

func (l *rateLimiter) run(conn *wire.Conn) {
	for {
		path, err := conn.MeasurePath()
		if err != nil {
			return // The connection's receiving goroutine reports its failure.
		}
		delay := rateLimitInterval
		if !path.IsIdle {
			if rate := l.update(path); rate > 0 {
				_, delay = conn.LimitRate(rate), max(delay, path.RoundTrip)
			}
		} else if l.deactivate() {
			return
		}
		select {
		case <-conn.Done():
			return
		case <-time.After(delay):
		}
	}
}

func (l *rateLimiter) deactivate() (isDone bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isDone = time.Now().After(l.activeUntil); isDone {
		l.activeUntil = time.Time{}
	}
	return isDone
}
