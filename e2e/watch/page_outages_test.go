//go:build e2e

package watch

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

// faultyFetchScript lets a test hold or refuse the responses whose URLs match a pattern, and replace a playlist's text.
// It records each request, and each text of the list of deals. It also runs in the frame that gives the player a second socket.
const faultyFetchScript = `{
	if (window === top) Object.assign(globalThis, { heldPattern: null, refusedPattern: null, refusalStatus: 503, replacement: null, requestURLs: [], dealTexts: [] });
	// A sandboxed frame cannot read the faults, so the player gets none.
	Object.defineProperty(HTMLIFrameElement.prototype, "sandbox", { get: () => null });
	const { fetch: fetchDirectly } = globalThis, { text } = Response.prototype;
	globalThis.fetch = async (url, options) => {
		top.requestURLs.push(decodeURIComponent(url));
		const response = await fetchDirectly(url, options);
		while (top.heldPattern?.test(url) && !options.signal.aborted) await new Promise((resolve) => setTimeout(resolve, 10));
		options.signal.throwIfAborted();
		const headers = top.refusalStatus === 403 ? {} : { "Vaselka-Reason": top.refusalStatus === 404 ? "no-such-channel" : "not-ready" };
		return top.refusedPattern?.test(url) ? new Response("", { status: top.refusalStatus, headers }) : response;
	};
	Response.prototype.text = async function () {
		const body = await text.call(this);
		setTimeout(() => top.dealTexts.push(JSON.stringify(top.playback.getCues().filter((cue) => !cue.isSoldOut))));
		return top.replacement ? body.replaceAll(...top.replacement) : body;
	};
}`

// pageFixture is a browser with faultyFetchScript, and the name of a channel that no other test uses.
type pageFixture struct {
	*testing.T
	cluster *launcher.Cluster
	page    *browser.Browser
	channel string
}

func (f *pageFixture) runScript(format string, arguments ...any) {
	f.Helper()
	require.NoError(f, f.page.Evaluate(f.Context(), "void ("+fmt.Sprintf(format, arguments...)+")", nil))
}

func (f *pageFixture) openChannel(query, expectedLabel string) {
	require.NoError(f, f.page.Navigate(f.Context(), f.cluster.PlaybackTLSURL+"/watch/"+f.channel+query))
	f.runScript("playback.setMaxBitrate(1)")
	harness.WaitForText(f.T, f.page, "state", expectedLabel)
}

func (f *pageFixture) startDeal(channel, price string) {
	harness.RunChannelCommand(f.T, f.cluster, "cue", channel, "shirt", "title=Linen shirt", "price="+price, "duration=10m")
}

// sellOutDeal returns once every viewer has to know of the end.
func (f *pageFixture) sellOutDeal(channel string) {
	harness.RunChannelCommand(f.T, f.cluster, "end-cue", channel, "shirt", "--reason=sold-out")
	time.Sleep(3 * time.Second)
}

// openFeed returns the name of the next channel, once the page has prefetched it.
func (f *pageFixture) openFeed() string {
	next := f.channel + "-next"
	startHostWithoutDeals(f.T, f.cluster, next)
	harness.WaitUntilPlaying(f.T, f.cluster, next)
	f.startDeal(next, "$5")
	f.openChannel("?feed="+next, "LIVE")
	harness.WaitForScript(f.T, f.page, `requestURLs.some((url) => /-next\/index.*from=/.test(url))`)
	return next
}

func TestWatchPageStates(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	harness.RunChannelCommand(t, cluster, "create", "other") // A cluster without any channel answers 503.
	for name, test := range map[string]func(*pageFixture){
		"held playlist": testHeldPlaylist, "failed channel in a feed": testFailedChannelInFeed, "swipe while offline": testSwipeWhileOffline,
		"refusals": testPageRecoversFromRefusals, "deal text": testDealText, "pause": testPause, "waiting viewer": testWaitingViewerIsReported,
		"outage report": testOutageIsReportedOnce, "absence": testDealsDuringAbsence, "native client": testNativeClientPlaysWholeShow,
		"native audio change": testNativeClientFollowsAudioChanges, "paused takedown": testTakedownWhilePaused,
		"thumbnail takedown": testTakedownRemovesThumbnail, "one edge refuses": testOneEdgeRefuses, "prefetch token": testPrefetchKeepsItsToken,
		"similar titles": testSimilarTitlesDiffer,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			page, err := browser.Start(t.Context(), "--ignore-certificate-errors")
			require.NoError(t, err)
			t.Cleanup(page.Close)
			require.NoError(t, errors.Join(page.SetViewport(t.Context(), 320, 568), page.AddStartScript(t.Context(), faultyFetchScript)))
			test(&pageFixture{t, cluster, page, strings.ReplaceAll(name, " ", "-")})
		})
	}
}

