package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/minimalclient"
	"vaselka/internal/lab/check/storeaudit"
)

func newRecordCommand() *cobra.Command {
	var playlistURLs []string
	var storeDirectories map[string]string
	var duration time.Duration
	var isAfterPowerLoss bool
	command := &cobra.Command{
		Use:   "record HISTORY",
		Short: "Record what minimal clients receive from a running cluster, and what its stores hold",
		Long: `Add a file to the history directory HISTORY, for "vaselka check". The channels must be synthetic.

To verify two copies, record every origin's files with --store, on the machine where each one runs. To verify
that they survive a power loss, run it with --after-power-loss on a machine that has had one, before its origin starts.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if duration <= 0 {
				return fmt.Errorf("--duration is %v, expected above 0", duration)
			}
			var locations []*url.URL
			for _, text := range playlistURLs {
				location, err := parsePlaylistURL("--url", text)
				if err != nil {
					return err
				}
				locations = append(locations, location)
			}
			for name, directory := range storeDirectories {
				if _, err := os.Stat(storeaudit.GetRecordDirectory(directory)); err != nil {
					return fmt.Errorf("--store %s is %q, expected the data directory of an origin that has started: %w", name, directory, err)
				}
			}
			if len(locations)+len(storeDirectories) == 0 {
				return errors.New("nothing to record: give --url or --store")
			}
			if isAfterPowerLoss && len(locations) > 0 {
				return errors.New("--after-power-loss excludes --url: it reads the files of --store once and exits")
			}
			recorder, err := history.NewRecorder(arguments[0], "record")
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			var observers sync.WaitGroup
			for _, location := range locations {
				observers.Go(func() {
					minimalclient.Run(ctx, minimalclient.Config{URL: location, Seed: rand.Uint64(), Recorder: recorder})
				})
			}
			for name, directory := range storeDirectories {
				if auditor := storeaudit.New(name, directory, recorder); isAfterPowerLoss {
					auditor.ScanAfterPowerLoss()
				} else {
					observers.Go(func() { auditor.Run(ctx) })
				}
			}
			observers.Wait()
			return recorder.Close()
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&playlistURLs, "url", nil, "multivariant playlist `URL,...`, with one client for each")
	flags.StringToStringVar(&storeDirectories, "store", nil, "an origin's name and data directory, as `NAME=DIRECTORY,...`")
	flags.DurationVar(&duration, "duration", time.Minute, "time to record")
	flags.BoolVar(&isAfterPowerLoss, "after-power-loss", false, "record which records of --store have survived a power loss, and exit")
	return command
}
