package metadata_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestSpaceMonitorCompactsAHistoryThatFillsTheQuota(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client := metadatatest.StartEtcdInMemory(t, metadatatest.WithQuota(8<<20)).NewClient(t)
		monitor, table := &metadata.SpaceMonitor{Client: client}, metadata.NewTable[string](client, "test")
		metadatatest.RunInBackground(t, monitor.Run)
		for range 280 { // This is more than the quota, within CompactionInterval.
			_, err := table.Update(t.Context(), "key", func(metadata.Entry[string]) (string, error) { return strings.Repeat("a", 31<<10), nil })
			require.NoError(t, err)
			require.NoError(t, monitor.CheckSpace())
			time.Sleep(time.Second)
		}
	})
}

func TestSpaceMonitorRefusesWhileHistoryFillsMostOfTheQuota(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client := metadatatest.StartEtcdInMemory(t, metadatatest.WithQuota(8<<20)).NewClient(t)
		monitor, table := &metadata.SpaceMonitor{Client: client}, metadata.NewTable[string](client, "test")
		metadatatest.RunInBackground(t, monitor.Run)
		for range 200 {
			_, err := table.Update(t.Context(), "key", func(metadata.Entry[string]) (string, error) { return strings.Repeat("a", 31<<10), nil })
			require.NoError(t, err)
		}
		require.Eventually(t, func() bool { return monitor.CheckSpace() != nil }, 20*time.Second, 10*time.Millisecond)
		require.NoError(t, client.Defragment(t.Context()))
		require.Eventually(t, func() bool { return monitor.CheckSpace() == nil }, 20*time.Second, 10*time.Millisecond)
	})
}
