//go:build e2e

package restream

import (
	"math"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
)

//ci:extended the targets' timestamps are compared with the elapsed time
//ci:cores 3
func TestKnownIssueTargetsGainTheTimeOfAStall(t *testing.T) {
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	const stallStart, stallEnd, backlogSpeed, movieSeconds = 5 * time.Second, 17 * time.Second, 3, 32
	movie := harness.PipeThroughFFmpeg(t, strings.ReplaceAll(harness.OBSArguments, "-re ", "")+"-t "+strconv.Itoa(movieSeconds)+" -flvflags no_duration_filesize -", nil)
	s, targets := startShow(t, 1, "--transcode-cores=0"), map[string]*target{"rtmp": startTarget(t, "rtmp", 1901), "srt": startTarget(t, "srt", 1902)}
	for id, g := range targets {
		s.addOutput(t, id, g.url)
	}
	ingestURL := &url.URL{Scheme: "rtmp", Host: s.Cluster.FindNode("ingest-1").IngestAddress, Path: "/app/" + s.StreamKey}
	require.NoError(t, harness.PublishMovie(t, ingestURL, movie, func(timestamp time.Duration) time.Duration {
		if timestamp < stallStart {
			return timestamp
		}
		return max(timestamp, stallEnd+(timestamp-stallStart)/backlogSpeed)
	}))
	harness.RunChannelCommand(t, s.Cluster, "end", "shop")
	gainedSeconds := math.Inf(1)
	for id, g := range targets {
		s.waitForEvent(t, id, admin.EventOutputStopped)
		require.Len(t, g.listFiles(), 1)
		path := g.listFiles()[0]
		harness.PipeThroughFFmpeg(t, "-i "+path+" -map 0:v -map 0:a -enc_time_base:v 1/1000 -f null -", nil)
		videoEnd, audioEnd := findLastFrameTime(t, path, "v"), findLastFrameTime(t, path, "a")
		t.Logf("%s: the video ends at %.2f s and the audio at %.2f s, of %d s", id, videoEnd, audioEnd, movieSeconds)
		require.GreaterOrEqual(t, videoEnd, movieSeconds-1.5)
		require.InDelta(t, videoEnd, audioEnd, 0.3)
		gainedSeconds = min(gainedSeconds, videoEnd-movieSeconds)
	}
	harness.ExpectKnownIssue(t, "MEDIA-606", harness.DescribeViolation(gainedSeconds > 1.5, "both targets' timestamps have gained at least %.1f s", gainedSeconds))
}

// findLastFrameTime returns the presentation time, in seconds, of the last decoded frame of the stream that streamType selects.
func findLastFrameTime(t *testing.T, path, streamType string) float64 {
	times := strings.Fields(harness.RunProgram(t, "ffprobe", "-v", "error", "-select_streams", streamType, "-show_entries", "frame=pts_time", "-of", "default=nw=1:nk=1", path))
	require.NotEmpty(t, times)
	seconds, err := strconv.ParseFloat(times[len(times)-1], 64)
	require.NoError(t, err)
	return seconds
}
