//go:build e2e

package delivery

import (
	"fmt"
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
	var nodes []*launcher.Node
	for _, node := range cluster.Nodes {
		if node.Region == launcher.FormatRegion(number-1) {
			nodes = append(nodes, node)
		}
	}
	cluster.PlaybackURL = nodes[0].URL
	return cluster, nodes
}

// dropPackets drops the packets of the connections to nodes that match, and of those that nodes have opened to others.
func dropPackets(t *testing.T, nodes []*launcher.Node, match string) {
	var addresses, marks []string
	for _, node := range nodes {
		addresses, marks = append(addresses, node.Host), append(marks, node.CommandPrefix[2]) // It is the argument of --regid.
	}
	require.NoError(t, namespace.RunCommand(fmt.Sprintf(`table ip loss {
		chain input {
			type filter hook input priority 0
			ct mark {%[1]s} ct original ip daddr != {%[2]s} drop
			ct mark != {%[1]s} %[3]s ct original ip daddr {%[2]s} drop
		}
	}
	`, strings.Join(marks, ","), strings.Join(addresses, ","), match), "nft", "--file", "-"))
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
