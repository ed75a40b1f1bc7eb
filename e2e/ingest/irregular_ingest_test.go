//go:build e2e

package ingest

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

// countDiscontinuities includes those that have left the playlist.
func countDiscontinuities(t *testing.T, playlist string) int {
	_, sequence, _ := strings.Cut(playlist, "#EXT-X-DISCONTINUITY-SEQUENCE:")
	var count int
	_, err := fmt.Sscan(sequence, &count)
	require.NoError(t, err, playlist)
	return count + strings.Count(playlist, "#EXT-X-DISCONTINUITY\n")
}

// startStillsWithLateAudio sends a movie whose seconds 1 to 5 of every 5 are a still, with the timing of a live ffmpeg 5: the
// audio of a still follows it in one burst. ffmpeg encodes that burst first, which on a slow machine delays the next pictures.
func startStillsWithLateAudio(t *testing.T, channel harness.IngestChannel, movie []byte) {
	const period, motionDuration = 5 * time.Second, time.Second
	target, err := url.Parse("rtmp" + channel.IngestPath)
	require.NoError(t, err)
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		err := harness.PublishMovie(t, target, movie, func(timestamp time.Duration) time.Duration {
			if timestamp%period < motionDuration {
				return timestamp
			}
			return timestamp.Truncate(period) + period
		})
		if t.Context().Err() == nil {
			assert.NoError(t, err)
		}
	})
}

func TestIrregularEncodersPlayInABrowser(t *testing.T) {
	t.Parallel()
	const (
		source = "-re -f lavfi -i testsrc2=size=256x144:rate=30" + harness.AudioInput + harness.VideoOptions + " -c:a aac -fps_mode vfr"
		output = " -max_interleave_delta 100000 -f flv rtmp"
		video  = `document.querySelector("video")`
	)
	cluster := harness.StartCluster(t, launcher.Config{})
	// A recording of the stills delivers its audio in time.
	stillsPath := filepath.Join(t.TempDir(), "stills.flv")
	stills := harness.PipeThroughFFmpeg(t, strings.ReplaceAll(source, "-re ", "")+` -vf select=lt(mod(n\,150)\,30) -g 30 -tune zerolatency -t 91 -flvflags no_duration_filesize -f flv -`, nil)
	require.NoError(t, os.WriteFile(stillsPath, stills, 0o600))
	for name, arguments := range map[string]string{
		"pauses-with-b-frames":   source + ` -vf select=lt(mod(n\,25)\,15) -g 15 -bf 2 -coder cabac -threads 1`,
		"one-frame-per-second":   source + ` -vf select=not(mod(n\,30)) -g 2 -tune zerolatency`,
		"stills-of-four-seconds": "",
		"stills-without-audio":   source + ` -vf select=lt(mod(n\,150)\,30) -g 30 -tune zerolatency -an`,
		"recorded-stills":        "-re -i " + stillsPath + " -c copy",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			channel := harness.CreateIngestChannel(t, cluster, name)
			startTime := time.Now()
			if arguments == "" {
				startStillsWithLateAudio(t, channel, stills)
			} else {
				harness.StartFFmpeg(t, arguments+output+channel.IngestPath)
			}
			channel.WaitForSegments(t, "144p", 2)
			page := harness.OpenRecipePage(t, cluster, name)
			timeout := harness.WaitTimeout
			if strings.Contains(name, "stills") {
				timeout *= 2 // They take up to 13 s on idle cores.
			}
			require.NoError(t, browser.WaitUntil(t.Context(), page,
				`(({played}) => played.length > 0 && played.end(played.length - 1) - played.start(played.length - 1) > 7)(`+video+`)`, timeout))
			assert.True(t, harness.EvaluateScript[bool](t, page, video+".error === null"))
			body := channel.WaitForSegments(t, "144p", 2)
			assert.NotContains(t, body, "GAP")
			maxMarkCount := 0
			if name == "stills-of-four-seconds" {
				// ffmpeg 5 withholds its audio during a still. Audio that is 4 s late is lost, which has one mark after the still.
				maxMarkCount = int(time.Since(startTime) / (5 * time.Second))
			}
			assert.LessOrEqual(t, countDiscontinuities(t, body), maxMarkCount, body)
		})
	}
	t.Run("size changes in band", func(t *testing.T) {
		t.Parallel()
		encode := func(settings string) []byte {
			return harness.PipeThroughFFmpeg(t, "-f lavfi -i testsrc2=rate=25:"+settings+harness.VideoOptions+" -g 25 -f h264 -", nil)
		}
		path := filepath.Join(t.TempDir(), "source.h264")
		require.NoError(t, os.WriteFile(path, slices.Concat(encode("size=144x256:duration=3"), encode("size=320x180:duration=10")), 0o600))
		channel := harness.CreateIngestChannel(t, cluster, "in-band")
		harness.StartFFmpeg(t, "-re -i "+path+" -c copy"+output+channel.IngestPath)
		body := channel.WaitForPlaylist(t, "144p", "two init sections", func(body string) bool { return strings.Count(body, "#EXT-X-MAP") == 2 })
		assert.Contains(t, body, "#EXT-X-DISCONTINUITY\n")
		assert.NotContains(t, body, "GAP")
		_, multivariant := harness.FetchURL(t, channel.PlaybackURL+"index.m3u8")
		assert.Regexp(t, `RESOLUTION=320x180.*\n144p.m3u8`, multivariant)
	})
}
