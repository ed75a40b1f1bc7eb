//go:build e2e

package replay

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/node/launcher"
)

// dragFinger moves a finger along the seek bar between two fractions of its width. It drifts upwards by more than a swipe.
func dragFinger(t *testing.T, page *browser.Browser, from, to float64, beforeRelease func()) {
	box := harness.EvaluateScript[struct{ X, Y, Width, Height float64 }](t, page, `document.getElementById("seek-bar").getBoundingClientRect().toJSON()`)
	sendTouch := func(eventType string, points ...map[string]float64) {
		require.NoError(t, page.Call(t.Context(), "Input.dispatchTouchEvent", map[string]any{"type": eventType, "touchPoints": append([]map[string]float64{}, points...)}, nil))
	}
	for step, eventType := 0.0, "touchStart"; step <= 8; step, eventType = step+1, "touchMove" {
		sendTouch(eventType, map[string]float64{"x": box.X + 8 + (box.Width-16)*(from+(to-from)*step/8), "y": box.Y + box.Height/2 - 1.5*step*step})
		time.Sleep(100 * time.Millisecond)
	}
	beforeRelease()
	sendTouch("touchEnd")
}

func startRecordedShow(t *testing.T) *launcher.Cluster {
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleArchiver: 2}})
	host := harness.StartHost(t, cluster, "shop")
	config := host.Config()
	config.AnnouncementInterval, config.HasAudio = 0, true
	host.RestartSession(config)
	harness.WaitUntilPlaying(t, cluster, "shop")
	return cluster
}

//ci:cores 4
func TestViewerRewindsARunningShow(t *testing.T) {
	t.Parallel()
	cluster := startRecordedShow(t)
	page := harness.OpenPage(t, cluster.PlaybackURL+"/watch/shop?feed=shop,other")
	require.NoError(t, page.SetViewport(t.Context(), 390, 844))
	require.NoError(t, page.Call(t.Context(), "Emulation.setTouchEmulationEnabled", map[string]any{"enabled": true}, nil))
	runScript(t, page, "playback.setMaxBitrate(1e6)")
	harness.RunChannelCommand(t, cluster, "cue", "shop", "shirt", "title=Linen shirt", "price=€29", "duration=10m")
	harness.WaitForText(t, page, "deals", "€29")
	offerDate := harness.EvaluateScript[float64](t, page, "playback.getStatus().captureDate")
	time.Sleep(12 * time.Second)
	harness.RunChannelCommand(t, cluster, "update-cue", "shop", "shirt", "price=€24")
	harness.WaitForText(t, page, "deals", "€24")
	assert.False(t, harness.EvaluateScript[bool](t, page, `performance.getEntriesByType("resource").some(({ name }) => /replay|timeline/.test(name))`),
		"a viewer who only watches loads nothing of the replay")
	harness.CheckLayouts(t, page, "live")

	require.NoError(t, page.SetViewport(t.Context(), 390, 844))
	dragFinger(t, page, 1, 0.3, func() {
		harness.WaitForScript(t, page, `document.querySelector("#preview img")?.checkVisibility() && markers.children.length === 1`)
	})
	harness.WaitForText(t, page, "state", "REPLAY")
	assert.Equal(t, "shop", harness.EvaluateScript[string](t, page, "channel.innerText"), "a drag on the bar is no swipe")
	runScript(t, page, fmt.Sprintf("playback.seek(%.0f)", offerDate+200))
	harness.WaitForText(t, page, "deals", "Was €29")
	harness.CheckLayouts(t, page, "rewind")
	assert.Empty(t, harness.EvaluateScript[[]any](t, page, "playback.getCues()"))

	t.Run("the replay continues on the backup when its edge fails", func(t *testing.T) {
		edgeURL := harness.EvaluateScript[string](t, page, "playback.getStatus().edge")
		for _, edge := range cluster.ListNodes(topology.RoleEdge) {
			if edge.URL == edgeURL {
				edge.Kill()
			}
		}
		harness.WaitForScript(t, page, fmt.Sprintf(`playback.state === "replay" && playback.getStatus().edge !== %q`, edgeURL))
		harness.WaitForText(t, page, "deals", "Was €24")
	})
	clickAt(t, page, "live-button", 0.5)
	harness.WaitForLivePicture(t, page)
	harness.WaitForScript(t, page, `deals.querySelector("p")?.innerText === "€24" && !!deals.querySelector("[role=timer]")`)

	runScript(t, page, fmt.Sprintf("playback.seek(%d)", time.Now().Add(time.Hour).UnixMilli()))
	harness.WaitForLivePicture(t, page)
	assert.Contains(t, harness.EvaluateScript[string](t, page, `playback.seek(0, "00000000000000ff").catch((error) => error.message)`), "no such recording")
	assert.False(t, harness.EvaluateScript[bool](t, page, "playback.getStatus().isReplay"))

	harness.RunChannelCommand(t, cluster, "end", "shop")
	harness.WaitForScript(t, page, `document.getElementById("replay-button")?.checkVisibility()`)
	clickAt(t, page, "replay-button", 0.5)
	harness.WaitForText(t, page, "state", "REPLAY")
}

