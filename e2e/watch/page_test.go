//go:build e2e

package watch

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// startHostWithoutDeals starts a host that announces no deal of its own.
func startHostWithoutDeals(t *testing.T, cluster *launcher.Cluster, channel string) *encoder.Host {
	host := harness.StartHost(t, cluster, channel)
	config := host.Config()
	config.AnnouncementInterval = 0
	host.RestartSession(config)
	return host
}

func setHostStopped(host *encoder.Host, isStopped bool) {
	for rungIndex := range encoder.RungCount {
		host.SetRungStopped(rungIndex, isStopped)
	}
}

//ci:cores 4
func TestWatchPageFollowsABroadcast(t *testing.T) {
	t.Parallel()
	keyPath := harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text())
	cluster := harness.StartCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath}
	}})
	harness.RunChannelCommand(t, cluster, "create", "shop")
	harness.RunChannelCommand(t, cluster, "create", "deleted")
	startHostWithoutDeals(t, cluster, "garden")
	issueToken := func(channel string) string {
		return strings.TrimSpace(harness.RunChannelCommand(t, cluster, "token", channel))
	}
	pageURL := cluster.PlaybackURL + "/watch/Shop?token=" + issueToken("shop") + "&feed=garden:" + issueToken("garden")
	deletedURL := cluster.PlaybackURL + "/watch/deleted?token=" + issueToken("deleted")
	expiredURL := cluster.PlaybackURL + "/watch/shop?token=" + strings.TrimSpace(harness.RunChannelCommand(t, cluster, "token", "shop", "--lifetime=1s"))
	harness.RunChannelCommand(t, cluster, "delete", "deleted")

	page := harness.OpenPage(t, cluster.PlaybackURL+"/watch/shop")
	harness.WaitForText(t, page, "notice", "needs a valid playback token")
	require.NoError(t, page.Navigate(t.Context(), deletedURL))
	harness.WaitForText(t, page, "notice", "no such channel")
	require.NoError(t, page.Navigate(t.Context(), expiredURL))
	harness.WaitForText(t, page, "notice", "link has expired")
	require.NoError(t, page.Navigate(t.Context(), pageURL))
	harness.WaitForText(t, page, "notice", "has not begun")
	host := startHostWithoutDeals(t, cluster, "shop")
	clickButton(t, page, "statistics-button")
	harness.WaitForScript(t, page, `playback.state === "live" && /^\d\.\d s$/.test(latency.innerText) && rung.innerText.endsWith("p")`)
	harness.WaitForScript(t, page, "video.webkitAudioDecodedByteCount > 0")
	_, metrics := harness.FetchURL(t, harness.EvaluateScript[string](t, page, "playback.getStatus().edge")+"/metrics")
	assert.Regexp(t, `\nvaselka_player_reports_total [1-9]`, metrics, "the player sends CMCD, and the edge counts it")
	harness.WaitForScript(t, page, `performance.getEntriesByType("resource").some(({ name }) => /com.vaselka-ot%3D[1-9]/.test(name)) ||
		performance.clearResourceTimings()`)

	t.Run("deals", func(t *testing.T) { testPageDeals(t, cluster, page, pageURL) })
	t.Run("pause and a hidden tab stop the downloads", func(t *testing.T) { testPageSuspension(t, page) })
	t.Run("a swipe changes the channel", func(t *testing.T) {
		swipeVertically(t, page, "#deals h2", -100)
		harness.WaitForText(t, page, "channel", "garden")
		assert.Empty(t, harness.EvaluateScript[string](t, page, "deals.innerText"), "a deal stays with its channel")
		harness.WaitForText(t, page, "state", "LIVE")
		assert.Equal(t, "/watch/garden", harness.EvaluateScript[string](t, page, "location.pathname"))
		require.NoError(t, page.Navigate(t.Context(), harness.EvaluateScript[string](t, page, "location.href")))
		swipeVertically(t, page, "h1", 200)
		harness.WaitForText(t, page, "deals", "Linen shirt")
	})
	t.Run("the host leaves, ends the show, and starts another", func(t *testing.T) {
		stopTime := time.Now()
		setHostStopped(host, true)
		harness.WaitForText(t, page, "notice", "host is away")
		t.Logf("the page showed that the host is away after %v", time.Since(stopTime))
		require.NoError(t, page.Navigate(t.Context(), pageURL))
		harness.WaitForText(t, page, "notice", "host is away")
		harness.WaitForText(t, page, "deals", "Linen shirt")
		harness.RunChannelCommand(t, cluster, "end", "shop")
		harness.WaitForText(t, page, "notice", "This show has ended")
		startHostWithoutDeals(t, cluster, "shop")
		harness.WaitForLivePicture(t, page)
		assert.Empty(t, harness.EvaluateScript[string](t, page, "deals.innerText"), "a deal ends with its show")
	})
	t.Run("another site serves the module", func(t *testing.T) {
		testEmbeddedPlayer(t, page, cluster.PlaybackURL, "/t/"+issueToken("garden")+"/live/garden/index.m3u8")
	})
}

