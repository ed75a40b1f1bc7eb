//go:build e2e

package sessions

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// The synthetic host treats timed_out as the host page does.
func TestEndAfterTheIdleTimeoutStopsAReturningHost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleOrigin {
			node.ExtraArguments = []string{"--idle-timeout=5s"}
		}
	}})
	current := harness.RecordChannel(t, cluster, "shop", "240p")
	host := encoder.NewHost(encoder.HostConfig{
		Channel: "shop", StreamKey: current.StreamKey, Addresses: []string{cluster.FindNode("origin-1").IngestAddress}, HasUplinkFaults: true,
	})
	go func() { _ = host.Run(t.Context()) }()
	current.WaitForParts(t, 5)
	host.SetUplinkStalled(true)
	host.ResetConnection()
	harness.WaitUntil(t, "the idle timeout", func() bool { return current.FetchState(t) == "ended" })
	current.EndBroadcast(t)
	host.SetUplinkStalled(false)
	time.Sleep(6 * time.Second)
	require.Equal(t, "ended", current.FetchState(t))
}

func TestSessionFromAnOutageOfTheOriginsDoesNotReopenAShow(t *testing.T) {
	t.Parallel()
	upload := startUnansweredUpload(t)
	upload.sendBytes(t, len(upload.unsent)-1)
	time.Sleep(700 * time.Millisecond) // The session starts.
	ingestNode := upload.Cluster.FindNode("ingest-1")
	require.NoError(t, ingestNode.Signal(syscall.SIGSTOP))
	upload.signalOrigins(t, syscall.SIGCONT)
	upload.EndBroadcast(t)
	require.NoError(t, ingestNode.Signal(syscall.SIGCONT))
	time.Sleep(4 * time.Second)
	require.Equal(t, "ended", upload.FetchState(t))
}

// connectAfterEnd starts a host at an ingest node that was paused just after a show's end, and runs duringPause.
func connectAfterEnd(t *testing.T, duringPause func(*launcher.Cluster)) (refusal string) {
	current := harness.RecordChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil)), "shop", "144p")
	current.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
	arguments, ingestNode := harness.PhoneArguments+" -g 30"+current.FormatOutput("rtmp", "ingest-1"), current.Cluster.FindNode("ingest-1")
	harness.StartFFmpeg(t, arguments)
	current.WaitForParts(t, 5)
	current.EndBroadcast(t)
	require.NoError(t, ingestNode.Signal(syscall.SIGSTOP))
	time.Sleep(time.Second) // The origins observe the end.
	host := harness.StartFFmpeg(t, arguments)
	time.Sleep(time.Second)
	duringPause(current.Cluster)
	require.NoError(t, ingestNode.Signal(syscall.SIGCONT))
	harness.WaitUntil(t, "a broadcast or a refusal", func() bool {
		select {
		case <-host.Exited:
			refusal = "ffmpeg exited: " + host.Output.String()
			return true
		default:
			return current.FetchState(t) == "live"
		}
	})
	return refusal
}

func TestPauseJustAfterAnEndDoesNotRefuseTheNextHost(t *testing.T) {
	t.Parallel()
	refusal := connectAfterEnd(t, func(*launcher.Cluster) {})
	require.Empty(t, refusal)
}

func TestRestartedOriginsAcceptAHostOfAPausedNode(t *testing.T) {
	t.Parallel()
	refusal := connectAfterEnd(t, func(cluster *launcher.Cluster) {
		for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
			origin.Kill()
			require.NoError(t, origin.Start())
		}
	})
	require.Empty(t, refusal)
}
