package origin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/memnet"
)

func TestRunningHostHasNoGapAfterItsWriterRecovers(t *testing.T) {
	t.Parallel()
	for outage := 1200 * time.Millisecond; outage < 3*time.Second; outage += 300 * time.Millisecond {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				cluster := startCluster(t)
				channel := cluster.createChannel(t)
				host := channel.startHost(0).publishInBackground()
				waitUntil(t, func() bool { return len(channel.listRecords()) >= 2 })
				stores := cluster.nodes[1:]
				for _, store := range stores {
					store.stop()
				}
				waitUntil(t, func() bool { return host.Statistics().Address == "" })
				time.Sleep(outage)
				recordCount := len(channel.listRecords())
				for _, store := range stores {
					cluster.startNode(t, store.Name)
				}
				waitUntil(t, func() bool { return len(channel.listRecords()) >= recordCount+20 })
				for _, record := range channel.listRecords() {
					require.Equal(t, media.KindPart, record.Kind, "record %v", record.Position)
				}
			})
		})
	}
}

func TestFramesThatWaitedAtAPausedWriterDoNotMakeTheHostLate(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		cluster := startCluster(t)
		channel := cluster.createChannel(t)
		channel.startHost(0).publishInBackground()
		waitUntil(t, func() bool { return len(channel.listRecords()) >= 5 })
		require.NoError(t, cluster.nodes[0].service.PauseBroadcast(channel.name, 4*time.Second))
		time.Sleep(5 * time.Second)
		channel.waitForRecord(func(record *media.Record) bool { return record.SourceDelay > media.MaxTimelySourceDelay })
		for _, record := range channel.listRecords() {
			require.Empty(t, record.Events, "record %v", record.Position)
		}
	})
}

// The loss timer expires shortly before such a pause ends, so its own lateness does not show the pause.
func TestPauseOfAboutTheLossTimeoutIsNoAbsenceOfTheHost(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		cluster := startCluster(t)
		channel := cluster.createChannel(t)
		channel.startHost(0).publishInBackground()
		channel.waitForKind(media.KindPart)
		for offset := -media.PartTarget; offset < media.PartTarget; offset += 25 * time.Millisecond {
			require.NoError(t, cluster.nodes[0].service.PauseBroadcast(channel.name, packager.LossTimeout+offset))
			time.Sleep(time.Second)
		}
		for _, record := range channel.listRecords() {
			require.Equal(t, media.KindPart, record.Kind, "at %v", record.Position)
		}
	})
}
