//go:build e2e

package delivery

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/chaos"
	"vaselka/internal/lab/faults/namespace"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// startViewerRegion starts three regions and the channel "shop". It puts this process's new connections into a region without
// the host, and returns that region's nodes. Without a namespace of its own, it runs the test in one and returns nil.
func startViewerRegion(t *testing.T) (*launcher.Cluster, []*launcher.Node) {
	harness.SkipUnlessRoot(t)
	harness.ServeExamples(t) // It installs their packages, which needs the network.
	if !harness.EnterNetworkNamespace(t) {
		return nil, nil
	}
	plan := &scenario.Scenario{Cluster: scenario.Cluster{RegionCount: 3, Links: []scenario.NodeLink{
		{Between: []string{"region-1", "region-2"}, RoundTrip: 80 * time.Millisecond},
		{Between: []string{"region-2", "region-3"}, RoundTrip: 170 * time.Millisecond},
		{Between: []string{"region-1", "region-3"}, RoundTrip: 250 * time.Millisecond},
	}}}
	require.NoError(t, chaos.EnterNamespaces(plan))
	cluster := harness.StartCluster(t, launcher.Config{
		RegionCount: 3, NodeCounts: map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: 1}, ConfigureNode: chaos.NewInjector(plan).ConfigureNode,
	})
	harness.StartChannel(t, cluster, "shop")
	number := 3 // It is the furthest from the others.
	if harness.ReadChannel(t, cluster, "shop").Region == launcher.FormatRegion(number-1) {
		number = 1
	}
	require.NoError(t, namespace.RunCommand("", "ip", "route", "replace", "table", "local", "local", "127.1.0.0/16", "dev", "lo",
		"src", scenario.GetViewerPrefix(number).Addr().Next().String(), "congctl", "cubic"))
	nodes := listRegionNodes(cluster, launcher.FormatRegion(number-1))
	cluster.PlaybackURL = nodes[0].URL
	return cluster, nodes
}

func listRegionNodes(cluster *launcher.Cluster, region string) []*launcher.Node {
	return slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *launcher.Node) bool { return node.Region != region })
}

// formatNodeSets returns the nftables sets of the nodes' connection marks and of their addresses.
func formatNodeSets(nodes []*launcher.Node) (clients, servers string) {
	var marks, addresses []string
	for _, node := range nodes {
		marks, addresses = append(marks, node.CommandPrefix[2]), append(addresses, node.Host) // The mark is the argument of --regid.
	}
	return "{" + strings.Join(marks, ",") + "}", "{" + strings.Join(addresses, ",") + "}"
}

func dropConnections(t *testing.T, matches ...string) {
	table := fmt.Sprintf("table ip loss {\nchain input {\ntype filter hook input priority 0\n%s drop\n}\n}\n", strings.Join(matches, " drop\n"))
	require.NoError(t, namespace.RunCommand(table, "nft", "--file", "-"))
}

// dropPackets drops the packets of the connections that nodes have opened to others, and of those to nodes that match.
func dropPackets(t *testing.T, nodes []*launcher.Node, match string) {
	clients, servers := formatNodeSets(nodes)
	dropConnections(t, "ct mark "+clients+" ct original ip daddr != "+servers, "ct mark != "+clients+" "+match+" ct original ip daddr "+servers)
}

