package transcoder

import (
	"time"

	"vaselka/internal/media"
)

const (
	// A pipeline is too slow if its frames have waited for over maxFrameWait, and that wait has grown in minSlowPeriodCount
	// consecutive periods. A single stall slows only one. These leave time to lower the effort before the shedder skips a frame.
	maxFrameWait       = 200 * time.Millisecond
	overloadPeriod     = 250 * time.Millisecond
	minSlowPeriodCount = 2
	// slowdownMargin leaves the CPU time to work off the backlog.
	slowdownMargin = 0.85
	// The limit grows by recoveryFactor after each delay without an overload. An overload after a growth doubles the delay.
	recoveryFactor                     = 1.5
	minRecoveryDelay, maxRecoveryDelay = 5 * time.Second, 160 * time.Second
)

// governor limits the work of a pipeline that gets less CPU time than its node has granted. It has no I/O and no clock.
type governor struct {
	// maxEstimate is that of the pipeline's claim.
	maxEstimate float64
	// The frames since periodStart, which is zero otherwise, have all waited for too long. The first had periodFrameTime.
	periodStart     time.Time
	periodFrameTime int64
	slowPeriodCount int
	previousSpeed   float64
	changeTime      time.Time
	recoveryDelay   time.Duration
	// grownEstimate is the cost at which the limit has last grown, or 0 if it has been lowered since.
	grownEstimate float64
}

// addFrame takes each frame when the encoder could take it, and the estimated cost of that encoder. It reports whether it has lowered the limit.
func (g *governor) addFrame(frame *frameCommand, estimate float64, now time.Time) (isOverloaded bool) {
	if elapsed := now.Sub(g.periodStart); now.Sub(frame.planTime) <= maxFrameWait {
		g.restartPeriod()
	} else if g.periodStart.IsZero() {
		g.periodStart, g.periodFrameTime = now, frame.StartTime
	} else if elapsed >= overloadPeriod {
		speed := media.TicksToDuration(frame.StartTime-g.periodFrameTime).Seconds() / elapsed.Seconds()
		if g.periodStart, g.periodFrameTime, g.slowPeriodCount = now, frame.StartTime, g.slowPeriodCount+1; speed >= 1 {
			g.slowPeriodCount = 0
		} else if g.slowPeriodCount == minSlowPeriodCount {
			// The slower period may have had a stall.
			g.lowerLimit(estimate*max(speed, g.previousSpeed)*slowdownMargin, now)
			return true
		}
		g.previousSpeed = speed
	}
	if g.maxEstimate > 0 && now.Sub(g.changeTime) >= g.recoveryDelay {
		if g.grownEstimate > 0 && estimate > g.grownEstimate {
			g.recoveryDelay = minRecoveryDelay // The pipeline has kept up with a higher cost.
		}
		g.maxEstimate, g.changeTime, g.grownEstimate = max(g.maxEstimate, estimate)*recoveryFactor, now, estimate
		// No encoding costs that much more than the next lower one.
		if g.maxEstimate > 4*estimate {
			*g = governor{}
		}
	}
	return false
}

// restartPeriod follows a change of the encoder, whose speed the earlier frames do not show.
func (g *governor) restartPeriod() { g.periodStart, g.slowPeriodCount = time.Time{}, 0 }

func (g *governor) lowerLimit(maxEstimate float64, now time.Time) {
	if g.grownEstimate > 0 {
		g.recoveryDelay = min(2*g.recoveryDelay, maxRecoveryDelay)
	}
	g.restartPeriod()
	g.maxEstimate, g.changeTime, g.recoveryDelay, g.grownEstimate = maxEstimate, now, max(g.recoveryDelay, minRecoveryDelay), 0
}
