package baseline

import (
	"cmp"
	"math"

	"vaselka/player/latency"
)

func clamp(value, minimum, maximum float64) float64 { return min(max(value, minimum), maximum) }

func sigmoid(value float64) float64 { return 1 / (1 + math.Exp(-value)) }

// Goal is the latency at which a baseline aims.
type Goal struct {
	// Target is the latency to hold. 0 follows the playlist's PART-HOLD-BACK.
	Target float64
}

// StartLatency implements latency.Controller.
func (g Goal) StartLatency(holdBack float64) float64 { return cmp.Or(g.Target, holdBack) }

// isInitialSeekDue starts playback at the target and not at the keyframe before it, as every baseline does.
func (g Goal) isInitialSeekDue(state *latency.State) bool {
	const tolerance = 0.1
	target := g.StartLatency(state.HoldBack)
	return !state.HasStarted && state.Latency > target+tolerance && state.BufferEndLatency < target
}

// HLSJSController is the LatencyController of hls.js 1.7. It never plays slower than real time.
type HLSJSController struct {
	Goal
	// MaxRate is maxLiveSyncPlaybackRate, and 1 turns catch-up off.
	MaxRate float64
	// StallIncrease is liveSyncOnStallIncrease, which is added for each stall, up to one target duration.
	StallIncrease float64
	// MaxDrift is liveMaxLatencyDuration minus liveSyncDuration.
	MaxDrift float64
}

// Decide implements latency.Controller.
func (h *HLSJSController) Decide(state *latency.State) latency.Decision {
	const targetDuration = 1
	if h.isInitialSeekDue(state) {
		return latency.Decision{Rate: 1, SeekLatency: h.StartLatency(state.HoldBack)}
	}
	initialTarget := h.StartLatency(state.HoldBack)
	target := initialTarget + min(float64(state.StallCount)*h.StallIncrease, targetDuration)
	excess := state.Latency - target
	switch {
	case state.Latency > initialTarget+h.MaxDrift && excess > 0:
		return latency.Decision{Rate: 1, SeekLatency: target}
	case excess > 0.05 && state.Buffer > 1 && excess < target+targetDuration:
		return latency.Decision{Rate: clamp(math.Round(40*sigmoid(0.75*excess))/20, 1, h.MaxRate)}
	}
	return latency.Decision{Rate: 1}
}

// ExoPlayerController is Media3's DefaultLivePlaybackSpeedControl with the start rules of DefaultLoadControl. It never seeks.
type ExoPlayerController struct {
	Goal
	// The rate stays within RateRange of 1, and changes by Gain for each second of error.
	RateRange, Gain float64
	// StallIncrease is added to the target for each stall.
	StallIncrease float64
	// ResumeBuffer ends a stall, unless half of the target is less.
	ResumeBuffer float64

	target, rate             float64
	smoothedMinimum          float64
	smoothedDeviation        float64
	sampleTime, nextRateTime float64
	stallCount               int
}

// Decide implements latency.Controller.
func (e *ExoPlayerController) Decide(state *latency.State) latency.Decision {
	idealTarget := e.StartLatency(state.HoldBack)
	e.target = cmp.Or(e.target, idealTarget) + float64(state.StallCount-e.stallCount)*e.StallIncrease
	e.stallCount = state.StallCount
	if e.isInitialSeekDue(state) {
		return latency.Decision{SeekLatency: idealTarget}
	}
	if !state.IsPlaying {
		requiredBuffer := e.ResumeBuffer
		if !state.HasStarted {
			requiredBuffer = min(1, requiredBuffer)
		}
		if state.Buffer < min(requiredBuffer, e.target/2) {
			return latency.Decision{}
		}
		e.sampleTime, e.nextRateTime = state.Now, state.Now
	}
	e.sampleMinimumLatency(state)
	if state.Now >= e.nextRateTime {
		e.nextRateTime = state.Now + 1
		e.adjustTarget(state, idealTarget)
		e.rate = 1
		if excess := state.Latency - e.target; math.Abs(excess) >= 0.02 {
			e.rate = clamp(1+e.Gain*excess, 1-e.RateRange, 1+e.RateRange)
		}
	}
	return latency.Decision{Rate: e.rate}
}

// sampleMinimumLatency applies the smoothing factor of 0.999 once for each 10 ms iteration of the playback loop.
func (e *ExoPlayerController) sampleMinimumLatency(state *latency.State) {
	decay, minimum := math.Pow(0.999, (state.Now-e.sampleTime)/0.01), state.Latency-state.Buffer
	e.sampleTime = state.Now
	e.smoothedMinimum = max(minimum, decay*e.smoothedMinimum+(1-decay)*minimum)
	e.smoothedDeviation = decay*e.smoothedDeviation + (1-decay)*math.Abs(minimum-e.smoothedMinimum)
}

func (e *ExoPlayerController) adjustTarget(state *latency.State, idealTarget float64) {
	safeTarget := e.smoothedMinimum + 3*e.smoothedDeviation
	if e.target > safeTarget {
		e.target = max(safeTarget, idealTarget, e.target-(cmp.Or(e.rate, 1)-1+e.RateRange))
	} else {
		e.target = clamp(state.Latency-max(0, e.rate-1)/e.Gain, e.target, safeTarget)
	}
}

// DashJSController is the CatchupController of dash.js 5, in its default mode or, with MinBuffer, in its LoL+ mode.
type DashJSController struct {
	Goal
	// The rate stays within RateRange of 1.
	RateRange float64
	// MaxDrift is the excess latency at which it seeks.
	MaxDrift float64
	// MinBuffer is the buffer under which the LoL+ mode slows down.
	MinBuffer float64

	isRecovering bool
}

// Decide implements latency.Controller.
func (d *DashJSController) Decide(state *latency.State) latency.Decision {
	if d.isInitialSeekDue(state) {
		return latency.Decision{Rate: 1, SeekLatency: d.StartLatency(state.HoldBack)}
	}
	target := d.StartLatency(state.HoldBack)
	excess := state.Latency - target
	if excess > d.MaxDrift {
		return latency.Decision{Rate: 1, SeekLatency: target}
	}
	d.isRecovering = (d.isRecovering || !state.IsPlaying) && state.Buffer <= target/2
	switch {
	case state.Buffer < d.MinBuffer:
		excess = state.Buffer - d.MinBuffer
	case d.MinBuffer > 0 && math.Abs(excess) <= 0.02*target, d.MinBuffer == 0 && d.isRecovering && excess > 0:
		return latency.Decision{Rate: 1}
	}
	rate := 1 - d.RateRange + 2*d.RateRange*sigmoid(5*excess)
	if math.Abs(rate-state.Rate) < 0.04*d.RateRange {
		rate = state.Rate
	}
	return latency.Decision{Rate: rate}
}
