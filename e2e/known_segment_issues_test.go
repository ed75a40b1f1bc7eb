//go:build e2e

package e2e

import (
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownIssueLongVideoPauseInABacklogLosesPictures(t *testing.T) {
	t.Parallel()
	const nodePause = 11 * time.Second
	cluster := startCluster(t, configureIngestNodes([]string{"--transcode-cores=0"}))
	node, channel := cluster.FindNode("ingest-1"), createIngestChannel(t, cluster, "shop")
	movie := pipeThroughFFmpeg(t, "-f lavfi -i testsrc2=size=256x144:rate=30 -f lavfi -i sine"+videoOptions+
		` -c:a aac -fps_mode vfr -vf select=not(between(t\,0.5\,13)) -g 250 -tune zerolatency -t 60 -max_interleave_delta 0 -flvflags no_duration_filesize -f flv -`, nil)
	require.NoError(t, node.Signal(syscall.SIGSTOP))
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		target := &url.URL{Scheme: "rtmp", Host: node.IngestAddress, Path: "/shop/" + channel.StreamKey}
		t.Log("the host has ended:", publishMovie(t, target, movie, func(timestamp time.Duration) time.Duration { return timestamp - nodePause }))
	})
	time.Sleep(nodePause)
	require.NoError(t, node.Signal(syscall.SIGCONT))
	time.Sleep(7 * time.Second)
	_, playlist := fetchURL(t, channel.playbackURL+"144p.m3u8")
	expectKnownIssue(t, "MEDIA-280", describeViolation(strings.Contains(playlist, "GAP"), "the playlist has gaps, although the host has sent every frame"))
}

func TestKnownIssueSegmentOfOneFrameHasNoKeyframe(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, configureIngestNodes(nil))
	channel := createIngestChannel(t, cluster, "shop")
	startFFmpeg(t, "-re -f lavfi -i testsrc2=size=426x240:rate=12.5"+videoOptions+" -g 25 -f flv rtmp://"+cluster.FindNode("ingest-1").IngestAddress+"/shop/"+channel.StreamKey)
	shortCount := strings.Count(channel.waitForSegments(t, "240p", 6), "#EXTINF:0.0")
	expectKnownIssue(t, "MEDIA-281", describeViolation(shortCount > 0, "%d segments last under 0.1 s, expected none", shortCount))
}
