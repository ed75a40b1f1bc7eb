//go:build e2e

package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/node/launcher"
)

func TestKnownIssueSnapshotWithoutAWitnessLosesWrites(t *testing.T) {
	t.Parallel()
	cluster := restartOnOldData(t, func(directory string) { markAsOriginal(t, directory) })
	require.NoError(t, cluster.Nodes[0].WaitUntilHealthy(t.Context()))
	_, err := cluster.Admin.Channel(t.Context(), "confirmed")
	expectKnownIssue(t, "LOSS-12", err)
}

func TestKnownIssueEdgeCertificateRegistersAnyName(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(1)})
	registration := (&isolation{Cluster: cluster}).registerEdge(t, "invented")
	var violation error
	for deadline := time.Now().Add(waitTimeout); violation == nil && time.Now().Before(deadline); time.Sleep(25 * time.Millisecond) {
		if registration.HasRegistered() {
			violation = errors.New("an edge that does not exist has registered")
		}
	}
	expectKnownIssue(t, "SECURITY-11", violation)
}

func TestKnownIssueRetiredControlNodeKeepsItsVote(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(4)})
	retired := cluster.Nodes[3]
	require.NoError(t, retired.Drain(t.Context()))
	_ = cluster.Admin.RemoveNode(t.Context(), retired.Name) // It answers that there is no such node.
	cluster.Nodes[2].Kill()
	time.Sleep(2 * time.Second) // An election would have ended.
	_, err := cluster.Admin.ProvisionChannel(t.Context(), "shop", "")
	expectKnownIssue(t, "HANG-19", err)
}
