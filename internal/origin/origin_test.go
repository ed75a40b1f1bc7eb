package origin_test

import (
	"cmp"
	"context"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/memnet"
)

// requireUnbroken checks that the log holds exactly the first frameCount frames, with no loss marked.
func requireUnbroken(t *testing.T, channel *channel, frameCount int) {
	t.Helper()
	waitUntil(t, func() bool { return len(channel.listFrames()) >= frameCount })
	frames := channel.listFrames()
	require.Len(t, frames, frameCount)
	for index, frame := range frames {
		require.Equal(t, index, frame.Index)
	}
	records := channel.listRecords()
	require.Zero(t, records[len(records)-1].DiscontinuityCount)
	require.Equal(t, records[0].Timeline, records[len(records)-1].Timeline)
}

func TestWriterChangeLosesNoFrame(t *testing.T) {
	for name, removeWriter := range map[string]func(*testing.T, *node){
		"stop": func(_ *testing.T, writer *node) { writer.stop() },
		"drain": func(t *testing.T, writer *node) {
			writer.service.Drain()
			require.NoError(t, writer.logs.Drain(t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				cluster := startCluster(t)
				channel := cluster.createChannel(t)
				host := channel.startHost(0)
				host.writeFrames(15)
				require.NoError(t, host.WriteCue(media.Cue{ID: "deal"}, 16*3000))
				waitUntil(t, func() bool { return len(channel.listRecords()) == 2 })
				removeWriter(t, cluster.nodes[0])
				host.writeFrames(25)
				require.NoError(t, host.End(t.Context()))
				channel.waitForKind(media.KindEnd)
				requireUnbroken(t, channel, 40)
				require.Len(t, channel.listRecords()[2].Cues, 1)
			})
		})
	}
}

func TestWriterWithoutStoresDisconnectsItsEncoderAndMarksNoLoss(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		cluster := startCluster(t)
		channel := cluster.createChannel(t)
		host := channel.startHost(0)
		host.writeFrames(15)
		waitUntil(t, func() bool { return len(channel.listRecords()) == 2 })

		// No record awaits its commit, so only the writer's stall signal postpones the loss timeout.
		for _, store := range cluster.nodes[1:] {
			store.stop()
		}
		waitUntil(t, func() bool { return host.Statistics().Address == "" })
		getCommitDelaySeconds := func() float64 {
			var report status.Report
			cluster.nodes[0].service.FillReport(&report)
			require.NotNil(t, report.Channels[channel.name].Writer)
			return report.Channels[channel.name].Writer.CommitDelaySeconds
		}
		expectedSeconds := getCommitDelaySeconds()
		time.Sleep(2 * packager.LossTimeout)
		require.InDelta(t, expectedSeconds, getCommitDelaySeconds(), 0, "a gap awaits its commit")
		require.Len(t, channel.listRecords(), 2)
	})
}

func TestBroadcasts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T, *channel){
		"wrong key and unknown channel are refused":   testAuthentication,
		"second encoder is refused":                   testSecondEncoder,
		"new session is forwarded to the writer":      testNewSession,
		"replaced session does not return":            testReplacedSession,
		"silence is marked and then ends":             testIdleTimeout,
		"revoked key ends the broadcast":              testKeyRevocation,
		"deleted channel ends and can be recreated":   testDeletion,
		"operator commits cues and ends":              testCommands,
		"media faster than real time is refused":      testUnpacedEncoder,
		"replays do not count as speed":               testRepeatedReplay,
		"report describes the encoder and its frames": testReport,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				test(t, startClusterWithIdleTimeout(t, idleTimeout).createChannel(t))
			})
		})
	}
}

func testAuthentication(t *testing.T, channel *channel) {
	channel.streamKey += "x"
	channel.startHost(0).waitForRefusal(native.ReasonUnauthorized)
	channel.name = "missing"
	require.Contains(t, channel.startHost(0).waitForRefusal(native.ReasonUnknownChannel), `"missing"`)
}

func testSecondEncoder(t *testing.T, channel *channel) {
	first := channel.startHost(0).publishInBackground()
	channel.waitForKind(media.KindPart)
	channel.startHost(1).publishInBackground().waitForRefusal(native.ReasonBusy)
	require.NoError(t, first.Err())
	for _, frame := range channel.listFrames() {
		require.Equal(t, first.session.ID, frame.SessionID)
	}
}

