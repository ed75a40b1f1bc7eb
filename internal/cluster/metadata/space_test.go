package metadata_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
)

func TestSpaceMonitorRefusesWhileHistoryFillsMostOfTheQuota(t *testing.T) {
	t.Parallel()
	checkSpaceMonitor(t, metadatatest.StartEtcdWithQuota(t, 8<<20).NewClient(t))
}

// It is not parallel, because etcd's metrics describe the member that the process has started last.
func TestSpaceMonitorReadsTheMetricsOfAnEtcdThatDeniesItsStatus(t *testing.T) {
	checkSpaceMonitor(t, metadatatest.StartConfiguredEtcd(t, func(config *etcdserver.Config) {
		config.QuotaBytes = 8 << 20
		metadatatest.DenyStatus(config)
	}).NewClient(t))
}

func checkSpaceMonitor(t *testing.T, client *metadata.Client) {
	monitor, table := &metadata.SpaceMonitor{Client: client}, metadata.NewTable[string](client, "test")
	metadatatest.RunInBackground(t, monitor.Run)
	for range 200 {
		_, err := table.Update(t.Context(), "key", func(metadata.Entry[string]) (string, error) { return strings.Repeat("a", 31<<10), nil })
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return monitor.CheckSpace() != nil }, 20*time.Second, 10*time.Millisecond)
	require.NoError(t, client.Defragment(t.Context(), nil))
	require.Eventually(t, func() bool { return monitor.CheckSpace() == nil }, 20*time.Second, 10*time.Millisecond)
}
