//go:build e2e

package replay

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

const unsafeText = "<b>1 --> 2 &amp; \"3\"</b>\nمرحبا 你好 👋🏽"

// subtitlePlayers turn the subtitles of url on. Their describeFrame returns the text that they display.
var subtitlePlayers = []stockPlayer{
	{"hls.js", stockPlayers[0].scriptPath, `const player = new Hls(); player.loadSource(url); player.attachMedia(video);
		player.on(Hls.Events.SUBTITLE_TRACKS_UPDATED, () => setTimeout(() => (player.subtitleTrack = 0)));
		globalThis.describeFrame = () => [...video.textTracks].flatMap((track) => [...(track.activeCues ?? [])]).map((cue) => cue.getCueAsHTML().textContent).join("|")`},
	{"Shaka", stockPlayers[1].scriptPath, `const container = document.body.appendChild(document.createElement("div"));
		const player = new shaka.Player(null, container); await player.attach(video); await player.load(url); player.selectTextTrack(player.getTextTracks()[0]);
		globalThis.describeFrame = () => container.innerText.trim()`},
}

const timedTextFrameCount = frameRate

// waitForCaptionsDirectory returns the URL on an edge below which a recording's captions.m3u8 is.
func waitForCaptionsDirectory(t *testing.T, replayURL string) string {
	var match []string
	harness.WaitUntil(t, "the subtitles of the recording", func() bool {
		_, text := harness.FetchURL(t, replayURL+"index.m3u8")
		match = regexp.MustCompile(`URI="(.*)captions\.m3u8`).FindStringSubmatch(text)
		return match != nil
	})
	return match[1]
}

// sendCaptionsUntilSeen repeats a caption of 1 s every 2 s, because a busy browser may skip any one.
func sendCaptionsUntilSeen(t *testing.T, cluster *launcher.Cluster, page browser.Page) (captions []admin.Caption) {
	t.Helper()
	var sendTime time.Time
	harness.WaitUntil(t, "the caption in the player", func() bool {
		if time.Since(sendTime) > 2*time.Second && (captions == nil || time.Since(captions[len(captions)-1].EndDate) > time.Second) {
			caption, err := cluster.Admin.CreateCaption(t.Context(), "shop", admin.CreateCaptionRequest{Text: unsafeText, DurationSeconds: new(1.0)})
			require.NoError(t, err)
			captions, sendTime = append(captions, caption), time.Now()
		}
		return harness.EvaluateScript[bool](t, page, fmt.Sprintf("globalThis.describeFrame?.() === %q", unsafeText))
	})
	return captions
}

// checkTimedTextFrames compares the frames that have unsafeText with those at the captions' dates. B-frames delay a picture by two.
// With isComplete, it also requires the text on each of those frames.
func checkTimedTextFrames(t *testing.T, frames []captionedFrame, firstIndexes []int, isComplete bool) {
	t.Helper()
	const tolerance, counterPeriod = 3, captionPeriod * captionPeriod
	for _, frame := range frames {
		isWithin := func(margin int) bool {
			return slices.ContainsFunc(firstIndexes, func(first int) bool {
				return (frame.Index-first+margin+counterPeriod)%counterPeriod < timedTextFrameCount+2*margin
			})
		}
		if hasText := strings.Contains(frame.Text, unsafeText); hasText && !isWithin(tolerance) || isComplete && !hasText && isWithin(-tolerance) {
			assert.Failf(t, "wrong caption", "frame %d has %q, and captions start at %v", frame.Index, frame.Text, firstIndexes)
		}
	}
}

