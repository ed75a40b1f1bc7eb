//go:build e2e

package replay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/lab/load/browser"
)

func runScript(t *testing.T, page browser.Page, script string) {
	t.Helper()
	require.NoError(t, page.Evaluate(t.Context(), script, nil))
}

// sendMouseEvent acts at a fraction of an element's width.
func sendMouseEvent(t *testing.T, page *browser.Browser, eventType, elementID string, fraction float64, buttons int) {
	point := harness.EvaluateScript[[2]float64](t, page, fmt.Sprintf(`{
		const box = document.getElementById(%q).getBoundingClientRect();
		[box.left + 8 + %v * (box.width - 16), box.top + box.height / 2]
	}`, elementID, fraction))
	button := map[bool]string{true: "none", false: "left"}[eventType == "mouseMoved" && buttons == 0]
	require.NoError(t, page.Call(t.Context(), "Input.dispatchMouseEvent",
		map[string]any{"type": eventType, "x": point[0], "y": point[1], "button": button, "buttons": buttons, "clickCount": 1}, nil))
}

func clickAt(t *testing.T, page *browser.Browser, elementID string, fraction float64) {
	sendMouseEvent(t, page, "mousePressed", elementID, fraction, 1)
	sendMouseEvent(t, page, "mouseReleased", elementID, fraction, 0)
}

func pressKey(t *testing.T, page *browser.Browser, key string) {
	for _, eventType := range []string{"keyDown", "keyUp"} {
		require.NoError(t, page.Call(t.Context(), "Input.dispatchKeyEvent", map[string]any{"type": eventType, "key": key}, nil))
	}
}

// waitForSeek pauses the page once it presents frames after a seek. It returns the index of the frame at the seek's time,
// which it derives from the first of those, because a busy browser may drop some.
func waitForSeek(t *testing.T, page browser.Page, startSeek func()) int {
	t.Helper()
	runScript(t, page, `globalThis.targetTime = NaN, video.addEventListener("seeking", () => (targetTime = video.currentTime), { once: true }),
		globalThis.findFirst = () => shown.find(({ mediaTime }) => mediaTime > targetTime - 1 / 30), void (shown = [])`)
	startSeek()
	harness.WaitForScript(t, page, `findFirst() && (playback.setPaused(true), true)`)
	return harness.EvaluateScript[int](t, page, "findFirst().index - Math.ceil(30 * (findFirst().mediaTime - targetTime))")
}

func TestWatchPageReplaysAnEndedShow(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	expected := s.writeVariedShow()
	page := harness.OpenPage(t, s.cluster.PlaybackURL+"/watch/shop")
	require.NoError(t, page.SetViewport(t.Context(), 390, 844))
	harness.WaitForScript(t, page, `document.getElementById("replay-button")?.checkVisibility()`)
	harness.CheckLayouts(t, page, "offer")
	runScript(t, page, observeFramesScript)
	runScript(t, page, `globalThis.describeFrame = () => [...deals.children].map((deal) => [...deal.children].map((part) => part.textContent).join("|")).join() +
		(playback.getCues().length || deals.querySelector("[role=timer]") ? " on offer" : "")`)
	clickAt(t, page, "replay-button", 0.5)
	harness.WaitForText(t, page, "state", "REPLAY")
	harness.WaitForScript(t, page, `document.activeElement.id === "seek-bar"`)
	harness.WaitForScript(t, page, `document.getElementById("replay-button")?.checkVisibility()`)
	checkShownIndexes(t, page, expected)

	describeDeals := func(index int) string {
		switch seconds := float64(index) / frameRate; {
		case seconds < 1.5:
			return ""
		case seconds < 2.5:
			return "Linen <b>shirt|Was $1|Past deal"
		case seconds < 8:
			return "Linen <b>shirt|Was $2|Past deal"
		case seconds < 12:
			return "Linen <b>shirt|Was $2|Past deal, sold out"
		case seconds < 14:
			return "Linen <b>scarf|Was $1|Past deal"
		}
		return "Linen <b>scarf|Was $1|Past deal, sold out"
	}
	type shownFrame struct {
		Index int
		Text  string
	}
	for _, frame := range harness.EvaluateScript[[]shownFrame](t, page, "shown") {
		assert.Equal(t, describeDeals(frame.Index), frame.Text, "frame %d", frame.Index)
	}

	for _, seconds := range []float64{8.5, 2.6, 12.4, 0.2} {
		index := waitForSeek(t, page, func() { runScript(t, page, fmt.Sprintf("playback.seek(%q)", s.formatDate(seconds))) })
		assert.InDelta(t, seconds*frameRate, index, 0.5, "the first frame after seek(%v s)", seconds)
	}
	assert.InDelta(t, 7*frameRate, waitForSeek(t, page, func() { runScript(t, page, fmt.Sprintf("playback.seek(%d)", s.getDate(5).UnixMilli())) }), 1, "a seek into a gap")

	assert.Equal(t, 2, harness.EvaluateScript[int](t, page, "markers.children.length"))
	harness.WaitForText(t, page, "state", "PAUSED")
	require.NoError(t, page.SetViewport(t.Context(), 390, 844))
	sendMouseEvent(t, page, "mouseMoved", "seek-bar", 12.2/15, 0)
	harness.WaitForScript(t, page, `preview.innerText.includes("Linen <b>scarf") && preview.querySelector("img").checkVisibility()`)
	harness.CheckLayouts(t, page, "replay")
	assert.InDelta(t, 12*frameRate, waitForSeek(t, page, func() { clickAt(t, page, "seek-bar", 12.02/15) }), 1, "a click near a marker")
	assert.Equal(t, 0, waitForSeek(t, page, func() { pressKey(t, page, "Home") }))
	expectedIndex := 1.5 * frameRate
	if harness.EvaluateScript[bool](t, page, fmt.Sprint("playback.getStatus().captureDate + 200 >= ", s.getDate(1.5).UnixMilli())) {
		expectedIndex = 12 * frameRate
	}
	assert.InDelta(t, expectedIndex, waitForSeek(t, page, func() { pressKey(t, page, "PageDown") }), 1)
	clickAt(t, page, "live-button", 0.5)
	harness.WaitForScript(t, page, `document.activeElement.id === "replay-button" && deals.innerText === ""`)

	require.NoError(t, page.Navigate(t.Context(), fmt.Sprintf("%s/watch/shop?broadcast=%v&date=%s", s.cluster.PlaybackURL, s.id.BroadcastID, s.formatDate(12))))
	harness.WaitForText(t, page, "deals", "scarf")
	harness.WaitForText(t, page, "position", "/ 0:15")
	require.NoError(t, page.Navigate(t.Context(), s.cluster.PlaybackURL+"/watch/shop?broadcast=00000000000000ff"))
	harness.WaitForText(t, page, "notice", "not available")
}

