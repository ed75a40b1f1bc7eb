//go:build e2e

package etcd

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func restartWithEmptyDisks(t *testing.T, nodes ...*launcher.Node) {
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
}

func waitForLogText(t *testing.T, node *launcher.Node, text string) {
	t.Helper()
	harness.WaitUntil(t, node.Name+" logs "+text, func() bool { return strings.Contains(harness.ReadTextFile(t, node.LogPath), text) })
}

func TestEmptyControlNodesDoNotForkEtcd(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	harness.RunChannelCommand(t, cluster, "create", "old")
	intact := cluster.Nodes[2]
	intact.Kill()
	restartWithEmptyDisks(t, cluster.Nodes[:2]...)
	waitForLogText(t, cluster.Nodes[0], "control-3, which may have data, does not answer")
	_, err := admin.NewClient(cluster.AdminToken, cluster.Nodes[0].URL).Backup(t.Context())
	require.ErrorContains(t, err, "this control node is starting")

	// The cluster is rebuilt, and one node then returns with its disk of the previous one.
	previousDirectory := intact.DataDirectory + ".previous"
	require.NoError(t, os.Rename(intact.DataDirectory, previousDirectory))
	require.NoError(t, intact.Start())
	for _, node := range cluster.Nodes {
		require.NoError(t, node.WaitUntilHealthy(t.Context()))
	}
	harness.RunChannelCommand(t, cluster, "create", "new")
	intact.Kill()
	require.NoError(t, os.RemoveAll(intact.DataDirectory))
	require.NoError(t, os.Rename(previousDirectory, intact.DataDirectory))
	require.NoError(t, intact.Start())
	waitForLogText(t, intact, "other control nodes have been rebuilt")
	<-intact.Exited()

	restartWithEmptyDisks(t, intact)
	require.NoError(t, intact.WaitUntilHealthy(t.Context()))
	backup, err := cluster.Admin.Backup(t.Context())
	require.NoError(t, err)
	assert.Len(t, backup.Channels, 1)
	assert.Contains(t, backup.Channels, "new")
}

func TestControlNodeWithoutAQuorumExitsOnSIGTERM(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	lone := cluster.Nodes[0]
	require.NoError(t, lone.Start())
	waitForLogText(t, lone, "a quorum needs more control nodes")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, lone.Drain(ctx))

	// Beside two members without data, etcd starts, and never becomes ready.
	restartWithEmptyDisks(t, cluster.Nodes[1:]...)
	require.NoError(t, lone.Start())
	harness.WaitUntil(t, "the etcd member runs", func() bool {
		metrics, _ := launcher.FetchBody(t.Context(), cluster.Admin.HTTPClient, lone.URL+"/metrics")
		return strings.Contains(string(metrics), "\netcd_server_id{")
	})
	ctx, cancel = context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, lone.Drain(ctx))
}

func TestQuorumOfThePreviousEtcdIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	rebuilt := cluster.Nodes[0]
	rebuilt.Command = slices.DeleteFunc(rebuilt.Command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd-members=") })
	restartWithEmptyDisks(t, rebuilt)
	require.NoError(t, rebuilt.WaitUntilHealthy(t.Context()))
	harness.RunChannelCommand(t, cluster, "create", "new")
	require.NoError(t, errors.Join(cluster.Nodes[1].Start(), cluster.Nodes[2].Start()))
	for _, node := range cluster.Nodes[1:] {
		waitForLogText(t, node, "other control nodes have been rebuilt")
	}
}

func TestEmptyControlNodeWithoutItsMemberListIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	lone := cluster.Nodes[2]
	require.NoError(t, lone.Drain(t.Context()))
	harness.WaitUntil(t, "a leader", func() bool {
		_, err := cluster.Admin.ProvisionChannel(t.Context(), "shop", "")
		return err == nil
	})
	lone.Command = slices.DeleteFunc(lone.Command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd-members=") })
	restartWithEmptyDisks(t, lone)
	waitForLogText(t, lone, "would found a second one")
	assert.Equal(t, "shop", harness.ReadChannel(t, cluster, "shop").Name)
}

