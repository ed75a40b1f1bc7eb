package baseline

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/player/abr"
)

func newState(rung int, throughput float64) *abr.State {
	return &abr.State{
		Now: 100, Bitrates: []float64{300e3, 700e3, 1400e3, 2800e3, 5000e3}, Rung: rung, Throughput: throughput,
		RoundTrip: 0.06, Buffer: 2, Latency: 2.5, Rate: 1, PartDuration: 0.2, SegmentPartCount: 5, MinLatency: 0.53,
	}
}

func TestBaselineChoices(t *testing.T) {
	hlsjs := &HLSJSSelector{KeepFactor: 0.95, UpFactor: 0.7}
	mpc := &RobustMPC{Horizon: 5, StallPenalty: 5, SwitchPenalty: 1}
	for name, test := range map[string]struct {
		selector abr.Selector
		state    *abr.State
		expected int
	}{
		"hls.js keeps a rung":            {hlsjs, newState(3, 3e6), 3},
		"hls.js does not enter it":       {hlsjs, newState(2, 3e6), 2},
		"ExoPlayer uses 70%":             {&ExoPlayerSelector{BandwidthFraction: 0.7}, newState(3, 3e6), 2},
		"BOLA starts by throughput":      {&BOLA{MinBuffer: 0.5, TargetBuffer: 2, SafetyFactor: 0.9}, newState(0, 2e6), 2},
		"LoL+ takes the nearest":         {&LoLPlus{SafetyFactor: 0.9, MinBuffer: 0.3}, newState(2, 3.5e6), 3},
		"LoL+ steps down before a stall": {&LoLPlus{SafetyFactor: 0.9, MinBuffer: 0.3}, newState(4, 2e6), 2},
		"RobustMPC on a fast link":       {mpc, newState(0, 20e6), 4},
		"RobustMPC on a slow link":       {mpc, newState(1, 200e3), 0},
	} {
		assert.Equal(t, test.expected, test.selector.SelectRung(test.state), name)
	}
}

func TestBOLAThresholdsAreWhereScoresCross(t *testing.T) {
	bola, state := &BOLA{MinBuffer: 10, TargetBuffer: 20}, newState(0, 1e6)
	for rung := 1; rung < len(state.Bitrates); rung++ {
		buffer := bola.threshold(state, rung)
		getScore := func(rung int) float64 { return (bola.scaledUtility(state, rung) - buffer) / state.Bitrates[rung] }
		assert.InEpsilon(t, getScore(rung-1), getScore(rung), 1e-9)
	}
}

func TestProjectOntoSimplex(t *testing.T) {
	weights := []float64{0.9, -0.5, 0.5, 0.1}
	projectOntoSimplex(weights)
	assert.InDeltaSlice(t, []float64{0.7, 0, 0.3, 0}, weights, 1e-9)
}
