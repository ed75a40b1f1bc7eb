//go:build e2e

package faults

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

//ci:cores 4
func TestKnownIssueDrainOfAWriterDelaysAPart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 4}})
	harness.StartChannel(t, cluster, "shop")
	harness.WaitUntil(t, "three stores", func() bool { return len(harness.ReadChannel(t, cluster, "shop").Stores) == 3 })
	writer := cluster.FindNode(harness.ReadChannel(t, cluster, "shop").Writer)
	drainTimer := time.AfterFunc(time.Second, func() { _ = writer.Signal(syscall.SIGTERM) })
	defer drainTimer.Stop()
	previous, changeTime, longestInterval := "", time.Now(), time.Duration(0)
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		statusCode, playlist := harness.FetchURL(t, cluster.FindNode("edge-1").URL+"/live/shop/240p.m3u8")
		longestInterval = max(longestInterval, time.Since(changeTime))
		if statusCode == http.StatusOK && playlist != previous {
			previous, changeTime = playlist, time.Now()
		}
	}
	writer.Kill()
	harness.WatchForKnownIssue(t, "PROMISE-264", harness.DescribeViolation(longestInterval > 400*time.Millisecond, "parts were %v apart, expected at most 400ms", longestInterval))
}

//ci:extended the host must leave within a time limit
func TestSRTHostNoticesARestartOfItsNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleIngest: 1}})
	node, key := cluster.FindNode("ingest-1"), strings.TrimSpace(harness.RunChannelCommand(t, cluster, "create", "shop"))
	host := harness.StartFFmpeg(t, fmt.Sprintf("%s -f mpegts srt://%s?streamid=%s", harness.SmallHostArguments, node.IngestAddress, key))
	harness.WaitUntilPlaying(t, cluster, "shop")
	node.Kill()
	require.NoError(t, node.Start())
	require.NoError(t, node.WaitUntilHealthy(t.Context()))
	returnTime := time.Now()
	harness.WaitUntil(t, "the exit of ffmpeg", host.HasExited)
	t.Logf("ffmpeg left %v after the node's return", time.Since(returnTime))
	require.Less(t, time.Since(returnTime), 1500*time.Millisecond)
}
