package normalizer

import (
	"time"

	"vaselka/internal/media"
)

const (
	// Frames are dropped once they were queued for maxLateness, until the backlog is down to resumeLateness. The
	// packager's gaps have by then marked about that interval.
	maxLateness    = 3000 * millisecond
	resumeLateness = 1000 * millisecond
	// A backlog drains or grows. Lateness that changes by at most steadyTolerance in steadyDuration means instead that
	// the encoder's clock paused.
	steadyDuration  = 1000 * millisecond
	steadyTolerance = 40 * millisecond
)

// clock relates the timeline to arrival times. Its values are in ticks; arrival times count from startTime.
type clock struct {
	startTime  time.Time
	now        int64
	hasStarted bool
	// delays holds arrival times less output times, which are timeline times plus pausedDuration.
	delays         media.DelayFilter
	pausedDuration int64
	lateness       int64

	// isStale reports that the arriving frames are too old to be live. Lateness is then compared with checkedLateness,
	// which it had at checkTime.
	isStale         bool
	checkTime       int64
	checkedLateness int64
}

func (c *clock) advance(now time.Time) {
	if c.startTime.IsZero() {
		c.startTime = now
	}
	c.now = media.DurationToTicks(now.Sub(c.startTime))
}

// observe records the arrival of the newest video frame of a batch.
func (c *clock) observe(frameTime int64) {
	if c.hasStarted {
		c.lateness = max(c.liveEdge()-frameTime, 0)
	}
	isCheckDue := c.isStale && c.now-c.checkTime >= steadyDuration
	switch {
	case c.lateness <= resumeLateness:
		c.isStale = false
	case isCheckDue && abs(c.lateness-c.checkedLateness) <= steadyTolerance:
		c.pausedDuration += c.lateness
		c.isStale, c.lateness = false, 0
	case isCheckDue, !c.isStale && c.lateness > maxLateness:
		c.isStale, c.checkTime, c.checkedLateness = true, c.now, c.lateness
	}
	if !c.isStale {
		c.hasStarted = true
		c.delays.Observe(c.now-frameTime-c.pausedDuration, c.convertToDate(c.now))
	}
}

func (c *clock) liveEdge() int64 { return c.now - c.delays.Least() - c.pausedDuration }

// liveTime returns the time at which a frame would have arrived without queueing.
func (c *clock) liveTime(frameTime int64) time.Time {
	return c.convertToDate(c.now - max(c.liveEdge()-frameTime, 0))
}

func (c *clock) convertToDate(arrivalTime int64) time.Time {
	return c.startTime.Add(media.TicksToDuration(arrivalTime))
}
