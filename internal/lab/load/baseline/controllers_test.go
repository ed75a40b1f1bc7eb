package baseline

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/player/latency"
)

func newPlaybackState(age, buffer float64) *latency.State {
	return &latency.State{
		Now: 10, Latency: age, Buffer: buffer, BufferEndLatency: age - buffer, HoldBack: 1.8,
		HasStarted: true, IsPlaying: true, Rate: 1,
	}
}

func TestDecisions(t *testing.T) {
	for name, test := range map[string]struct {
		controller latency.Controller
		state      *latency.State
		expected   latency.Decision
	}{
		"hls.js without catch-up":  {&HLSJSController{MaxRate: 1, MaxDrift: 6}, newPlaybackState(2.8, 2), latency.Decision{Rate: 1}},
		"hls.js catching up":       {&HLSJSController{MaxRate: 2, MaxDrift: 6}, newPlaybackState(2.8, 2), latency.Decision{Rate: 1.35}},
		"hls.js with a low buffer": {&HLSJSController{MaxRate: 2, MaxDrift: 6}, newPlaybackState(2.8, 0.9), latency.Decision{Rate: 1}},
		"hls.js far behind":        {&HLSJSController{MaxRate: 2, MaxDrift: 6}, newPlaybackState(6, 2), latency.Decision{Rate: 1}},
		"hls.js seeking":           {&HLSJSController{MaxRate: 2, MaxDrift: 1}, newPlaybackState(3, 2), latency.Decision{Rate: 1, SeekLatency: 1.8}},
		"ExoPlayer at its limit":   {&ExoPlayerController{RateRange: 0.03, Gain: 0.1}, newPlaybackState(3, 2.5), latency.Decision{Rate: 1.03}},
		"dash.js catching up":      {&DashJSController{RateRange: 0.5, MaxDrift: 12}, newPlaybackState(2, 1), latency.Decision{Rate: 0.5 + sigmoid(1)}},
		"LoL+ with a low buffer":   {&DashJSController{RateRange: 0.5, MaxDrift: 12, MinBuffer: 0.5}, newPlaybackState(2, 0.3), latency.Decision{Rate: 0.5 + sigmoid(-1)}},
	} {
		decision := test.controller.Decide(test.state)
		assert.InDelta(t, test.expected.Rate, decision.Rate, 1e-9, name)
		assert.InDelta(t, test.expected.SeekLatency, decision.SeekLatency, 1e-9, name)
	}
}

func TestExoPlayerWaitsForHalfItsRaisedTargetAfterAStall(t *testing.T) {
	controller := &ExoPlayerController{RateRange: 0.03, Gain: 0.1, StallIncrease: 0.5, ResumeBuffer: 2}
	state := newPlaybackState(2, 1.1)
	state.IsPlaying, state.StallCount = false, 1
	assert.Zero(t, controller.Decide(state).Rate)
	state.Buffer = 1.2
	assert.Positive(t, controller.Decide(state).Rate)
}