func TestTimedTextReachesThePageAndStockPlayersLiveAndInReplay(t *testing.T) {
	t.Parallel()
	cluster := startCounterShow(t, slices.Clone)
	liveURL, replayURL := cluster.PlaybackURL+"/live/shop/", cluster.PlaybackURL+"/replay/shop/latest/"
	page := harness.OpenWatchPage(t, cluster, "shop")
	runScript(t, page, observeFramesScript+describeCaptionsScript)
	harness.WaitForLivePicture(t, page)
	assert.False(t, harness.EvaluateScript[bool](t, page, `performance.getEntriesByType("resource").some(({ name }) => name.includes("captions"))`),
		"a viewer of a show without captions loads nothing for them")
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "caption", "shop", "Olá", "--duration", "200ms", "--language", "pt-br"), "pt-BR")
	captions := sendCaptionsUntilSeen(t, cluster, page)
	liveFrames := harness.EvaluateScript[[]captionedFrame](t, page, "(playback.setPaused(true), shown)")

	harness.WaitForAnswer(t, replayURL+"thumbnail.jpg?date="+captions[0].EndDate.Add(time.Second).Format(time.RFC3339Nano), http.StatusOK, "")
	var firstIndexes []int
	for _, caption := range captions {
		thumbnailURL := replayURL + "thumbnail.jpg?date=" + caption.StartDate.Format(time.RFC3339Nano)
		harness.WaitForAnswer(t, thumbnailURL, http.StatusOK, "")
		_, image := harness.FetchURL(t, thumbnailURL)
		firstIndexes = append(firstIndexes, decodeIndexes(t, "-f jpeg_pipe -i -", []byte(image))...)
	}
	checkTimedTextFrames(t, liveFrames, firstIndexes, false)
	// The seek is repeated, because a busy browser may drop all frames of the caption.
	runScript(t, page, fmt.Sprintf(`{
		const describeCaptions = describeFrame;
		globalThis.describeFrame = () => (playback.getStatus().isReplay ? describeCaptions() : undefined);
		const seek = () => shown.some(({ text }) => text) || void playback.seek(%d).catch(() => {});
		shown = [], seek(), setInterval(seek, 5000);
	}`, captions[0].StartDate.UnixMilli()+400))
	harness.WaitForScript(t, page, `shown.some(({ text }) => text) && !shown.at(-1).text && (playback.setPaused(true), true)`)
	checkTimedTextFrames(t, harness.EvaluateScript[[]captionedFrame](t, page, "shown.filter(({ text }) => text !== undefined)"), firstIndexes, true)

	harness.WaitUntil(t, "the subtitles in index.m3u8", func() bool {
		_, text := harness.FetchURL(t, liveURL+"index.m3u8")
		return strings.Contains(text, `LANGUAGE="pt-BR"`)
	})
	for _, player := range subtitlePlayers {
		t.Run(player.name+" live", func(t *testing.T) { sendCaptionsUntilSeen(t, cluster, player.openPage(t, liveURL+"index.m3u8")) })
		t.Run(player.name+" replay", func(t *testing.T) {
			page := player.openPage(t, fmt.Sprint(replayURL, "index.m3u8?start_date=", captions[0].StartDate.Add(-time.Second).Format(time.RFC3339Nano),
				"&end_date=", captions[0].EndDate.Format(time.RFC3339Nano)))
			runScript(t, page, "video.loop = true") // A busy player may pass the caption before it has the text.
			harness.WaitForScript(t, page, fmt.Sprintf("shown.some(({ text }) => text === %q)", unsafeText))
		})
	}

	for _, directoryURL := range []string{liveURL, replayURL} {
		harness.WaitUntil(t, "a playlist for ffmpeg without subtitles", func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, directoryURL+"index.m3u8", http.NoBody)
			require.NoError(t, err)
			request.Header.Set("User-Agent", "Lavf/63.1.100")
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			require.NotContains(t, string(text), "SUBTITLES")
			return err == nil && response.StatusCode == http.StatusOK
		})
	}

	directoryURL := waitForCaptionsDirectory(t, replayURL)
	harness.WaitForAnswer(t, directoryURL+"captions/0.vtt", http.StatusOK, "")
	edgeURL, _, _ := strings.Cut(directoryURL, "/replay/")
	harness.RunChannelCommand(t, cluster, "set", "shop", "--suspended")
	for _, url := range []string{directoryURL + "captions/0.vtt", edgeURL + "/live/shop/captions.m3u8"} {
		harness.WaitForAnswer(t, url, http.StatusForbidden, "channel-suspended")
	}
	assert.Contains(t, harness.RunFailingVaselka(t, harness.BuildAdminArguments(cluster, "channel", "caption", "shop", "Bye")...), "is not broadcasting")
}

