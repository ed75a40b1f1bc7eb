//go:build e2e

package ingest

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

const backupArguments = "-re -f lavfi -i testsrc2=size=256x144:rate=30" + harness.AudioInput + harness.VideoOptions + " -threads 1 -tune zerolatency -c:a aac"

func waitForBackupState(t *testing.T, channel *harness.RecordedChannel, expected admin.BackupState) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("the backup state %q of %s", expected, channel.ChannelName), func() bool {
		health, _ := channel.FetchHealth(t)
		return health.Backup == expected
	})
}

// waitForSwitch returns the parts from the last one before injectFault until some that follow a discontinuity.
func waitForSwitch(t *testing.T, channel *harness.RecordedChannel, injectFault func()) []harness.RecordedPart {
	t.Helper()
	startIndex := len(channel.ListParts()) - 1
	count := channel.ListParts()[startIndex].Segment.DiscontinuityCount
	injectFault()
	harness.WaitUntil(t, "parts after the switch", func() bool {
		parts := channel.ListParts()
		last := parts[len(parts)-1]
		return !last.IsGap && last.Segment.DiscontinuityCount > count
	})
	channel.WaitForParts(t, 6)
	return channel.ListParts()[startIndex:]
}

// One encoder feeds both streams, so a repeated picture has the same bytes.
func TestBackupStreamReplacesALostIngestNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil, nil))
	channel := harness.RecordChannel(t, cluster, "shop", "144p")
	channel.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
	primaryNode, backupNode := cluster.FindNode("ingest-1"), cluster.FindNode("ingest-2")
	host := harness.StartFFmpeg(t, backupArguments+" -g 30 -map 0:v -map 1:a -flags +global_header -f tee "+fmt.Sprintf(
		"[f=flv:onfail=ignore]rtmp://%s/app/%s|[f=mpegts:pes_payload_size=0]srt://%s?streamid=%[2]s?backup=1",
		primaryNode.IngestAddress, channel.StreamKey, backupNode.IngestAddress))
	waitForBackupState(t, channel, admin.BackupReady)
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "list"), "a backup stream is ready on ingest-2")
	channel.WaitForParts(t, 5)

	isPublished := map[string]bool{}
	for _, part := range waitForSwitch(t, channel, primaryNode.Kill) {
		for _, frame := range part.Frames {
			if frame.Track != media.AudioTrack {
				tail := string(frame.Data[max(len(frame.Data)-64, 0):])
				require.False(t, isPublished[tail], "part %v repeats a picture", part.Position)
				isPublished[tail] = true
			}
		}
	}
	waitForBackupState(t, channel, admin.BackupOnAir)

	require.NoError(t, primaryNode.Start())
	require.NoError(t, primaryNode.WaitUntilHealthy(t.Context()))
	primary := harness.StartFFmpeg(t, backupArguments+" -g 30"+channel.FormatOutput("rtmp", "ingest-1"))
	waitForBackupState(t, channel, admin.BackupOnAirWithStandby)
	channel.EndBroadcast(t)
	harness.WaitUntil(t, "the exit of both encoders", func() bool { return host.HasExited() && primary.HasExited() })
}

//ci:extended a switch has a time target
//ci:cores 3
func TestSwitchToTheBackupStreamIsFast(t *testing.T) {
	signalEncoder := func(signal syscall.Signal) func(*harness.FFmpegHost, *launcher.Node) error {
		return func(host *harness.FFmpegHost, _ *launcher.Node) error { return host.Command.Process.Signal(signal) }
	}
	signalNode := func(signal syscall.Signal) func(*harness.FFmpegHost, *launcher.Node) error {
		return func(_ *harness.FFmpegHost, node *launcher.Node) error { return node.Signal(signal) }
	}
	faults := map[string]func(*harness.FFmpegHost, *launcher.Node) error{
		"encoder stopped": signalEncoder(syscall.SIGINT), "encoder killed": signalEncoder(syscall.SIGKILL), "encoder silent": signalEncoder(syscall.SIGSTOP),
		"node killed": signalNode(syscall.SIGKILL), "node silent": signalNode(syscall.SIGSTOP),
	}
	for _, protocols := range [][2]string{{"rtmp", "srt"}, {"srt", "rtmp"}} {
		for name, injectFault := range faults {
			t.Run(strings.Join(protocols[:], " to ")+", "+name, func(t *testing.T) {
				cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil, nil))
				channel := harness.RecordChannel(t, cluster, "shop", "144p")
				channel.UpdateSettings(t, admin.SettingsPatch{Ladder: &smallLadder})
				primary := harness.StartFFmpeg(t, harness.PhoneArguments+channel.FormatOutput(protocols[0], "ingest-1"))
				harness.StartFFmpeg(t, harness.PhoneArguments+channel.FormatOutput(protocols[1], "ingest-2")+"?backup=1")
				waitForBackupState(t, channel, admin.BackupReady)
				channel.WaitForParts(t, 10+len(name))
				parts := waitForSwitch(t, channel, func() { require.NoError(t, injectFault(primary, cluster.FindNode("ingest-1"))) })
				interval, gapDuration := harness.MeasureInterruption(parts)
				t.Logf("%v between parts", interval)
				assert.LessOrEqual(t, interval, 1500*time.Millisecond)
				assert.Zero(t, gapDuration)
				assert.Equal(t, parts[0].Segment.DiscontinuityCount+1, parts[len(parts)-1].Segment.DiscontinuityCount)
				assert.True(t, slices.IsSortedFunc(parts, func(a, b harness.RecordedPart) int { return a.Segment.Date.Compare(b.Segment.Date) }))
				cluster.FindNode("ingest-1").Kill()
			})
		}
	}
}
