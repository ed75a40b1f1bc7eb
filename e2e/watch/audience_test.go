//go:build e2e

package watch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

func TestPagesPlayARungThatStartsToBeEncodedForThem(t *testing.T) {
	testNewlyEncodedRung(t, map[string]string{"own": "Chromium", "hlsjs": "Chromium"})
}

//ci:extended other browsers and players
//ci:cores 4
func TestOtherPlayersPlayARungThatStartsToBeEncodedForThem(t *testing.T) {
	testNewlyEncodedRung(t, map[string]string{"own-firefox": "Firefox", "own-webkit": "WebKit", "shaka": "Chromium", "native": "Chromium"})
}

// testNewlyEncodedRung takes the browser of each channel, whose name selects the player.
func testNewlyEncodedRung(t *testing.T, browserNames map[string]string) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	for name, browserName := range browserNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lowest := harness.StartIdleTranscoder(t, cluster, name)
			page, err := browserStarters[browserName](t.Context())
			require.NoError(t, err)
			t.Cleanup(page.Close)
			url := cluster.PlaybackURL + "/watch/" + name
			switch name {
			case "hlsjs", "shaka":
				url = harness.ServeExamples(t) + "/" + name + ".html?src=" + cluster.PlaybackURL + "/live/" + name + "/index.m3u8"
			case "native":
				url = cluster.PlaybackURL + "/healthz"
			}
			require.NoError(t, page.Navigate(t.Context(), url))
			if name == "native" {
				markup := fmt.Sprintf(`<video muted autoplay src="%s144p.m3u8">`, lowest.PlaybackURL)
				require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf("document.body.innerHTML = %q", markup), nil))
			}
			const video = `document.querySelector("video")`
			harness.WaitForScript(t, page, video+"?.currentTime > 0")
			require.NoError(t, page.Evaluate(t.Context(), `window.interruptions = [], ["error", "emptied"].forEach((type) => `+video+`.addEventListener(type, () => interruptions.push(type)))`, nil))
			if name == "shaka" {
				// With such small parts its estimate stays at the default, which is below the higher rung's bitrate.
				require.NoError(t, page.Evaluate(t.Context(), `player.configure("abr.enabled", false), player.selectVariantTrack(player.getVariantTracks().find((track) => track.height === 144))`, nil))
			}
			harness.WaitForScript(t, page, video+".videoHeight === 144")
			harness.WaitForScript(t, page, fmt.Sprint(video, ".currentTime > ", harness.EvaluateScript[float64](t, page, video+".currentTime")+3))
			require.Empty(t, harness.EvaluateScript[[]string](t, page, "interruptions"))
		})
	}
}
