package fanout

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"vaselka/internal/transport/wire"
)

const (
	// maxQueueingDelay is what the upper rungs may add to a far link's round trip. A blocking request has 200 ms to spare.
	// Delayed acknowledgements add up to 40 ms to the measurement.
	maxQueueingDelay = 90 * time.Millisecond
	// A lane is measured every rateLimitInterval, until it is idle and rateLimitDuration has passed since its last payload.
	rateLimitInterval = 50 * time.Millisecond
	rateLimitDuration = time.Second
	// laneUseDuration outlasts the gaps between a channel's payloads.
	laneUseDuration = 3 * time.Second
	// maxLaneBacklog is the time for which a lane's unsent data may wait before higher lanes yield to it.
	maxLaneBacklog = 500 * time.Millisecond
	// A limit ends after limitDuration without queueing delay.
	limitDuration = 30 * time.Second
	// routeChangeDuration is how long queueing delay must last, with every upper lane idle or at minLaneRate, to count as a longer route.
	routeChangeDuration = 3 * time.Second
	// Rates are in bytes per second. maxLaneRate stands for no limit.
	minLaneRate = 32 << 10
	maxLaneRate = math.MaxInt32
	// rateReduction applies once per round trip with too much delay, and rateGrowth at most once per round trip without.
	rateReduction = 0.7
	rateGrowth    = 1.15
)

// laneRates makes the lanes of the upper rungs yield at a bottleneck, the highest first. Separate connections do not suffice there,
// because BBR fills the bottleneck's queue, in which barriers, headers and the lowest rung then wait or are dropped.
type laneRates struct {
	lanes [laneCount]laneRate
	// lowestLane is the lowest that has had a payload within laneUseDuration, if that is known. It has nothing to yield to.
	lowestLane int
	// minRoundTrip is 0 until the route has become longer. The kernel keeps the minimum of the earlier route for 5 minutes.
	minRoundTrip time.Duration
	// unexplainedSince is zero unless the lowest lane has queueing delay that no reduction can remove.
	unexplainedSince time.Time
}

type laneRate struct {
	// limit is 0 until the first reduction.
	limit float64
	// nextChangeAt leaves a change one round trip to take effect.
	nextChangeAt time.Time
	// yieldsUntil is the time until which queueing delay is attributed to this lane, and not to a lower one.
	yieldsUntil time.Time
	// backlogUntil follows the last measurement that found a backlog, and limitUntil the last that found queueing delay.
	backlogUntil, limitUntil time.Time
	// peakRate is the highest delivery rate. Each restart of BBR halves it, so a path that has become narrower causes only a few.
	peakRate float64
}

// update takes the measurement of a lane that has unacknowledged data. It returns the lane's new limit, or 0 if that is unchanged.
func (r *laneRates) update(now time.Time, lane int, path wire.Path) (bytesPerSecond int) {
	rate := &r.lanes[lane]
	if float64(path.UnsentSize) > path.DeliveryRate*maxLaneBacklog.Seconds() {
		rate.backlogUntil = now.Add(path.RoundTrip)
	}
	if lane <= max(r.lowestLane, selectLane(lowestRung, true)) {
		if r.updateMinRoundTrip(now, lane, path); rate.limit == 0 {
			return 0
		}
		rate.limit = 0
		return maxLaneRate
	}
	if rate.limit != minLaneRate {
		rate.yieldsUntil = now.Add(2 * path.RoundTrip)
	}
	isQueueing := r.isQueueing(path)
	if isQueueing {
		rate.limitUntil = now.Add(limitDuration)
	}
	// At a bottleneck, BBR can settle on less than a lower rung needs. Elsewhere, a backlog is only a slow start.
	isLowerLate := rate.limit > 0 && slices.ContainsFunc(r.lanes[:lane], func(lower laneRate) bool { return now.Before(lower.backlogUntil) })
	switch {
	case rate.limit > 0 && now.After(rate.limitUntil):
		rate.limit = 0
		return maxLaneRate
	case now.Before(rate.nextChangeAt), isQueueing && r.canHigherLaneYield(now, lane):
		return 0
	case isQueueing || isLowerLate:
		// One sample of the delivery rate can be far too low, and BBR recovers slowly from a low limit.
		rate.limit = max(rateReduction*min(cmp.Or(rate.limit, maxLaneRate), path.DeliveryRate), rate.limit/2, minLaneRate)
	case rate.limit == 0 || path.DeliveryRate < rateReduction*rate.limit:
		return 0 // The path has not shown that it carries the present limit.
	default:
		rate.limit = min(rateGrowth*rate.limit, maxLaneRate)
	}
	rate.nextChangeAt = now.Add(path.RoundTrip)
	return int(rate.limit)
}

