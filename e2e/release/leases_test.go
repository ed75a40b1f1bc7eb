//go:build e2e

package release

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// startLeaseCluster starts a control node and two edges from executable, and returns the table of their registrations.
func startLeaseCluster(t *testing.T, executable string) (*launcher.Cluster, *metadata.Table[topology.Node]) {
	cluster := harness.StartCluster(t, launcher.Config{
		Executable: executable,
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 0, topology.RoleRelay: 0, topology.RoleEdge: 2},
	})
	return cluster, metadata.NewTable[topology.Node](harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl)), "nodes/other")
}

// restartNodes drains each named node in turn, and starts it from executable.
func restartNodes(t *testing.T, cluster *launcher.Cluster, executable string, names ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(len(names))*harness.WaitTimeout)
	defer cancel()
	for _, name := range names {
		node := cluster.FindNode(name)
		require.NoError(t, node.Drain(ctx))
		node.Command[0] = executable
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilHealthy(ctx))
	}
}

// waitForRegistration returns the revision of the named node's registration.
func waitForRegistration(t *testing.T, registrations *metadata.Table[topology.Node], name string) (revision int64) {
	harness.WaitUntil(t, "the registration of "+name, func() bool {
		entry, err := registrations.Get(t.Context(), name)
		revision = entry.Revision
		return err == nil && entry.Exists()
	})
	return revision
}

func TestKnownIssueDeadNodeStaysRegisteredAfterARollback(t *testing.T) {
	releasedExecutable := buildCommit(t, fifthReleaseCommit)
	cluster, registrations := startLeaseCluster(t, harness.ExecutablePath)
	restartNodes(t, cluster, releasedExecutable, "control-1", "edge-2")
	waitForRegistration(t, registrations, "edge-2")
	cluster.FindNode("edge-1").Kill()
	cluster.FindNode("edge-2").Kill()
	harness.WaitUntil(t, "edge-2, which restarted after the rollback, has lost its registration", func() bool {
		entry, err := registrations.Get(t.Context(), "edge-2")
		return err == nil && !entry.Exists()
	})
	time.Sleep(6 * time.Second) // It is another lease.
	entry, err := registrations.Get(t.Context(), "edge-1")
	require.NoError(t, err)
	harness.ExpectKnownIssue(t, "PROMISE-609", harness.DescribeViolation(entry.Exists(), "edge-1 is registered two leases after its death"))
}

func TestKnownIssuePausedLeaderRevokesLeasesFromTheUpgrade(t *testing.T) {
	cluster, registrations := startLeaseCluster(t, buildCommit(t, fifthReleaseCommit))
	restartNodes(t, cluster, harness.ExecutablePath, "edge-1", "control-1", "edge-2")
	earlierRevision, laterRevision := waitForRegistration(t, registrations, "edge-1"), waitForRegistration(t, registrations, "edge-2")
	leader := cluster.FindNode("control-1")
	require.NoError(t, leader.Signal(syscall.SIGSTOP))
	time.Sleep(12 * time.Second) // It exceeds a lease, also one that the restart of etcd has prolonged.
	require.NoError(t, leader.Signal(syscall.SIGCONT))
	time.Sleep(3 * time.Second) // etcd looks for expired leases twice a second.
	require.Equal(t, laterRevision, waitForRegistration(t, registrations, "edge-2"), "edge-2 restarted after the upgrade, and must keep its lease")
	isRevoked := waitForRegistration(t, registrations, "edge-1") != earlierRevision
	harness.ExpectKnownIssue(t, "PROMISE-609", harness.DescribeViolation(isRevoked, "the healthy edge-1 lost its registration"))
}
