package latency

import "math"

const (
	// Speech tolerates these rates with pitch correction. Slow speech is the more noticeable.
	slowRate = 0.97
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
)

// Deadline plays at Target while the link is steady, and at UnsteadyTarget while it is not. The rest of Deadline
// covers what no player can observe, such as the time from origin to edge. It skips a late frame as soon as a timely
// one is buffered. Late frames are still displayed when there is nothing newer.
type Deadline struct {
	Target, UnsteadyTarget, Deadline float64

	startTime, holdEndTime float64
}

// StartLatency implements Controller. A segment starts up to 1 s earlier, and its first part has to arrive.
func (d *Deadline) StartLatency(float64) float64 { return d.Target - 0.7 }

// Decide implements Controller.
func (d *Deadline) Decide(state *State) Decision {
	if !state.HasStarted {
		d.startTime = state.Now
	}
	isLagging := state.BufferEndLatency > state.MinLatency+unsteadyLagSeconds
	if isLagging && state.Now > d.startTime+startupSeconds {
		d.holdEndTime = state.Now + holdSeconds
	}
	deadline := d.Deadline - state.Margin
	if state.Latency > deadline && state.BufferEndLatency < deadline-seekStepSeconds-max(seekStepSeconds, state.ResumeBuffer) {
		return Decision{Rate: 1, SeekLatency: deadline - seekStepSeconds}
	}
	maxTarget := max(max(d.Target, d.UnsteadyTarget)-state.Margin, state.MinLatency+state.ResumeBuffer)
	target := min(maxTarget, max(d.Target, state.MinLatency+minBufferSeconds))
	if delay := d.findResumeLatency(state, target) - state.Latency; delay > toleranceSeconds && state.Buffer < target {
		return Decision{Delay: delay}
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
// target, and a slow rate would take a minute to restore the buffer.
func (d *Deadline) findResumeLatency(state *State, target float64) float64 {
	switch {
	case state.HasStarted && !state.IsPlaying:
		return target
	case state.IsPlaying && state.IsSourceLate:
		return math.Inf(-1) // A source that falls further behind causes fewer stalls if each empties the buffer.
	}
	return min(d.StartLatency(0), target-2*toleranceSeconds, state.MinLatency+minBufferSeconds)
}
