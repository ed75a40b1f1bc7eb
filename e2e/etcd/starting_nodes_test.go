//go:build e2e

package etcd

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// assertViewersMustRetry requires a 503 for the channel "shop" from a router and an edge, once they listen.
func assertViewersMustRetry(t *testing.T, cluster *launcher.Cluster) {
	t.Helper()
	for name, resource := range map[string]string{"router-1": "index.m3u8", "edge-1": "240p.m3u8"} {
		node := cluster.FindNode(name)
		harness.WaitUntil(t, name+" listens", func() bool {
			_, err := launcher.FetchBody(t.Context(), http.DefaultClient, node.URL+"/livez")
			return err == nil
		})
		statusCode, body := harness.FetchURL(t, node.URL+"/live/shop/"+resource)
		assert.Equal(t, http.StatusServiceUnavailable, statusCode, "%s: %s", name, body)
	}
}

func TestStartingNodeDoesNotRefuseAPublicChannel(t *testing.T) {
	t.Parallel()
	keyPath := filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.WriteFile(keyPath, []byte(strings.Repeat("k", 32)), 0o600))
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 0, topology.RoleRelay: 0, topology.RoleEdge: 1},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath} },
	})
	harness.RunChannelCommand(t, cluster, "create", "shop")
	harness.RunChannelCommand(t, cluster, "set", "shop", "--public")
	cluster.FindNode("control-1").Kill()
	restartWithEmptyDisks(t, cluster.FindNode("router-1"), cluster.FindNode("edge-1"))
	assertViewersMustRetry(t, cluster)
}

func TestShowResumesAfterTheDocumentedRecovery(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	backup, err := cluster.Admin.Backup(t.Context())
	require.NoError(t, err)
	restartWithEmptyDisks(t, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		require.NoError(t, node.WaitUntilHealthy(t.Context()))
	}
	assertViewersMustRetry(t, cluster)
	_, err = cluster.Admin.RestoreBackup(t.Context(), backup)
	require.NoError(t, err)
	harness.WaitUntilPlaying(t, cluster, "shop")
}
