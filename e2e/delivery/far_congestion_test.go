//go:build e2e

package delivery

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/demo"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/chaos"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

// measureHomeShare has far viewers request the lowest rung of more channels than the link between two regions carries. It returns
// the share of one channel's parts that reach a viewer in its own region in time. Without a namespace of its own, it runs the test in one.
func measureHomeShare(t *testing.T, link scenario.NodeLink, channelCount int) (share float64, isMeasured bool) {
	harness.SkipUnlessRoot(t)
	if !harness.EnterNetworkNamespace(t) {
		return 0, false
	}
	link.Between = []string{"region-1", scenario.OtherNodes}
	plan := &scenario.Scenario{Cluster: scenario.Cluster{Links: []scenario.NodeLink{link}}}
	require.NoError(t, chaos.EnterNamespaces(plan))
	cluster := harness.StartCluster(t, launcher.Config{
		RegionCount: 3, ConfigureNode: chaos.NewInjector(plan).ConfigureNode,
		NodeCounts: map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: 1, topology.RoleEdge: 1},
	})
	edges, homeRegion := cluster.ListNodes(topology.RoleEdge), launcher.FormatRegion(0)
	homeIndex := slices.IndexFunc(edges, func(node *launcher.Node) bool { return node.Region == homeRegion })
	var channels []string
	var hosts sync.WaitGroup
	t.Cleanup(hosts.Wait)
	for index := range channelCount {
		channels = append(channels, fmt.Sprint("shop-", index))
		var host *encoder.Host
		harness.WaitUntil(t, "the creation of a channel, after the cluster's own handshakes have left the queue", func() bool {
			var err error
			host, err = demo.NewHost(t.Context(), cluster, channels[index], 0)
			return err == nil
		})
		config := host.Config()
		config.Addresses = nil
		for _, node := range listRegionNodes(cluster, homeRegion) {
			if node.Role == topology.RoleOrigin {
				config.Addresses = append(config.Addresses, node.IngestAddress)
			}
		}
		hosts.Go(func() { _ = encoder.NewHost(config).Run(t.Context()) }) // Its failure shows as missing parts.
	}
	const duration = 30 * time.Second
	var tasks sync.WaitGroup
	var homeViewer *farViewer
	for _, channel := range channels {
		harness.WaitUntil(t, "a playlist of "+channel, func() bool {
			statusCode, playlist := harness.FetchURL(t, formatChannelURL(edges[homeIndex], channel)+"240p.m3u8")
			return statusCode == http.StatusOK && strings.Count(playlist, "#EXTINF") >= 12
		})
		require.Equal(t, homeRegion, harness.ReadChannel(t, cluster, channel).Region)
	}
	for _, channel := range channels {
		_, playlist := harness.FetchURL(t, formatChannelURL(edges[homeIndex], channel)+"240p.m3u8")
		require.Regexp(t, preloadHintPattern, playlist)
		for index, edge := range edges {
			viewer := &farViewer{channelURL: formatChannelURL(edge, channel), rungs: []string{"240p"}}
			if index == homeIndex {
				homeViewer = viewer
			}
			tasks.Go(func() { viewer.watch(playlist, duration) })
		}
	}
	tasks.Wait()
	share = float64(homeViewer.timelyPartCounts["240p"]) / float64(duration/media.PartTarget)
	t.Logf("the viewer in the channel's region has %.0f%% of its parts in time", 100*share)
	return share, true
}

// Both directions share the link, and the cluster's own messages nearly fill it.
//
//ci:cores 4
func TestKnownIssueFarViewersStopAShowInItsOwnRegion(t *testing.T) {
	if share, isMeasured := measureHomeShare(t, scenario.NodeLink{RoundTrip: 80 * time.Millisecond, Mbps: 3, MaxQueueDelay: 900 * time.Millisecond}, 8); isMeasured {
		harness.WatchForKnownIssue(t, "HANG-610", harness.DescribeViolation(share <= 0.85, "%.0f%% of the parts were in time", 100*share))
	}
}

// With a third less bandwidth, the bug shows in every run.
//
//ci:cores 4
func TestKnownIssueSaturatedFarLinkStopsAShowInItsOwnRegion(t *testing.T) {
	if share, isMeasured := measureHomeShare(t, scenario.NodeLink{RoundTrip: 80 * time.Millisecond, Mbps: 2, MaxQueueDelay: 900 * time.Millisecond}, 8); isMeasured {
		harness.ExpectKnownIssue(t, "HANG-610", harness.DescribeViolation(share <= 0.85, "%.0f%% of the parts were in time", 100*share))
	}
}
