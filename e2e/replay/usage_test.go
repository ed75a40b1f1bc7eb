//go:build e2e

package replay

import (
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestUsageCountsReplaysOnceAcrossArchivers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleArchiver: 2}})
	harness.StartChannel(t, cluster, "shop")
	harness.WaitUntil(t, "the end", func() bool { return cluster.Admin.EndBroadcast(t.Context(), "shop") == nil })
	var broadcast admin.Broadcast
	harness.WaitUntil(t, "the recording's end", func() bool {
		if list, err := cluster.Admin.ListBroadcasts(t.Context(), "shop", url.Values{}); err == nil && len(list.Broadcasts) > 0 {
			broadcast = list.Broadcasts[0]
		}
		return broadcast.EndDate != nil
	})
	directory := cluster.FindNode("edge-1").URL + "/replay/shop/" + broadcast.ID + "/"
	var segment []string
	harness.WaitUntil(t, "a recorded segment", func() bool {
		_, playlist := harness.FetchURL(t, directory+"240p.m3u8")
		segment = regexp.MustCompile(`#EXTINF:([\d.]+),\n(240p/\d+\.m4s)`).FindStringSubmatch(playlist)
		return segment != nil
	})
	segmentSeconds, err := strconv.ParseFloat(segment[1], 64)
	require.NoError(t, err)
	// Counters have whole seconds, and must all follow the broadcast.
	startDate := broadcast.EndDate.Add(time.Second).Truncate(time.Second)
	time.Sleep(time.Until(startDate))

	// An attempt that fails late may have been counted.
	var minSeconds, maxSeconds float64
	replayAndCheckUsage := func(name string, leastSeconds, mostSeconds float64, drained ...*launcher.Node) {
		harness.WaitUntil(t, name, func() bool {
			statusCode, _ := harness.FetchURL(t, directory+name)
			maxSeconds += mostSeconds
			return statusCode == http.StatusOK
		})
		minSeconds += leastSeconds
		for _, node := range drained {
			require.NoError(t, node.Drain(t.Context()))
		}
		harness.WaitUntil(t, "the usage of "+name, func() bool {
			list, err := cluster.Admin.ListUsage(t.Context(), url.Values{"start_date": {startDate.Format(time.RFC3339)}})
			if err != nil || len(list.Usage) == 0 {
				return false
			}
			require.Equal(t, "shop", list.Usage[0].ChannelName)
			require.LessOrEqual(t, list.Usage[0].ReplayViewerSeconds, maxSeconds+0.01)
			return list.Usage[0].ReplayViewerSeconds > minSeconds-0.01
		})
	}
	replayAndCheckUsage(segment[2], segmentSeconds, segmentSeconds)
	// The restarted archivers see the counter that one of them has stored.
	for _, archiver := range cluster.ListNodes(topology.RoleArchiver) {
		archiver.Kill()
		harness.StartAndWaitUntilHealthy(t, archiver)
	}
	replayAndCheckUsage(segment[2], segmentSeconds, segmentSeconds)
	// Without an archiver, the control node stores the counter of a draining edge.
	for _, archiver := range cluster.ListNodes(topology.RoleArchiver) {
		archiver.Kill()
	}
	replayAndCheckUsage(segment[2], segmentSeconds, segmentSeconds, cluster.FindNode("edge-1"))
	harness.StartAndWaitUntilHealthy(t, append(cluster.ListNodes(topology.RoleArchiver), cluster.FindNode("edge-1"))...)
	// The clip is last, because its loose lower bound would hide a later loss.
	replayAndCheckUsage("clip.mp4?rung=240p", segmentSeconds, broadcast.BroadcastSeconds)
}
