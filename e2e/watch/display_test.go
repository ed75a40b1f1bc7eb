//go:build e2e

package watch

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
)

func TestVideoThatPassesThroughKeepsItsRotationAndPixelAspectRatio(t *testing.T) {
	t.Parallel()
	cluster, path := harness.StartCluster(t, harness.ConfigureIngestNodes(nil)), filepath.Join(t.TempDir(), "source.mp4")
	harness.PipeThroughFFmpeg(t, "-v error -f lavfi -i testsrc2=size=128x72:rate=30:duration=180 -c:v libx264 -preset ultrafast -g 30 "+path, nil)
	page := harness.OpenPage(t, "about:blank")
	for name, test := range map[string]struct {
		options, protocol, expected string
		aspectRatio                 float64
	}{
		"matrix": {"-metadata:s:v rotate=90", "mp4", "rotation=90", 9. / 16},
		"pasp":   {"-aspect 4:3", "mp4", "sample_aspect_ratio=3:4", 4. / 3},
		"sps":    {"-bsf:v h264_metadata=sample_aspect_ratio=3/4", "rtmp", "sample_aspect_ratio=3:4", 4. / 3},
	} {
		current := harness.RecordChannel(t, cluster, name, "72p")
		current.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
		host := harness.StartFFmpeg(t, "-re -i "+path+" -c copy "+test.options+current.FormatOutput(test.protocol, "ingest-1"))
		part := current.WaitForParts(t, 1)[0]
		output, err := exec.CommandContext(t.Context(), "ffprobe", "-v", "error", "-show_streams", "-protocol_whitelist", "concat,http,tcp",
			"concat:"+current.PlaybackURL+part.Segment.MapURI+"|"+current.PlaybackURL+part.URI).CombinedOutput()
		require.NoError(t, err, string(output))
		assert.Contains(t, string(output), "\n"+test.expected+"\n", name)
		require.NoError(t, page.Navigate(t.Context(), cluster.PlaybackURL+"/watch/"+name))
		harness.WaitForScript(t, page, "video.getVideoPlaybackQuality().totalVideoFrames > 5")
		assert.InDelta(t, test.aspectRatio, harness.EvaluateScript[float64](t, page, "video.videoWidth / video.videoHeight"), 0.01, name)
		if name == "matrix" {
			// The host returns without the rotation, while the viewer stays.
			require.NoError(t, host.Command.Process.Kill())
			harness.StartFFmpeg(t, "-re -i "+path+" -c copy"+current.FormatOutput(test.protocol, "ingest-1"))
			harness.WaitForScript(t, page, "video.videoWidth > video.videoHeight")
		}
	}
}
