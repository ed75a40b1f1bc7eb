//go:build e2e

package etcd

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestKnownIssueSnapshotsOfControlNodesAndWitnessesUndoAConfirmedChange(t *testing.T) {
	t.Parallel()
	cluster, controls, origins := startWithWitnesses(t, 3, nil)
	nodes := slices.Concat(controls, origins)
	killNodes(nodes...)
	takeSnapshots(t, nodes...)
	createChannel(t, cluster, "confirmed")
	killNodes(nodes...)
	swapSnapshots(t, nodes...)
	startNodes(t, nodes...)
	requireChannelAt(t, cluster, "shop", controls...)
	var err error
	harness.WaitUntil(t, "an answer about the confirmed channel", func() bool {
		_, err = cluster.Admin.Channel(t.Context(), "confirmed")
		return err == nil || strings.Contains(err.Error(), "does not exist")
	})
	harness.ExpectKnownError(t, "LOSS-613", err, "does not exist")
}

func TestKnownIssueRestartedSurvivorOfTwoControlNodesCannotRemoveTheOther(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(2)})
	survivor, lost := cluster.Nodes[0], cluster.Nodes[1]
	createChannel(t, cluster, "confirmed")
	killNodes(lost, survivor)
	startNodes(t, survivor)
	requireWaiting(t, cluster, "so it is waiting", survivor)
	client := admin.NewClient(cluster.AdminToken, survivor.URL)
	err := client.RemoveNode(t.Context(), lost.Name)
	for deadline := time.Now().Add(10 * time.Second); err != nil && time.Now().Before(deadline); time.Sleep(time.Second) { // A registration lasts 6 s.
		err = client.RemoveNode(t.Context(), lost.Name)
	}
	require.NotContains(t, readLog(t, survivor), "panic")
	harness.ExpectKnownError(t, "HANG-605", err, "this control node is starting")
}
