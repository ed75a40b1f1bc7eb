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

// startForwardedHost connects the host of the channel "shop" to forwarder, a store that is not the writer. Its other address is backup's.
func startForwardedHost(t *testing.T) (cluster *launcher.Cluster, forwarder, backup *launcher.Node) {
	t.Helper()
	cluster = harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3}})
	host := harness.StartChannel(t, cluster, "shop")
	var stores []*launcher.Node
	harness.WaitUntil(t, "three stores", func() bool {
		channel := harness.ReadChannel(t, cluster, "shop")
		stores = slices.DeleteFunc(slices.Clone(cluster.ListNodes(topology.RoleOrigin)), func(node *launcher.Node) bool { return node.Name == channel.Writer })
		return len(channel.Stores) == 3
	})
	forwarder, backup = stores[0], stores[1]
	config := host.Config()
	config.NearbyAddresses = []string{forwarder.IngestAddress}
	config.Addresses = []string{forwarder.IngestAddress, backup.IngestAddress}
	host.RestartSession(config)
	time.Sleep(3 * time.Second)
	return cluster, forwarder, backup
}

// detectAbsence reports whether the channel "shop" is away within 3 s.
func detectAbsence(t *testing.T, cluster *launcher.Cluster) (isAway bool) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Second); !isAway && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		channel, err := cluster.Admin.Channel(t.Context(), "shop")
		isAway = err == nil && channel.State == admin.BroadcastAway
	}
	return isAway
}

//ci:extended the encoder must return within the writer's loss timeout of 1.5 s
func TestSilentOriginDoesNotMakeARunningHostAway(t *testing.T) {
	t.Parallel()
	cluster, forwarder, backup := startForwardedHost(t)
	require.NoError(t, backup.Signal(syscall.SIGSTOP))
	defer backup.Kill()
	forwarder.Kill()
	time.Sleep(3 * time.Second)
	require.NoError(t, forwarder.Start())
	require.False(t, detectAbsence(t, cluster), "the channel is away, although its host never stopped")
}

func TestEncoderThatWaitsAtAPausedOriginIsNotAway(t *testing.T) {
	t.Parallel()
	cluster, forwarder, _ := startForwardedHost(t)
	defer forwarder.Kill()
	// Each silence is within the timeout that the previous ones have caused.
	for silence := 100 * time.Millisecond; silence <= 300*time.Millisecond; silence += 10 * time.Millisecond {
		require.NoError(t, forwarder.Signal(syscall.SIGSTOP))
		time.Sleep(silence)
		require.NoError(t, forwarder.Signal(syscall.SIGCONT))
		time.Sleep(500 * time.Millisecond)
	}
	require.NoError(t, forwarder.Signal(syscall.SIGSTOP))
	for range 2 { // The writer waits for 4.5 s.
		require.False(t, detectAbsence(t, cluster), "the channel is away, although its host never stopped")
	}
}
