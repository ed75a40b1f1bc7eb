package latency

const (
	// Speech tolerates these rates with pitch correction.
	starvedRate = 0.96
	slowRate    = 0.96
	fastRate    = 1.1
	// tolerance is the latency error at which a correction starts. It ends within a third of that.
	tolerance = 0.045
	// slowdownReserve is the latency that slow playback may add before the next event.
	slowdownReserve = 0.1
	// speedUpBuffer is the buffer above LowBuffer that fast playback needs.
	speedUpBuffer = 0.4
	// seekStep is how far within the deadline a seek lands, and the buffer that it needs there.
	seekStep = 0.02
)

// Deadline plays at Target, spends the time up to Deadline to avoid a stall, and skips a late frame as soon as a
// frame within Deadline is buffered. Late frames are still displayed when there is nothing newer.
type Deadline struct {
	Target, Deadline float64
	// LowBuffer is the buffer under which playback slows down.
	LowBuffer float64
}

// StartLatency implements Controller. A segment starts up to 1 s earlier, and its first part has to arrive.
func (d *Deadline) StartLatency(float64) float64 { return d.Target - 0.9 }

// Decide implements Controller.
func (d *Deadline) Decide(state *State) Decision {
	deadline := d.Deadline - state.Margin
	if state.Latency > deadline && state.BufferEndLatency < deadline-seekStep-max(seekStep, state.ResumeBuffer) {
		return Decision{Rate: 1, SeekLatency: deadline - seekStep}
	}
	return Decision{Rate: d.chooseRate(state, deadline)}
}

func (d *Deadline) chooseRate(state *State, deadline float64) float64 {
	excess, threshold := state.Latency-min(d.Target, deadline-slowdownReserve), tolerance
	if state.Rate != 1 {
		threshold /= 3
	}
	switch {
	// Slowing down costs no frame, unless it takes the playhead across the deadline.
	case state.Buffer < d.LowBuffer && (state.Latency < deadline-slowdownReserve || state.Latency > deadline):
		return starvedRate
	case excess < -threshold:
		return slowRate
	case excess > threshold && state.Buffer > d.LowBuffer+speedUpBuffer:
		return fastRate
	}
	return 1
}
