//go:build e2e

package sessions

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

func TestEndDuringARecoveryStopsAHostWhoseIngestNodeKeptRunning(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(withoutTranscoding))
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	host := harness.StartFFmpeg(t, harness.SmallHostArguments+formatRTMPOutput(cluster, "ingest-1", channel))
	harness.WaitUntilPlaying(t, cluster, "shop")
	backup, err := cluster.Admin.Backup(t.Context())
	require.NoError(t, err)

	controls, origins := cluster.ListNodes(topology.RoleControl), cluster.ListNodes(topology.RoleOrigin)
	for _, node := range slices.Concat(origins, controls) {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	for _, node := range controls {
		require.NoError(t, node.Start())
	}
	harness.WaitUntil(t, "the restore", func() bool {
		_, err := cluster.Admin.RestoreBackup(t.Context(), backup)
		return err == nil
	})
	harness.WaitUntil(t, "the end", func() bool { return cluster.Admin.EndBroadcast(t.Context(), "shop") == nil })
	require.False(t, host.HasExited(), "the host has left before the origins returned: %s", host.Output.String())
	for _, node := range origins {
		require.NoError(t, node.Start())
	}
	harness.WaitUntil(t, "a refusal or a broadcast", func() bool {
		current, err := cluster.Admin.Channel(t.Context(), "shop")
		require.False(t, err == nil && current.IsLive, "the show has resumed")
		return host.HasExited()
	})
	require.Contains(t, host.Output.String(), "ended")

	harness.StartFFmpeg(t, harness.SmallHostArguments+formatRTMPOutput(cluster, "ingest-1", channel))
	waitForHealth(t, cluster, "control-1", admin.HealthOK, "")
}
