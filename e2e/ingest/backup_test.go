//go:build e2e

package ingest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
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

// startSharedEncoder feeds both streams from one encoder, so that a picture has the same bytes in each.
func startSharedEncoder(t *testing.T, channel *harness.RecordedChannel) *harness.FFmpegHost {
	channel.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
	return harness.StartFFmpeg(t, backupArguments+" -g 30 -map 0:v -map 1:a -flags +global_header -f tee "+fmt.Sprintf(
		"[f=flv:onfail=ignore]rtmp://%s/app/%s|[f=mpegts:pes_payload_size=0]srt://%s?streamid=%[2]s?backup=1",
		channel.Cluster.FindNode("ingest-1").IngestAddress, channel.StreamKey, channel.Cluster.FindNode("ingest-2").IngestAddress))
}

func waitForStandby(t *testing.T, channel *harness.RecordedChannel) {
	t.Helper()
	harness.WaitUntil(t, "a standby", func() bool {
		health, _ := channel.FetchHealth(t)
		return health.Backup == admin.BackupReady || health.Backup == admin.BackupOnAirWithStandby
	})
}

//ci:extended the order of two streams is known only while neither is delayed
//ci:cores 3
func TestSwitchToTheBackupStreamRepeatsNoPicture(t *testing.T) {
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil, nil))
	// The channels' keyframes are spread over a second, so some directly precede the failure.
	var channels []*harness.RecordedChannel
	for index := range 10 {
		channels = append(channels, harness.RecordChannel(t, cluster, fmt.Sprint("shop-", index), "144p"))
	}
	for _, channel := range channels {
		startSharedEncoder(t, channel)
		time.Sleep(100 * time.Millisecond)
	}
	for _, channel := range channels {
		waitForBackupState(t, channel, admin.BackupReady)
	}
	waitForSwitch(t, channels[0], cluster.FindNode("ingest-1").Kill)
	channels[0].WaitForParts(t, 10)
	for _, channel := range channels {
		waitForBackupState(t, channel, admin.BackupOnAir)
		isPublished := map[string]bool{}
		for _, part := range channel.ListParts() {
			for _, frame := range part.Frames {
				if frame.Track != media.AudioTrack {
					tail := string(frame.Data[max(len(frame.Data)-64, 0):])
					require.False(t, isPublished[tail], "part %v of %s repeats a picture", part.Position, channel.ChannelName)
					isPublished[tail] = true
				}
			}
		}
		interval, _ := harness.MeasureInterruption(channel.ListParts())
		t.Logf("%s: %v between parts", channel.ChannelName, interval)
		assert.LessOrEqual(t, interval, 1500*time.Millisecond)
	}
}

func TestBackupStreamReplacesALostIngestNode(t *testing.T) {
	t.Parallel()
	var eventTypes sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event admin.Event
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&event))
		eventTypes.Store(event.Type, nil)
	}))
	t.Cleanup(receiver.Close)
	config := harness.ConfigureIngestNodes(nil, nil)
	config.ArchiveURL, config.NodeCounts[topology.RoleArchiver] = "file://"+t.TempDir(), 1
	config.NodeFlags = launcher.NodeFlags{topology.RoleControl: {"--webhook-url=" + receiver.URL}}
	cluster := harness.StartCluster(t, config)
	channel, primaryNode := harness.RecordChannel(t, cluster, "shop", "144p"), cluster.FindNode("ingest-1")
	host := startSharedEncoder(t, channel)
	waitForStandby(t, channel)
	channel.WaitForParts(t, 5)
	harness.RunChannelCommand(t, cluster, "cue", "shop", "deal", "duration=1h")

	primaryNode.Kill()
	waitForBackupState(t, channel, admin.BackupOnAir)
	channel.WaitForParts(t, 5)
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "list"), "the backup stream is on the air")
	harness.RunChannelCommand(t, cluster, "update-cue", "shop", "deal", "price=15")
	harness.WaitUntil(t, "the webhook", func() bool {
		_, isDelivered := eventTypes.Load(admin.EventOnBackup)
		return isDelivered
	})

	require.NoError(t, primaryNode.Start())
	require.NoError(t, primaryNode.WaitUntilHealthy(t.Context()))
	primary := harness.StartFFmpeg(t, backupArguments+" -g 30"+channel.FormatOutput("rtmp", "ingest-1"))
	waitForStandby(t, channel)
	channel.EndBroadcast(t)
	harness.WaitUntil(t, "the exit of both encoders", func() bool { return host.HasExited() && primary.HasExited() })
	var list admin.BroadcastList
	harness.WaitUntil(t, "the end of the recording", func() bool {
		list, _ = cluster.Admin.ListBroadcasts(t.Context(), "shop", nil) // An empty list is asked for again.
		return len(list.Broadcasts) > 0 && list.Broadcasts[0].EndDate != nil
	})
	require.Len(t, list.Broadcasts, 1)
	assert.Len(t, list.Broadcasts[0].Cues, 2)
	assert.Zero(t, list.Broadcasts[0].MissingSegmentCount)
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
