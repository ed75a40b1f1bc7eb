//go:build e2e

package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/control/admin"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/node/launcher"
)

// BenchmarkLongHistory logs a control node's peak memory while it returns an auction of 20 revisions a second. Pass -benchtime 1x.
func BenchmarkLongHistory(b *testing.B) {
	for _, duration := range []time.Duration{time.Hour, 4 * time.Hour} {
		b.Run(duration.String(), func(b *testing.B) {
			destination, url := archivetest.Open(b)
			cluster := harness.StartCluster(b, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(1), ArchiveURL: url})
			key, err := cluster.Admin.CreateChannel(b.Context(), admin.CreateChannelRequest{Name: "shop"})
			require.NoError(b, err)
			id := archive.RecordingID{ChannelID: key.ChannelID, BroadcastID: 1}
			log := mediatest.NewLog(id.BroadcastID, 100)
			log.AppendParts(5 * int(duration.Seconds()))
			revisionCount := len(archivetest.AddAuction(log.Records))
			for batch := range slices.Chunk(log.Records, 50) {
				archivetest.Write(b, destination, id, "shop", batch)
			}
			f := &fleet{b: b, measured: cluster}
			memoryBefore, startedAt := f.readPeakMemory(), time.Now()
			broadcast, err := cluster.Admin.GetBroadcast(b.Context(), "shop", id.BroadcastID.String())
			require.NoError(b, err)
			require.Equal(b, revisionCount, len(broadcast.Cues))
			fmt.Printf("%d revisions: %.1f s, %d MiB before, peak %d MiB\n", revisionCount, time.Since(startedAt).Seconds(), memoryBefore>>20, f.readPeakMemory()>>20)
		})
	}
}