func testNewSession(t *testing.T, channel *channel) {
	first := channel.startHost(0)
	first.writeFrames(12)
	before := channel.waitForKind(media.KindPart)
	second := channel.startHost(1).publishInBackground()
	after := channel.waitForRecord(func(record *media.Record) bool { return record.DiscontinuityCount == 1 })
	require.Equal(t, before.Timeline, after.Timeline)
	require.Zero(t, after.Part)
	require.Equal(t, second.session.ID, channel.listFrames()[12].SessionID)
	first.waitForRefusal(native.ReasonBusy)
}

func testReplacedSession(t *testing.T, channel *channel) {
	first := channel.startHost(0)
	first.writeFrames(12)
	channel.waitForKind(media.KindPart)
	second := channel.startHost(1).publishInBackground()
	channel.waitForRecord(func(record *media.Record) bool { return record.DiscontinuityCount == 1 })
	require.NoError(t, second.Close(t.Context()))
	first.publishInBackground().waitForRefusal(native.ReasonBusy)
	for _, frame := range channel.listFrames()[12:] {
		require.Equal(t, second.session.ID, frame.SessionID)
	}
}

func testIdleTimeout(t *testing.T, channel *channel) {
	host := channel.startHost(0)
	host.writeFrames(8)
	require.NoError(t, host.Close(t.Context()))
	requireUnbroken(t, channel, 8)
	end := channel.waitForKind(media.KindEnd)
	require.Len(t, channel.listRecords(), 2+int(idleTimeout/time.Second)+1)

	channel.identity.ContinuesBroadcast = true
	channel.startHost(1).waitForRefusal(native.ReasonEnded)
	channel.identity.BroadcastID = end.Timeline
	channel.startHost(1).waitForRefusal(native.ReasonTimedOut)
	channel.identity = native.Identity{}
	channel.startHost(1).publishInBackground()
	channel.waitForRecord(func(record *media.Record) bool { return record.Timeline != end.Timeline })
}

func testKeyRevocation(t *testing.T, channel *channel) {
	host := channel.startHost(0).publishInBackground()
	channel.waitForKind(media.KindPart)
	replacement := metadata.NewStreamKey("replacement")
	channel.update(func(value *metadata.Channel) { value.StreamKeys = append(value.StreamKeys, replacement) })
	recordCount := len(channel.listRecords())
	waitUntil(t, func() bool { return len(channel.listRecords()) > recordCount+2 })
	require.NoError(t, host.Err(), "an added key must not stop the broadcast")

	channel.update(func(value *metadata.Channel) { value.StreamKeys = value.StreamKeys[1:] })
	require.Contains(t, host.waitForRefusal(native.ReasonUnauthorized), "revoked")
	requireEndWithoutGap(t, channel)
}

// requireEndWithoutGap follows the refusal of a host. On a slow machine, the host's frames can have been overdue before that.
func requireEndWithoutGap(t *testing.T, channel *channel) {
	t.Helper()
	refusalTime := time.Now()
	channel.waitForKind(media.KindEnd)
	for _, record := range channel.listRecords() {
		if record.Kind == media.KindGap {
			dueTime := record.CaptureDate.Add(media.TicksToDuration(record.Duration) + record.SourceDelay)
			require.Less(t, dueTime, refusalTime, "a gap follows the refusal")
		}
	}
}

func testDeletion(t *testing.T, channel *channel) {
	host := channel.startHost(0).publishInBackground()
	before := channel.waitForKind(media.KindPart)
	entry, err := channel.cluster.channels.Get(t.Context(), channel.name)
	require.NoError(t, err)
	_, err = channel.cluster.channels.CompareAndDelete(t.Context(), channel.name, entry.Revision)
	require.NoError(t, err)
	host.waitForRefusal(native.ReasonUnknownChannel)
	requireEndWithoutGap(t, channel)

	channel.recreate()
	channel.startHost(1).publishInBackground()
	after := channel.waitForRecord(func(record *media.Record) bool { return record.Timeline != before.Timeline })
	require.Greater(t, after.Sequence, channel.waitForKind(media.KindEnd).Sequence)
}

