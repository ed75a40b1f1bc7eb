//go:build e2e

package sessions

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
)

func TestConnectionsThatWaitAtAPausedIngestNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil, nil))
	ended, reopened := harness.RecordChannel(t, cluster, "ended", "144p"), harness.RecordChannel(t, cluster, "reopened", "144p")
	startUpload := func(channel *harness.RecordedChannel, nodeName string) <-chan error {
		command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-re -f lavfi -i testsrc2=size=256x144:rate=30 -c:v libx264 -preset ultrafast "+
			"-tune zerolatency -g 30 -b:v 50k -f mp4 -movflags empty_moov+default_base_moof -frag_duration 100000 -method PUT "+
			"http://"+cluster.FindNode(nodeName).IngestAddress+"/app/"+channel.StreamKey)...)
		result := make(chan error, 1)
		go func() { result <- command.Run() }()
		return result
	}
	for _, channel := range []*harness.RecordedChannel{ended, reopened} {
		channel.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
		startUpload(channel, "ingest-2")
	}
	reopened.WaitForParts(t, 1)
	require.NoError(t, cluster.Admin.EndBroadcast(t.Context(), reopened.ChannelName))
	ended.WaitForParts(t, 25) // The ingest node learns etcd's revision once a second.

	paused := cluster.FindNode("ingest-1")
	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	earlyResult := startUpload(ended, "ingest-1")
	startUpload(reopened, "ingest-1")
	ended.WaitForParts(t, 25)
	require.NoError(t, cluster.Admin.EndBroadcast(t.Context(), ended.ChannelName))
	require.NoError(t, paused.Signal(syscall.SIGCONT))

	// A backlog that was dated as live would be followed by earlier dates.
	parts := reopened.WaitForParts(t, 15)
	first, last := parts[0].Segment, parts[len(parts)-1].Segment
	require.WithinDuration(t, first.Date.Add(time.Duration(last.Sequence-first.Sequence)*time.Second), last.Date, 500*time.Millisecond)
	require.Equal(t, "ended", ended.FetchState(t))
	require.Error(t, <-earlyResult)
}
