package archive_test

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/status"
)

func TestCollectorsKeepTheCounterOfAnExitedEdgeThroughRestartsWithoutTheStore(t *testing.T) {
	directory := t.TempDir()
	paths := []string{filepath.Join(directory, "a"), filepath.Join(directory, "b")}
	synctest.Test(t, func(t *testing.T) {
		var hasStore atomic.Bool
		store := archivetest.NewMemoryStore()
		store.Intercept = func(_ context.Context, apply func() error) error {
			if !hasStore.Load() {
				return errors.New("injected failure")
			}
			return apply()
		}
		startCollectors := func(reported ...status.ReplayCounter) (stop func()) {
			var tasks sync.WaitGroup
			ctx, cancel := context.WithCancel(t.Context())
			for _, path := range paths {
				collector := &archive.ReplayCollector{
					Archive: archive.New(store), Path: path, Logger: slog.New(slog.DiscardHandler), ListCounters: func() []status.ReplayCounter { return reported },
				}
				tasks.Go(func() { collector.Run(ctx) })
			}
			return func() { cancel(); tasks.Wait() }
		}
		now := time.Now().UTC()
		counter := status.ReplayCounter{ID: 1, ChannelID: 7, StartDate: now, EndDate: now.Add(time.Second), Seconds: 100}
		stop := startCollectors(counter)
		time.Sleep(15 * time.Second)
		require.FileExists(t, paths[0], "a crash must not lose a counter that the store has refused")
		stop()

		counter.ID, counter.Seconds = 2, 20
		stop = startCollectors(counter)
		time.Sleep(2 * time.Second)
		stop()

		hasStore.Store(true)
		defer startCollectors()()
		time.Sleep(25 * time.Second)
		hours, err := archive.New(store).ListReplayUsage(t.Context(), 7, time.Time{}, time.Time{})
		require.NoError(t, err)
		require.Len(t, hours, 1)
		require.InDelta(t, 120, hours[0].Seconds, 0)
		require.NoFileExists(t, paths[0])
	})
}
