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

// replayFixture is a cluster that has recorded one broadcast.
type replayFixture struct {
	cluster   *launcher.Cluster
	broadcast admin.Broadcast
	// segmentName is relative to directoryURL. startDate is after the broadcast's end, and has passed.
	directoryURL, segmentName string
	segmentSeconds            float64
	startDate                 time.Time
}

func startReplayFixture(t *testing.T) replayFixture {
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
	return replayFixture{cluster, broadcast, directory, segment[2], segmentSeconds, startDate}
}

func TestUsageCountsReplaysOnceAcrossArchivers(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	cluster, broadcast, directory, segmentSeconds, startDate := f.cluster, f.broadcast, f.directoryURL, f.segmentSeconds, f.startDate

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
	replayAndCheckUsage(f.segmentName, segmentSeconds, segmentSeconds)
	// The restarted archivers see the counter that one of them has stored.
	for _, archiver := range cluster.ListNodes(topology.RoleArchiver) {
		archiver.Kill()
		harness.StartAndWaitUntilHealthy(t, archiver)
	}
	replayAndCheckUsage(f.segmentName, segmentSeconds, segmentSeconds)
	// Without an archiver, the control node stores the counter of a draining edge.
	for _, archiver := range cluster.ListNodes(topology.RoleArchiver) {
		archiver.Kill()
	}
	replayAndCheckUsage(f.segmentName, segmentSeconds, segmentSeconds, cluster.FindNode("edge-1"))
	harness.StartAndWaitUntilHealthy(t, append(cluster.ListNodes(topology.RoleArchiver), cluster.FindNode("edge-1"))...)
	// The clip is last, because its loose lower bound would hide a later loss.
	replayAndCheckUsage("clip.mp4?rung=240p", segmentSeconds, broadcast.BroadcastSeconds)
}

func TestKnownIssueKilledEdgeLosesUncollectedReplayUsage(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	fetchSegment := func() {
		harness.WaitUntil(t, f.segmentName, func() bool {
			statusCode, _ := harness.FetchURL(t, f.directoryURL+f.segmentName)
			return statusCode == http.StatusOK
		})
	}
	archivers, edge := f.cluster.ListNodes(topology.RoleArchiver), f.cluster.FindNode("edge-1")
	for _, archiver := range archivers {
		archiver.Kill()
	}
	for range 10 {
		fetchSegment()
	}
	edge.Kill()
	harness.StartAndWaitUntilHealthy(t, edge)
	harness.StartAndWaitUntilHealthy(t, archivers...)
	fetchSegment()
	var seconds float64
	harness.WaitUntil(t, "the usage after the restart", func() bool {
		if list, err := f.cluster.Admin.ListUsage(t.Context(), url.Values{"start_date": {f.startDate.Format(time.RFC3339)}}); err == nil && len(list.Usage) > 0 {
			seconds = list.Usage[0].ReplayViewerSeconds
		}
		return seconds > 0
	})
	harness.ExpectKnownIssue(t, "STATE-603", harness.DescribeViolation(seconds < 10*f.segmentSeconds,
		"replay_viewer_seconds is %.1f, expected %.1f", seconds, 11*f.segmentSeconds))
}
