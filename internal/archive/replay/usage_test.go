package replay

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/status"
	"vaselka/internal/media"
)

func TestCounterIsReportedUntilTheStoreHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channelID = 7
		service := &Service{archive: archive.New(archivetest.NewMemoryStore())}
		reportFor := func(duration time.Duration) (report status.Report) {
			for range duration / status.ReportInterval {
				time.Sleep(status.ReportInterval)
				report = status.Report{}
				service.FillReport(&report)
			}
			return report
		}
		service.usage.addSegment(channelID, &archive.Segment{Duration: media.Timescale}, 1, 1, time.Now())
		counters := reportFor(time.Hour).ReplayCounters
		require.Len(t, counters, 1)
		require.NoError(t, service.archive.AddReplayUsage(t.Context(), channelID, counters, time.Now()))
		require.Empty(t, reportFor(2*counterCheckInterval).ReplayCounters)
	})
}

func TestDrainWaitsOnlyForUsageThatTheStoreMayLack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{archive: archive.New(archivetest.NewMemoryStore())}
		measureWait := func() time.Duration {
			startTime := time.Now()
			service.WaitForUsageCollection(t.Context())
			return time.Since(startTime)
		}
		require.Zero(t, measureWait())
		service.usage.addSegment(7, &archive.Segment{Duration: media.Timescale}, 1, 1, time.Now())
		require.Equal(t, collectionDelay, measureWait())
		time.Sleep(2 * counterCheckInterval)
		require.Equal(t, collectionDelay, measureWait())
		counters := slices.Collect(maps.Values(service.usage.counters))
		require.NoError(t, service.archive.AddReplayUsage(t.Context(), 7, counters, time.Now()))
		service.FillReport(new(status.Report))
		synctest.Wait()
		require.Zero(t, measureWait())
	})
}