func TestEveryConfirmedCaptionIsRecordedOnceThroughACrashOfTheWriter(t *testing.T) {
	t.Parallel()
	cluster := startRecordedShow(t)
	var senders sync.WaitGroup
	var expected []string
	for index := range 24 {
		text := fmt.Sprint("line ", index)
		expected = append(expected, text)
		senders.Go(func() {
			request := admin.CreateCaptionRequest{Text: text, DurationSeconds: new(20.0), RequestID: text}
			assert.Eventually(t, func() bool {
				_, err := cluster.Admin.CreateCaption(t.Context(), "shop", request)
				return err == nil
			}, harness.WaitTimeout, 50*time.Millisecond)
		})
		if time.Sleep(70 * time.Millisecond); index == 12 {
			cluster.FindNode(harness.ReadChannel(t, cluster, "shop").Writer).Kill()
		}
	}
	senders.Wait()
	endDate := time.Now().Add(2 * time.Second).UTC().Format(time.RFC3339Nano)
	harness.WaitForAnswer(t, cluster.PlaybackURL+"/replay/shop/latest/thumbnail.jpg?date="+endDate, http.StatusOK, "")
	directoryURL, playlist := waitForCaptionsDirectory(t, cluster.PlaybackURL+"/replay/shop/latest/"), ""
	harness.WaitUntil(t, "the recorded captions", func() bool {
		_, playlist = harness.FetchURL(t, directoryURL+"captions.m3u8?end_date="+endDate)
		return strings.HasSuffix(playlist, "#EXT-X-ENDLIST\n")
	})
	textsByCue := map[string]string{}
	for _, name := range regexp.MustCompile(`captions/.*\.vtt`).FindAllString(playlist, -1) {
		harness.WaitForAnswer(t, directoryURL+name, http.StatusOK, "")
		_, file := harness.FetchURL(t, directoryURL+name)
		for _, cue := range regexp.MustCompile(`(.*)\n.* --> .*\n(.*)`).FindAllStringSubmatch(file, -1) {
			textsByCue[cue[1]] = cue[2]
		}
	}
	assert.ElementsMatch(t, expected, slices.Collect(maps.Values(textsByCue)))
}

// addCaption makes the records of addRecords display a caption.
func (s *show) addCaption(text string, duration time.Duration, addRecords func()) {
	s.next.Ladder = slices.Clone(s.next.Ladder)
	s.next.Ladder.InheritCaptions(media.Ladder{{CaptionLanguage: "en"}})
	s.next.Captions = []media.Caption{{ID: 1, Text: text, StartDate: s.next.CaptureDate, Duration: duration, MediaTime: s.next.MediaTime, HasStarted: true}}
	addRecords()
	s.next.Captions = nil
}

func TestStockPlayersShowACaptionFromTheLastAbsence(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addCounter(8, "", 72)
	s.writeRecords()
	harness.WaitForAnswer(t, s.formatURL("index.m3u8"), http.StatusOK, "")
	var pages []browser.Page
	openPages := func() {
		for _, player := range subtitlePlayers {
			pages = append(pages, player.openPage(t, s.formatURL("index.m3u8")))
			harness.WaitForScript(t, pages[len(pages)-1], "shown.length > 0")
		}
	}
	openPages() // These join the growing replay before its first caption.
	s.addGaps(1)
	s.addCaption("Goodbye", 4*time.Second, func() { s.addGaps(4) })
	s.addGaps(1)
	s.writeEnd()
	harness.WaitUntil(t, "the end of the replay", func() bool {
		_, text := harness.FetchURL(t, s.formatURL("index.m3u8"))
		return !strings.Contains(text, "keep_numbers")
	})
	openPages()
	for _, page := range pages {
		runScript(t, page, "video.onended = () => { globalThis.hasEnded = true; video.currentTime = 8; video.play(); }; if (video.ended) video.onended()")
		harness.WaitForScript(t, page, `globalThis.hasEnded && shown.some(({ text }) => text === "Goodbye")`)
	}
}
