//go:build e2e

package e2e

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// startHostWithoutDeals starts a host that announces no deal of its own.
func startHostWithoutDeals(t *testing.T, cluster *launcher.Cluster, channel string) *encoder.Host {
	host := startHost(t, cluster, channel)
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

// waitForLivePicture waits until the page has presented a second of frames, and one that was captured after the call.
func waitForLivePicture(t *testing.T, page browser.Page) {
	t.Helper()
	const frameCount = "document.querySelector('video').getVideoPlaybackQuality().totalVideoFrames"
	waitForScript(t, page, fmt.Sprintf(`playback.state === "live" && playback.getStatus().captureDate > %d`, time.Now().UnixMilli()))
	waitForScript(t, page, fmt.Sprintf("%s > %d", frameCount, evaluateScript[int](t, page, frameCount)+encoder.DefaultFrameRate))
}

func TestWatchPageFollowsABroadcast(t *testing.T) {
	t.Parallel()
	keyPath := writeTemporaryFile(t, "playback.keys", rand.Text()+rand.Text())
	cluster := startCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath}
	}})
	runChannelCommand(t, cluster, "create", "shop")
	runChannelCommand(t, cluster, "create", "deleted")
	startHostWithoutDeals(t, cluster, "garden")
	issueToken := func(channel string) string { return strings.TrimSpace(runChannelCommand(t, cluster, "token", channel)) }
	pageURL := cluster.PlaybackURL + "/watch/shop?token=" + issueToken("shop") + "&feed=garden:" + issueToken("garden")
	deletedURL := cluster.PlaybackURL + "/watch/deleted?token=" + issueToken("deleted")
	runChannelCommand(t, cluster, "delete", "deleted")

	page := openPage(t, cluster.PlaybackURL+"/watch/shop")
	waitForText(t, page, "notice", "needs a valid playback token")
	require.NoError(t, page.Navigate(t.Context(), deletedURL))
	waitForText(t, page, "notice", "no such channel")
	require.NoError(t, page.Navigate(t.Context(), pageURL))
	waitForText(t, page, "notice", "not live")
	host := startHostWithoutDeals(t, cluster, "shop")
	clickButton(t, page, "statistics-button")
	waitForScript(t, page, `playback.state === "live" && /^\d\.\d s$/.test(latency.innerText) && rung.innerText.endsWith("p")`)
	waitForScript(t, page, "video.webkitAudioDecodedByteCount > 0")
	_, metrics := fetchURL(t, evaluateScript[string](t, page, "playback.getStatus().edge")+"/metrics")
	assert.Regexp(t, `\nvaselka_player_reports_total [1-9]`, metrics, "the player sends CMCD, and the edge counts it")
	waitForScript(t, page, `performance.getEntriesByType("resource").some(({ name }) => /com.vaselka-ot%3D[1-9]/.test(name)) ||
		performance.clearResourceTimings()`)

	t.Run("deals", func(t *testing.T) { testPageDeals(t, cluster, page, pageURL) })
	t.Run("pause and a hidden tab stop the downloads", func(t *testing.T) { testPageSuspension(t, page) })
	t.Run("a swipe changes the channel", func(t *testing.T) {
		swipeVertically(t, page, -200)
		waitForText(t, page, "channel", "garden")
		assert.Empty(t, evaluateScript[string](t, page, "deals.innerText"), "a deal stays with its channel")
		waitForText(t, page, "state", "LIVE")
		assert.Equal(t, "/watch/garden", evaluateScript[string](t, page, "location.pathname"))
		swipeVertically(t, page, 200)
		waitForText(t, page, "deals", "Linen shirt")
	})
	t.Run("the host leaves, ends the show, and starts another", func(t *testing.T) {
		stopTime := time.Now()
		setHostStopped(host, true)
		waitForText(t, page, "notice", "host is away")
		t.Logf("the page showed that the host is away after %v", time.Since(stopTime))
		runChannelCommand(t, cluster, "end", "shop")
		waitForText(t, page, "notice", "has ended")
		startHostWithoutDeals(t, cluster, "shop")
		waitForLivePicture(t, page)
		assert.Empty(t, evaluateScript[string](t, page, "deals.innerText"), "a deal ends with its show")
	})
	t.Run("another site imports the module", func(t *testing.T) {
		require.NoError(t, page.Navigate(t.Context(), serveExamples(t)+"/"))
		require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf(`import("%[1]s/player/player.js").then(({ Player }) => {
			globalThis.playback = new Player(document.body.appendChild(document.createElement("video")), { maxBitrate: 1e6 });
			playback.load("%[1]s/t/%[2]s/live/garden/index.m3u8");
			globalThis.broken = new Player(document.createElement("video"), { coreURL: "absent.wasm" });
			broken.load("%[1]s/t/%[2]s/live/garden/index.m3u8");
		})`, cluster.PlaybackURL, issueToken("garden")), nil))
		waitForScript(t, page, `broken.state === "failed" && broken.getStatus().errorMessage`)
		waitForScript(t, page, `playback.getStatus().rungName === "360p"`)
	})
}

