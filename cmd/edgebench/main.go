//go:build linux

// Command edgebench measures the edge against other servers. It is separate from vaselka so that the product does
// not link those servers.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"vaselka/internal/lab/experiment/edgebench"
	"vaselka/internal/lab/experiment/scenario"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "edgebench:", err)
		os.Exit(1)
	}
}

// settings holds the flags that all commands share.
type settings struct {
	options                           edgebench.Options
	servers, protocols, styles, rungs []string
	roundCount                        int
	reportPath                        string
}

func newRootCommand() *cobra.Command {
	s := &settings{options: edgebench.Options{Progress: os.Stderr}}
	root := &cobra.Command{
		Use: "edgebench", Short: "Measure the edge against other servers, on the cores of the affinity mask",
		SilenceUsage: true, SilenceErrors: true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&s.options.Executable, "vaselka", "vaselka", "the vaselka binary under test")
	flags.StringVar(&s.options.Directory, "temporary-dir", "/dev/shm", "directory for the clusters' data and nginx's files")
	flags.IntVar(&s.options.ServerCoreCount, "server-cores", 1, "cores of the server under test")
	flags.IntVar(&s.options.ClusterCoreCount, "cluster-cores", 2, "cores of the other nodes; the viewers get the rest")
	flags.DurationVar(&s.options.Window, "window", 5*time.Second, "measured time per trial")
	flags.StringSliceVar(&s.servers, "servers", edgebench.ListServerNames(), "servers, each a name or label=path of another vaselka binary")
	flags.StringSliceVar(&s.protocols, "protocols", []string{"http2-tls", "http1"}, fmt.Sprint("any of ", scenario.Protocols))
	flags.StringSliceVar(&s.styles, "styles", []string{"hinted", "sequential"}, "request orders")
	flags.StringSliceVar(&s.rungs, "rung", []string{"720p"}, "the rung that viewers watch, or several in turn; stress defaults to 480p")
	flags.IntVar(&s.roundCount, "rounds", 3, "interleaved repetitions")
	flags.StringVar(&s.reportPath, "report", "", "write every trial to this JSON file")
	root.AddCommand(newCompareCommand(s), newTrialCommand(s), newStressCommand(s), &cobra.Command{
		Use: edgebench.PeerCommand, Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return edgebench.ServePeer(command.Context(), arguments[0])
		},
	})
	return root
}

func newCompareCommand(s *settings) *cobra.Command {
	return &cobra.Command{
		Use: "compare", Short: "Search for each server's viewers per core", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return s.run(func(testbed *edgebench.Testbed, cases []edgebench.Case) (any, error) {
				capacities, err := testbed.Compare(command.Context(), cases, s.roundCount)
				return capacities, errors.Join(err, edgebench.WriteCapacities(os.Stdout, capacities))
			})
		},
	}
}

func newTrialCommand(s *settings) *cobra.Command {
	var viewerCount int
	command := &cobra.Command{
		Use: "trial", Short: "Measure each server at one viewer count, for tuning and profiling", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return s.run(func(testbed *edgebench.Testbed, cases []edgebench.Case) (any, error) {
				var outcomes []*edgebench.Outcome
				for _, measured := range slices.Repeat(cases, s.roundCount) {
					outcome, err := testbed.RunTrial(command.Context(), edgebench.Trial{Case: measured, ViewerCount: viewerCount})
					if err != nil {
						return outcomes, err
					}
					outcomes = append(outcomes, outcome)
				}
				return outcomes, nil
			})
		},
	}
	command.Flags().IntVar(&viewerCount, "viewers", 2000, "number of viewers")
	return command
}

func newStressCommand(s *settings) *cobra.Command {
	var options edgebench.StressOptions
	command := &cobra.Command{
		Use: "stress", Short: "Measure the edge with many channels, frozen viewers and overload", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("servers") {
				s.servers = []string{"edge"}
			}
			if !command.Flags().Changed("rung") {
				s.rungs = []string{"480p"} // The mean of the mixed rungs in the many-channels experiment.
			}
			return s.run(func(testbed *edgebench.Testbed, cases []edgebench.Case) (any, error) {
				var experiments []edgebench.Experiment
				for range s.roundCount {
					round, err := testbed.Stress(command.Context(), cases[0], options)
					if experiments = append(experiments, round...); err != nil {
						return experiments, err
					}
				}
				return experiments, edgebench.WriteExperiments(os.Stdout, experiments)
			})
		},
		Long: "Measure the edge with many channels, frozen viewers and overload, with the first protocol and style.",
	}
	command.Flags().IntVar(&options.Capacity, "capacity", 0, "the viewers that the edge serves, from compare")
	command.Flags().IntVar(&options.ChannelCount, "channels", 200, "channels in the many-channels experiment")
	command.Flags().StringSliceVar(&options.Experiments, "experiments", nil, "run only these experiments")
	return command
}

// run calls measure on a new testbed, and writes its result even if it fails midway.
func (s *settings) run(measure func(*edgebench.Testbed, []edgebench.Case) (any, error)) error {
	if s.roundCount < 1 {
		return fmt.Errorf("--rounds is %d, expected at least 1", s.roundCount)
	}
	cases, err := edgebench.ListCases(s.servers, s.protocols, s.styles, s.rungs)
	if err != nil {
		return err
	}
	testbed, err := edgebench.NewTestbed(s.options)
	if err != nil {
		return err
	}
	result, err := measure(testbed, cases)
	if err = errors.Join(err, testbed.Close()); s.reportPath != "" {
		err = errors.Join(err, writeJSON(s.reportPath, result))
	}
	return err
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
