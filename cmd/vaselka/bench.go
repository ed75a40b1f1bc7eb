package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"vaselka/internal/lab/experiment/bench"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/namespace"
	"vaselka/internal/node/config"
	"vaselka/internal/node/launcher"
)

// benchGCPercent spends memory on fewer collections, each of which delays the viewers' timers. The encoders' frames are all garbage.
const benchGCPercent = 300

// benchFlags holds the flags of `vaselka bench` that are not bench.Options as they stand.
type benchFlags struct {
	options                                                bench.Options
	endpoints                                              bench.Endpoints
	traceDirectory, clusterPath, adminTokenPath, startTime string
	only                                                   string
}

// benchOutputFlags are shared by `vaselka bench` and `vaselka bench merge`.
type benchOutputFlags struct {
	reportPaths, windowTexts []string
	printsSeconds            bool
}

func newBenchCommand() *cobra.Command {
	input := &benchFlags{options: bench.Options{Shard: scenario.OnlyShard, Progress: os.Stderr}}
	output := new(benchOutputFlags)
	command := &cobra.Command{
		Use:   "bench SCENARIO.yaml",
		Short: "Run encoders and shaped viewers on real sockets, on a new local cluster or an existing one",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			description, err := scenario.Load(arguments[0])
			if err != nil {
				return err
			}
			if err := input.resolve(description); err != nil {
				return err
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(benchGCPercent)
			}
			if description.Shaper == scenario.ShaperPacket && input.options.Existing == nil {
				if err := namespace.Enter(); err != nil {
					return err
				}
			}
			return output.publish(command, func() (*bench.Report, error) {
				return bench.Run(command.Context(), description, input.options)
			})
		},
	}
	input.register(command.Flags())
	command.PersistentFlags().StringArrayVar(&output.reportPaths, "report", nil, "write the report to this .json or .html file; may be repeated")
	command.PersistentFlags().StringSliceVar(&output.windowTexts, "window", nil, "also summarize this time, such as 60s-70s; may be repeated")
	command.PersistentFlags().BoolVar(&output.printsSeconds, "by-second", false, "also print one row per second")
	command.AddCommand(newBenchMachineCommand(), &cobra.Command{
		Use:   "merge DIRECTORY",
		Short: "Combine the results of all shards below a directory, and check their histories",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return output.publish(command, func() (*bench.Report, error) { return bench.Merge(arguments[0]) })
		},
	})
	return command
}

func (f *benchFlags) register(flags *pflag.FlagSet) {
	flags.SortFlags = false
	flags.StringVar(&f.traceDirectory, "traces", "", "directory of trace sets, in place of the scenario's")
	flags.IntVar(&f.options.WorkerCount, "workers", max(1, min(runtime.NumCPU()/2, 8)), "event loops for the viewers")
	flags.StringVar(&f.options.OutputDirectory, "output-dir", "", "keep the history and the mergeable result in this directory")
	flags.StringVar(&f.options.DataDirectory, "data-dir", "", "local cluster: directory for data and logs (default: temporary)")
	flags.IntVar(&f.options.BasePort, "base-port", 0, "local cluster: first port (default: any free range)")
	flags.StringVar(&f.options.Executable, "executable", "", "local cluster: vaselka binary of the nodes (default: this one)")
	flags.StringVar(&f.clusterPath, "cluster", "", "existing cluster: the cluster.json that vaselka up wrote")
	flags.StringSliceVar(&f.endpoints.PlaybackURLs, "playback-url", nil, "existing cluster: base URLs of routers or edges")
	flags.StringSliceVar(&f.endpoints.AdminURLs, "admin-url", nil, "existing cluster: base URLs of control nodes")
	flags.StringVar(&f.adminTokenPath, "admin-token-file", "", "existing cluster: file that holds the admin token")
	flags.StringSliceVar(&f.endpoints.IngestAddresses, "ingest", nil, "existing cluster: ingest addresses (default: all origins)")
	flags.StringVar(&f.endpoints.AuthorityPath, "ca-file", "", "existing cluster: certificate authority of https URLs")
	flags.Var(&f.options.Shard, "shard", "this process's share of the viewers and channels, counted from 0")
	flags.Float64SliceVar(&f.options.Shard.Weights, "shard-weights", nil, "relative number of viewers of each shard (default: equal)")
	flags.IntVar(&f.options.Shard.GroupSize, "shard-group-size", 1, "number of consecutive shards whose viewers watch the same channels")
	hostName, _ := os.Hostname() // Without it, the report has one machine without a name.
	flags.StringVar(&f.options.MachineName, "machine", hostName, "name of this machine in the report")
	flags.TextVar(&f.options.SourcePrefix, "source-prefix", netip.Prefix{}, "this machine's IPv4 `addresses` that viewers connect from, such as 127.64.0.0/10")
	flags.StringVar(&f.only, "only", "", `run only the "encoders" or only the "viewers"`)
	flags.StringVar(&f.startTime, "start-time", "", "common start of all shards, in RFC 3339 or seconds since 1970")
	flags.IntVar(&f.options.Shard.Region, "region", 0, "`number` of the region in which this process's viewers are, near the first --playback-url")
	flags.StringVar(&f.options.Location, "location", "", "location of the viewers' edges, or with --only encoders, of the origins to try first")
}