func testHeldPlaylist(f *pageFixture) {
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.openChannel("", "LIVE")
	f.startDeal(f.channel, "$19")
	harness.WaitForText(f.T, f.page, "deals", "$19")
	f.runScript("heldPattern = /./")
	time.Sleep(time.Second)
	f.sellOutDeal(f.channel)
	f.runScript("dealTexts = [], heldPattern = null")
	harness.WaitForLivePicture(f.T, f.page)
	assert.NotContains(f, harness.EvaluateScript[string](f.T, f.page, "dealTexts.join()"), "$19")
}

func testFailedChannelInFeed(f *pageFixture) {
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.openFeed()
	f.startDeal(f.channel, "$19")
	harness.WaitForText(f.T, f.page, "deals", "$19")
	f.runScript(`refusedPattern = /%s\//`, f.channel)
	f.sellOutDeal(f.channel)
	assert.Zero(f, harness.EvaluateScript[int](f.T, f.page, "playback.getCues().length"))
	harness.WaitForText(f.T, f.page, "state", "RECONNECTING")
}

func testSwipeWhileOffline(f *pageFixture) {
	host := startHostWithoutDeals(f.T, f.cluster, f.channel)
	next := f.openFeed()
	setHostStopped(host, true)
	harness.WaitForText(f.T, f.page, "state", "AWAY")
	f.runScript("heldPattern = /./")
	f.sellOutDeal(next)
	assert.Zero(f, harness.EvaluateScript[int](f.T, f.page, `document.getElementById("next-button").click(), playback.getCues().length`))
}

func testPageRecoversFromRefusals(f *pageFixture) {
	require.NoError(f, f.page.Navigate(f.Context(), f.cluster.PlaybackTLSURL+"/watch/"))
	harness.WaitForText(f.T, f.page, "notice", "names no channel")
	require.NoError(f, f.page.Navigate(f.Context(), f.cluster.PlaybackTLSURL+"/watch/other?token=new&feed=other:old"))
	assert.Contains(f, harness.EvaluateScript[string](f.T, f.page, "requestURLs[0]"), "/t/new/")

	f.openChannel("", "NOT FOUND")
	f.runScript("refusedPattern = /./, refusalStatus = 403")
	harness.WaitForText(f.T, f.page, "state", "PRIVATE")
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.runScript("refusedPattern = null")
	harness.WaitForLivePicture(f.T, f.page)
}

func testDealText(f *pageFixture) {
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.openChannel("?feed=other", "LIVE")
	f.runScript("replacement = [%q, %q]", "Linen", "Caf%E9")
	f.startDeal(f.channel, "Was $1,199.99, now only $999.99")
	harness.RunChannelCommand(f.T, f.cluster, "cue", f.channel, "scarf", "price=Was $199.99, now $99.99", "duration=10m")
	harness.WaitForText(f.T, f.page, "deals", "Caf\ufffd shirt")
	harness.WaitForScript(f.T, f.page, "deals.children.length === 2")
	assert.Empty(f, harness.EvaluateScript[[]string](f.T, f.page, `[...document.querySelectorAll("#deals p, #deals span, button")].filter((element) =>
		element.scrollHeight > element.clientHeight + 2 || element.getBoundingClientRect().right > 320).map((element) => element.outerHTML)`),
		"elements that are cut or off the screen")
}

func testPause(f *pageFixture) {
	harness.RunChannelCommand(f.T, f.cluster, "create", f.channel)
	f.openChannel("", "OFFLINE")
	clickButton(f.T, f.page, "pause-button")
	harness.WaitForText(f.T, f.page, "state", "PAUSED")
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	clickButton(f.T, f.page, "pause-button")
	harness.WaitForLivePicture(f.T, f.page)

	clickButton(f.T, f.page, "pause-button")
	harness.WaitForText(f.T, f.page, "state", "PAUSED")
	time.Sleep(time.Second)
	f.runScript(`heldPattern = /./, globalThis.states = [], playback.addEventListener("statechange", () => states.push(playback.state))`)
	clickButton(f.T, f.page, "pause-button")
	harness.WaitForText(f.T, f.page, "state", "RECONNECTING")
	assert.NotContains(f, harness.EvaluateScript[[]string](f.T, f.page, "states"), "live", "the buffer from before the pause is not live")
}

func testWaitingViewerIsReported(f *pageFixture) {
	harness.RunChannelCommand(f.T, f.cluster, "create", f.channel)
	f.openChannel("", "OFFLINE")
	f.runScript(`heldPattern = /p\.m3u8/, requestURLs = []`)
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	harness.WaitForScript(f.T, f.page, `requestURLs.some((url) => /index.m3u8.*com.vaselka-wt=[1-9].*,su/.test(url))`)
}

