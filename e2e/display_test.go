//go:build e2e

package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/control/admin"
)

func TestVideoThatPassesThroughKeepsItsRotationAndPixelAspectRatio(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, configureIngestNodes(nil)), filepath.Join(t.TempDir(), "source.mp4")
	pipeThroughFFmpeg(t, "-v error -f lavfi -i testsrc2=size=128x72:rate=30:duration=180 -c:v libx264 -preset ultrafast -g 30 "+path, nil)
	page := openPage(t, "about:blank")
	for name, test := range map[string]struct {
		options, protocol, expected string
		aspectRatio                 float64
	}{
		"matrix": {"-metadata:s:v rotate=90", "mp4", "rotation=90", 9. / 16},
		"pasp":   {"-aspect 4:3", "mp4", "sample_aspect_ratio=3:4", 4. / 3},
		"sps":    {"-bsf:v h264_metadata=sample_aspect_ratio=3/4", "rtmp", "sample_aspect_ratio=3:4", 4. / 3},
	} {
		current := recordChannel(t, cluster, name, "72p")
		current.updateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
		host := startFFmpeg(t, "-re -i "+path+" -c copy "+test.options+current.formatOutput(test.protocol, "ingest-1"))
		part := current.waitForParts(t, 1)[0]
		output, err := exec.CommandContext(t.Context(), "ffprobe", "-v", "error", "-show_streams", "-protocol_whitelist", "concat,http,tcp",
			"concat:"+current.playbackURL+part.segment.MapURI+"|"+current.playbackURL+part.URI).CombinedOutput()
		require.NoError(t, err, string(output))
		assert.Contains(t, string(output), "\n"+test.expected+"\n", name)
		require.NoError(t, page.Navigate(t.Context(), cluster.PlaybackURL+"/watch/"+name))
		waitForScript(t, page, "video.getVideoPlaybackQuality().totalVideoFrames > 5")
		assert.InDelta(t, test.aspectRatio, evaluateScript[float64](t, page, "video.videoWidth / video.videoHeight"), 0.01, name)
		if name == "matrix" {
			// The host returns without the rotation, while the viewer stays.
			require.NoError(t, host.command.Process.Kill())
			startFFmpeg(t, "-re -i "+path+" -c copy"+current.formatOutput(test.protocol, "ingest-1"))
			waitForScript(t, page, "video.videoWidth > video.videoHeight")
		}
	}
}