func TestEmptyControlNodeWithoutAnySettingOfItsClusterIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	lone := cluster.Nodes[2]
	lone.Command = slices.DeleteFunc(lone.Command, func(argument string) bool {
		return strings.HasPrefix(argument, "--etcd-members=") || strings.HasPrefix(argument, "--etcd=")
	})
	lone.Command = append(lone.Command, "--etcd="+lone.Address("etcd"))
	restartWithEmptyDisks(t, lone)
	waitForLogText(t, lone, "a running cluster expects its member")
}

func TestClusterThatReturnsStopsAnEmptyControlNodeWithoutItsSettings(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 3}})
	harness.StartChannel(t, cluster, "shop")
	controls := cluster.ListNodes(topology.RoleControl)
	for _, node := range controls {
		node.Kill()
	}
	lone, command := controls[2], controls[2].Command
	lone.Command = append(slices.DeleteFunc(slices.Clone(command), func(argument string) bool {
		return strings.HasPrefix(argument, "--etcd-members=") || strings.HasPrefix(argument, "--etcd=")
	}), "--etcd="+lone.Address("etcd"))
	restartWithEmptyDisks(t, lone)
	require.NoError(t, lone.WaitUntilHealthy(t.Context()))
	for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
		waitForLogText(t, origin, "this node has seen another's channels")
	}
	harness.StartAndWaitUntilHealthy(t, controls[:2]...)
	waitForLogText(t, lone, "the cluster that has a member at its address has returned")
	<-lone.Exited()

	lone.Command = command
	harness.StartAndWaitUntilHealthy(t, lone)
	_, err := admin.NewClient(cluster.AdminToken, lone.URL).Channel(t.Context(), "shop")
	require.NoError(t, err)
	harness.WaitUntilPlaying(t, cluster, "shop")
}

func TestRemovedControlNodeLosesItsVote(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(4)})
	retired := cluster.Nodes[3]
	require.ErrorContains(t, cluster.Admin.RemoveNode(t.Context(), retired.Name), "still registered")
	require.NoError(t, retired.Drain(t.Context()))
	harness.WaitUntil(t, "the removal", func() bool { return cluster.Admin.RemoveNode(t.Context(), retired.Name) == nil })
	cluster.Nodes[2].Kill()
	harness.WaitUntil(t, "two of three members are a quorum", func() bool {
		_, err := cluster.Admin.ProvisionChannel(t.Context(), "shop", "")
		return err == nil
	})
}

func TestReplacementThatNeverStartedDoesNotBlockTheNext(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	lost := cluster.Nodes[2]
	lost.Kill()
	tlsConfig, err := pki.LoadNodeConfig(pki.GetRoleFiles(filepath.Dir(cluster.AuthorityPath), topology.RoleControl))
	require.NoError(t, err)
	client := harness.NewEtcdClient(t, cluster, tlsConfig)
	raftURLs := map[string]string{}
	for _, node := range cluster.Nodes {
		raftURLs[node.Name] = "https://" + node.Address("raft")
	}
	raftURLs[lost.Name] = "https://" + lost.Address("peer") // The first replacement is added, and never listens there.
	harness.WaitUntil(t, "the first replacement is added", func() bool {
		_, err := client.ReplaceMember(t.Context(), lost.Name, raftURLs)
		return err == nil
	})
	restartWithEmptyDisks(t, lost)
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	require.NoError(t, lost.WaitUntilHealthy(ctx))
}

func TestControlNodeThatCannotJoinServesNoAdminAPI(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	node := cluster.Nodes[2]
	require.NoError(t, node.Drain(t.Context()))
	// The others fill its caches, but it never joins, because its list lacks one of them.
	node.Command = slices.DeleteFunc(node.Command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd-members=") })
	node.Command = append(node.Command, "--etcd-members=control-1="+cluster.Nodes[0].Address("raft")+",control-3="+node.Address("raft"))
	restartWithEmptyDisks(t, node)
	waitForLogText(t, node, "etcd has the member control-2")
	_, err := admin.NewClient(cluster.AdminToken, node.URL).ListNodes(t.Context())
	require.ErrorContains(t, err, "this control node is starting", "revocations do not wait for a node that has not registered")
}
