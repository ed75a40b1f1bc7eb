//go:build e2e

package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

//ci:extended the store must restart within the writer's lease
func TestChannelOutlastsTheRestartOfAStoreWithoutEtcd(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	harness.StartChannel(t, cluster, "shop")
	time.Sleep(9 * time.Second) // An origin that has just started is no arbiter.
	store := cluster.FindNode(harness.ReadChannel(t, cluster, "shop").Stores[1])
	cluster.FindNode("control-1").Kill()
	store.Kill()
	require.NoError(t, store.Start())
	time.Sleep(10 * time.Second) // The lease would have expired.
	require.NoError(t, harness.CheckPlaylistIsServed(t, cluster))
}
