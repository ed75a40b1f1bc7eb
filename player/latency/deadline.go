package latency

const (
	// Speech tolerates these rates with pitch correction. Playback under 0.85 would count as a stall.
	starvedRate = 0.86
	slowRate    = 0.9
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
	if state.Latency > d.Deadline && state.BufferEndLatency < d.Deadline-2*seekStep {
		return Decision{Rate: 1, SeekLatency: d.Deadline - seekStep}
	}
	return Decision{Rate: d.chooseRate(state)}
}

func (d *Deadline) chooseRate(state *State) float64 {
	excess, threshold := state.Latency-d.Target, tolerance
	if state.Rate != 1 {
		threshold /= 3
	}
	switch {
	// Slowing down costs no frame, unless it takes the playhead across the deadline.
	case state.Buffer < d.LowBuffer && (state.Latency < d.Deadline-slowdownReserve || state.Latency > d.Deadline):
		return starvedRate
	case excess < -threshold:
		return slowRate
	case excess > threshold && state.Buffer > d.LowBuffer+speedUpBuffer:
		return fastRate
	}
	return 1
}
