package abr

import "math"

const (
	// maxSampleLagSeconds keeps an outage from outweighing the other samples of its segment.
	maxSampleLagSeconds = 0.33
	// The level starts at startLevel and rises by startIncreaseRate until the first congestion, as in TCP's slow start.
	startLevel        = 2
	startIncreaseRate = 1
)

// CongestionSettings tunes a CongestionLimit. Levels are in rungs, and their rates in rungs per second.
type CongestionSettings struct {
	// Congestion is the mean lag of a segment's playlists beyond OnsetLag.
	OnsetLag float64
	// After slow start the level rises by IncreaseRate.
	IncreaseRate float64
	// It falls by DecreaseGain times the congestion at the top rung, and 2^DecreaseExponent times less for each
	// rung below. This makes the levels of different players converge.
	DecreaseGain, DecreaseExponent float64
	// Hysteresis is how far the level must fall below the point at which the limit rose.
	Hysteresis float64
}

// CongestionLimit bounds the rung so that players who share a link, unknown to them, converge on a fair and steady
// load. Throughput cannot do that: each of them measures the spare capacity of the whole link, and all claim it.
//
// The lateness of playlists is the one signal that is the same on every rung. Each player integrates it into a
// continuous level, as TCP does with its window, and rounds that with its own fixed random offset. The crowd's load
// is then a smooth function of the level: it occupies two adjacent rungs, and moves a few players at a time.
type CongestionLimit struct {
	CongestionSettings

	// offset is uniform in [0, 1).
	level, offset float64
	limit         int
	// hasCongested ends slow start, and isCongested describes the last segment.
	hasCongested, isCongested bool
	lagSum                    float64
	sampleCount               int
}

func (c *CongestionLimit) enterSlowStart() { c.level, c.hasCongested = max(c.level, startLevel), false }

func (c *CongestionLimit) addLag(lag float64) {
	c.lagSum += min(lag, maxSampleLagSeconds)
	c.sampleCount++
}

// takeCongestion returns the congestion, in seconds, that the samples since its last call show.
func (c *CongestionLimit) takeCongestion(state *State) float64 {
	meanLag := c.lagSum / float64(max(1, c.sampleCount))
	c.lagSum, c.sampleCount = 0, 0
	if !c.hasCongested && c.level < float64(len(state.Bitrates)-1) {
		// In slow start, playlists wait behind our own parts until the sender's congestion window has grown.
		meanLag -= state.MinRoundTrip
	}
	return max(0, meanLag-c.OnsetLag)
}

// update is called once per segment, elapsed seconds after the last call. It returns the highest rung that is allowed.
func (c *CongestionLimit) update(state *State, elapsed float64) int {
	congestion, topLevel := c.takeCongestion(state), float64(len(state.Bitrates)-1)
	c.isCongested = congestion > 0
	c.hasCongested = c.hasCongested || c.isCongested
	rate := float64(startIncreaseRate)
	if c.hasCongested {
		rate = c.IncreaseRate - congestion*c.DecreaseGain*math.Exp2(c.DecreaseExponent*(c.level-topLevel))
	}
	c.level = min(max(c.level+elapsed*rate, 0), topLevel)
	c.limit = min(max(c.limit, int(c.level+c.offset)), int(c.level+c.offset+c.Hysteresis))
	return c.limit
}
