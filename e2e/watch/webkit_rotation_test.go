//go:build e2e

package watch

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

//ci:extended another browser
//ci:cores 4
func TestWebKitShowsRotatedVideoUpright(t *testing.T) {
	t.Parallel()
	cluster, path := harness.StartCluster(t, harness.ConfigureIngestNodes([]string{"--transcode-cores=0"})), filepath.Join(t.TempDir(), "source.mp4")
	harness.PipeThroughFFmpeg(t, "-v error -f lavfi -i testsrc2=size=128x72:rate=30:duration=180 -c:v libx264 -preset ultrafast -g 30 "+path, nil)
	page, err := browserStarters["WebKit"](t.Context())
	require.NoError(t, err)
	t.Cleanup(page.Close)
	current := harness.RecordChannel(t, cluster, "shop", "72p")
	harness.StartFFmpeg(t, "-re -i "+path+" -c copy -metadata:s:v rotate=90"+current.FormatOutput("mp4", "ingest-1"))
	current.WaitForParts(t, 1)
	require.NoError(t, page.Navigate(t.Context(), cluster.PlaybackURL+"/watch/shop"))
	harness.WaitForScript(t, page, `globalThis.playback?.state === "live" && getComputedStyle(video).rotate === "-90deg"`)
	// A box of 90x400 fits the picture at 90x160, instead of the 90x51 before its rotation.
	require.NoError(t, page.Evaluate(t.Context(), `video.style.cssText = "width: 90px; height: 400px"`, nil))
	harness.WaitForScript(t, page, `Math.round(90 * getComputedStyle(video).scale) === 160`)
	require.Equal(t, "none", harness.EvaluateScript[string](t, page, "(playback.destroy(), getComputedStyle(video).rotate)"))
}
