//go:build e2e

package control

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestPausedLeaderRevokesOnlyTheLeasesOfLostNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 0, topology.RoleRelay: 0, topology.RoleEdge: 2},
	})
	registrations := metadata.NewTable[topology.Node](harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl)), "nodes/other")
	before, err := registrations.Get(t.Context(), "edge-1")
	require.NoError(t, err)
	require.True(t, before.Exists())

	leader := cluster.FindNode("control-1")
	require.NoError(t, leader.Signal(syscall.SIGSTOP))
	cluster.FindNode("edge-2").Kill()
	time.Sleep(8 * time.Second) // It exceeds a lease.
	require.NoError(t, leader.Signal(syscall.SIGCONT))
	harness.WaitUntil(t, "edge-2 has lost its registration", func() bool {
		entry, err := registrations.Get(t.Context(), "edge-2")
		return err == nil && !entry.Exists()
	})

	after, err := registrations.Get(t.Context(), "edge-1")
	require.NoError(t, err)
	require.Equal(t, before.Revision, after.Revision, "edge-1 has lost its registration")
}
