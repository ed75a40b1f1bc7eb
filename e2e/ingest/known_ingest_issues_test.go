//go:build e2e

package ingest

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

// publishRecording encodes a recording with the given options, and sends it in real time to a new cluster.
func publishRecording(t *testing.T, options, protocol string, isPassThrough bool) (*harness.RecordedChannel, *harness.FFmpegHost) {
	path := filepath.Join(t.TempDir(), "source.mkv")
	harness.PipeThroughFFmpeg(t, "-v error -f lavfi -i testsrc2=size=128x72:rate=30"+options+" -fps_mode passthrough "+path, nil)
	current := harness.RecordChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil)), "shop", "72p")
	current.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: &isPassThrough})
	return current, harness.StartFFmpeg(t, "-re -i "+path+" -map 0 -c copy -max_interleave_delta 100000"+current.FormatOutput(protocol, "ingest-1"))
}

//ci:extended each probe must connect within its round
func TestPauseOfTheWholeClusterDisconnectsNoHost(t *testing.T) {
	t.Parallel()
	current, host := publishRecording(t, ":duration=60 -c:v libx264 -bf 0 -g 30", "rtmp", true)
	current.WaitForParts(t, 1)
	signalNodes := func(signal syscall.Signal) {
		for _, node := range slices.Concat(current.Cluster.ListNodes(topology.RoleControl), current.Cluster.ListNodes(topology.RoleOrigin)) {
			require.NoError(t, node.Signal(signal))
		}
	}
	signalNodes(syscall.SIGSTOP)
	time.Sleep(8 * time.Second)
	signalNodes(syscall.SIGCONT)
	require.False(t, current.WaitForParts(t, 40)[39].IsGap)
	require.False(t, host.HasExited())
}
