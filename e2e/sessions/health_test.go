//go:build e2e

package sessions

import (
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

var withoutTranscoding = []string{"--transcode-cores=0"}

// waitForHealth asks one control node for the health of the channel "shop".
func waitForHealth(t *testing.T, cluster *launcher.Cluster, controlName string, state admin.HealthState, reason string) {
	t.Helper()
	client := admin.NewClient(cluster.AdminToken, cluster.FindNode(controlName).URL)
	var previous admin.Health
	harness.WaitUntil(t, "the health "+string(state)+": "+reason, func() bool {
		channel, err := client.Channel(t.Context(), "shop")
		if err == nil && channel.Health != previous {
			previous = channel.Health
			t.Logf("%s says %v", controlName, previous)
		}
		return err == nil && channel.Health.State == state && strings.Contains(channel.Health.Reason, reason)
	})
}

func formatRTMPOutput(cluster *launcher.Cluster, nodeName string, channel harness.IngestChannel) string {
	return " -f flv rtmp://" + cluster.FindNode(nodeName).IngestAddress + "/shop/" + channel.StreamKey
}

// dropPacketsToOrigins makes paused origins look as they do beyond a partition. Their kernel would otherwise accept connections.
func dropPacketsToOrigins(t *testing.T, cluster *launcher.Cluster) (heal func()) {
	commands := "add table ip partition; add chain ip partition input { type filter hook input priority 0; }"
	for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
		_, port, err := net.SplitHostPort(origin.Address("peer"))
		require.NoError(t, err)
		commands += "; add rule ip partition input tcp dport " + port + " drop"
	}
	harness.RunProgram(t, "nft", commands)
	return func() { harness.RunProgram(t, "nft", "delete table ip partition") }
}

func signalRole(t *testing.T, cluster *launcher.Cluster, role topology.Role, signal syscall.Signal) {
	for _, node := range cluster.ListNodes(role) {
		require.NoError(t, node.Signal(signal))
	}
}

func TestPausedControlNodeKnowsThatAReturnedHostHasLeft(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(withoutTranscoding, withoutTranscoding))
	channel, control := harness.CreateIngestChannel(t, cluster, "shop"), cluster.FindNode("control-3")
	harness.StartFFmpeg(t, harness.SmallHostArguments+formatRTMPOutput(cluster, "ingest-1", channel))
	waitForHealth(t, cluster, control.Name, admin.HealthOK, "")
	time.Sleep(time.Second)
	cluster.FindNode("ingest-1").Kill()
	waitForHealth(t, cluster, control.Name, admin.HealthCluster, "when ingest-1 stopped")

	require.NoError(t, control.Signal(syscall.SIGSTOP))
	host := harness.StartFFmpeg(t, harness.SmallHostArguments+formatRTMPOutput(cluster, "ingest-2", channel))
	waitForHealth(t, cluster, "control-1", admin.HealthOK, "")
	require.NoError(t, host.Command.Process.Kill())
	waitForHealth(t, cluster, "control-1", admin.HealthHost, "the encoder is not connected")
	require.NoError(t, control.Signal(syscall.SIGCONT))
	waitForHealth(t, cluster, control.Name, admin.HealthHost, "the encoder is not connected")

	require.NoError(t, cluster.FindNode("ingest-2").Drain(t.Context()))
	waitForHealth(t, cluster, control.Name, admin.HealthCluster, "no ingest node is up")
}

func TestRestartedControlNodesKnowOfAnIsolationThatHasEnded(t *testing.T) {
	if harness.SkipUnlessRoot(t); !harness.EnterNetworkNamespace(t) {
		return
	}
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(withoutTranscoding))
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	host := harness.StartFFmpeg(t, harness.SmallHostArguments+formatRTMPOutput(cluster, "ingest-1", channel))
	waitForHealth(t, cluster, "control-1", admin.HealthOK, "")

	signalRole(t, cluster, topology.RoleOrigin, syscall.SIGSTOP)
	signalRole(t, cluster, topology.RoleControl, syscall.SIGSTOP)
	heal := dropPacketsToOrigins(t, cluster)
	harness.WaitUntil(t, "the release of the host", host.HasExited)
	heal()
	for _, control := range cluster.ListNodes(topology.RoleControl) {
		control.Kill()
	}
	signalRole(t, cluster, topology.RoleOrigin, syscall.SIGCONT)
	harness.WaitUntil(t, "the end of the isolation", func() bool {
		statusCode, _ := harness.FetchURL(t, cluster.FindNode("ingest-1").URL+"/healthz")
		return statusCode == 200
	})
	for _, control := range cluster.ListNodes(topology.RoleControl) {
		require.NoError(t, control.Start())
	}
	waitForHealth(t, cluster, "control-1", admin.HealthCluster, "when ingest-1 was cut off from the origins")
}

//ci:extended every sample of the health must agree, which needs idle cores
func TestStallsOfFFmpegAreBlamedOnTheTranscoder(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	harness.StartFFmpeg(t, harness.SmallHostArguments+formatRTMPOutput(cluster, "ingest-1", channel))
	waitForHealth(t, cluster, "control-1", admin.HealthOK, "")
	for range 3 {
		harness.SignalTranscoders(t, cluster.FindNode("ingest-1"), syscall.SIGSTOP)
		time.Sleep(1700 * time.Millisecond)
		harness.SignalTranscoders(t, cluster.FindNode("ingest-1"), syscall.SIGCONT)
		time.Sleep(time.Second)
		health := harness.ReadChannel(t, cluster, "shop").Health
		require.Equal(t, admin.HealthCluster, health.State, health.Reason)
	}
}

//ci:extended every sample of the health must agree, which needs idle cores
func TestStoppedCameraIsBlamedOnTheHost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	harness.StartFFmpeg(t, strings.Replace(harness.SmallHostArguments, "rate=30", "rate=30:duration=4", 1)+" -tune zerolatency -max_interleave_delta 100000"+
		formatRTMPOutput(cluster, "ingest-1", channel))
	waitForHealth(t, cluster, "control-1", admin.HealthHost, "audio, but no picture")
	for range 10 {
		health := harness.ReadChannel(t, cluster, "shop").Health
		require.Equal(t, admin.HealthHost, health.State, health.Reason)
		require.NotContains(t, health.Reason, "transcoder")
		time.Sleep(500 * time.Millisecond)
	}
}

//ci:extended every sample of the health must agree, which needs idle cores
func TestUndecodableFramesAreBlamedOnTheHost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	harness.StartFFmpeg(t, "-re -f lavfi -i testsrc2=size=426x240:rate=30"+harness.VideoOptions+
		` -tune zerolatency -g 30 -bsf:v noise=drop=gt(n\,60)*eq(mod(n\,60)\,30)`+formatRTMPOutput(cluster, "ingest-1", channel))
	waitForHealth(t, cluster, "control-1", admin.HealthHost, "cannot be decoded")
	for range 16 {
		health := harness.ReadChannel(t, cluster, "shop").Health
		require.Equal(t, admin.HealthHost, health.State, health.Reason)
		time.Sleep(500 * time.Millisecond)
	}
}