//ci:extended it has time targets
func TestClipsAndReplayFollowTheShowClosely(t *testing.T) {
	cluster := startRecordedShow(t)
	baseURL := cluster.PlaybackURL + "/replay/shop/latest/"
	harness.WaitForAnswer(t, baseURL+"index.m3u8", http.StatusOK, "")
	for step := range 7 {
		time.Sleep(time.Duration(step) * 450 * time.Millisecond) // Each clip ends a wait for an upload, so this varies the phase.
		moment := time.Now()
		statusCode, file := harness.FetchURL(t, baseURL+"clip.mp4?start_date="+moment.Add(-time.Second).UTC().Format(time.RFC3339Nano)+"&end_date="+moment.UTC().Format(time.RFC3339Nano))
		require.Equal(t, http.StatusOK, statusCode, "%.200s", file)
		t.Logf("a clip arrived %v after its last moment", time.Since(moment).Round(time.Millisecond))
		assert.Less(t, time.Since(moment), 5*time.Second)
		fragments, err := fmp4.ReadFragments(nil, []byte(file))
		require.NoError(t, err)
		pictures := fragments[len(fragments)-1].Video
		last, err := encoder.VerifyFrame(pictures[len(pictures)-1].Data)
		require.NoError(t, err)
		assert.WithinRange(t, last.CaptureTime, moment.Add(-50*time.Millisecond), moment.Add(time.Second))
	}
	_, text := harness.FetchURL(t, baseURL+"index.m3u8")
	playlistURL := text[strings.LastIndex(text, "http"):strings.LastIndex(text, "\n")]
	endTime := time.Now()
	harness.RunChannelCommand(t, cluster, "end", "shop")
	harness.WaitUntil(t, "the end of the replay", func() bool {
		_, text := harness.FetchURL(t, playlistURL)
		return strings.HasSuffix(text, "#EXT-X-ENDLIST\n")
	})
	t.Logf("the replay was complete %v after the end", time.Since(endTime).Round(time.Millisecond))
	assert.Less(t, time.Since(endTime), 3*time.Second)
}

//ci:extended the players must show a frame of each last half second
func TestStockPlayersFollowARecordingThatGrowsAndEnds(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	s.addCounter(8, "", 72)
	s.writeRecords()
	harness.WaitForAnswer(t, s.formatURL("index.m3u8"), http.StatusOK, "")
	configuredShaka := stockPlayer{"Shaka with a fixed window", stockPlayers[1].scriptPath,
		strings.Replace(stockPlayers[1].start, "await", `player.configure("manifest.availabilityWindowOverride", Infinity); await`, 1)}
	players := []struct {
		stockPlayer
		skippableSeconds []int
	}{
		{stockPlayers[0], nil},
		{stockPlayers[1], []int{0, 1, 2, 3, 4, 5, 6}}, // It assumes that the start of the playlist expires, and seeks 5 s beyond that.
		{configuredShaka, nil},
	}
	var pages []browser.Page
	for _, player := range players {
		pages = append(pages, player.openPage(t, s.formatURL("")))
	}
	waitForSecond := func(second float64) {
		for _, page := range pages {
			harness.WaitForScript(t, page, fmt.Sprintf("shown.some(({ index }) => index > %v && index !== %d)", second*frameRate, grayIndex))
		}
	}
	// The players wait at the end while the archive is late, while the host is away, and before the show ends.
	waitForSecond(7.5)
	time.Sleep(time.Second)
	s.addCounter(2, "", 72)
	s.addGaps(2)
	s.writeRecords()
	waitForSecond(9.5)
	s.addCounter(4, "", 72)
	s.addGaps(2)
	s.writeRecords()
	waitForSecond(15.5)
	s.writeEnd()
	var expected []int
	for index := range 16 * frameRate {
		if index < 10*frameRate || index >= 12*frameRate {
			expected = append(expected, index)
		}
	}
	for index, page := range pages {
		t.Run(players[index].name, func(t *testing.T) {
			harness.WaitForScript(t, page, "video.ended")
			checkShownIndexes(t, page, expected, players[index].skippableSeconds...)
		})
	}
}

func TestKnownIssueShakaSkipsTheStartOfAGrowingReplay(t *testing.T) {
	s := startShow(t)
	s.addCounter(16, "", 72)
	s.writeRecords()
	harness.WaitForAnswer(t, s.formatURL("index.m3u8"), http.StatusOK, "")
	page := stockPlayers[1].openPage(t, s.formatURL(""))
	harness.WaitForScript(t, page, fmt.Sprintf("shown.some(({ index }) => index > %d)", 8*frameRate))
	isShown := harness.EvaluateScript[bool](t, page, fmt.Sprintf("shown.some(({ index }) => Math.floor(index / %d) === 3)", frameRate))
	harness.ExpectKnownIssue(t, "MEDIA-604", harness.DescribeViolation(!isShown, "Shaka Player showed no frame of the fourth second"))
}
