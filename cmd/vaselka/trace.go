package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vaselka/internal/lab/network/trace"
)

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{Use: "trace", Short: "Import, generate and describe network traces"}
	command.AddCommand(newTraceImportCommand(), newTraceGenerateCommand(), newTraceDescribeCommand())
	return command
}

type traceImportFlags struct {
	options         trace.ImportOptions
	pingPaths       []string
	outputDirectory string
	window          time.Duration
}

func newTraceImportCommand() *cobra.Command {
	var flags traceImportFlags
	command := &cobra.Command{
		Use:     "import RECORDING...",
		Short:   "Convert bandwidth recordings of public data sets to CSV traces",
		Example: "  vaselka trace import 4Glogs/*.json --ping drive.out --window 5m --output-dir traces/ghent-4g",
		Args:    cobra.MinimumNArgs(1),
		RunE:    flags.run,
	}
	command.Flags().StringVar(&flags.options.Format, "format", "",
		"one of "+strings.Join(trace.ListFormats(), ", ")+" (default: recognized from the content)")
	command.Flags().StringArrayVar(&flags.pingPaths, "ping", nil, "take RTT and loss from this `log` of ping -i 0.2; repeatable")
	command.Flags().DurationVar(&flags.options.DefaultRTT, "rtt", 60*time.Millisecond, "RTT of a recording that has none")
	command.Flags().StringVar(&flags.outputDirectory, "output-dir", "", "`directory` of the new set (default: standard output)")
	command.Flags().DurationVar(&flags.window, "window", 0, "split each recording into traces of this duration")
	return command
}

func (f *traceImportFlags) run(command *cobra.Command, paths []string) error {
	switch rtt := f.options.DefaultRTT; {
	case f.outputDirectory == "" && (len(paths) > 1 || f.window != 0):
		return errors.New("several recordings or --window need --output-dir")
	case f.window != 0 && f.window < time.Second:
		return fmt.Errorf("--window is %v, expected at least 1s", f.window)
	case rtt < time.Millisecond || rtt > time.Minute:
		return fmt.Errorf("--rtt is %v, expected 1ms to 1m", rtt)
	}
	for _, path := range f.pingPaths {
		probes, err := trace.ReadFile(path, trace.ReadPingLog)
		if err != nil {
			return err
		}
		f.options.Probes = append(f.options.Probes, probes...)
	}
	var errs []error
	for _, path := range paths {
		errs = append(errs, f.importFile(command, path))
	}
	return errors.Join(errs...)
}

func (f *traceImportFlags) importFile(command *cobra.Command, path string) error {
	name := trace.GetName(path)
	f.options.FirstProbe = uint64(crc32.ChecksumIEEE([]byte(name))) // Each recording meets other probes.
	imported, err := trace.ReadFile(path, func(file io.Reader) (*trace.Imported, error) { return trace.Import(file, f.options) })
	if err != nil {
		return err
	}
	if imported.UsesDefaultRTT {
		command.PrintErrf("%s has no RTT, so --rtt %v applies; --ping adds recorded RTT and loss\n", path, f.options.DefaultRTT)
	}
	if f.outputDirectory == "" {
		return trace.WriteCSV(command.OutOrStdout(), imported.Rows)
	}
	if f.window == 0 {
		return trace.WriteFile(f.outputDirectory, name, imported.Rows)
	}
	minDuration := f.window * 2 / 5
	windows := trace.Split(imported.Rows, f.window, minDuration)
	if len(windows) == 0 {
		command.PrintErrf("%s is shorter than %v, and is left out\n", path, minDuration)
	}
	for index, rows := range windows {
		if err := trace.WriteFile(f.outputDirectory, fmt.Sprintf("%s_w%02d", name, index), rows); err != nil {
			return err
		}
	}
	return nil
}

func newTraceGenerateCommand() *cobra.Command {
	const maxCount, maxDuration = 1000, time.Hour
	var seed uint64
	var count int
	var duration time.Duration
	var isStress bool
	command := &cobra.Command{
		Use:   "generate DIRECTORY",
		Short: "Write the synthetic sets synthetic-3g, synthetic-4g and synthetic-5g",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			if count < 1 || count > maxCount || duration < time.Second || duration > maxDuration {
				return fmt.Errorf("--count is %d and --duration is %v, expected 1 to %d and 1s to %v", count, duration, maxCount, maxDuration)
			}
			generateSets := trace.GenerateSets
			if isStress {
				generateSets = trace.GenerateStressSets
			}
			for _, set := range generateSets(seed, count, duration) {
				for _, generated := range set.Traces {
					if err := trace.WriteFile(filepath.Join(arguments[0], set.Name), generated.Name, generated.Rows); err != nil {
						return err
					}
				}
			}
			return nil
		},
	}
	command.Flags().Uint64Var(&seed, "seed", 1, "seed of the traces")
	command.Flags().IntVar(&count, "count", 20, "traces per set")
	command.Flags().DurationVar(&duration, "duration", 5*time.Minute, "duration of each trace")
	command.Flags().BoolVar(&isStress, "stress", false, "write the sets slow-distant, variable, fast-with-dips, near-rung and lossy instead")
	return command
}

func newTraceDescribeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "describe DIRECTORY",
		Short: "Check traces, and print each set's weight, statistics and ceiling of deal reach",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			sets, err := trace.LoadSets(arguments[0])
			if err != nil {
				return err
			}
			return trace.WriteStatistics(command.OutOrStdout(), sets)
		},
	}
}
