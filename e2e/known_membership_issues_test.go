//go:build e2e

package e2e

import (
	"strings"
	"testing"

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
