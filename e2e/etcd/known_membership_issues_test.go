//go:build e2e

package etcd

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/node/launcher"
)

func TestKnownIssueRestartedMemberLosesItsFirstProposal(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	harness.StartAndWaitUntilHealthy(t, cluster.Nodes...)
	var logText string
	for _, node := range cluster.Nodes {
		logText += harness.ReadTextFile(t, node.LogPath)
	}
	harness.ExpectKnownIssue(t, "HANG-170", harness.DescribeViolation(strings.Contains(logText, "failed to publish local member"), "a member has waited for etcd's request timeout"))
}

func TestKnownIssueTwoSnapshotsUnderALeaderLeaveNoQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	var followers []*launcher.Node
	harness.WaitUntil(t, "one leader", func() bool {
		followers = slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *launcher.Node) bool { return harness.FetchNodeMetrics(t, node)["etcd_server_is_leader"] == 1 })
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
	harness.ExpectKnownIssue(t, "HANG-170", err)
}

func TestKnownIssueOneOfTwoControlNodesCannotBeRetired(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(2)})
	retired := cluster.Nodes[1]
	require.NoError(t, retired.Drain(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	harness.ExpectKnownIssue(t, "HANG-293", cluster.Admin.RemoveNode(ctx, retired.Name))
}
