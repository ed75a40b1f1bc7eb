//go:build e2e

package watch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

func TestPagesPlayARungThatStartsToBeEncodedForThem(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	for name, open := range map[string]func(*testing.T, *launcher.Cluster, string) *browser.Browser{"own": harness.OpenWatchPage, "hlsjs": harness.OpenRecipePage} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.StartIdleTranscoder(t, cluster, name)
			page := open(t, cluster, name)
			harness.EvaluateScript[any](t, page, `window.interruptions = []; for (const type of ["error", "emptied"]) document.querySelector("video").addEventListener(type, () => interruptions.push(type)); true`)
			harness.WaitForScript(t, page, `document.querySelector("video").videoHeight === 144`)
			const frameCount = `document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames`
			harness.WaitForScript(t, page, fmt.Sprint(frameCount, ">", harness.EvaluateScript[int](t, page, frameCount)+90))
			require.Equal(t, "live", harness.EvaluateScript[string](t, page, "playback.state"))
			require.Empty(t, harness.EvaluateScript[[]string](t, page, "interruptions"))
		})
	}
}