// resolve completes the scenario and the options.
func (f *benchFlags) resolve(description *scenario.Scenario) (err error) {
	if f.traceDirectory != "" {
		description.Traces.Directory = f.traceDirectory
	}
	if !slices.Contains([]string{"", "encoders", "viewers"}, f.only) {
		return fmt.Errorf("--only is %q, expected encoders or viewers", f.only)
	}
	f.options.RunsEncoders, f.options.RunsViewers = f.only != "viewers", f.only != "encoders"
	if seconds, err := strconv.ParseInt(f.startTime, 10, 64); err == nil {
		f.options.StartTime = time.Unix(seconds, 0)
	} else if f.options.StartTime, err = time.Parse(time.RFC3339, f.startTime); err != nil && f.startTime != "" {
		return fmt.Errorf("--start-time is %q, expected RFC 3339 or seconds since 1970", f.startTime)
	}
	f.options.Existing, err = f.findEndpoints(description.Protocol)
	return err
}

// findEndpoints returns nil if no flag names an existing cluster.
func (f *benchFlags) findEndpoints(protocol scenario.Protocol) (_ *bench.Endpoints, err error) {
	hasAddresses := len(f.endpoints.PlaybackURLs)+len(f.endpoints.AdminURLs)+len(f.endpoints.IngestAddresses) > 0
	switch {
	case f.clusterPath != "" && hasAddresses:
		return nil, errors.New("--cluster excludes --playback-url, --admin-url and --ingest")
	case f.clusterPath != "":
		cluster, err := launcher.ReadDescription(f.clusterPath)
		if err != nil {
			return nil, err
		}
		return bench.ListEndpoints(cluster, protocol), nil
	case !hasAddresses:
		return nil, nil
	case f.adminTokenPath != "":
		f.endpoints.AdminToken, err = config.ReadSecret(f.adminTokenPath)
	}
	return &f.endpoints, err
}

// publish prints and writes the report that build returns. It fails if a promise was violated.
func (f *benchOutputFlags) publish(command *cobra.Command, build func() (*bench.Report, error)) error {
	windows := make([]bench.Window, len(f.windowTexts))
	for index, text := range f.windowTexts {
		var err error
		if windows[index], err = bench.ParseWindow(text); err != nil {
			return err
		}
	}
	report, err := build()
	if err != nil {
		return err
	}
	report.AddWindows(windows)
	err = report.WriteSummary(command.OutOrStdout())
	if f.printsSeconds {
		err = errors.Join(err, report.WriteSeconds(command.OutOrStdout()))
	}
	for _, path := range f.reportPaths {
		err = errors.Join(err, report.WriteFile(path, report.Scenario, report))
	}
	if report.FailureCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d errors occurred during the run", report.FailureCount))
	}
	if report.Check != nil {
		err = errors.Join(err, report.Check.CheckRecovery())
	}
	if report.ViolationCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d violations: %s", report.ViolationCount, strings.Join(report.DescribeViolations(), ", ")))
	}
	if err == nil && report.Check != nil {
		return report.Check.CheckTargets()
	}
	return err
}
