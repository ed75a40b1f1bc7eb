//go:build e2e

package etcd

import (
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestKnownIssueSnapshotWithoutAWitnessLosesWrites(t *testing.T) {
	t.Parallel()
	cluster := restartOnOldData(t, func(directory string) { markAsOriginal(t, directory) })
	require.NoError(t, cluster.Nodes[0].WaitUntilHealthy(t.Context()))
	_, err := cluster.Admin.Channel(t.Context(), "confirmed")
	harness.ExpectKnownIssue(t, "LOSS-12", err)
}

func TestKnownIssueEtcdThatHidesItsSizeGetsNoLimit(t *testing.T) {
	t.Parallel()
	const quotaBytes = 16 << 20
	etcd := metadatatest.StartConfiguredEtcd(t, func(config *etcdserver.Config) {
		metadatatest.DenyStatus(config)
		config.QuotaBytes, config.ClientListen = quotaBytes, "127.0.0.2:0" // HTTP then has a listener of its own.
	})
	for _, listener := range etcd.Server.Clients {
		if address := listener.Addr().String(); strings.HasPrefix(address, "127.0.0.2:") {
			etcd.Address = address
		}
	}
	client := etcd.NewClient(t)
	for index := range 100 { // Small values leave few free pages, which count against the quota.
		_, _, err := metadata.NewTable[string](client, "filler").CompareAndSwap(t.Context(), strconv.Itoa(index), 0, strings.Repeat("x", quotaBytes/128))
		require.NoError(t, err)
	}
	monitor := &metadata.SpaceMonitor{Client: client}
	metadatatest.RunInBackground(t, monitor.Run)
	time.Sleep(4 * time.Second) // It reads about once a second.
	harness.ExpectKnownIssue(t, "HANG-60", harness.DescribeViolation(monitor.CheckSpace() == nil, "cues are accepted above 78%% of the quota"))
}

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
