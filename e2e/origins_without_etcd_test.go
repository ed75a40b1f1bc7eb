//go:build e2e

package e2e

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestEdgeFindsOriginsThatHaveLostEtcd(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 3, topology.RoleRelay: 0}})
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
	startChannel(t, cluster, "shop")
	control.Kill()
	time.Sleep(15 * time.Second) // The origins' registrations expire.
	restartNode(edge)
	start := time.Now()
	waitForAnswer(t, edge.URL+"/live/shop/240p.m3u8", http.StatusOK, "")
	require.Less(t, time.Since(start), 5*time.Second)
}