// Chromium's own HLS client stands for that of an older iPhone.
func TestWatchPageReplaysWithoutMediaSource(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addDeal("shirt", 1.5, 4.5, 7)
	s.addCounter(8, "", 72)
	s.writeEnd()
	page := harness.OpenPage(t, "about:blank")
	require.NoError(t, page.AddStartScript(t.Context(), "delete globalThis.MediaSource"))
	require.NoError(t, page.Navigate(t.Context(), s.cluster.PlaybackURL+"/watch/shop"))
	harness.WaitForScript(t, page, `document.getElementById("replay-button")?.checkVisibility()`)
	runScript(t, page, fmt.Sprintf("playback.seek(%q)", s.formatDate(2.4)))
	harness.WaitForText(t, page, "deals", "Was $1")
	harness.WaitForText(t, page, "state", "REPLAY")
	assert.Contains(t, harness.EvaluateScript[string](t, page, "video.src"), "/replay/shop/00000000000000a1/index.m3u8?start_date=")
	harness.WaitForText(t, page, "deals", "Was $2")
	harness.WaitForScript(t, page, `document.getElementById("replay-button")?.checkVisibility()`)
}

func TestReplayContinuesThroughThinningAndALossOfAudio(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addCounter(16, "", 72, 144)
	s.addCounter(3, "-an", 72, 144)
	s.addCounter(3, "", 72, 144)
	s.writeEnd()
	page := harness.OpenPage(t, s.cluster.PlaybackURL+"/watch/shop?broadcast=latest")
	runScript(t, page, observeFramesScript)
	harness.WaitForScript(t, page, `playback.getStatus().rungName === "144p"`)
	recording, err := s.archive.ReadRecording(t.Context(), s.id)
	require.NoError(t, err)
	_, err = recording.ApplyRetention(t.Context(), metadata.RecordingSettings{ThinningSeconds: 1, ThinnedRung: "72p"}, time.Now())
	require.NoError(t, err)
	harness.WaitForScript(t, page, `playback.getStatus().rungName === "72p"`)
	harness.WaitForScript(t, page, `document.getElementById("replay-button")?.checkVisibility()`)
	shown := removeGray(harness.EvaluateScript[[]int](t, page, "shown.map(({ index }) => index)"))
	assert.IsNonDecreasing(t, shown)
	for _, second := range []int{14, 17, 21} {
		assert.True(t, slices.ContainsFunc(shown, func(index int) bool { return index/frameRate == second }), "second %d in %v", second, shown)
	}
	harness.PipeThroughFFmpeg(t, "-v error -i "+s.formatURL("clip.mp4")+" -f null -", nil)
	assert.Len(t, decodeIndexes(t, "-i "+s.formatURL("clip.mp4"), nil), 22*frameRate)
}
