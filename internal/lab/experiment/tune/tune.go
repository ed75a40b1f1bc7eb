package tune

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/experiment/simulate"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/trace"
	"vaselka/player"
)

// Config describes one search.
type Config struct {
	Sets []trace.Set
	// Crowd, unless it is nil, adds the goals for shared links to the score.
	Crowd     *scenario.Scenario
	Algorithm player.Algorithm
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
		generationTrial, err := newTrial(ctx, config, config.Seed+uint64(generation))
		if err != nil {
			return nil, err
		}
		err = search.RunGeneration(func(values Values) (float64, error) {
			score, _, err := generationTrial.run(ctx, values)
			return score, err
		})
		if err != nil {
			return nil, err
		}
		score, metrics, err := generationTrial.run(ctx, search.Values())
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(progress, "generation %d: score %.2f, deal reach %.2f%%, %.0f kbit/s, median latency %.2f s\n",
			generation+1, 100*score, 100*metrics.DealReach, metrics.MeanBitrateKbps, metrics.MedianLatencySeconds)
	}
	return search.Values(), nil
}

func selectParameters(config Config) ([]player.Parameter, error) {
	parameters := player.ListParameters(config.Algorithm)
	if len(config.ParameterNames) == 0 {
		return parameters, nil
	}
	var selected []player.Parameter
	for _, name := range config.ParameterNames {
		index := slices.IndexFunc(parameters, func(parameter player.Parameter) bool { return parameter.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("algorithm %q has no parameter %q", config.Algorithm.Name(), name)
		}
		selected = append(selected, parameters[index])
	}
	return selected, nil
}

// trial holds the simulations that score one generation.
type trial struct {
	config Config
	replay *simulate.Simulation
	// stress is nil for a baseline, and crowd without Config.Crowd.
	stress, crowd *simulate.Simulation
	// defaultSets is the result of stress with the default parameters.
	defaultSets map[string]report.Metrics
}

func newTrial(ctx context.Context, config Config, seed uint64) (_ *trial, err error) {
	t, description := &trial{config: config}, scenario.NewDefault()
	description.Seed = seed
	if t.replay, err = simulate.NewReplay(description, config.Sets); err != nil {
		return nil, err
	}
	if config.Crowd != nil {
		crowdDescription := *config.Crowd
		crowdDescription.Seed = seed
		if t.crowd, err = simulate.New(&crowdDescription); err != nil {
			return nil, err
		}
	}
	if config.Algorithm.Name() != player.DefaultAlgorithm.Name() {
		return t, nil
	}
	// Each stress set is as large as the first of the caller's.
	traces := config.Sets[0].Traces
	if t.stress, err = simulate.NewReplay(description, trace.GenerateStressSets(seed, len(traces), traces[0].Duration())); err != nil {
		return nil, err
	}
	outcome, err := t.stress.Run(ctx, simulate.Options{})
	if err != nil {
		return nil, err
	}
	t.defaultSets = outcome.Sets
	return t, nil
}

// run returns the score of values, and their metrics on the traces.
func (t *trial) run(ctx context.Context, values Values) (float64, report.Metrics, error) {
	options := simulate.Options{Configure: func(_ scenario.Session, config *viewer.Config) {
		config.Player.Algorithm, config.Player.Parameters = t.config.Algorithm, values
	}}
	replay, err := t.replay.Run(ctx, options)
	if err != nil {
		return 0, report.Metrics{}, err
	}
	score := scoreReplay(replay.Metrics, t.config.MinBitrateShare)
	if t.stress != nil {
		stress, err := t.stress.Run(ctx, options)
		if err != nil {
			return 0, report.Metrics{}, err
		}
		score += scoreRegressions(stress.Sets, t.defaultSets)
	}
	if t.crowd != nil {
		crowd, err := t.crowd.Run(ctx, options)
		if err != nil {
			return 0, report.Metrics{}, err
		}
		score += scoreCrowd(crowd.Links)
	}
	return score, replay.Metrics, nil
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
