package latency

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
	target := max(d.Target, d.UnsteadyTarget) - state.Margin
	if state.Now >= d.holdEndTime {
		target = min(target, d.Target)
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
