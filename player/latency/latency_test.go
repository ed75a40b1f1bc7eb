package latency

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func newState(latency, buffer float64) *State {
	return &State{
		Now: 10, Latency: latency, Buffer: buffer, BufferEndLatency: latency - buffer, HoldBack: 1.8,
		HasStarted: true, IsPlaying: true, Rate: 1,
	}
}

func TestDecisions(t *testing.T) {
	ours := &Deadline{Target: 2.45, Deadline: 3, LowBuffer: 1.5}
	for name, test := range map[string]struct {
		controller Controller
		state      *State
		expected   Decision
	}{
		"on target":                    {ours, newState(2.46, 2), Decision{Rate: 1}},
		"early":                        {ours, newState(2.2, 1.8), Decision{Rate: slowRate}},
		"late with buffer":             {ours, newState(2.8, 2.3), Decision{Rate: fastRate}},
		"starving":                     {ours, newState(2.5, 0.5), Decision{Rate: starvedRate}},
		"starving before the deadline": {ours, newState(2.95, 0.5), Decision{Rate: 1}},
		"only late frames":             {ours, newState(4, 0.5), Decision{Rate: starvedRate}},
		"timely frame buffered":        {ours, newState(4, 1.5), Decision{Rate: 1, SeekLatency: 3 - seekStep}},
	} {
		decision := test.controller.Decide(test.state)
		assert.InDelta(t, test.expected.Rate, decision.Rate, 1e-9, name)
		assert.InDelta(t, test.expected.SeekLatency, decision.SeekLatency, 1e-9, name)
	}
}
