//go:build e2e

package control

import (
	"testing"
	"time"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
)

func TestKnownIssueUndecodableFramesAreBlamedOnTheCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	harness.StartFFmpeg(t, "-re -f lavfi -i testsrc2=size=426x240:rate=30"+harness.VideoOptions+` -tune zerolatency -g 30 -bsf:v noise=drop=gt(n\,60)*eq(mod(n\,60)\,30) -f flv rtmp://`+
		cluster.FindNode("ingest-1").IngestAddress+"/shop/"+channel.StreamKey)
	time.Sleep(12 * time.Second)
	health := harness.ReadChannel(t, cluster, "shop").Health
	harness.ExpectKnownIssue(t, "STATE-291", harness.DescribeViolation(health.State == admin.HealthCluster, "health says %q, although the host omits keyframes", health.Reason))
}
