package latency

import "math"

const (
	// Speech tolerates these rates with pitch correction. Slow speech is the more noticeable.
	slowRate = 0.96
	fastRate = 1.1
	// toleranceSeconds is the latency error at which a correction starts. It ends within a third of that.
	toleranceSeconds = 0.045
	// seekStepSeconds is how far within the deadline a seek lands, and the buffer that it needs there.
	seekStepSeconds = 0.02
	// A link is unsteady for holdSeconds after a part has been unsteadyLagSeconds late.
	unsteadyLagSeconds = 0.4
	holdSeconds        = 180
	// startupSeconds is the time that the buffer takes to fill, in which a low one says nothing about the link.
	startupSeconds = 3
	// minBufferSeconds is the least buffer that playback accepts while the deadline allows more.
	minBufferSeconds = 1.1
	// While the newest media lags by over recoveryLagSeconds, a seek would leave too little buffer and cause the next stall.
	// It then waits for up to maxSeekDelaySeconds.
	recoveryLagSeconds  = 1.2
	maxSeekDelaySeconds = 3
	// maxLatencyDropSeconds is the longest gap in the source that playback crosses without waiting.
	maxLatencyDropSeconds = 0.7
	// The latency is underestimated by the least time that a playlist has spent in queues and on the wire. That is negligible
	// once the link has had minPreciseThroughput, within maxPreciseRoundTripSeconds. Until then the targets are capped.
	minPreciseThroughput       = 1.5e6
	maxPreciseRoundTripSeconds = 0.15
	maxImpreciseTarget         = 2.45
	maxImpreciseUnsteadyTarget = 2.8
)

// Deadline plays at Target while the link is steady, and at UnsteadyTarget while it is not. The rest of Deadline
// covers what no player can observe, such as the time from origin to edge. It skips late frames once a timely
// one is buffered and the link has recovered. Late frames are still displayed when there is nothing newer.
type Deadline struct {
	Target, UnsteadyTarget, Deadline float64

	startTime, holdEndTime float64
	// seekDelayStartTime is the last time at which no seek was both needed and possible.
	seekDelayStartTime float64
	previousLatency    float64
	isLatencyPrecise   bool
}

// StartLatency implements Controller. A segment starts up to 1 s earlier, and its first part has to arrive.
func (d *Deadline) StartLatency(float64) float64 { return min(d.Target, maxImpreciseTarget) - 0.7 }

// Decide implements Controller.
func (d *Deadline) Decide(state *State) Decision {
	if !state.HasStarted {
		d.startTime = state.Now
	}
	d.isLatencyPrecise = d.isLatencyPrecise || state.Throughput > minPreciseThroughput && state.MinRoundTrip < maxPreciseRoundTripSeconds
	steadyTarget, unsteadyTarget := d.Target, max(d.Target, d.UnsteadyTarget)
	if !d.isLatencyPrecise {
		steadyTarget, unsteadyTarget = min(steadyTarget, maxImpreciseTarget), min(unsteadyTarget, maxImpreciseUnsteadyTarget)
	}
	lag := state.BufferEndLatency - state.MinLatency
	isLagging := lag > unsteadyLagSeconds
	if isLagging && state.Now > d.startTime+startupSeconds {
		d.holdEndTime = state.Now + holdSeconds
	}
	deadline := d.Deadline - state.Margin
	isLate := state.Latency > deadline
	if !isLate || state.BufferEndLatency >= deadline-seekStepSeconds-max(seekStepSeconds, state.ResumeBuffer) {
		d.seekDelayStartTime = state.Now
	} else if !d.isLatencyPrecise || lag < recoveryLagSeconds || state.Now > d.seekDelayStartTime+maxSeekDelaySeconds {
		return Decision{Rate: 1, SeekLatency: deadline - seekStepSeconds}
	}
	maxTarget := max(unsteadyTarget-state.Margin, state.MinLatency+state.ResumeBuffer)
	target := min(maxTarget, max(steadyTarget, state.MinLatency+minBufferSeconds))
	delay := d.findResumeLatency(state, target) - state.Latency
	if d.previousLatency = state.Latency; delay > toleranceSeconds && state.Buffer < target {
		return Decision{Delay: delay}
	}
	if d.isLatencyPrecise && isLagging && (isLate || state.Latency < deadline-seekStepSeconds) {
		return Decision{Rate: slowRate} // The buffer is draining.
	}
	if state.Now < d.holdEndTime {
		target = maxTarget
	}
	excess, tolerance := state.Latency-target, toleranceSeconds
	if state.Rate != 1 {
		tolerance /= 3
	}
	switch {
	case excess < -tolerance:
		return Decision{Rate: slowRate}
	case excess > tolerance && !isLagging:
		return Decision{Rate: fastRate}
	}
	return Decision{Rate: 1}
}

// findResumeLatency returns the latency under which playback waits. The media that follows a gap is newer than the
// target, and a slow rate would take a minute to restore the buffer. After a skip on the viewer's own link, waiting costs
// more stall time than it saves.
func (d *Deadline) findResumeLatency(state *State, target float64) float64 {
	switch {
	case state.HasStarted && !state.FollowsSourceLoss && !state.IsSourceLate:
		return math.Inf(-1)
	case state.HasStarted && !state.IsPlaying:
		return target
	case state.IsPlaying && state.IsSourceLate:
		return math.Inf(-1) // A source that falls further behind causes fewer stalls if each empties the buffer.
	}
	minLatency := min(d.StartLatency(0), target-2*toleranceSeconds, state.MinLatency+minBufferSeconds)
	if state.HasStarted {
		return max(minLatency, min(d.previousLatency, target)-maxLatencyDropSeconds)
	}
	return minLatency
}