// detectCollapse takes the same measurement as update, and reports whether the lane's BBR must restart. A lane is idle between parts, so the
// retransmission of a part's last packet can be BBR's only recent sample. It then sends one packet per round trip, and needs seconds to double that.
func (r *laneRates) detectCollapse(lane int, path wire.Path) (isCollapsed bool) {
	rate := &r.lanes[lane]
	rate.peakRate = max(rate.peakRate, path.DeliveryRate)
	isBacklogged := float64(path.UnsentSize) > path.Bandwidth*path.RoundTrip.Seconds()
	if path.Bandwidth == 0 || 2*path.Bandwidth >= min(rate.peakRate, cmp.Or(rate.limit, maxLaneRate)) || !isBacklogged || r.isQueueing(path) {
		return false
	}
	rate.peakRate /= 2
	return true
}

func (r *laneRates) isQueueing(path wire.Path) bool {
	return path.RoundTrip-max(path.MinRoundTrip, r.minRoundTrip) > maxQueueingDelay
}

func (r *laneRates) canHigherLaneYield(now time.Time, lane int) bool {
	return slices.ContainsFunc(r.lanes[lane+1:], func(higher laneRate) bool { return now.Before(higher.yieldsUntil) })
}

// updateMinRoundTrip takes a measurement of the lowest rung's lane, whose round trip is always current. A longer route ends all limits.
func (r *laneRates) updateMinRoundTrip(now time.Time, lane int, path wire.Path) {
	r.minRoundTrip = min(r.minRoundTrip, path.RoundTrip)
	switch {
	case !r.isQueueing(path) || r.canHigherLaneYield(now, lane):
		r.unexplainedSince = time.Time{}
	case r.unexplainedSince.IsZero():
		r.unexplainedSince = now
	case now.Sub(r.unexplainedSince) >= routeChangeDuration:
		r.minRoundTrip = path.RoundTrip
		for index := range r.lanes {
			r.lanes[index].limitUntil = time.Time{}
		}
	}
}

// rateLimiter applies laneRates to a bundle's connections. It has a goroutine only while they carry data.
type rateLimiter struct {
	mutex sync.Mutex
	rates laneRates
	conns [laneCount]*wire.Conn
	// usedUntil is laneUseDuration after each lane's last payload.
	usedUntil [laneCount]time.Time
	// activeUntil is zero unless the goroutine exists.
	activeUntil time.Time
}

// activate is called with each payload.
func (l *rateLimiter) activate(lane int, conn *wire.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeUntil.IsZero() {
		go func() {
			for l.measureLanes() {
				select {
				case <-conn.Done():
					return
				case <-time.After(rateLimitInterval):
				}
			}
		}()
	}
	now := time.Now()
	l.conns[lane], l.activeUntil, l.usedUntil[lane] = conn, now.Add(rateLimitDuration), now.Add(laneUseDuration)
}

func (l *rateLimiter) measureLanes() (isActive bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	isActive, l.rates.lowestLane = now.Before(l.activeUntil), slices.IndexFunc(l.usedUntil[:], now.Before)
	for lane, conn := range slices.Backward(l.conns[:]) {
		if conn == nil {
			continue
		}
		// The connection's receiving goroutine reports its failure.
		if path, err := conn.MeasurePath(); err == nil && !path.IsIdle {
			if limit := l.rates.update(now, lane, path); limit > 0 {
				_ = conn.LimitRate(limit)
			}
			if l.rates.detectCollapse(lane, path) {
				_ = conn.RestartBBR()
			}
			isActive = true
		}
	}
	if !isActive {
		l.activeUntil = time.Time{}
	}
	return isActive
}
