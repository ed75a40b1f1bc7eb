//go:build e2e

package e2e

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/node/launcher"
)

func TestKnownIssueRestartedMemberLosesItsFirstProposal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(3)})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	startAndWaitUntilHealthy(t, cluster.Nodes...)
	var logText string
	for _, node := range cluster.Nodes {
		logText += readTextFile(t, node.LogPath)
	}
	expectKnownIssue(t, "HANG-170", describeViolation(strings.Contains(logText, "failed to publish local member"), "a member has waited for etcd's request timeout"))
}

func TestKnownIssueTwoSnapshotsUnderALeaderLeaveNoQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(3)})
	var followers []*launcher.Node
	waitUntil(t, "one leader", func() bool {
		followers = slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *launcher.Node) bool { return fetchNodeMetrics(t, node)["etcd_server_is_leader"] == 1 })
		return len(followers) == 2
	})
	for _, node := range followers {
		copyData(t, node) // Its registration after the restart is missing from the copy.
	}
	restoreData(t, true, followers...)
	var err error
	for range 2 { // Each exits once.
		for _, node := range followers {
			_ = node.Start() // It fails if the node still runs.
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		err = errors.Join(followers[0].WaitUntilHealthy(ctx), followers[1].WaitUntilHealthy(ctx))
		cancel()
	}
	expectKnownIssue(t, "HANG-170", err)
}

func TestKnownIssueOneOfTwoControlNodesCannotBeRetired(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(2)})
	retired := cluster.Nodes[1]
	require.NoError(t, retired.Drain(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	expectKnownIssue(t, "HANG-293", cluster.Admin.RemoveNode(ctx, retired.Name))
}
