//go:build e2e

package ingest

import (
	"strings"
	"testing"

	"vaselka/e2e/harness"
)

func TestKnownIssueSegmentOfOneFrameHasNoKeyframe(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	harness.StartFFmpeg(t, "-re -f lavfi -i testsrc2=size=426x240:rate=12.5"+harness.VideoOptions+" -g 25 -f flv rtmp://"+cluster.FindNode("ingest-1").IngestAddress+"/shop/"+channel.StreamKey)
	shortCount := strings.Count(channel.WaitForSegments(t, "240p", 6), "#EXTINF:0.0")
	harness.ExpectKnownIssue(t, "MEDIA-281", harness.DescribeViolation(shortCount > 0, "%d segments last under 0.1 s, expected none", shortCount))
}
