package baseline

import (
	"math"
	"slices"

	"vaselka/internal/media"
	"vaselka/player/abr"
)

// L2A is Learn2Adapt-LowLatency (Karagkioules et al., MMSys 2020), as dash.js 5 implements it: online convex
// optimization of a probability for each rung, under a constraint on download time.
type L2A struct {
	DashAbandonRule
	Estimator *DashJSEstimator
	Horizon   float64
	// StartBuffer is the buffer up to which the throughput rule decides.
	StartBuffer float64
	// Reaction multiplies the constraint's queue when the chosen rung exceeds the throughput.
	Reaction     float64
	SafetyFactor float64

	weights  [media.MaxRungCount]float64
	queue    float64
	isSteady bool
}

// SelectRung implements abr.Selector.
func (l *L2A) SelectRung(state *abr.State) int {
	cautiousness := math.Pow(l.Horizon, 0.99)
	throughput, weights := l.Estimator.LastSample, l.weights[:len(state.Bitrates)]
	if !l.isSteady || throughput == 0 {
		rung := state.FindHighestRung(l.SafetyFactor * state.Throughput)
		clear(weights)
		weights[rung], l.queue, l.isSteady = 1, cautiousness, state.Buffer >= l.StartBuffer
		return l.beginSegment(state, rung)
	}
	duration, rate := state.SegmentDuration(), state.PlaybackRate()
	stepSize := duration / (2 * max(l.Horizon, cautiousness*math.Sqrt(l.Horizon)))
	previousBitrate := getExpectedBitrate(state, weights)
	for rung, bitrate := range state.Bitrates {
		weights[rung] += math.Copysign(stepSize*(l.queue+cautiousness)*rate*bitrate/throughput, throughput-rate*bitrate)
	}
	projectOntoSimplex(weights)
	expectedBitrate := getExpectedBitrate(state, weights)
	l.queue = max(0, l.queue-duration+duration*rate*(2*expectedBitrate-previousBitrate)/throughput)

	rung := state.FindHighestRung(expectedBitrate)
	if rung+1 < len(weights) && state.Bitrates[rung+1]-expectedBitrate < expectedBitrate-state.Bitrates[rung] {
		rung++
	}
	if rung > state.Rung && state.Bitrates[state.Rung+1] <= throughput {
		rung = state.Rung + 1
	}
	if state.Bitrates[rung] >= throughput {
		const maxQueue = 1e9 // A link below the lowest rung would otherwise overflow it.
		l.queue = min(l.Reaction*max(cautiousness, l.queue), maxQueue)
	}
	return l.beginSegment(state, rung)
}

func getExpectedBitrate(state *abr.State, weights []float64) float64 {
	sum := 0.0
	for rung, weight := range weights {
		sum += weight * state.Bitrates[rung]
	}
	return sum
}

// projectOntoSimplex replaces weights by the nearest vector of probabilities.
func projectOntoSimplex(weights []float64) {
	var storage [media.MaxRungCount]float64
	sorted := append(storage[:0], weights...)
	slices.Sort(sorted)
	slices.Reverse(sorted)
	sum, shift := 0.0, 0.0
	for index, weight := range sorted {
		sum += weight
		if candidate := (sum - 1) / float64(index+1); weight > candidate {
			shift = candidate
		}
	}
	for index := range weights {
		weights[index] = max(0, weights[index]-shift)
	}
}
