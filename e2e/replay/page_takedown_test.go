//go:build e2e

package replay

import (
	"crypto/rand"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
)

const suspendedPageScript = `notice.innerText.includes("suspended") && !video.src && !video.poster && deals.innerText === "" && !timeline.checkVisibility()`

func TestTakedownClearsAReplay(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addDeal("shirt", 0.5, 7)
	s.addCounter(8, "", 72)
	s.writeEnd()
	page := harness.OpenPage(t, "about:blank")
	router := s.cluster.ListNodes(topology.RoleRouter)[0]
	for _, test := range []struct {
		script         string
		isRouterPaused bool
	}{{script: "void (video.playbackRate = 0.1)"}, {script: "playback.setPaused(true)"}, {script: "playback.setPaused(true)", isRouterPaused: true}} {
		require.NoError(t, page.Navigate(t.Context(), s.cluster.PlaybackURL+"/watch/shop?broadcast=latest"))
		harness.WaitForScript(t, page, `deals.innerText.includes("shirt") && playback.getStatus().bufferSeconds + video.currentTime > 7.5`)
		runScript(t, page, test.script)
		if test.isRouterPaused {
			require.NoError(t, router.Signal(syscall.SIGSTOP))
		}
		harness.RunChannelCommand(t, s.cluster, "set", "shop", "--suspended")
		harness.WaitForScript(t, page, suspendedPageScript)
		require.NoError(t, router.Signal(syscall.SIGCONT))
		harness.RunChannelCommand(t, s.cluster, "set", "shop", "--suspended=false")
		harness.WaitForScript(t, page, `document.getElementById("replay-button")?.checkVisibility()`)
	}
}

func TestSeekBarBelongsToThePlayingShow(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addDeal("shirt", 0.5, 7)
	s.addCounter(8, "", 72)
	s.writeEnd()
	page := harness.OpenPage(t, s.cluster.PlaybackURL+"/watch/shop?broadcast=latest")
	harness.WaitForScript(t, page, `playback.state === "replay" && markers.children.length === 1 && (playback.setPaused(true), true)`)
	harness.StartChannel(t, s.cluster, "shop")
	harness.WaitUntilPlaying(t, s.cluster, "shop")
	clickAt(t, page, "live-button", 0.5)
	harness.WaitForLivePicture(t, page)
	assert.Equal(t, "0 Live", harness.EvaluateScript[string](t, page, `markers.children.length + " " + document.getElementById("seek-bar").ariaValueText`))
}

func TestPageReportsADeletedReplay(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addCounter(2, "", 72)
	s.writeEnd()
	page := harness.OpenPage(t, s.cluster.PlaybackURL+"/watch/shop")
	harness.WaitForScript(t, page, `document.getElementById("replay-button")?.checkVisibility()`)
	runScript(t, page, `{
		const fetchDirectly = fetch;
		globalThis.fetch = async (url, options) => (/\/replay\/shop\/\w+\//.test(url) ? new Response("deleted", { status: 404 }) : fetchDirectly(url, options));
	}`)
	clickAt(t, page, "replay-button", 0.5)
	harness.WaitForScript(t, page, `notice.innerText.includes("replay is not available") && !document.getElementById("replay-button").checkVisibility()`)
}

func TestModeratorsLinkOffersTheReplayOfASuspendedChannel(t *testing.T) {
	t.Parallel()
	s := startShow(t, "VASELKA_PLAYBACK_KEY_FILE="+harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text()))
	s.addCounter(20, "", 72)
	s.writeEnd()
	harness.RunChannelCommand(t, s.cluster, "set", "shop", "--suspended")
	page := harness.OpenPage(t, s.cluster.PlaybackURL+"/watch/shop?token="+s.issueToken("--scope=moderator"))
	harness.WaitForScript(t, page, `document.getElementById("replay-button")?.checkVisibility()`)
	clickAt(t, page, "replay-button", 0.5)
	harness.WaitForScript(t, page, `playback.state === "replay" && video.currentTime > 3`)
}

