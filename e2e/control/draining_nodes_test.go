//go:build e2e

package control

import (
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

// waitForNodeState takes "" for a node that is not listed.
func waitForNodeState(t *testing.T, cluster *launcher.Cluster, name string, expected admin.NodeState) {
	t.Helper()
	harness.WaitUntil(t, name+" has the state "+string(expected), func() bool {
		list, err := cluster.Admin.ListNodes(t.Context())
		require.NoError(t, err)
		for _, node := range list.Nodes {
			if node.Name == name {
				return node.State == expected
			}
		}
		return expected == ""
	})
}

func TestNodeThatIsLostWhileItDrainsStaysListed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 0, topology.RoleRelay: 0, topology.RoleEdge: 1},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Role == topology.RoleEdge {
				node.ExtraArguments = []string{"--drain-delay=12s"}
			}
		},
	})
	edge := cluster.FindNode("edge-1")
	require.NoError(t, edge.Signal(syscall.SIGTERM))
	waitForNodeState(t, cluster, edge.Name, admin.NodeDraining)
	require.NoError(t, edge.Signal(syscall.SIGSTOP))
	waitForNodeState(t, cluster, edge.Name, admin.NodeDown)
	require.NoError(t, edge.Signal(syscall.SIGCONT))
	waitForNodeState(t, cluster, edge.Name, "")
}

func TestIngestNodeThatOutlastsItsHostIsNotBlamed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleIngest: 2}})
	ingest := cluster.FindNode("ingest-1")
	key := strings.TrimSpace(harness.RunChannelCommand(t, cluster, "create", "shop"))
	harness.RunChannelCommand(t, cluster, "set", "shop", "--pass-through")
	host := harness.StartFFmpeg(t, harness.OBSArguments+"rtmp://"+ingest.IngestAddress+"/app/"+key)
	harness.WaitUntilPlaying(t, cluster, "shop")
	harness.WaitUntil(t, "the host's report", func() bool {
		return strings.Contains(harness.RunChannelCommand(t, cluster, "show", "shop"), ingest.Name)
	})
	require.NoError(t, ingest.Signal(syscall.SIGTERM))
	waitForNodeState(t, cluster, ingest.Name, admin.NodeDraining)
	require.NoError(t, host.Command.Process.Kill())
	waitForNodeState(t, cluster, ingest.Name, "")
	harness.WaitUntil(t, "the host is blamed", func() bool {
		return regexp.MustCompile(`Health +host`).MatchString(harness.RunChannelCommand(t, cluster, "show", "shop"))
	})
}
