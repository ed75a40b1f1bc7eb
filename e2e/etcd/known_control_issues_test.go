//go:build e2e

package etcd

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestKnownIssueControlNodesWithoutCPUTimeDelayATakeover(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 5}})
	harness.StartChannel(t, cluster, "shop")
	writer, isDone := harness.ReadChannel(t, cluster, "shop").Writer, new(atomic.Bool)
	var throttles sync.WaitGroup
	defer throttles.Wait()
	defer isDone.Store(true)
	lostControls, survivors := harness.DivideControls(t, &launcher.Cluster{Nodes: cluster.ListNodes(topology.RoleControl)}, true)
	for index, node := range survivors.ListNodes(topology.RoleControl) {
		require.NoError(t, node.Signal(syscall.SIGSTOP))
		throttles.Go(func() {
			for !isDone.Load() {
				assert.NoError(t, node.Signal(syscall.SIGSTOP))
				time.Sleep(time.Duration(300+70*index) * time.Millisecond)
				assert.NoError(t, node.Signal(syscall.SIGCONT))
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	for _, node := range append(lostControls, cluster.FindNode(writer)) {
		node.Kill()
	}
	time.Sleep(3 * time.Second)
	var takeoverCount float64
	for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
		if origin.Name != writer {
			takeoverCount += harness.FetchNodeMetrics(t, origin)["vaselka_log_takeover_seconds_count"]
		}
	}
	harness.ExpectKnownIssue(t, "PROMISE-178", harness.DescribeViolation(takeoverCount == 0, "the channel had no writer 3s after the loss of %s", writer))
}
