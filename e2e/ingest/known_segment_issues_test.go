//go:build e2e

package ingest

import (
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

func TestKnownIssueLongVideoPauseInABacklogLosesPictures(t *testing.T) {
	t.Parallel()
	const nodePause = 11 * time.Second
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes([]string{"--transcode-cores=0"}))
	node, channel := cluster.FindNode("ingest-1"), harness.CreateIngestChannel(t, cluster, "shop")
	movie := harness.PipeThroughFFmpeg(t, "-f lavfi -i testsrc2=size=256x144:rate=30 -f lavfi -i sine"+harness.VideoOptions+
		` -c:a aac -fps_mode vfr -vf select=not(between(t\,0.5\,13)) -g 250 -tune zerolatency -t 60 -max_interleave_delta 0 -flvflags no_duration_filesize -f flv -`, nil)
	require.NoError(t, node.Signal(syscall.SIGSTOP))
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		target := &url.URL{Scheme: "rtmp", Host: node.IngestAddress, Path: "/shop/" + channel.StreamKey}
		t.Log("the host has ended:", harness.PublishMovie(t, target, movie, func(timestamp time.Duration) time.Duration { return timestamp - nodePause }))
	})
	time.Sleep(nodePause)
	require.NoError(t, node.Signal(syscall.SIGCONT))
	time.Sleep(7 * time.Second)
	_, playlist := harness.FetchURL(t, channel.PlaybackURL+"144p.m3u8")
	harness.ExpectKnownIssue(t, "MEDIA-280", harness.DescribeViolation(strings.Contains(playlist, "GAP"), "the playlist has gaps, although the host has sent every frame"))
}

func TestKnownIssueSegmentOfOneFrameHasNoKeyframe(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	harness.StartFFmpeg(t, "-re -f lavfi -i testsrc2=size=426x240:rate=12.5"+harness.VideoOptions+" -g 25 -f flv rtmp://"+cluster.FindNode("ingest-1").IngestAddress+"/shop/"+channel.StreamKey)
	shortCount := strings.Count(channel.WaitForSegments(t, "240p", 6), "#EXTINF:0.0")
	harness.ExpectKnownIssue(t, "MEDIA-281", harness.DescribeViolation(shortCount > 0, "%d segments last under 0.1 s, expected none", shortCount))
}
