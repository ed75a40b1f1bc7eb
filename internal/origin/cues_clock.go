package origin

import "time"

const (
	// clockDriftDivisor bounds the drift of two monotonic clocks to 1 in this many: NTP slews each by up to 500 ppm.
	clockDriftDivisor = 1000
	// A client's clock is measured once its error is within targetClockError, or maxProbeCount probes have not achieved that.
	targetClockError = 10 * time.Millisecond
	maxProbeCount    = 8
)

// monotonicClock counts from a time that precedes its creation, so that 0 can mean that a message has no reading.
type monotonicClock struct{ epoch time.Time }

func newMonotonicClock() monotonicClock { return monotonicClock{time.Now().Add(-time.Second)} }

func (c monotonicClock) convertTime(t time.Time) time.Duration { return t.Sub(c.epoch) }

// timeRange bounds an instant on this node's monotonic clock.
type timeRange struct{ earliest, latest time.Time }

func (r timeRange) measureWidth() time.Duration { return r.latest.Sub(r.earliest) }

// clientClock relates a client's monotonic clock to this node's. Its bounds follow from causality alone: a message is sent before it
// arrives, and a probe before its answer. So a delay can widen them, but never makes them wrong.
type clientClock struct {
	// epoch bounds the instant at which the client's clock read 0. Its earliest is zero until a probe has been answered.
	epoch timeRange
	// wallEpoch is that instant if the wall clocks of both nodes agree, or zero.
	wallEpoch  time.Time
	updateTime time.Time
	probeCount int
}

// addReading takes a message with the client's reading that has arrived at now. probeTime is that of the probe that it answers, or zero.
func (c *clientClock) addReading(reading time.Duration, probeTime, now time.Time) {
	measured := timeRange{latest: now.Add(-reading)}
	if !probeTime.IsZero() {
		measured.earliest = probeTime.Add(-reading)
		c.probeCount++
	}
	drift := now.Sub(c.updateTime) / clockDriftDivisor
	merged := measured
	if latest := c.epoch.latest.Add(drift); !c.updateTime.IsZero() && latest.Before(merged.latest) {
		merged.latest = latest
	}
	if earliest := c.epoch.earliest.Add(-drift); !c.epoch.earliest.IsZero() && earliest.After(merged.earliest) {
		merged.earliest = earliest
	}
	if merged.latest.Before(merged.earliest) { // One clock has stood still, as in a suspended machine.
		merged, c.probeCount = measured, 0
	}
	c.epoch, c.updateTime = merged, now
}

// addWallTime takes the client's wall clock, in Unix nanoseconds, at the time of reading.
func (c *clientClock) addWallTime(reading time.Duration, wallTime int64, now time.Time) {
	c.wallEpoch = now.Add(time.Unix(0, wallTime).Sub(now) - reading)
}

// estimateEpoch narrows epoch, which between regions is as wide as several bids' intervals. The result spans wallEpoch and the middle of
// epoch, so it is right if the wall clocks agree, and also if the fastest messages take equally long in both directions.
func (c *clientClock) estimateEpoch() timeRange {
	isRefuted := c.wallEpoch.Before(c.epoch.earliest) || c.wallEpoch.After(c.epoch.latest)
	if !c.hasLowerBound() || isRefuted || c.epoch.measureWidth() <= targetClockError {
		return c.epoch
	}
	middle := c.epoch.earliest.Add(c.epoch.measureWidth() / 2)
	if middle.Before(c.wallEpoch) {
		return timeRange{middle, c.wallEpoch}
	}
	return timeRange{c.wallEpoch, middle}
}

func (c *clientClock) hasLowerBound() bool { return !c.epoch.earliest.IsZero() }

func (c *clientClock) isMeasured() bool {
	return c.hasLowerBound() && (c.epoch.measureWidth() <= targetClockError || c.probeCount >= maxProbeCount)
}
