package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/experiment/simulate"
	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/trace"
)

type simulateFlags struct {
	traceDirectory, half, algorithm string
	reportPaths                     []string
	parameters                      map[string]string
	seed                            uint64
	listsViewers                    bool
	jitter                          scenario.Jitter
}

func newSimulateCommand() *cobra.Command {
	var flags simulateFlags
	command := &cobra.Command{
		Use:   "simulate [SCENARIO.yaml]",
		Short: "Run players in virtual time, on network traces or in a scenario",
		Long: "Without a scenario, one viewer replays each trace file under --traces.\n" +
			"With one, its audiences and shared links run against edges that never fail.",
		Example: "  vaselka simulate --traces traces --report report.json --report report.html\n" +
			"  vaselka simulate scenarios/crowd.yaml --abr hlsjs",
		Args: cobra.MaximumNArgs(1),
		RunE: flags.run,
	}
	command.Flags().StringVar(&flags.traceDirectory, "traces", "", "`directory` of CSV traces, with one subdirectory per set")
	command.Flags().StringVar(&flags.half, "half", "", "use only the tuning or the held-out half of each set")
	command.Flags().StringVar(&flags.algorithm, "abr", "", "`name` of the player that every viewer runs")
	command.Flags().StringToStringVar(&flags.parameters, "parameter", nil, "override the player's parameters, as `name=value`,...")
	command.Flags().StringArrayVar(&flags.reportPaths, "report", nil, "write a JSON report, or a page if `file` ends with .html; repeatable")
	command.Flags().Uint64Var(&flags.seed, "seed", 0, "seed of every random choice (default: the scenario's, or 1)")
	command.Flags().BoolVar(&flags.listsViewers, "viewers", false, "list every viewer in the JSON report")
	command.Flags().DurationVar(&flags.jitter.Edge, "edge-jitter", 0, "mean delay of parts at a busy edge (default: the scenario's)")
	command.Flags().DurationVar(&flags.jitter.Client, "client-jitter", 0, "maximum delay at a busy client (default: the scenario's)")
	return command
}

func (f *simulateFlags) run(command *cobra.Command, arguments []string) error {
	parameters, err := parseParameters(f.parameters)
	if err != nil {
		return err
	}
	algorithm, err := baseline.Find(f.algorithm)
	if err != nil {
		return err
	}
	simulation, err := f.prepare(arguments)
	if err != nil {
		return err
	}
	outcome, err := simulation.Run(command.Context(), simulate.Options{
		KeepsViewers: f.listsViewers,
		Configure: func(_ scenario.Session, config *viewer.Config) {
			if config.Player.Parameters = parameters; f.algorithm != "" {
				config.Player.Algorithm = algorithm
			}
		},
	})
	if err != nil {
		return err
	}
	err = outcome.WriteSummary(command.OutOrStdout())
	for _, path := range f.reportPaths {
		err = errors.Join(err, outcome.WriteFile(path, "Simulation of "+cmp.Or(append(arguments, f.traceDirectory)...), outcome))
	}
	return err
}

func parseParameters(texts map[string]string) (map[string]float64, error) {
	parameters := map[string]float64{}
	for name, text := range texts {
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return nil, fmt.Errorf("--parameter %s is %q, expected a number", name, text)
		}
		parameters[name] = value
	}
	return parameters, nil
}

func (f *simulateFlags) prepare(arguments []string) (*simulate.Simulation, error) {
	if min(f.jitter.Edge, f.jitter.Client) < 0 || max(f.jitter.Edge, f.jitter.Client) > scenario.MaxJitter {
		return nil, fmt.Errorf("--edge-jitter is %v and --client-jitter is %v, expected 0s to %v",
			f.jitter.Edge, f.jitter.Client, scenario.MaxJitter)
	}
	if len(arguments) == 1 {
		description, err := scenario.Load(arguments[0])
		if err != nil {
			return nil, err
		}
		if len(description.Faults) > 0 {
			return nil, errors.New("the scenario has faults, which need real nodes: run it with `vaselka bench`")
		}
		if f.traceDirectory != "" {
			description.Traces.Directory, description.Traces.Steady = f.traceDirectory, nil
		}
		description.Seed, description.Traces.Half = cmp.Or(f.seed, description.Seed), cmp.Or(f.half, description.Traces.Half)
		description.Jitter.Edge = cmp.Or(f.jitter.Edge, description.Jitter.Edge)
		description.Jitter.Client = cmp.Or(f.jitter.Client, description.Jitter.Client)
		return simulate.New(description)
	}
	if f.traceDirectory == "" {
		return nil, errors.New("expected --traces or a scenario file; `vaselka trace generate` writes synthetic traces")
	}
	sets, err := trace.LoadSets(f.traceDirectory)
	if err != nil {
		return nil, err
	}
	if sets, err = trace.SelectHalf(sets, f.half); err != nil {
		return nil, err
	}
	description := scenario.NewDefault()
	description.Seed, description.Jitter = cmp.Or(f.seed, description.Seed), f.jitter
	return simulate.NewReplay(description, sets)
}
