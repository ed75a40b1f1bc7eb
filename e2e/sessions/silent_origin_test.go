//go:build e2e

package sessions

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

//ci:extended the encoder must return within the writer's loss timeout of 1.5 s
func TestSilentOriginDoesNotMakeARunningHostAway(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3}})
	host := harness.StartChannel(t, cluster, "shop")
	var stores []*launcher.Node
	harness.WaitUntil(t, "three stores", func() bool {
		channel := harness.ReadChannel(t, cluster, "shop")
		stores = slices.DeleteFunc(slices.Clone(cluster.ListNodes(topology.RoleOrigin)), func(node *launcher.Node) bool { return node.Name == channel.Writer })
		return len(channel.Stores) == 3
	})
	forwarder, config := stores[0], host.Config()
	config.NearbyAddresses = []string{forwarder.IngestAddress}
	config.Addresses = []string{forwarder.IngestAddress, stores[1].IngestAddress}
	host.RestartSession(config)
	time.Sleep(3 * time.Second)

	require.NoError(t, stores[1].Signal(syscall.SIGSTOP))
	defer stores[1].Kill()
	forwarder.Kill()
	time.Sleep(3 * time.Second)
	require.NoError(t, forwarder.Start())
	isAway := false
	for deadline := time.Now().Add(3 * time.Second); !isAway && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		channel, err := cluster.Admin.Channel(t.Context(), "shop")
		isAway = err == nil && channel.State == admin.BroadcastAway
	}
	require.False(t, isAway, "the channel is away, although its host never stopped")
}
