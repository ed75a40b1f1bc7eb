package tune

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"vaselka/internal/lab/report"
	"vaselka/internal/lab/scenario"
	"vaselka/internal/lab/simulate"
	"vaselka/internal/lab/trace"
	"vaselka/internal/lab/viewer"
	"vaselka/player"
)

// shortfallPenalty makes 1% of capacity under the bitrate floor cost half a point of deal reach, which is more than
// any algorithm gains from it.
const shortfallPenalty = 0.5

// Config describes one search.
type Config struct {
	Sets      []trace.Set
	Algorithm string
	// ParameterNames limits the search to these parameters, unless it is empty.
	ParameterNames []string
	// MinBitrateShare is the floor of the mean bitrate, as a share of the traces' capped capacity.
	MinBitrateShare float64
	GenerationCount int
	Seed            uint64
}

// Run returns the parameter values with the highest deal reach at the bitrate floor, and writes one line per
// generation to progress. Each generation has its own packet losses and frame sizes.
func Run(ctx context.Context, config Config, progress io.Writer) (Values, error) {
	parameters, err := selectParameters(config)
	if err != nil {
		return nil, err
	}
	search := NewSearch(parameters, config.Seed)
	for generation := range config.GenerationCount {
		description := scenario.NewDefault()
		description.Seed = config.Seed + uint64(generation)
		simulation, err := simulate.NewReplay(description, config.Sets)
		if err != nil {
			return nil, err
		}
		err = search.RunGeneration(func(values Values) (float64, error) {
			metrics, err := measure(ctx, simulation, config.Algorithm, values)
			shortfall := max(0, config.MinBitrateShare-metrics.MeanBitrateKbps/metrics.CappedCapacityKbps)
			return metrics.DealReach - shortfallPenalty*shortfall, err
		})
		if err != nil {
			return nil, err
		}
		metrics, err := measure(ctx, simulation, config.Algorithm, search.GetValues())
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(progress, "generation %d: deal reach %.2f%%, %.0f kbit/s, median latency %.2f s\n",
			generation+1, 100*metrics.DealReach, metrics.MeanBitrateKbps, metrics.MedianLatencySeconds)
	}
	return search.GetValues(), nil
}

func selectParameters(config Config) ([]player.Parameter, error) {
	parameters, err := player.ListParameters(config.Algorithm)
	if err != nil || len(config.ParameterNames) == 0 {
		return parameters, err
	}
	var selected []player.Parameter
	for _, name := range config.ParameterNames {
		index := slices.IndexFunc(parameters, func(parameter player.Parameter) bool { return parameter.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("algorithm %q has no parameter %q", config.Algorithm, name)
		}
		selected = append(selected, parameters[index])
	}
	return selected, nil
}

func measure(ctx context.Context, simulation *simulate.Simulation, algorithm string, values Values) (report.Metrics, error) {
	outcome, err := simulation.Run(ctx, simulate.Options{Configure: func(_ scenario.Session, config *viewer.Config) {
		config.Player.Algorithm, config.Player.Parameters = algorithm, values
	}})
	if err != nil {
		return report.Metrics{}, err
	}
	return outcome.Metrics, nil
}

// WriteValues writes one name=value line per parameter, in order of name.
func WriteValues(writer io.Writer, values Values) error {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if _, err := fmt.Fprintf(writer, "%s=%g\n", name, values[name]); err != nil {
			return err
		}
	}
	return nil
}
