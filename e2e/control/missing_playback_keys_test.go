//go:build e2e

package control

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestPrivateIsPendingWhileAnEdgeLacksPlaybackKeys(t *testing.T) {
	t.Parallel()
	keyPath := filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.WriteFile(keyPath, []byte(strings.Repeat("k", 32)), 0o600))
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 0, topology.RoleRelay: 0, topology.RoleEdge: 1},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Role != topology.RoleEdge {
				node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath}
			}
		},
	})
	harness.WaitUntil(t, "the edge reports", func() bool {
		list, err := cluster.Admin.ListNodes(t.Context())
		return err == nil && slices.ContainsFunc(list.Nodes, func(node admin.Node) bool { return node.Role == topology.RoleEdge && node.IsReporting })
	})
	key, err := cluster.Admin.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: "shop"})
	require.ErrorIs(t, err, admin.ErrPending)
	require.NotEmpty(t, key.StreamKey)
	_, err = cluster.Admin.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{IsPublic: new(false)})
	require.ErrorIs(t, err, admin.ErrPending)
	backup, err := cluster.Admin.Backup(t.Context())
	require.NoError(t, err)
	require.NoError(t, cluster.Admin.DeleteChannel(t.Context(), "shop"))
	result, err := cluster.Admin.RestoreBackup(t.Context(), backup)
	require.ErrorIs(t, err, admin.ErrPending)
	require.Equal(t, 1, result.RestoredCount)
}
