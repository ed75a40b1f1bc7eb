package shaper

import (
	"math"
	"time"
)

// The constants of RFC 9438.
const (
	cubicScale          = 0.4
	cubicDecreaseFactor = 0.7
	cubicRenoIncrease   = 3 * (1 - cubicDecreaseFactor) / (1 + cubicDecreaseFactor)
)

// cubic is CUBIC with the delay test of HyStart, and Linux's slow start after an idle period. It does not pace.
type cubic struct {
	window, threshold           float64
	priorWindow, priorThreshold float64
	// maxWindow is the window at the last loss, which the cubic function reaches at plateauTime.
	maxWindow, renoWindow float64
	plateauTime           time.Duration
	hasEpoch              bool
	minRTT                time.Duration
	state                 recoveryState
}

func newCUBIC(rtt time.Duration) *cubic {
	return &cubic{window: initialWindow, threshold: math.Inf(1), minRTT: rtt}
}

func (c *cubic) congestionWindow() int      { return int(c.window) }
func (c *cubic) currentPacingRate() float64 { return 0 }

func (c *cubic) handleRestart(_, idleDuration, timeout time.Duration) {
	c.plateauTime += idleDuration
	if idleDuration > timeout && c.window > initialWindow {
		c.threshold = max(c.threshold, 0.75*c.window)
		c.window = max(initialWindow, math.Ldexp(c.window, -int(idleDuration/timeout)))
	}
}

func (c *cubic) handleTimeout() {
	c.priorWindow, c.priorThreshold = c.window, c.threshold
	if c.state == stateOpen {
		c.reduceThreshold()
	}
	c.window, c.maxWindow = 1, 0
}

func (c *cubic) undoTimeout() { c.window, c.threshold = c.priorWindow, c.priorThreshold }

func (c *cubic) reduceThreshold() {
	if c.window < c.maxWindow {
		c.maxWindow = c.window * (1 + cubicDecreaseFactor) / 2
	} else {
		c.maxWindow = c.window
	}
	c.threshold, c.hasEpoch = max(2, c.window*cubicDecreaseFactor), false
}

func (c *cubic) handleAcknowledgement(event *acknowledgement) {
	c.minRTT = min(c.minRTT, event.rtt)
	if event.state == stateRecovery && c.state == stateOpen {
		c.reduceThreshold()
		c.window = c.threshold
	}
	c.state = event.state
	count := float64(event.acknowledgedCount)
	switch {
	case event.state == stateRecovery:
	case c.window < c.threshold:
		if event.hasUnsentData || c.window < 2*float64(event.priorInFlight) {
			c.growInSlowStart(count, event.rtt)
		}
	case event.hasUnsentData:
		c.growInCongestionAvoidance(count, event.now)
	}
}

func (c *cubic) growInSlowStart(count float64, rtt time.Duration) {
	const minWindowForDelayTest = 16
	c.window = min(c.window+count, c.threshold)
	if c.window >= minWindowForDelayTest && rtt > c.minRTT+min(max(c.minRTT/8, 4*time.Millisecond), 16*time.Millisecond) {
		c.threshold = c.window
	}
}

func (c *cubic) growInCongestionAvoidance(count float64, now time.Duration) {
	if !c.hasEpoch {
		c.hasEpoch, c.renoWindow, c.maxWindow = true, c.window, max(c.maxWindow, c.window)
		c.plateauTime = now + time.Duration(math.Cbrt((c.maxWindow-c.window)/cubicScale)*float64(time.Second))
	}
	seconds := (now + c.minRTT - c.plateauTime).Seconds()
	c.renoWindow += cubicRenoIncrease * count / c.window
	target := min(max(c.maxWindow+cubicScale*seconds*seconds*seconds, c.renoWindow, c.window), 1.5*c.window)
	c.window += (target - c.window) * count / c.window
}
