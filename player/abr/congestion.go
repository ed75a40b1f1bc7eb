package abr

import "math"

const (
	// maxSampleLag keeps an outage from outweighing the other samples of its segment.
	maxSampleLag = 0.4
	// maxStepTime keeps the time without decisions, in an outage, from moving the level.
	maxStepTime = 1.5
	// A probe has failed if congestion returns after at least minProbeTime without it.
	minProbeTime = 3.0
	// The memory of failed probes and of congestion fades with these time constants.
	failureMemory    = 60.0
	congestionMemory = 15.0
	// persistenceTime is the time constant of the recent congestion.
	persistenceTime = 3.5
)

// CongestionSettings tunes a CongestionLimit. Levels are in rungs, and their rates in rungs per second.
type CongestionSettings struct {
	// Congestion grows from 0 to 1 as a segment's least lag, extrapolated by TrendGain segments, goes from
	// StandingLag to StandingLag + StandingSpan. That detects a deep queue.
	StandingLag, StandingSpan, TrendGain float64
	// It also grows as the mean lag goes from MeanLag to MeanLag + MeanSpan. That detects the retransmissions of a
	// shallow queue.
	MeanLag, MeanSpan float64
	// The level starts at StartLevel and rises by StartRise until congestion first exceeds Onset.
	StartLevel, StartRise, Onset float64
	// Later it rises by Rise + RiseGrowth * t^2 after t seconds without congestion, and by MaxRise at most. Each
	// recent failed probe adds FailureBackoff to the divisor of that rate.
	Rise, RiseGrowth, MaxRise, FailureBackoff float64
	// Full congestion lowers it by Fall at the top rung, and 2^FallExponent times less for each rung below. This
	// makes the levels of different players converge.
	Fall, FallExponent float64
	// Recent congestion multiplies the fall by up to 1 + Persistence. A shared link stays congested until the crowd
	// has yielded, whereas a dip of the player's own link usually ends by itself.
	Persistence float64
	// SlackWeight scales the fall while another rule keeps the player below the limit, as on a slow link of its own.
	SlackWeight float64
	// Pull is the rate, per second, at which congestion moves the level towards a lower rung in use. A level above the
	// rungs of a crowd controls nothing.
	Pull float64
	// Headroom is how far the level may exceed the top rung, so that an isolated delay causes no switch.
	Headroom   float64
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

	level, offset  float64
	limit, maxRung int
	hasCongested   bool
	updateTime     float64
	congestedTime  float64
	// meanCongestion, recentCongestion and failureCount are decaying sums.
	meanCongestion, recentCongestion, failureCount float64

	minLag, previousMinLag, lagSum float64
	sampleCount                    int
}

// start sets the initial level. offset is uniform in [0, 1).
func (c *CongestionLimit) start(now, offset float64) {
	c.level, c.offset, c.updateTime, c.congestedTime = c.StartLevel, offset, now, now
}

func (c *CongestionLimit) addLag(lag float64) {
	lag = min(lag, maxSampleLag)
	if c.sampleCount == 0 || lag < c.minLag {
		c.minLag = lag
	}
	c.lagSum += lag
	c.sampleCount++
}

// takeCongestion returns the congestion, from 0 to 1, that the samples since its last call show.
func (c *CongestionLimit) takeCongestion(state *State) float64 {
	if c.sampleCount == 0 {
		return 0
	}
	standingLag := c.minLag + c.TrendGain*(c.minLag-c.previousMinLag)
	meanLag := c.lagSum / float64(c.sampleCount)
	if !c.hasCongested && c.level < float64(len(state.Bitrates)-1) {
		// During the first climb, playlists wait behind our own parts until the sender's congestion window has grown.
		standingLag, meanLag = standingLag-state.MinRoundTrip, meanLag-state.MinRoundTrip
	}
	c.previousMinLag, c.lagSum, c.sampleCount = c.minLag, 0, 0
	return min(1, max(0, (standingLag-c.StandingLag)/c.StandingSpan, (meanLag-c.MeanLag)/c.MeanSpan))
}

// update is called once per segment, and returns the highest rung that is allowed.
func (c *CongestionLimit) update(state *State) int {
	elapsed, congestion, topRung := min(state.Now-c.updateTime, maxStepTime), c.takeCongestion(state), len(state.Bitrates)-1
	isLimiting := state.Rung >= min(c.limit, topRung)
	c.updateTime = state.Now
	if state.MaxRung > c.maxRung {
		// The congestion so far was probably the edge's, which has ended.
		c.hasCongested, c.meanCongestion, c.recentCongestion, c.failureCount = false, 0, 0, 0
		c.level = max(c.level, c.StartLevel)
	}
	c.maxRung = state.MaxRung
	c.meanCongestion += (congestion - c.meanCongestion) * elapsed / congestionMemory
	c.failureCount -= c.failureCount * elapsed / failureMemory
	if congestion > c.Onset {
		if c.hasCongested && isLimiting && c.level < float64(topRung) && c.calmTime(state) > minProbeTime {
			c.failureCount++
		}
		c.hasCongested, c.congestedTime = true, state.Now
	}

	fall := c.Fall * math.Exp2(c.FallExponent*(c.level-float64(topRung))) * (1 + c.Persistence*c.recentCongestion)
	c.recentCongestion += (congestion - c.recentCongestion) * elapsed / persistenceTime
	if !isLimiting {
		fall = c.SlackWeight * (fall + c.Pull*c.recentCongestion*max(0, c.level-float64(state.Rung)))
	}
	c.level += elapsed * ((1-congestion)*c.rise(state) - congestion*fall)
	c.level = min(max(c.level, 0), float64(topRung)+c.Headroom)
	rounded := c.level + c.offset
	c.limit = min(max(c.limit, int(rounded)), int(rounded+c.Hysteresis))
	return c.limit
}

func (c *CongestionLimit) calmTime(state *State) float64 { return state.Now - c.congestedTime }

func (c *CongestionLimit) rise(state *State) float64 {
	if !c.hasCongested {
		return c.StartRise
	}
	calmTime := c.calmTime(state)
	return min(c.MaxRise, (c.Rise+c.RiseGrowth*calmTime*calmTime)/(1+c.FailureBackoff*c.failureCount))
}
