package player

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"vaselka/player/abr"
	"vaselka/player/estimator"
	"vaselka/player/latency"
)

// strategy is everything in which algorithms differ.
type strategy struct {
	estimator  estimator.Estimator
	selector   abr.Selector
	controller latency.Controller
	fetchMode  fetchMode
	// fetchPipelined requests a part one round trip plus lookahead before its earliest arrival, while the outstanding
	// bytes are within a window. That is minWindow plus what the link carries in one round trip plus windowTime, and
	// at most maxWindow plus one round trip of the rung.
	lookahead, windowTime time.Duration
	minWindow, maxWindow  float64
	// committedByteCount is the size of the outstanding parts that are kept when a segment is abandoned.
	committedByteCount float64
	// Other connections are attempted every attemptInterval after one round trip plus silenceTimeout without a byte.
	silenceTimeout, attemptInterval time.Duration
}

// Parameter is one numeric setting of an algorithm. Times are in seconds.
type Parameter struct {
	Name  string
	Value float64
	// Minimum and Maximum bound the valid values.
	Minimum, Maximum float64
}

// parameterReader gives a strategy's constructor its values. A constructor thus declares each parameter in one
// place, with its default and its range.
type parameterReader struct {
	tuned, overrides map[string]float64
	// parameters records the declarations, if isRecording.
	parameters  []Parameter
	isRecording bool
}

func (r *parameterReader) get(name string, value, minimum, maximum float64) float64 {
	if tuned, isSet := r.tuned[name]; isSet {
		value = tuned
	}
	if override, isSet := r.overrides[name]; isSet {
		value = override
	}
	if r.isRecording {
		r.parameters = append(r.parameters, Parameter{Name: name, Value: value, Minimum: minimum, Maximum: maximum})
	}
	return value
}

func (r *parameterReader) duration(name string, value, minimum, maximum float64) time.Duration {
	return convertSeconds(r.get(name, value, minimum, maximum))
}

// AlgorithmNames returns the valid values of Config.Algorithm.
func AlgorithmNames() []string {
	names := make([]string, len(algorithms))
	for index := range algorithms {
		names[index] = algorithms[index].name
	}
	return names
}

// ListParameters returns the parameters of an algorithm.
func ListParameters(algorithmName string) ([]Parameter, error) {
	selected, err := findAlgorithm(algorithmName)
	if err != nil {
		return nil, err
	}
	reader := parameterReader{tuned: selected.tuned, isRecording: true}
	selected.build(&reader, nil)
	return reader.parameters, nil
}

func findAlgorithm(name string) (*algorithm, error) {
	name = cmp.Or(name, algorithms[0].name)
	index := slices.IndexFunc(algorithms, func(candidate algorithm) bool { return candidate.name == name })
	if index < 0 {
		return nil, fmt.Errorf("unknown algorithm %q, expected one of %s", name, strings.Join(AlgorithmNames(), ", "))
	}
	return &algorithms[index], nil
}

func buildStrategy(config Config, random *rand.Rand) (strategy, error) {
	selected, err := findAlgorithm(config.Algorithm)
	if err != nil {
		return strategy{}, err
	}
	reader := parameterReader{tuned: selected.tuned, overrides: config.Parameters, isRecording: len(config.Parameters) > 0}
	built := selected.build(&reader, random)
	for _, name := range slices.Sorted(maps.Keys(config.Parameters)) {
		index := slices.IndexFunc(reader.parameters, func(parameter Parameter) bool { return parameter.Name == name })
		if index < 0 {
			return strategy{}, fmt.Errorf("algorithm %s has no parameter %q", selected.name, name)
		}
		parameter := reader.parameters[index]
		if isInRange := parameter.Value >= parameter.Minimum && parameter.Value <= parameter.Maximum; !isInRange {
			return strategy{}, fmt.Errorf("parameter %s is %g, expected %g to %g",
				name, parameter.Value, parameter.Minimum, parameter.Maximum)
		}
	}
	return built, nil
}
