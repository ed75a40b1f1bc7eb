//go:build e2e

package control

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
)

func TestKnownIssuePausedControlNodeMissesTheReturnOfAHost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes([]string{"--transcode-cores=0"}, []string{"--transcode-cores=0"}))
	channel, control := harness.CreateIngestChannel(t, cluster, "shop"), cluster.FindNode("control-3")
	readHealth := func(nodeName string) admin.Health {
		current, _ := admin.NewClient(cluster.AdminToken, cluster.FindNode(nodeName).URL).Channel(t.Context(), "shop")
		return current.Health
	}
	startHostAt := func(nodeName, observerName string) *harness.FFmpegHost {
		host := harness.StartFFmpeg(t, harness.SmallHostArguments+" -f flv rtmp://"+cluster.FindNode(nodeName).IngestAddress+"/shop/"+channel.StreamKey)
		harness.WaitUntil(t, "a healthy channel", func() bool { return readHealth(observerName).State == admin.HealthOK })
		time.Sleep(2 * time.Second)
		return host
	}
	startHostAt("ingest-1", control.Name)
	cluster.FindNode("ingest-1").Kill()
	time.Sleep(3 * time.Second)
	require.NoError(t, control.Signal(syscall.SIGSTOP))
	require.NoError(t, startHostAt("ingest-2", "control-1").Command.Process.Kill())
	time.Sleep(3 * time.Second)
	require.NoError(t, control.Signal(syscall.SIGCONT))
	time.Sleep(6 * time.Second)
	health := readHealth(control.Name)
	harness.ExpectKnownIssue(t, "STATE-271", harness.DescribeViolation(health.State == admin.HealthCluster, "health says %q, although the host has left by itself", health.Reason))
}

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