//ci:cores 2
func TestRelayTakesTheThirdRegionWhileItCannotReachTheWriter(t *testing.T) {
	t.Parallel()
	harness.SkipUnlessRoot(t)
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	plan := &scenario.Scenario{Cluster: scenario.Cluster{Links: []scenario.NodeLink{{Between: []string{"region-1", "region-2"}}}}}
	require.NoError(t, chaos.EnterNamespaces(plan))
	cluster := harness.StartCluster(t, launcher.Config{
		RegionCount: 3, ConfigureNode: chaos.NewInjector(plan).ConfigureNode,
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 2, topology.RoleRelay: 1, topology.RoleEdge: 1},
	})
	harness.StartChannel(t, cluster, "shop")
	writerRegion := harness.ReadChannel(t, cluster, "shop").Region
	index := slices.IndexFunc(cluster.ListNodes(topology.RoleRelay), func(node *launcher.Node) bool { return node.Region != writerRegion })
	relay, edge := cluster.ListNodes(topology.RoleRelay)[index], cluster.ListNodes(topology.RoleEdge)[index]
	clients, _ := formatNodeSets([]*launcher.Node{relay, edge})
	_, servers := formatNodeSets(slices.DeleteFunc(listRegionNodes(cluster, writerRegion), func(node *launcher.Node) bool { return node.Role == topology.RoleControl }))
	dropConnections(t, "ct mark "+clients+" ct original ip daddr "+servers)
	for _, expectedDetourCount := range []float64{1, 0} {
		harness.WaitUntil(t, fmt.Sprint("a playlist with ", expectedDetourCount, " detours"), func() bool {
			statusCode, _ := harness.FetchURL(t, formatChannelURL(edge, "shop")+"240p.m3u8")
			return statusCode == http.StatusOK && harness.FetchNodeMetrics(t, relay)["vaselka_fanout_detour_channels"] == expectedDetourCount
		})
		require.NoError(t, namespace.RunCommand("", "nft", "flush", "table", "ip", "loss"))
	}
	harness.AssertNoDenials(t, cluster)
}

// watchFramesScript records the longest time between two frames in longestFreezeMs.
const watchFramesScript = `(() => {
	const video = document.querySelector("video");
	let lastTime = performance.now();
	globalThis.longestFreezeMs = globalThis.frameCount = 0;
	const observe = () => {
		longestFreezeMs = Math.max(longestFreezeMs, performance.now() - lastTime);
		lastTime = performance.now();
		frameCount++;
		video.requestVideoFrameCallback(observe);
	};
	observe();
})()`

//ci:extended it limits the time without a picture
//ci:cores 4
func TestBrowsersPlayElsewhereWhenTheirRegionIsLost(t *testing.T) {
	for name, injectFault := range map[string]func(*testing.T, []*launcher.Node){
		"killed": func(_ *testing.T, nodes []*launcher.Node) {
			for _, node := range nodes {
				node.Kill()
			}
		},
		"silent":  func(t *testing.T, nodes []*launcher.Node) { dropPackets(t, nodes, "") },
		"cut off": func(t *testing.T, nodes []*launcher.Node) { dropPackets(t, nodes, "ct mark != 0") },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, nodes := startViewerRegion(t)
			if cluster == nil {
				return
			}
			watchPage, stockPage := harness.OpenWatchPage(t, cluster, "shop"), harness.OpenRecipePage(t, cluster, "shop")
			time.Sleep(10 * time.Second)
			for _, page := range []*browser.Browser{watchPage, stockPage} {
				require.NoError(t, page.Evaluate(t.Context(), watchFramesScript, nil))
			}
			faultTime := time.Now()
			injectFault(t, nodes)
			freezeMs := measureFreeze(t, watchPage, "playback.getStatus().captureDate", faultTime)
			assert.Less(t, freezeMs, 3000.0)
			t.Logf("the watch page had no new frame for %.0f ms, and hls.js for %.0f ms", freezeMs, measureFreeze(t, stockPage, "playback.getCaptureTime()", faultTime))
			edgeURL := harness.EvaluateScript[string](t, watchPage, "playback.getStatus().edge")
			assert.False(t, slices.ContainsFunc(nodes, func(node *launcher.Node) bool { return node.URL == edgeURL }), edgeURL)
		})
	}
}

// measureFreeze returns longestFreezeMs once the page has displayed a second of frames that were captured well after faultTime.
func measureFreeze(t *testing.T, page *browser.Browser, captureTimeScript string, faultTime time.Time) float64 {
	harness.WaitForScript(t, page, fmt.Sprintf("%s > %d", captureTimeScript, faultTime.Add(5*time.Second).UnixMilli()))
	harness.WaitForScript(t, page, fmt.Sprintf("frameCount > %d", harness.EvaluateScript[int](t, page, "frameCount")+encoder.DefaultFrameRate))
	return harness.EvaluateScript[float64](t, page, "longestFreezeMs")
}