func TestSteppingBackCrossesAnAbsence(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addCounter(15, "", 72)
	s.addGaps(12)
	s.addCounter(30, "", 72)
	s.writeEnd()
	page := harness.OpenPage(t, s.cluster.PlaybackURL+"/watch/shop?broadcast=latest&date="+s.formatDate(27))
	harness.WaitForScript(t, page, `playback.state === "replay" && position.innerText.includes("/ 0:57")`)
	runScript(t, page, observeFramesScript)
	runScript(t, page, `document.getElementById("seek-bar").focus()`)
	harness.WaitUntil(t, "a frame before the absence", func() bool {
		waitForSeek(t, page, func() { pressKey(t, page, "ArrowLeft") })
		return harness.EvaluateScript[float64](t, page, "playback.getStatus().captureDate") < float64(s.getDate(15).UnixMilli())
	})
}

func TestRewoundViewerLearnsOfTheNextShow(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addCounter(8, "", 72)
	s.writeEnd()
	page := harness.OpenPage(t, s.cluster.PlaybackURL+"/watch/shop?broadcast=latest")
	harness.WaitForScript(t, page, `playback.state === "replay" && (video.playbackRate = 0.07)`)
	s.id.BroadcastID++
	s.next.Timeline, s.next.Index, s.next.Sequence = s.id.BroadcastID, 0, s.next.Sequence+100_000
	s.addCounter(2, "", 72)
	s.writeRecords()
	harness.WaitForText(t, page, "notice", "A new show is live")
	harness.WaitForText(t, page, "live-button", "Back to live")
}

func TestPauseEndsTheRequestsForARecording(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	harness.StartChannel(t, s.cluster, "shop")
	page := harness.OpenWatchPage(t, s.cluster, "shop")
	runScript(t, page, `{
		const fetchDirectly = fetch;
		globalThis.fetch = async (url, options) => (url.includes("/replay/") ? new Response("", { status: (globalThis.failureStatus = 503) }) : fetchDirectly(url, options));
		void playback.getRecording().catch(() => (globalThis.hasRejected = true));
	}`)
	harness.WaitForScript(t, page, "globalThis.failureStatus")
	runScript(t, page, "playback.setPaused(true)")
	harness.WaitForScript(t, page, "globalThis.hasRejected")
}

func TestReplayReportsALostNetwork(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addCounter(60, "", 72)
	s.writeEnd()
	page := harness.OpenPage(t, s.cluster.PlaybackURL+"/watch/shop?broadcast=latest")
	harness.WaitForScript(t, page, `playback.state === "replay"`)
	runScript(t, page, `{
		const fetchDirectly = fetch;
		globalThis.isOffline = true;
		globalThis.fetch = (url, options) => (isOffline ? Promise.reject(new TypeError("Failed to fetch")) : fetchDirectly(url, options));
		video.playbackRate = 4;
	}`)
	harness.WaitForText(t, page, "notice", "no connection")
	runScript(t, page, `globalThis.lastDate = playback.getStatus().captureDate, video.playbackRate = 1, isOffline = false, dispatchEvent(new Event("online"))`)
	harness.WaitForScript(t, page, `playback.state === "replay" && playback.getStatus().captureDate > lastDate + 2000 && !playback.getStatus().isReconnecting`)
}

func TestReplayShowsADealOfTheHostsAbsence(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addCounter(3, "", 72)
	s.addDeal("shirt", 5, 6, 7)
	s.addGaps(12)
	s.addCounter(20, "", 72)
	s.writeEnd()
	page := harness.OpenPage(t, "about:blank")
	require.NoError(t, page.AddStartScript(t.Context(), `globalThis.shownCues = new Set(), setInterval(() => {
		if (globalThis.playback?.state === "replay") shownCues.add(playback.getPastCues().map((cue) => [cue.id, cue.attributes.price, cue.isSoldOut]).join());
	}, 50)`))
	require.NoError(t, page.Navigate(t.Context(), s.cluster.PlaybackURL+"/watch/shop?broadcast=latest&date="+s.formatDate(5)))
	harness.WaitForScript(t, page, `shownCues.has("shirt,$2,true") && shownCues.has("")`)
}
