package player

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"vaselka/player/abr"
	"vaselka/player/estimator"
	"vaselka/player/latency"
)

// Algorithm is a way to play. Applications use DefaultAlgorithm, and benchmarks compare others with it.
type Algorithm interface {
	Name() string
	// NewStrategy returns the state of one player. It must read the same parameters in every call.
	NewStrategy(read ParameterReader, random *rand.Rand) Strategy
}

// Strategy is everything in which algorithms differ.
type Strategy struct {
	Estimator  estimator.Estimator
	Selector   abr.Selector
	Controller latency.Controller
	FetchMode  FetchMode
	// FetchPipelined requests a part one round trip plus Lookahead before its earliest arrival, while the outstanding
	// bytes are within a window. That is MinWindowBytes plus what the link carries in one round trip plus WindowTime,
	// and at most MaxWindowBytes plus one round trip of the rung.
	Lookahead, WindowTime          time.Duration
	MinWindowBytes, MaxWindowBytes float64
	// MinRequestCount requests may be outstanding whatever their size.
	MinRequestCount int
	// KeepsSentParts plays the parts that have left the edge when their segment is abandoned.
	KeepsSentParts bool
	// Other connections are attempted every AttemptInterval after one round trip plus SilenceTimeout without a byte.
	SilenceTimeout, AttemptInterval time.Duration
}

// Parameter is one numeric setting of an algorithm. Times are in seconds.
type Parameter struct {
	Name  string
	Value float64
	// Minimum and Maximum bound the valid values.
	Minimum, Maximum float64
}

// ParameterReader declares a parameter with its default value and its range, and returns the value in force.
type ParameterReader func(name string, value, minimum, maximum float64) float64

// Duration reads a parameter that is a number of seconds.
func (read ParameterReader) Duration(name string, value, minimum, maximum float64) time.Duration {
	return convertSeconds(read(name, value, minimum, maximum))
}

// ListParameters returns the parameters of an algorithm, with their default values.
func ListParameters(algorithm Algorithm) (parameters []Parameter) {
	algorithm.NewStrategy(func(name string, value, minimum, maximum float64) float64 {
		parameters = append(parameters, Parameter{Name: name, Value: value, Minimum: minimum, Maximum: maximum})
		return value
	}, nil)
	return parameters
}

func (c *Config) newStrategy(random *rand.Rand) Strategy {
	return cmp.Or(c.Algorithm, DefaultAlgorithm).NewStrategy(func(name string, value, _, _ float64) float64 {
		if override, isSet := c.Parameters[name]; isSet {
			return override
		}
		return value
	}, random)
}

func validateParameters(algorithm Algorithm, values map[string]float64) error {
	parameters := ListParameters(algorithm)
	for _, name := range slices.Sorted(maps.Keys(values)) {
		index := slices.IndexFunc(parameters, func(parameter Parameter) bool { return parameter.Name == name })
		if index < 0 {
			return fmt.Errorf("algorithm %s has no parameter %q", algorithm.Name(), name)
		}
		parameter, value := parameters[index], values[name]
		if isInRange := value >= parameter.Minimum && value <= parameter.Maximum; !isInRange {
			return fmt.Errorf("parameter %s is %g, expected %g to %g", name, value, parameter.Minimum, parameter.Maximum)
		}
	}
	return nil
}
