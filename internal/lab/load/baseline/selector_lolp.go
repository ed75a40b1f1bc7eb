package baseline

import (
	"math"
	"slices"

	"vaselka/internal/media"
	"vaselka/player/abr"
)

// neuron is a point of LoL+'s feature space.
type neuron [4]float64

const (
	featureThroughput = iota
	featureLatency
	featureStall
	featureSwitch

	latencyNormalizer = 100
)

// LoLPlus is LoL+ (Bentaleb et al., IEEE TMM 2022), as dash.js 5 implements it: a self-organizing map with one
// neuron per rung.
type LoLPlus struct {
	DashAbandonRule
	SafetyFactor float64
	// MinBuffer is the predicted buffer under which a rung is rejected.
	MinBuffer float64
	// TargetLatency is the latency constraint of the weight search.
	TargetLatency float64

	neurons         []neuron
	weights         neuron
	normalizer      float64
	previousLatency float64
}

// SelectRung implements abr.Selector.
func (l *LoLPlus) SelectRung(state *abr.State) int {
	if len(l.neurons) != len(state.Bitrates) {
		l.initialize(state)
	}
	throughput, current := l.SafetyFactor*state.Throughput, state.Rung
	input := throughput / l.normalizer
	if input > 1 {
		input = l.neurons[len(l.neurons)-1][featureThroughput]
	}
	downloadTime := state.Bitrates[current] * state.SegmentDuration() / throughput
	if state.Buffer-downloadTime < l.MinBuffer {
		if lower := min(current-1, state.FindHighestRung(throughput)); lower >= 0 && state.Bitrates[lower] < throughput {
			current = lower
		}
		return l.beginSegment(state, current)
	}
	l.selectWeights(state, throughput)
	winner := l.findWinner(state, throughput, neuron{featureThroughput: input})
	change := math.Abs(state.Bitrates[current]-state.Bitrates[winner]) / l.normalizer
	l.train(current, neuron{input, state.Latency / latencyNormalizer, max(0, downloadTime-state.Buffer), change})
	l.train(winner, neuron{featureThroughput: input, featureSwitch: change})
	return l.beginSegment(state, winner)
}

func (l *LoLPlus) initialize(state *abr.State) {
	l.normalizer, l.neurons, l.weights = 0, nil, neuron{0.4, 0.4, 0.4, 0.4}
	for _, bitrate := range state.Bitrates {
		l.normalizer = math.Hypot(l.normalizer, bitrate)
	}
	for _, bitrate := range state.Bitrates {
		l.neurons = append(l.neurons, neuron{featureThroughput: bitrate / l.normalizer})
	}
}

// selectWeights gives the result of the search over {0.2, ..., 1}^4 in closed form. The score divides the stall and
// latency penalties by their weights and ignores the other two, so its first maximum has the largest value for
// each penalty that applies and the smallest for the rest.
func (l *LoLPlus) selectWeights(state *abr.State, throughput float64) {
	isLatencyFeasible := state.Latency <= l.TargetLatency+math.Abs(state.Latency-l.previousLatency)
	l.previousLatency = state.Latency
	if isLatencyFeasible && predictBuffer(state, 0, throughput) >= l.MinBuffer {
		l.weights = neuron{featureThroughput: 0.2, featureLatency: 1, featureStall: 1, featureSwitch: 0.2}
	}
}

func predictBuffer(state *abr.State, rung int, throughput float64) float64 {
	duration := state.SegmentDuration()
	if downloadTime := state.Bitrates[rung] * duration / throughput; downloadTime <= duration {
		return state.Buffer + duration - downloadTime
	}
	return state.Buffer - duration
}

func (l *LoLPlus) findWinner(state *abr.State, throughput float64, target neuron) int {
	const throughputMargin, penaltyWeight = 10e3, 100
	var storage [media.MaxRungCount]float64
	distances := storage[:0]
	for rung := range l.neurons {
		weights := l.weights
		isUnsafe := state.Bitrates[rung] > throughput-throughputMargin || predictBuffer(state, rung, throughput) < l.MinBuffer
		if rung > 0 && isUnsafe {
			weights[featureThroughput] = penaltyWeight
		}
		distances = append(distances, getSquaredDistance(l.neurons[rung], target, weights))
	}
	return slices.Index(distances, slices.Min(distances))
}

// train moves the neurons around center towards target.
func (l *LoLPlus) train(center int, target neuron) {
	const learningRate, sigma = 0.01, 0.1
	for rung := range l.neurons {
		step := learningRate * math.Exp(-getSquaredDistance(l.neurons[rung], l.neurons[center], neuron{1, 1, 1, 1})/(2*sigma*sigma))
		for feature := range target {
			l.neurons[rung][feature] += step * (target[feature] - l.neurons[rung][feature])
		}
	}
}

func getSquaredDistance(a, b, weights neuron) float64 {
	sum := 0.0
	for feature := range a {
		sum += weights[feature] * (a[feature] - b[feature]) * (a[feature] - b[feature])
	}
	return sum
}
