package latency

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func newState(now, latency, buffer float64) *State {
	return &State{
		Now: now, Latency: latency, Buffer: buffer, BufferEndLatency: latency - buffer, MinLatency: 0.5,
		HasStarted: true, IsPlaying: true, Rate: 1,
	}
}

func newController() *Deadline { return &Deadline{Target: 2.45, UnsteadyTarget: 2.8, Deadline: 3} }

func TestDecisions(t *testing.T) {
	for name, test := range map[string]struct {
		latency, buffer, margin, resumeBuffer float64
		expected                              Decision
	}{
		"on target":                    {latency: 2.46, buffer: 2, expected: Decision{Rate: 1}},
		"early":                        {latency: 2.2, buffer: 1.8, expected: Decision{Rate: slowRate}},
		"late with buffer":             {latency: 2.8, buffer: 2.3, expected: Decision{Rate: fastRate}},
		"low buffer":                   {latency: 2.5, buffer: 0.5, expected: Decision{Rate: slowRate}},
		"low buffer near the deadline": {latency: 2.8, buffer: 0.5, expected: Decision{Rate: 1}},
		"only late frames":             {latency: 4, buffer: 0.5, expected: Decision{Rate: 1}},
		"timely frame buffered":        {latency: 4, buffer: 1.2, expected: Decision{Rate: 1, SeekLatency: 2.98}},
		"too little buffer for a seek": {latency: 4, buffer: 1.2, resumeBuffer: 0.25, expected: Decision{Rate: 1}},
		"source delay is not measured": {latency: 2.45, buffer: 2, margin: 0.6, expected: Decision{Rate: 1, SeekLatency: 2.38}},
	} {
		state := newState(10, test.latency, test.buffer)
		state.Margin, state.ResumeBuffer = test.margin, test.resumeBuffer
		decision := newController().Decide(state)
		assert.InDelta(t, test.expected.Rate, decision.Rate, 1e-9, name)
		assert.InDelta(t, test.expected.SeekLatency, decision.SeekLatency, 1e-9, name)
	}
}

func TestLatencyReturnsToTargetAfterTheLinkHasBeenSteady(t *testing.T) {
	controller := newController()
	controller.Decide(newState(10, 2.45, 1))
	assert.Equal(t, 1.0, controller.Decide(newState(9+holdSeconds, 2.8, 2.3)).Rate)
	assert.Equal(t, fastRate, controller.Decide(newState(11+holdSeconds, 2.8, 2.3)).Rate)
}

func newPreciseState(now, latency, buffer float64) *State {
	state := newState(now, latency, buffer)
	state.Throughput, state.MinRoundTrip = 10e6, 0.05
	return state
}

func TestTargetsAreCappedUntilTheLinkHasBeenFast(t *testing.T) {
	controller := &Deadline{Target: 2.9, UnsteadyTarget: 2.9, Deadline: 3}
	assert.Equal(t, 1.0, controller.Decide(newState(10, 2.45, 2)).Rate)
	assert.Equal(t, slowRate, controller.Decide(newPreciseState(11, 2.45, 2)).Rate)
	assert.Equal(t, 1.0, controller.Decide(newState(12, 2.9, 2.4)).Rate)
}

func TestDrainingBufferSlowsPlaybackUpToTheDeadline(t *testing.T) {
	assert.Equal(t, slowRate, newController().Decide(newPreciseState(10, 2.9, 1)).Rate)
	assert.Equal(t, 1.0, newController().Decide(newPreciseState(10, 2.99, 1)).Rate)
}

func TestSeekWaitsForTheLinkToRecover(t *testing.T) {
	for name, next := range map[string]*State{"recovery": newPreciseState(11, 4, 3), "timeout": newPreciseState(13.1, 4, 1.2)} {
		controller := newController()
		controller.Decide(newPreciseState(10, 4, 0.2))
		assert.Zero(t, controller.Decide(newPreciseState(10.5, 4, 1.2)).SeekLatency, name)
		assert.InDelta(t, 2.98, controller.Decide(next).SeekLatency, 1e-9, name)
	}
}

func TestPlaybackWaitsForABufferOnlyAfterALossAtTheSource(t *testing.T) {
	state := newState(10, 1, 0.4)
	state.IsPlaying, state.Rate = false, 0
	assert.Equal(t, slowRate, newController().Decide(state).Rate)
	state.FollowsSourceLoss = true
	assert.Zero(t, newController().Decide(state).Rate)
}
