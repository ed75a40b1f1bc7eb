//go:build e2e

package etcd

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
)

// TestExternalEtcd uses the settings of docs/deployment.md for a broadcast and a takeover.
func TestExternalEtcd(t *testing.T) {
	t.Parallel()
	cluster, etcd := harness.StartClusterOnExternalEtcd(t, 0)
	harness.StartChannel(t, cluster, "shop")
	channel, err := cluster.Admin.Channel(t.Context(), "shop")
	require.NoError(t, err)
	cluster.FindNode(channel.Writer).Kill()
	harness.WaitUntil(t, "another writer", func() bool {
		current, err := cluster.Admin.Channel(t.Context(), "shop")
		return err == nil && current.IsLive && current.Writer != channel.Writer
	})
	harness.AssertPlaysForNewViewer(t, cluster, "shop")

	for _, control := range cluster.ListNodes(topology.RoleControl) {
		assert.NoDirExists(t, filepath.Join(control.DataDirectory, "etcd"))
	}
	stored, err := etcd.Server.KV().Range(t.Context(), []byte{0}, []byte{0xff}, mvcc.RangeOptions{})
	require.NoError(t, err)
	require.NotEmpty(t, stored.KVs)
	for _, entry := range stored.KVs {
		assert.Regexp(t, "^/vaselka/", string(entry.Key))
	}
}
