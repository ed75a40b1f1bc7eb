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
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

// embedPlayer loads a page of another origin with the given policy, and waits until it plays the channel "shop".
func embedPlayer(t *testing.T, page browser.Page, routerURL, policy string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Security-Policy", fmt.Sprintf("default-src 'none'; script-src 'nonce-1' %s; connect-src *; media-src blob:; %s", routerURL, policy))
		_, _ = io.WriteString(writer, fmt.Sprintf(`<!doctype html><video id="video" muted></video><script type="module" nonce="1">
			import { Player } from "%[1]s/player/player.js";
			globalThis.playback = new Player(video, { maxBitrate: 1 });
			playback.load("%[1]s/live/shop/index.m3u8");
		</script>`, routerURL))
	}))
	t.Cleanup(server.Close)
	require.NoError(t, page.Navigate(t.Context(), server.URL))
	harness.WaitForScript(t, page, "globalThis.playback")
	harness.WaitForLivePicture(t, page)
}

// silenceScript leaves the page's own requests of the next 2 s unanswered, so that the player uses its frame.
const silenceScript = `new Promise((resolve) => {
	const { fetch: fetchDirectly } = globalThis;
	globalThis.fetch = () => new Promise(() => {});
	setTimeout(() => resolve(Boolean(globalThis.fetch = fetchDirectly)), 2000);
})`

//ci:cores 4
func TestEmbeddedPlayerOutlastsTheLossOfItsFrame(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleEdge: 1}})
	startHostWithoutDeals(t, cluster, "shop")
	for name, test := range map[string]struct {
		policy             string
		expectedFrameCount int
	}{
		"frames are forbidden":      {"frame-src 'none'", 1},
		"srcdoc needs trusted HTML": {"require-trusted-types-for 'script'", 0},
		"the page is sandboxed":     {"sandbox allow-scripts", 1},
	} {
		t.Run(name, func(t *testing.T) {
			page := harness.OpenPage(t, "about:blank")
			embedPlayer(t, page, cluster.PlaybackURL, test.policy)
			require.NoError(t, page.Evaluate(t.Context(), silenceScript, nil))
			harness.WaitForLivePicture(t, page)
			assert.Equal(t, test.expectedFrameCount, harness.EvaluateScript[int](t, page, "frames.length"))
			// A framework that renders the whole document removes the elements that it does not know.
			require.NoError(t, page.Evaluate(t.Context(), `document.querySelector("iframe")?.remove()`, nil))
			harness.WaitForLivePicture(t, page)
			require.NoError(t, page.Evaluate(t.Context(), "playback.destroy()", nil))
			assert.Zero(t, harness.EvaluateScript[int](t, page, "frames.length"))
		})
	}
}

// The build shortens the names of internal properties, and must leave these as they are.
func TestBuiltPlayerHasItsDocumentedInterface(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleEdge: 1}})
	startHostWithoutDeals(t, cluster, "shop")
	page := harness.OpenPage(t, "about:blank")
	embedPlayer(t, page, cluster.PlaybackURL, "")
	harness.RunChannelCommand(t, cluster, "cue", "shop", "shirt", "lot_id=17", "duration=10m")
	harness.WaitForScript(t, page, `playback.getCues()[0]?.attributes.lot_id === "17" && playback.getStatus().rungName === "240p"`)
	assert.ElementsMatch(t, []string{"id", "attributes", "remainingSeconds", "durationSeconds", "isSoldOut"},
		harness.EvaluateScript[[]string](t, page, "Object.keys(playback.getCues()[0])"))
	assert.ElementsMatch(t, []string{
		"state", "isReplay", "isSeeking", "captureDate", "latencySeconds", "isLatencyEstimated", "sourceDelaySeconds", "isReconnecting", "rungName",
		"bitrate", "bufferSeconds", "stallCount", "throughput", "edge", "errorMessage",
	}, harness.EvaluateScript[[]string](t, page, "Object.keys(JSON.parse(JSON.stringify(playback.getStatus())))"))
	assert.Subset(t, harness.EvaluateScript[[]string](t, page, "Object.getOwnPropertyNames(playback.__proto__.__proto__)"), []string{
		"load", "prefetch", "seek", "returnToLive", "getRecording", "getPastCues", "setMaxBitrate", "setPaused", "destroy",
	})
}

//ci:cores 2
func TestEmbeddedPlayerSendsCookiesOnlyWithCredentials(t *testing.T) {
	t.Parallel()
	pageServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.SetCookie(writer, &http.Cookie{Name: "session", Value: "1"})
		_, _ = io.WriteString(writer, `<!doctype html><video id="video" muted></video>`)
	}))
	t.Cleanup(pageServer.Close)
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleEdge: 1},
		NodeFlags:  launcher.NodeFlags{topology.RoleEdge: {"--cors-origins=" + pageServer.URL}},
	})
	startHostWithoutDeals(t, cluster, "shop")
	edgeURL, err := url.Parse(cluster.FindNode("edge-1").URL)
	require.NoError(t, err)
	var refusalCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(edgeURL)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := request.Cookie("session"); err != nil {
			refusalCount.Add(1)
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(gateway.Close)
	page := harness.OpenPage(t, pageServer.URL)
	startPlayer := func(options string) {
		require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf(`import("%s/player/player.js").then(({ Player }) => {
			globalThis.playback?.destroy();
			(globalThis.playback = new Player(video, %s)).load("%s/live/shop/index.m3u8");
		})`, cluster.PlaybackURL, options, gateway.URL), nil))
	}
	startPlayer("{ withCredentials: true, maxBitrate: 1 }")
	harness.WaitForLivePicture(t, page)
	require.Zero(t, refusalCount.Load())
	startPlayer("{}")
	harness.WaitUntil(t, "a request without the cookie", func() bool { return refusalCount.Load() > 0 })
}
