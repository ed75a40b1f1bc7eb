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

		"hls.js without catch-up":  {&HLSJS{MaxRate: 1, MaxDrift: 6}, newState(2.8, 2), Decision{Rate: 1}},
		"hls.js catching up":       {&HLSJS{MaxRate: 2, MaxDrift: 6}, newState(2.8, 2), Decision{Rate: 1.35}},
		"hls.js with a low buffer": {&HLSJS{MaxRate: 2, MaxDrift: 6}, newState(2.8, 0.9), Decision{Rate: 1}},
		"hls.js far behind":        {&HLSJS{MaxRate: 2, MaxDrift: 6}, newState(6, 2), Decision{Rate: 1}},
		"hls.js seeking":           {&HLSJS{MaxRate: 2, MaxDrift: 1}, newState(3, 2), Decision{Rate: 1, SeekLatency: 1.8}},
		"ExoPlayer at its limit":   {&ExoPlayer{RateRange: 0.03, Gain: 0.1}, newState(3, 2.5), Decision{Rate: 1.03}},
		"dash.js catching up":      {&DashJS{RateRange: 0.5, MaxDrift: 12}, newState(2, 1), Decision{Rate: 0.5 + sigmoid(1)}},
		"LoL+ with a low buffer":   {&DashJS{RateRange: 0.5, MaxDrift: 12, MinBuffer: 0.5}, newState(2, 0.3), Decision{Rate: 0.5 + sigmoid(-1)}},
	} {
		decision := test.controller.Decide(test.state)
		assert.InDelta(t, test.expected.Rate, decision.Rate, 1e-9, name)
		assert.InDelta(t, test.expected.SeekLatency, decision.SeekLatency, 1e-9, name)
	}
}

func TestExoPlayerWaitsForHalfItsRaisedTargetAfterAStall(t *testing.T) {
	controller := &ExoPlayer{RateRange: 0.03, Gain: 0.1, StallIncrease: 0.5, ResumeBuffer: 2}
	state := newState(2, 1.1)
	state.IsPlaying, state.StallCount = false, 1
	assert.Zero(t, controller.Decide(state).Rate)
	state.Buffer = 1.2
	assert.Positive(t, controller.Decide(state).Rate)
}
