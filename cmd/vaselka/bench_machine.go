package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"vaselka/internal/lab/experiment/machine"
	"vaselka/internal/lab/experiment/scenario"
)

func newBenchMachineCommand() *cobra.Command {
	options := machine.Options{Progress: os.Stderr}
	command := &cobra.Command{
		Use:   "machine SCENARIO.yaml",
		Short: "Run one machine's nodes, encoders and viewers in a benchmark on many machines",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.ScenarioPath = arguments[0]
			description, err := scenario.Load(options.ScenarioPath)
			if err != nil {
				return err
			}
			return machine.Run(command.Context(), description, options)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.Var(&options.Shard, "shard", "this machine among those that carry load, counted from 0; a control machine uses only the count")
	flags.StringVar(&options.Host, "host", "", "this machine's address")
	flags.StringSliceVar(&options.ControlHosts, "control-hosts", nil, "addresses of the machines that run a control node, and without regions nothing else")
	flags.StringVar(&options.CredentialDirectory, "credentials", "", "directory with the ca.crt, ca.key and admin-token of all machines")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "new directory for the nodes' data and logs")
	flags.StringVar(&options.OutputDirectory, "output-dir", "", "directory for the histories and the mergeable results")
	flags.StringVar(&options.TraceDirectory, "traces", "", "directory of trace sets, in place of the scenario's")
	flags.IntVar(&options.BasePort, "base-port", 8400, "first port of the nodes; the first control machine also uses the one below")
	flags.IntVar(&options.ViewerProcessCount, "viewer-processes", 0, "processes that divide the viewers' cores (default: one per core)")
	flags.IntVar(&options.WorkerCount, "workers", 0, "event loops of each viewer process (default: one per core)")
	flags.IntVar(&options.ViewerCoreCount, "viewer-cores", 0, "cores for the viewers, which the nodes do not use (default: half)")
	flags.DurationVar(&options.CalibrationDuration, "calibration", 10*time.Second, "duration of the run that sizes each machine's share of the viewers; 0 makes them equal")
	flags.BoolVar(&options.CrossesNetwork, "cross-network", false, "let viewers and encoders use the nodes of all machines")
	flags.Var(&options.NodeFlags, "node-flag", nodeFlagUsage)
	for _, name := range []string{"shard", "host", "control-hosts", "credentials", "data-dir", "output-dir"} {
		_ = command.MarkFlagRequired(name) // It fails only for an unknown name.
	}
	return command
}