func testPageDeals(t *testing.T, cluster *launcher.Cluster, page *browser.Browser, pageURL string) {
	require.NoError(t, page.Evaluate(t.Context(), `new MutationObserver(() => {
		globalThis.openingStatus ??= playback.getStatus();
	}).observe(deals, { childList: true })`, nil))
	runChannelCommand(t, cluster, "cue", "shop", "shirt", "title=Linen shirt", "price=€29", "duration=10m")
	waitForText(t, page, "deals", "Linen shirt")
	cues, err := cluster.Admin.ListCues(t.Context(), "shop")
	require.NoError(t, err)
	opening := evaluateScript[struct{ CaptureDate, LatencySeconds float64 }](t, page, "openingStatus")
	delayMs := opening.CaptureDate - float64(cues.Cues[0].StartDate.UnixMilli())
	t.Logf("the deal opened %.0f ms of media after its frame", delayMs)
	assert.GreaterOrEqual(t, delayMs, min(0, 1000*(3-opening.LatencySeconds)), "a deal opens on its frame, or 3 s after its capture")

	const title = `Größe "XL" <b>50%</b> off`
	runChannelCommand(t, cluster, "cue", "shop", "deal-7", "title="+title, "price=€19", "duration=5m")
	waitForText(t, page, "deals", title)
	runChannelCommand(t, cluster, "update-cue", "shop", "shirt", "price=€24")
	waitForText(t, page, "deals", "€24")
	assert.Equal(t, 2, evaluateScript[int](t, page, "deals.children.length"), "deals overlap, and an update replaces its deal")
	checkLayouts(t, page, "watch")
	runChannelCommand(t, cluster, "end-cue", "shop", "deal-7", "--reason=sold-out")
	waitForText(t, page, "deals", "Sold out")
	waitForScript(t, page, "deals.children.length === 1")

	require.NoError(t, page.Navigate(t.Context(), pageURL))
	waitForText(t, page, "deals", "€24")
	earliest := time.Now()
	remainingSeconds := evaluateScript[float64](t, page, "playback.getCues()[0].remainingSeconds")
	assert.InDelta(t, 600+3-earliest.Sub(cues.Cues[0].StartDate).Seconds(), remainingSeconds, 1+time.Since(earliest).Seconds(),
		"a late viewer's countdown")
}

func testPageSuspension(t *testing.T, page *browser.Browser) {
	setHidden := func(isHidden bool) {
		require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf(`Object.defineProperty(document, "hidden", { value: %t, configurable: true })
			.dispatchEvent(new Event("visibilitychange"))`, isHidden), nil))
	}
	for _, setSuspended := range []func(bool){func(bool) { clickButton(t, page, "pause-button") }, setHidden} {
		setSuspended(true)
		waitForText(t, page, "state", "PAUSED")
		assert.Zero(t, evaluateScript[int](t, page, `new Promise((resolve) => {
			const startTime = performance.now();
			performance.clearResourceTimings();
			setTimeout(() => resolve(performance.getEntriesByType("resource").filter((entry) => entry.startTime > startTime).length), 1000);
		})`), "requests in a second")
		assert.Positive(t, evaluateScript[int](t, page, "video.videoHeight"), "the picture stays")
		setSuspended(false)
		waitForLivePicture(t, page)
	}
}

func clickButton(t *testing.T, page browser.Page, elementID string) {
	t.Helper()
	require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf("document.getElementById(%q).click()", elementID), nil))
}

func swipeVertically(t *testing.T, page *browser.Browser, distancePixels int) {
	t.Helper()
	for index, eventType := range []string{"touchStart", "touchMove", "touchEnd"} {
		points := []map[string]int{{"x": 200, "y": 300 + min(index, 1)*distancePixels}}
		require.NoError(t, page.Call(t.Context(), "Input.dispatchTouchEvent", map[string]any{"type": eventType, "touchPoints": points}, nil))
	}
}
