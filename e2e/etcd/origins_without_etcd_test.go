//go:build e2e

package etcd

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

//ci:extended it has a time target
func TestEdgeFindsOriginsThatHaveLostEtcd(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 3, topology.RoleRelay: 0}})
	control, edge := cluster.FindNode("control-3"), cluster.FindNode("edge-1")
	restartNode := func(node *launcher.Node) {
		node.Kill()
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilHealthy(t.Context()))
	}
	for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
		index := slices.IndexFunc(origin.Command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd=") })
		origin.Command[index] = "--etcd=" + control.Address("etcd")
		restartNode(origin)
	}
	harness.StartChannel(t, cluster, "shop")
	control.Kill()
	time.Sleep(15 * time.Second) // The origins' registrations expire.
	restartNode(edge)
	start := time.Now()
	harness.WaitForAnswer(t, edge.URL+"/live/shop/240p.m3u8", http.StatusOK, "")
	require.Less(t, time.Since(start), 5*time.Second)
}
