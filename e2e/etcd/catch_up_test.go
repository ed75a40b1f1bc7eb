//go:build e2e

package etcd

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestControlNodeUnderWritesCopiesTheDatabaseOnlyIfItHasNone(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	control, tlsConfig := cluster.Nodes[2], harness.LoadRoleCertificate(t, cluster, topology.RoleControl)
	table := metadata.NewTable[int64](harness.NewEtcdClient(t, cluster, tlsConfig), "counters")
	ownTable := metadata.NewTable[int64](harness.NewEtcdClient(t, &launcher.Cluster{Nodes: []*launcher.Node{control}}, tlsConfig), "counters")
	var confirmedCount atomic.Int64
	metadatatest.RunInBackground(t, func(ctx context.Context) {
		for ctx.Err() == nil {
			if entry, err := table.Update(ctx, "count", func(entry metadata.Entry[int64]) (int64, error) { return entry.Value + 1, nil }); err == nil {
				confirmedCount.Store(entry.Value)
			}
		}
	})
	for copyCount, isEmptied := range []bool{false, true} {
		control.Kill()
		minCount := confirmedCount.Load() + 10
		harness.WaitUntil(t, "writes without the node", func() bool { return confirmedCount.Load() >= minCount })
		if isEmptied {
			require.NoError(t, os.RemoveAll(control.DataDirectory))
		}
		require.NoError(t, control.Start())
		require.NoError(t, control.WaitUntilHealthy(t.Context()))
		log := harness.ReadTextFile(t, control.LogPath)
		require.Contains(t, log, `"copied":"log"`)
		require.Equal(t, copyCount, strings.Count(log, `"copied":"data"`))
		harness.WaitUntil(t, "an answer of the node", func() bool {
			entry, err := ownTable.Get(t.Context(), "count")
			require.True(t, err != nil || entry.Value >= minCount, "it has %d of at least %d writes", entry.Value, minCount)
			return err == nil
		})
	}
}