// reportedMsScript sums the watched times of all reports.
const reportedMsScript = `requestURLs.reduce((sum, url) => sum + Number(/com.vaselka-wt=(\d+)/.exec(url)?.[1] ?? 0), 0)`

// watchThroughOutage sets the page's initialUnreportedMs, and then holds all responses for 8 s.
func (f *pageFixture) watchThroughOutage() {
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	harness.WaitUntilPlaying(f.T, f.cluster, f.channel)
	f.openChannel("", "LIVE")
	f.runScript("heldPattern = /./, globalThis.initialUnreportedMs = performance.now() - %s", reportedMsScript)
	time.Sleep(8 * time.Second)
	f.runScript("heldPattern = null")
	harness.WaitForLivePicture(f.T, f.page)
}

func testOutageIsReportedOnce(f *pageFixture) {
	const missedTimes = `requestURLs.map((url) => /-ot=(\d+),com.vaselka-wt=([1-9]\d*)/.exec(url)).filter(Boolean).map((match) => match[2] - match[1])`
	f.watchThroughOutage()
	harness.WaitForScript(f.T, f.page, "(globalThis.missedMs = "+missedTimes+".reduce((a, b) => a + b, 0)) > 4000")
	assert.LessOrEqual(f, harness.EvaluateScript[float64](f.T, f.page, "missedMs / performance.now()"), 1.0, "reported missed time over the page's age")
	harness.WaitForScript(f.T, f.page, "performance.now() - initialUnreportedMs - "+reportedMsScript+" < 1000")
	time.Sleep(3 * time.Second) // A later report could repeat the outage.
	assert.LessOrEqual(f, harness.EvaluateScript[float64](f.T, f.page, reportedMsScript+" / performance.now()"), 1.0, "reported time over the page's age")
}

func testDealsDuringAbsence(f *pageFixture) {
	host := startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.openChannel("", "LIVE")
	f.startDeal(f.channel, "$19")
	harness.WaitForText(f.T, f.page, "deals", "$19")
	setHostStopped(host, true)
	harness.WaitForText(f.T, f.page, "state", "AWAY")
	time.Sleep(13 * time.Second) // The window then has only gaps.
	f.runScript(`globalThis.second = new playback.constructor(document.createElement("video")), second.load("/live/%s/index.m3u8")`, f.channel)
	harness.WaitForScript(f.T, f.page, "Math.abs(second.getCues()[0]?.remainingSeconds - playback.getCues()[0]?.remainingSeconds) < 0.4")
	harness.RunChannelCommand(f.T, f.cluster, "end-cue", f.channel, "shirt", "--reason=sold-out")
	harness.WaitForText(f.T, f.page, "deals", "Sold out")
}

func testNativeClientPlaysWholeShow(f *pageFixture) {
	require.NoError(f, f.page.AddStartScript(f.Context(), "delete globalThis.MediaSource"))
	harness.RunChannelCommand(f.T, f.cluster, "create", f.channel)
	f.openChannel("", "OFFLINE")
	f.runScript(`globalThis.states = [], playback.addEventListener("statechange", () => states.push(playback.state)),
		video.removeAttribute = (name) => {
			if (video.buffered.length) globalThis.unplayedSeconds = video.buffered.end(video.buffered.length - 1) - video.currentTime;
			Element.prototype.removeAttribute.call(video, name);
		}`)
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	harness.WaitForText(f.T, f.page, "state", "LIVE")
	assert.NotContains(f, harness.EvaluateScript[[]string](f.T, f.page, "states"), "failed")
	harness.RunChannelCommand(f.T, f.cluster, "end", f.channel)
	harness.WaitForText(f.T, f.page, "state", "ENDED")
	assert.Less(f, harness.EvaluateScript[float64](f.T, f.page, "unplayedSeconds"), 0.3)
}

func testNativeClientFollowsAudioChanges(f *pageFixture) {
	require.NoError(f, f.page.AddStartScript(f.Context(), "delete globalThis.MediaSource"))
	host := startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.openChannel("", "LIVE")
	f.runScript(`globalThis.states = [], playback.addEventListener("statechange", () => states.push(playback.state))`)
	for _, hasAudio := range []bool{false, true} {
		config := host.Config()
		config.HasAudio = hasAudio
		host.RestartSession(config)
		harness.WaitForScript(f.T, f.page, fmt.Sprintf(`playback.state === "live" && video.currentTime > 1 && video.webkitAudioDecodedByteCount > 0 === %t`, hasAudio))
		require.NotContains(f, harness.EvaluateScript[[]string](f.T, f.page, "states"), "failed", "hasAudio is %t", hasAudio)
	}
}