// testEmbeddedPlayer imports the module from a router, and a copy of it under a policy that allows no other script.
func testEmbeddedPlayer(t *testing.T, page *browser.Browser, routerURL, playlistPath string) {
	_, module := harness.FetchURL(t, routerURL+"/player/player.js")
	for scriptSources, moduleURL := range map[string]string{"'self'": "/player.js", "'self' " + routerURL: routerURL + "/player/player.js"} {
		files := http.FileServerFS(fstest.MapFS{
			"index.html": {Data: []byte(`<video id="video"></video><script type="module" src="shop.js"></script>`)},
			"player.js":  {Data: []byte(module)},
			"shop.js": {Data: fmt.Appendf(nil, `import { Player } from %q;
				globalThis.playback = new Player(video, { maxBitrate: 1e6 });
				playback.load(%q);`, moduleURL, routerURL+playlistPath)},
		})
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", "script-src "+scriptSources)
			files.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		require.NoError(t, page.Navigate(t.Context(), server.URL))
		harness.WaitForScript(t, page, `playback.getStatus().rungName === "360p"`)
	}
}

func TestWatchPagePlaysOnWhenAudioStartsOrDecodingFails(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	host := harness.StartChannel(t, cluster, "shop")
	page := harness.OpenWatchPage(t, cluster, "shop")
	require.NoError(t, page.Evaluate(t.Context(), `globalThis.states = [], playback.setMaxBitrate(1e6),
		playback.addEventListener("statechange", () => states.push(playback.state))`, nil))
	for _, hasAudio := range []bool{false, true} {
		config := host.Config()
		config.HasAudio = hasAudio
		host.RestartSession(config)
		harness.WaitForLivePicture(t, page)
		harness.WaitForScript(t, page, fmt.Sprintf(`playback.state === "live" && video.webkitAudioDecodedByteCount > 0 === %t`, hasAudio))
	}
	require.NoError(t, page.Evaluate(t.Context(), `new Promise((resolve) => {
		const { appendBuffer } = SourceBuffer.prototype;
		SourceBuffer.prototype.appendBuffer = function (data) { appendBuffer.call(this, data.fill(255, data.length / 2)); };
		video.onerror = () => resolve(void Object.assign(SourceBuffer.prototype, { appendBuffer }));
	})`, nil))
	harness.WaitForLivePicture(t, page)
	assert.NotContains(t, harness.EvaluateScript[[]string](t, page, "states"), "paused")
}

