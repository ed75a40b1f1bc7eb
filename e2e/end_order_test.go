//go:build e2e

package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// The synthetic host treats timed_out as the host page does.
func TestEndAfterTheIdleTimeoutStopsAReturningHost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleOrigin {
			node.ExtraArguments = []string{"--idle-timeout=5s"}
		}
	}})
	current := recordChannel(t, cluster, "shop", "240p")
	host := encoder.NewHost(encoder.HostConfig{
		Channel: "shop", StreamKey: current.StreamKey, Addresses: []string{cluster.FindNode("origin-1").IngestAddress}, HasUplinkFaults: true,
	})
	go func() { _ = host.Run(t.Context()) }()
	current.waitForParts(t, 5)
	host.SetUplinkStalled(true)
	host.ResetConnection()
	waitUntil(t, "the idle timeout", func() bool { return current.fetchState(t) == "ended" })
	current.endBroadcast(t)
	host.SetUplinkStalled(false)
	time.Sleep(6 * time.Second)
	require.Equal(t, "ended", current.fetchState(t))
}

func TestSessionFromAnOutageOfTheOriginsDoesNotReopenAShow(t *testing.T) {
	t.Parallel()
	upload := startUnansweredUpload(t)
	upload.sendBytes(t, len(upload.unsent)-1)
	time.Sleep(700 * time.Millisecond) // The session starts.
	ingestNode := upload.cluster.FindNode("ingest-1")
	require.NoError(t, ingestNode.Signal(syscall.SIGSTOP))
	upload.signalOrigins(t, syscall.SIGCONT)
	upload.endBroadcast(t)
	require.NoError(t, ingestNode.Signal(syscall.SIGCONT))
	time.Sleep(4 * time.Second)
	require.Equal(t, "ended", upload.fetchState(t))
}

// connectAfterEnd starts a host at an ingest node that was paused just after a show's end, and runs duringPause.
func connectAfterEnd(t *testing.T, duringPause func(*launcher.Cluster)) (refusal string) {
	current := recordChannel(t, startCluster(t, configureIngestNodes(nil)), "shop", "144p")
	current.updateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
	arguments, ingestNode := phoneArguments+" -g 30"+current.formatOutput("rtmp", "ingest-1"), current.cluster.FindNode("ingest-1")
	startFFmpeg(t, arguments)
	current.waitForParts(t, 5)
	current.endBroadcast(t)
	require.NoError(t, ingestNode.Signal(syscall.SIGSTOP))
	time.Sleep(time.Second) // The origins observe the end.
	host := startFFmpeg(t, arguments)
	time.Sleep(time.Second)
	duringPause(current.cluster)
	require.NoError(t, ingestNode.Signal(syscall.SIGCONT))
	waitUntil(t, "a broadcast or a refusal", func() bool {
		select {
		case <-host.exited:
			refusal = "ffmpeg exited: " + host.output.String()
			return true
		default:
			return current.fetchState(t) == "live"
		}
	})
	return refusal
}

func TestPauseJustAfterAnEndDoesNotRefuseTheNextHost(t *testing.T) {
	t.Parallel()
	refusal := connectAfterEnd(t, func(*launcher.Cluster) {})
	require.Empty(t, refusal)
}