func testCommands(t *testing.T, channel *channel) {
	client, writer := origin.Client{Dialer: memnet.NewDialer(channel.cluster.etcd.TLSConfig)}, channel.cluster.nodes[0].Node
	host := channel.startHost(0).publishInBackground()
	channel.waitForKind(media.KindPart)
	cue := media.Cue{ID: "deal", Attributes: []media.CueAttribute{{Name: "PRICE", Value: "9.99"}}}
	command := &packager.CueCommand{Cue: cue}
	started, err := runCueCommand(t, client, writer, channel.name, command)
	require.NoError(t, err)
	for _, repeated := range []*packager.CueCommand{command, nil} {
		cues, err := runCueCommand(t, client, writer, channel.name, repeated)
		require.NoError(t, err)
		require.Equal(t, started, cues)
	}
	_, err = runCueCommand(t, client, writer, channel.name, &packager.CueCommand{Cue: media.Cue{ID: "deal"}})
	require.ErrorIs(t, err, packager.ErrCueConflict)
	_, err = runCueCommand(t, client, channel.cluster.nodes[1].Node, channel.name, command)
	require.True(t, err != nil && !origin.IsRefusal(err), "node 1 is not the writer, and returned %v", err)

	require.NoError(t, client.EndBroadcast(t.Context(), writer, channel.name, channel.readState().BroadcastID()))
	host.waitForRefusal(native.ReasonEnded)
	requireEndWithoutGap(t, channel)
	cues := channel.waitForKind(media.KindEnd).Cues
	require.Len(t, cues, 1)
	require.Equal(t, cue.Attributes, cues[0].Attributes)
	require.WithinDuration(t, time.Now(), cues[0].StartDate, time.Minute)
	_, err = runCueCommand(t, client, writer, channel.name, &packager.CueCommand{Cue: media.Cue{ID: "late"}})
	require.ErrorIs(t, err, origin.ErrNotLive)
}

func testUnpacedEncoder(t *testing.T, channel *channel) {
	host := channel.startHost(0)
	var err error
	for host.nextIndex < 90*30 && err == nil {
		err = host.writeFrame()
	}
	require.Contains(t, host.waitForRefusal(native.ReasonInvalidInput), "faster than real time")
}

// testRepeatedReplay resets the connection of a host whose frames stay unacknowledged, because none is a keyframe.
func testRepeatedReplay(t *testing.T, channel *channel) {
	var newestSocket atomic.Pointer[memnet.Conn]
	channel.dial = func(ctx context.Context, _ string) (net.Conn, error) {
		socket, err := memnet.Dial(ctx, channel.cluster.nodes[0].IngestAddress)
		if err == nil {
			newestSocket.Store(socket.(*memnet.Conn))
		}
		return socket, err
	}
	host := channel.startHost(0)
	for index := range 100 {
		frame := host.session.BuildFrame(0, 1)
		frame.DecodeTime, frame.Duration = int64(index-100)*18000, 18000
		require.NoError(t, host.WriteFrames(frame))
	}
	for connectionCount := 1; connectionCount <= 3; connectionCount++ {
		waitUntil(t, func() bool { return host.Statistics().ConnectionCount >= connectionCount })
		_ = newestSocket.Load().CloseWrite() // On a busy machine, a timeout may have closed it already.
	}
	waitUntil(t, func() bool { return host.Statistics().ConnectionCount > 3 })
	host.writeFrames(6)
	require.NoError(t, host.Close(t.Context()))
	requireUnbroken(t, channel, 6)
}

func testReport(t *testing.T, channel *channel) {
	// On a slow machine, the writer can change.
	getWriterReport := func() *status.Writer {
		var report status.Report
		if name := channel.readState().WriterName(); name != "" {
			channel.cluster.findNode(name).service.FillReport(&report)
		}
		return cmp.Or(report.Channels[channel.name].Writer, &status.Writer{})
	}
	host := channel.startHost(0).publishInBackground()
	channel.waitForRecord(func(record *media.Record) bool { return record.Index == 5 })
	var report *status.Writer
	waitUntil(t, func() bool {
		report = getWriterReport()
		return report.HasEncoder && report.CommitDelaySeconds > 0 && math.Abs(float64(report.IngestBitrate)/300_000-1) < 0.2
	})

	earlierGapCount := report.GapCount + 1 // One more may await its commit.
	host.Abort()
	require.ErrorIs(t, host.Err(), native.ErrClosed)
	waitUntil(t, func() bool {
		report = getWriterReport()
		return report.GapCount > earlierGapCount
	})
	require.False(t, report.HasEncoder)
	require.Greater(t, report.LongestFrameIntervalSeconds, 1.0)
}
