//go:build e2e

package etcd

import (
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/node/launcher"
)

//ci:extended the detection must precede the election timeout
func TestKilledEtcdLeaderIsReplacedWithoutATimeout(t *testing.T) {
	requireEarlyElection(t, (*launcher.Node).Kill)
}

//ci:extended the detection must precede the election timeout
func TestSilentEtcdLeaderIsReplacedWithoutATimeout(t *testing.T) {
	requireEarlyElection(t, func(leader *launcher.Node) {
		time.Sleep(time.Second) // The members' streams of heartbeats start after they have become ready.
		require.NoError(t, leader.Signal(syscall.SIGSTOP))
		t.Cleanup(leader.Kill)
	})
}

func requireEarlyElection(t *testing.T, stopLeader func(*launcher.Node)) {
	controls := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)}).ListNodes(topology.RoleControl)
	waitForLeader := func() (index int) {
		require.Eventually(t, func() bool {
			index = slices.IndexFunc(controls, func(node *launcher.Node) bool {
				metrics, _ := usage.ScrapeMetrics(t.Context(), http.DefaultClient, node.URL)
				return metrics["etcd_server_is_leader"] == 1
			})
			return index >= 0
		}, time.Minute, 20*time.Millisecond)
		return index
	}
	index := waitForLeader()
	stopLeader(controls[index])
	controls = slices.Delete(controls, index, index+1)
	waitForLeader()
	require.Contains(t, harness.ReadTextFile(t, controls[0].LogPath)+harness.ReadTextFile(t, controls[1].LogPath), "the leader's process has ended")
}
