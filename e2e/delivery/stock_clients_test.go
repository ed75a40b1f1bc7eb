//go:build e2e

package delivery

import (
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestStockClients(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	channelURL := cluster.ListNodes(topology.RoleEdge)[0].URL + "/live/shop/"
	t.Run("ffmpeg decodes each rung", func(t *testing.T) { testFFmpegDecoding(t, channelURL) })
	t.Run("hls.js plays in low-latency mode", func(t *testing.T) { testLowLatencyPlayback(t, cluster) })
	t.Run("gohlslib parses every playlist", func(t *testing.T) { testPlaylistParsing(t, cluster, channelURL) })
}

func testFFmpegDecoding(t *testing.T, channelURL string) {
	const frameCount = 150
	var tasks sync.WaitGroup
	for _, rung := range harness.RungNames {
		tasks.Go(func() {
			command := exec.CommandContext(t.Context(), "ffmpeg", "-v", "error", "-xerror", "-err_detect", "explode",
				"-i", channelURL+rung+".m3u8", "-frames:v", fmt.Sprint(frameCount), "-f", "framecrc", "-")
			var errorOutput strings.Builder
			command.Stderr = &errorOutput
			output, err := command.Output()
			assert.NoError(t, err, rung)
			assert.Empty(t, errorOutput.String(), rung)
			assert.Contains(t, string(output), "x"+strings.TrimSuffix(rung, "p")+"\n", "picture height of %s", rung)
			assert.Equal(t, frameCount, strings.Count(string(output), "\n0,"), "decoded frames of %s", rung)
		})
	}
	tasks.Wait()
}

func testLowLatencyPlayback(t *testing.T, cluster *launcher.Cluster) {
	page := harness.OpenRecipePage(t, cluster, "shop")
	require.NoError(t, page.Evaluate(t.Context(), `{
		globalThis.observed = { partCount: 0, blockingReloadCount: 0, fatalErrors: [] };
		globalThis.firstSession = playback.hls;
		globalThis.startTime = video.currentTime;
		playback.hls.on(Hls.Events.FRAG_LOADED, (_, event) => { if (event.part) observed.partCount++; });
		playback.hls.on(Hls.Events.LEVEL_LOADED, (_, event) => { if (event.deliveryDirectives?.part >= 0) observed.blockingReloadCount++; });
		playback.hls.on(Hls.Events.ERROR, (_, error) => { if (error.fatal) observed.fatalErrors.push(error.details); });
	}`, nil))
	require.NoError(t, page.WaitUntil(t.Context(), `video.currentTime - startTime >= 30`, 30*time.Second+harness.WaitTimeout))

	observed := harness.EvaluateScript[struct {
		PartCount, BlockingReloadCount int
		FatalErrors                    []string
	}](t, page, "observed")
	t.Logf("%+v, latency %.2f s, %d stalls, rung %s", observed, harness.EvaluateScript[float64](t, page, "(Date.now() - playback.getCaptureTime()) / 1000"),
		harness.EvaluateScript[int](t, page, "playback.stallCount"), harness.EvaluateScript[string](t, page, "playback.getRungName()"))
	assert.Empty(t, observed.FatalErrors)
	assert.True(t, harness.EvaluateScript[bool](t, page, "playback.hls === firstSession"), "one session plays throughout")
	// Without low-latency mode hls.js would load 30 whole segments, and no part.
	assert.Greater(t, observed.PartCount, 100)
	assert.Greater(t, observed.BlockingReloadCount, 100)
	assert.Greater(t, harness.EvaluateScript[int](t, page, "video.getVideoPlaybackQuality().totalVideoFrames"), 25*30)
}

func testPlaylistParsing(t *testing.T, cluster *launcher.Cluster, channelURL string) {
	for _, url := range []string{cluster.PlaybackURL + "/live/shop/index.m3u8", channelURL + "index.m3u8"} {
		_, body := harness.FetchURL(t, url)
		var multivariant playlist.Multivariant
		require.NoError(t, multivariant.Unmarshal([]byte(body)), body)
		assert.GreaterOrEqual(t, len(multivariant.Variants), len(harness.RungNames))
	}
	cue := admin.CreateCueRequest{ID: "deal", Attributes: admin.CueAttributes{"title": "Größe \"XL\",\n50%"}}
	_, cueError := cluster.Admin.CreateCue(t.Context(), "shop", cue)
	require.NoError(t, cueError)
	for _, rung := range harness.RungNames {
		url := channelURL + rung + ".m3u8"
		// Six blocking reloads see a playlist at every part number.
		for query, reloadCount := "", 0; reloadCount < 6; reloadCount++ {
			parsed := harness.FetchMediaPlaylist(t, url+query)
			require.NotNil(t, parsed.PreloadHint)
			query = fmt.Sprintf("?_HLS_msn=%d&_HLS_part=%d", parsed.MediaSequence+len(parsed.Segments), len(parsed.Parts))
		}
	}
	require.NoError(t, cluster.Admin.EndBroadcast(t.Context(), "shop"))
	for _, rung := range harness.RungNames {
		assert.True(t, harness.FetchMediaPlaylist(t, channelURL+rung+".m3u8").Endlist)
	}
}
