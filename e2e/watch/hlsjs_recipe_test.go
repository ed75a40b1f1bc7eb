//go:build e2e

package watch

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

func TestHLSJSRecipeLeavesAFailedEdge(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleEdge: 3}})
	harness.StartChannel(t, cluster, "shop")
	page := harness.OpenRecipePage(t, cluster, "shop")
	require.NoError(t, page.Evaluate(t.Context(), "void (globalThis.firstSession = playback.hls)", nil))
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGSTOP, syscall.SIGKILL} {
		waitForPlayback(t, page, 3)
		host := harness.EvaluateScript[string](t, page, "playback.edgeHost")
		var edge *launcher.Node
		for _, node := range cluster.Nodes {
			if node.URL == "http://"+host {
				edge = node
			}
		}
		stallCount, startedAt := harness.EvaluateScript[int](t, page, "playback.stallCount"), time.Now()
		require.NoError(t, edge.Signal(signal))
		harness.WaitForScript(t, page, fmt.Sprintf("playback.edgeHost !== %q", host))
		switchDuration := time.Since(startedAt)
		waitForPlayback(t, page, 2)
		t.Logf("edge %v: a playlist from another after %v, %d stalls", signal, switchDuration, harness.EvaluateScript[int](t, page, "playback.stallCount")-stallCount)
		edge.Kill()
		require.NoError(t, edge.Start())
	}
	assert.True(t, harness.EvaluateScript[bool](t, page, "playback.hls === firstSession"), "the player keeps its buffer")
}

// An edge that is cut off from its parents answers 503, which a proxy in front of each edge imitates here.
func TestHLSJSRecipeAndWatchPageLeaveAnEdgeThatIsCutOff(t *testing.T) {
	t.Parallel()
	var cluster atomic.Pointer[launcher.Cluster]
	var cutOffHost atomic.Value
	cluster.Store(harness.StartCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role != topology.RoleEdge {
			return
		}
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Host == cutOffHost.Load() {
				writer.Header().Set("Access-Control-Allow-Origin", "*")
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			target := &url.URL{Scheme: "http", Host: cluster.Load().FindNode(node.Name).Address("http")}
			forwarder := httputil.NewSingleHostReverseProxy(target)
			forwarder.ErrorLog = log.New(io.Discard, "", 0) // The page cancels requests.
			forwarder.ServeHTTP(writer, request)
		}))
		t.Cleanup(proxy.Close)
		node.ExtraArguments = []string{"--url=" + proxy.URL}
	}}))
	harness.StartChannel(t, cluster.Load(), "shop")
	page := harness.OpenRecipePage(t, cluster.Load(), "shop")
	waitForPlayback(t, page, 2)
	host, startedAt := harness.EvaluateScript[string](t, page, "globalThis.firstSession = playback.hls, playback.edgeHost"), time.Now()
	cutOffHost.Store(host)
	harness.WaitForScript(t, page, fmt.Sprintf("playback.edgeHost !== %q", host))
	t.Logf("a playlist from another edge after %v", time.Since(startedAt))
	waitForPlayback(t, page, 2)
	assert.True(t, harness.EvaluateScript[bool](t, page, "playback.hls === firstSession"), "the player keeps its buffer")

	cutOffHost.Store("")
	require.NoError(t, page.Navigate(t.Context(), cluster.Load().PlaybackURL+"/watch/shop"))
	harness.WaitForLivePicture(t, page)
	edgeURL := harness.EvaluateScript[string](t, page, "globalThis.firstSource = video.src, playback.getStatus().edge")
	cutOffHost.Store(strings.TrimPrefix(edgeURL, "http://"))
	harness.WaitForScript(t, page, fmt.Sprintf("playback.getStatus().edge !== %q", edgeURL))
	harness.WaitForLivePicture(t, page)
	assert.True(t, harness.EvaluateScript[bool](t, page, "video.src === firstSource"), "the watch page keeps its buffer")
}

func TestHLSJSRecipeStartsASessionWithoutItsRouter(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleRouter: 1}})
	harness.StartChannel(t, cluster, "shop")
	page, router := harness.OpenRecipePage(t, cluster, "shop"), cluster.ListNodes(topology.RoleRouter)[0]
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		require.NoError(t, router.Signal(signal))
		require.NoError(t, page.Evaluate(t.Context(), `globalThis.lastSession = playback.hls,
			void lastSession.trigger(Hls.Events.ERROR, {type: Hls.ErrorTypes.OTHER_ERROR, fatal: true, error: new Error("test")})`, nil))
		harness.WaitForScript(t, page, "playback.hls && playback.hls !== lastSession")
		waitForPlayback(t, page, 1)
	}
}

func TestHLSJSRecipePlaysAgainAfterARefusal(t *testing.T) {
	t.Parallel()
	keyPath := harness.WriteTemporaryFile(t, "playback-keys", strings.Repeat("k", 32))
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}, ConfigureNode: func(node *launcher.NodeConfig) {
		node.Environment = append(node.Environment, "VASELKA_PLAYBACK_KEY_FILE="+keyPath)
	}})
	harness.StartHost(t, cluster, "shop")
	harness.RunChannelCommand(t, cluster, "set", "shop", "--public=true")
	page := harness.OpenRecipePage(t, cluster, "shop")
	harness.RunChannelCommand(t, cluster, "set", "shop", "--public=false")
	harness.WaitForScript(t, page, `playback.state === "refused"`)
	harness.RunChannelCommand(t, cluster, "set", "shop", "--public=true")
	waitForPlayback(t, page, 1)
}