func testPageDeals(t *testing.T, cluster *launcher.Cluster, page *browser.Browser, pageURL string) {
	require.NoError(t, page.Evaluate(t.Context(), `new MutationObserver(() => {
		globalThis.openingStatus ??= playback.getStatus();
	}).observe(deals, { childList: true })`, nil))
	harness.RunChannelCommand(t, cluster, "cue", "shop", "shirt", "title=Linen shirt", "price=€29", "lot_id=17", "duration=10m")
	harness.WaitForText(t, page, "deals", "Linen shirt")
	cues, err := cluster.Admin.ListCues(t.Context(), "shop")
	require.NoError(t, err)
	opening := harness.EvaluateScript[struct{ CaptureDate, LatencySeconds float64 }](t, page, "openingStatus")
	delayMs := opening.CaptureDate - float64(cues.Cues[0].StartDate.UnixMilli())
	t.Logf("the deal opened %.0f ms of media after its frame", delayMs)
	assert.GreaterOrEqual(t, delayMs, min(0, 1000*(3-opening.LatencySeconds)), "a deal opens on its frame, or 3 s after its capture")

	const title = `Größe "XL" <b>50%</b> off`
	harness.RunChannelCommand(t, cluster, "cue", "shop", "deal-7", "title="+title, "price=€19", "duration=5m")
	harness.WaitForText(t, page, "deals", title)
	harness.RunChannelCommand(t, cluster, "update-cue", "shop", "shirt", "price=€24")
	harness.WaitForText(t, page, "deals", "€24")
	assert.Equal(t, []string{"€19", "€24"}, harness.EvaluateScript[[]string](t, page, `[...deals.querySelectorAll("p")].map((price) => price.innerText)`),
		"the newest deal comes first, and an update keeps its deal's index")
	assert.Equal(t, "17", harness.EvaluateScript[string](t, page, "playback.getCues()[0].attributes.lot_id"))
	harness.CheckLayouts(t, page, "watch")
	harness.RunChannelCommand(t, cluster, "end-cue", "shop", "deal-7", "--reason=sold-out")
	harness.WaitForText(t, page, "deals", "Sold out")
	harness.WaitForScript(t, page, "deals.children.length === 1")

	require.NoError(t, page.Navigate(t.Context(), pageURL))
	harness.WaitForText(t, page, "deals", "€24")
	earliest := time.Now()
	remainingSeconds := harness.EvaluateScript[float64](t, page, "playback.getCues()[0].remainingSeconds")
	assert.InDelta(t, 600+3-earliest.Sub(cues.Cues[0].StartDate).Seconds(), remainingSeconds, 1+time.Since(earliest).Seconds(),
		"a late viewer's countdown")

	for index := range 4 {
		harness.RunChannelCommand(t, cluster, "cue", "shop", fmt.Sprint("scarf-", index), "title="+strings.Repeat("Silk scarf ", 40), "price=€1,299", "duration=10m")
	}
	harness.WaitForScript(t, page, "deals.children.length === 5")
	for _, size := range [][2]int{{844, 390}, {320, 568}} {
		require.NoError(t, page.SetViewport(t.Context(), size[0], size[1]))
		harness.WaitForScript(t, page, `[...deals.querySelectorAll("p, span")].every((element) => {
			const { right, bottom } = element.getBoundingClientRect();
			return document.elementFromPoint(right - 2, bottom - 2) === element;
		})`)
	}
}

func testPageSuspension(t *testing.T, page *browser.Browser) {
	setHidden := func(isHidden bool) {
		require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf(`Object.defineProperty(document, "hidden", { value: %t, configurable: true })
			.dispatchEvent(new Event("visibilitychange"))`, isHidden), nil))
	}
	for _, setSuspended := range []func(bool){func(bool) { clickButton(t, page, "pause-button") }, setHidden} {
		setSuspended(true)
		harness.WaitForText(t, page, "state", "PAUSED")
		excessURLs := harness.EvaluateScript[[]string](t, page, `new Promise((resolve) => {
			const startTime = performance.now();
			performance.clearResourceTimings();
			setTimeout(() => {
				// A visible picture has one access check a second at the router, and at most one at an edge. Timers can be late.
				let allowedCount = document.hidden ? 0 : 2 * (Math.floor((performance.now() - startTime) / 1000) + 1);
				resolve(performance.getEntriesByType("resource")
					.filter((entry) => entry.startTime > startTime && !(entry.name.endsWith("/authorize") && allowedCount-- > 0)).map((entry) => entry.name));
			}, 1000);
		})`)
		assert.Empty(t, excessURLs, "requests in a second, beyond the access checks of a visible picture")
		assert.Positive(t, harness.EvaluateScript[int](t, page, "video.videoHeight"), "the picture stays")
		setSuspended(false)
		harness.WaitForLivePicture(t, page)
	}
}

func clickButton(t *testing.T, page browser.Page, elementID string) {
	t.Helper()
	require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf("document.getElementById(%q).click()", elementID), nil))
}

func swipeVertically(t *testing.T, page *browser.Browser, startSelector string, distancePixels int) {
	t.Helper()
	start := harness.EvaluateScript[struct{ X, Y float64 }](t, page, fmt.Sprintf("document.querySelector(%q).getBoundingClientRect().toJSON()", startSelector))
	for index, eventType := range []string{"touchStart", "touchMove", "touchEnd"} {
		points := []map[string]int{{"x": int(start.X) + 5, "y": int(start.Y) + 5 + min(index, 1)*distancePixels}}
		require.NoError(t, page.Call(t.Context(), "Input.dispatchTouchEvent", map[string]any{"type": eventType, "touchPoints": points}, nil))
	}
}
