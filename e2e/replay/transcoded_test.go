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
	"vaselka/internal/node/launcher"
)

// TestTranscodedShowPlaysInEveryClient records a real encoder that leaves, and returns with a smaller picture.
//
//ci:extended it needs Firefox and WebKit
//ci:cores 4
func TestTranscodedShowPlaysInEveryClient(t *testing.T) {
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleIngest: 1, topology.RoleArchiver: 1},
	})
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	ingestURL := fmt.Sprintf("rtmp://%s/shop/%s", cluster.ListNodes(topology.RoleIngest)[0].IngestAddress, channel.StreamKey)
	for _, session := range []struct{ start, end, height int }{{0, 7, 360}, {7, 12, 240}} {
		host := harness.StartFFmpeg(t, fmt.Sprintf("-re %s,trim=start=%d,setpts=PTS-STARTPTS,scale=-2:%d -re -f lavfi -i sine=duration=%d%s -bf 2 -c:a aac -f flv %s",
			harness.FormatCounterInput(frameRate, float64(session.end)), session.start, session.height, session.end-session.start, harness.VideoOptions, ingestURL))
		<-host.Exited
		time.Sleep(3 * time.Second)
	}
	harness.RunChannelCommand(t, cluster, "end", "shop")
	directoryURL := cluster.PlaybackURL + "/replay/shop/latest/"
	harness.WaitUntil(t, "the end of the recording", func() bool {
		statusCode, text := harness.FetchURL(t, directoryURL+"recording.json")
		return statusCode == http.StatusOK && strings.Contains(text, `"isEnded":true`)
	})
	checkIndexes := func(t *testing.T, indexes []int) {
		indexes = removeGray(indexes)
		require.NotEmpty(t, indexes)
		assert.IsNonDecreasing(t, indexes)
		assert.Less(t, indexes[0], frameRate)
		assert.InDelta(t, 11.5*frameRate, indexes[len(indexes)-1], frameRate/2)
	}
	for _, input := range []string{"index.m3u8 -map 0:p:0:v", "index.m3u8", "clip.mp4"} {
		t.Run("ffmpeg "+input, func(t *testing.T) { checkIndexes(t, decodeIndexes(t, "-i "+directoryURL+input, nil)) })
	}
	for _, player := range stockPlayers {
		t.Run(player.name, func(t *testing.T) {
			page := player.openPage(t, directoryURL)
			harness.WaitForScript(t, page, "video.ended")
			checkIndexes(t, harness.EvaluateScript[[]int](t, page, "shown.map(({ index }) => index)"))
		})
	}
	for name, start := range map[string]func() (browser.Page, error){
		"Chromium": func() (browser.Page, error) { return browser.Start(t.Context()) },
		"Firefox":  func() (browser.Page, error) { return browser.StartFirefox(t.Context()) },
		"WebKit":   func() (browser.Page, error) { return browser.StartWebKit(t.Context()) },
	} {
		t.Run("the watch page in "+name, func(t *testing.T) {
			page, err := start()
			require.NoError(t, err)
			t.Cleanup(page.Close)
			require.NoError(t, page.Navigate(t.Context(), cluster.PlaybackURL+"/watch/shop?broadcast=latest"))
			harness.WaitForText(t, page, "state", "REPLAY")
			runScript(t, page, `playback.getRecording().then((value) => void (globalThis.recording = value))`)
			runScript(t, page, `void (globalThis.states = [], playback.addEventListener("statechange", () => states.push(playback.state)))`)
			for _, date := range []string{"recording.endDate - 2500", "recording.startDate + 4500"} {
				runScript(t, page, "playback.seek("+date+")")
				harness.WaitForScript(t, page, `playback.state === "replay" && Math.abs(playback.getStatus().captureDate - (`+date+`) - 1000) < 700`)
			}
			harness.WaitForScript(t, page, `playback.getStatus().captureDate > recording.endDate - 1000`)
			harness.WaitForScript(t, page, `document.getElementById("replay-button")?.checkVisibility()`)
			states := harness.EvaluateScript[[]string](t, page, "states")
			t.Log(states)
			assert.NotContains(t, states, "failed")
		})
	}
}