// waitForPlayback waits until the page has played the given number of further seconds.
func waitForPlayback(t *testing.T, page *browser.Browser, seconds int) {
	t.Helper()
	harness.WaitForScript(t, page, `playback.state === "live" && (globalThis.firstCaptureTime = playback.getCaptureTime())`)
	harness.WaitForScript(t, page, fmt.Sprintf(`playback.state === "live" && playback.getCaptureTime() - firstCaptureTime > %d`, seconds*1000))
}

// hls.js sometimes omits endOfStream, which the page does here at every end.
func TestHLSJSRecipeDetectsTheEndWithoutTheElement(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	harness.StartFFmpeg(t, harness.FormatSilentArguments(30, 30)+" -f flv rtmp"+channel.IngestPath)
	channel.WaitForSegments(t, "144p", 2)
	page := harness.OpenRecipePage(t, cluster, "shop")
	require.NoError(t, page.Evaluate(t.Context(), `MediaSource.prototype.endOfStream = () => {},
		void playback.hls.on(Hls.Events.DESTROYING, () => (globalThis.finalState = playback.state))`, nil))
	harness.RunChannelCommand(t, cluster, "end", "shop")
	harness.WaitForScript(t, page, "globalThis.finalState")
	assert.Equal(t, "offline", harness.EvaluateScript[string](t, page, "finalState"), "the state in which the session ended")
}

//ci:extended a round trip must stay below a part's duration
func TestHLSJSRecipeReturnsToPartsFromAFarEdge(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	harness.StartChannel(t, cluster, "shop")
	page := harness.OpenRecipePage(t, cluster, "shop")
	require.NoError(t, page.Call(t.Context(), "Network.enable", map[string]any{}, nil))
	setRoundTrip := func(milliseconds int) {
		conditions := map[string]any{"offline": false, "latency": milliseconds, "downloadThroughput": -1, "uploadThroughput": -1}
		require.NoError(t, page.Call(t.Context(), "Network.emulateNetworkConditions", conditions, nil))
	}
	setRoundTrip(400)
	harness.WaitForScript(t, page, "playback.hls?.lowLatencyMode === false && (globalThis.firstSession = playback.hls)")
	setRoundTrip(120)
	harness.WaitForScript(t, page, "firstSession.lowLatencyMode && firstSession.config.liveMaxLatencyDuration === 3")
}

//ci:extended the ended playlist stays for a window
func TestNativeRecipeDoesNotReplayAnEndedShow(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	harness.StartChannel(t, cluster, "shop")
	page := harness.OpenPage(t, "about:blank")
	require.NoError(t, page.AddStartScript(t.Context(), "delete globalThis.MediaSource"))
	require.NoError(t, page.Navigate(t.Context(), harness.ServeExamples(t)+"/hlsjs.html?src="+cluster.PlaybackURL+"/live/shop/index.m3u8"))
	harness.WaitForScript(t, page, `playback.state === "live" && video.getVideoPlaybackQuality().totalVideoFrames > 90`)
	require.NoError(t, page.Evaluate(t.Context(), `video.addEventListener("loadedmetadata", () => (globalThis.hasReloaded = true)),
		video.addEventListener("error", () => (globalThis.hasExpired = globalThis.hasReloaded)),
		video.addEventListener("playing", () => (globalThis.hasReplayed ||= globalThis.hasReloaded))`, nil))
	harness.RunChannelCommand(t, cluster, "end", "shop")
	harness.WaitForScript(t, page, "globalThis.hasExpired")
	assert.False(t, harness.EvaluateScript[bool](t, page, "Boolean(globalThis.hasReplayed)"))
	assert.Equal(t, "offline", harness.EvaluateScript[string](t, page, "playback.state"))
}

// The hls.js recipe is paused, because its timeout for a session without progress would remove the picture too.
func TestRecipesRemoveThePictureAtATakedown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	for name, test := range map[string]struct{ fileName, startScript, takedownScript string }{
		"hlsjs":  {"hlsjs.html", "", "video.pause()"},
		"native": {"hlsjs.html", "delete globalThis.MediaSource", "video.pause()"},
		"shaka":  {"shaka.html", "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			harness.StartChannel(t, cluster, name)
			page := harness.OpenPage(t, "about:blank")
			require.NoError(t, page.AddStartScript(t.Context(), test.startScript))
			require.NoError(t, page.Navigate(t.Context(), harness.ServeExamples(t)+"/"+test.fileName+"?src="+cluster.PlaybackURL+"/live/"+name+"/index.m3u8"))
			harness.WaitForScript(t, page, "globalThis.video?.getVideoPlaybackQuality().totalVideoFrames > 30")
			require.NoError(t, page.Evaluate(t.Context(), test.takedownScript, nil))
			harness.RunChannelCommand(t, cluster, "set", name, "--suspended")
			harness.WaitForScript(t, page, "video.readyState === video.HAVE_NOTHING")
		})
	}
}

func TestNativeRecipeReloadsAFrozenPicture(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	harness.StartChannel(t, cluster, "shop")
	page := harness.OpenPage(t, "about:blank")
	require.NoError(t, page.AddStartScript(t.Context(), "delete globalThis.MediaSource"))
	require.NoError(t, page.Navigate(t.Context(), harness.ServeExamples(t)+"/hlsjs.html?src="+cluster.PlaybackURL+"/live/shop/index.m3u8"))
	harness.WaitForScript(t, page, "globalThis.video?.getVideoPlaybackQuality().totalVideoFrames > 30")
	// A load resets the rate.
	require.NoError(t, page.Evaluate(t.Context(), "video.playbackRate = 0", nil))
	harness.WaitForScript(t, page, `video.playbackRate === 1 && playback.state === "live"`)
}
