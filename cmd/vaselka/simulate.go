package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"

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
	sourceClock, client             string
	sourceDelay                     time.Duration
	hasSourceDelay                  bool
	partSizesPath                   string
	partSizes                       *simulate.PartSizes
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
	command.Flags().DurationVar(&flags.sourceDelay, "source-delay", 0, "true time from capture to ingest (default: the scenario's, or 300ms)")
	command.Flags().StringVar(&flags.sourceClock, "source-clock", "",
		"`trusted` if the encoder reports capture times, or none (default: the scenario's, or trusted)")
	command.Flags().StringVar(&flags.client, "client", "", "`browser` charges every viewer with the costs of the watch page in Chromium")
	command.Flags().StringVar(&flags.partSizesPath, "part-sizes", "", "CSV `file` with the ladder and the part sizes of a real broadcast")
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
	if f.client != "" && f.client != scenario.ClientBrowser {
		return fmt.Errorf("--client is %q, expected browser", f.client)
	}
	f.hasSourceDelay = command.Flags().Changed("source-delay")
	if f.partSizesPath != "" {
		if f.partSizes, err = simulate.LoadPartSizes(f.partSizesPath); err != nil {
			return err
		}
	}
	simulation, err := f.prepare(arguments)
	if err != nil {
		return err
	} else if f.partSizes != nil {
		simulation.UsePartSizes(f.partSizes)
	}
	outcome, err := simulation.Run(command.Context(), simulate.Options{
		KeepsViewers: f.listsViewers,
		Configure: func(_ scenario.Session, config *viewer.Config) {
			if f.client == scenario.ClientBrowser {
				config.ModelBrowser()
			}
			if config.Player.Parameters = parameters; f.algorithm != "" {
				config.Player.Algorithm = algorithm
			}
		},
	})
	if err != nil {
		return err
	}
	err = outcome.WriteSummary(command.OutOrStdout())
	fmt.Fprintf(command.OutOrStdout(), "\nEdges sent %.0f kbit/s of media to each viewer.\n", outcome.SentKbps)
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

// override replaces the settings of description that flags give.
func (f *simulateFlags) override(description *scenario.Scenario) error {
	if min(f.jitter.Edge, f.jitter.Client) < 0 || max(f.jitter.Edge, f.jitter.Client) > scenario.MaxJitter {
		return fmt.Errorf("--edge-jitter is %v and --client-jitter is %v, expected 0s to %v",
			f.jitter.Edge, f.jitter.Client, scenario.MaxJitter)
	}
	if f.sourceDelay < 0 || f.sourceDelay > scenario.MaxSourceDelay {
		return fmt.Errorf("--source-delay is %v, expected 0s to %v", f.sourceDelay, scenario.MaxSourceDelay)
	}
	channels := &description.Channels
	if f.partSizes != nil {
		channels.LadderKbps, channels.AudioKbps = f.partSizes.LadderKbps, 0
	}
	if f.hasSourceDelay {
		channels.SourceDelay = scenario.DurationRange{Min: f.sourceDelay, Max: f.sourceDelay}
	}
	channels.SourceClock = cmp.Or(scenario.SourceClock(f.sourceClock), channels.SourceClock)
	if channels.SourceClock != scenario.SourceClockTrusted && channels.SourceClock != scenario.SourceClockNone {
		return fmt.Errorf("--source-clock is %q, expected trusted or none", f.sourceClock)
	}
	description.Seed = cmp.Or(f.seed, description.Seed)
	description.Jitter.Edge = cmp.Or(f.jitter.Edge, description.Jitter.Edge)
	description.Jitter.Client = cmp.Or(f.jitter.Client, description.Jitter.Client)
	return nil
}

func (f *simulateFlags) prepare(arguments []string) (*simulate.Simulation, error) {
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
		description.Traces.Half = cmp.Or(f.half, description.Traces.Half)
		if err := f.override(description); err != nil {
			return nil, err
		}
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
	if err := f.override(description); err != nil {
		return nil, err
	}
	return simulate.NewReplay(description, sets)
}
