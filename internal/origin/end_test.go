package origin_test

import (
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

// mutedConn receives nothing once isMuted is set, and fails when closed is.
type mutedConn struct {
	net.Conn
	isMuted *atomic.Bool
	closed  <-chan struct{}
}

func (c mutedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.isMuted.Load() {
		<-c.closed
		return 0, io.EOF
	}
	return size, err
}

func TestRepeatedEndKeepsTheEndedTimeline(t *testing.T) {
	for name, isWriterStopped := range map[string]bool{"confirmation is lost": false, "writer stops": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				cluster := startCluster(t)
				channel := cluster.createChannel(t)
				var isMuted atomic.Bool
				closed := make(chan struct{})
				channel.dial = func(ctx context.Context, address string) (net.Conn, error) {
					socket, err := memnet.Dial(ctx, address)
					if err != nil || isMuted.Load() {
						return socket, err
					}
					return mutedConn{socket, &isMuted, closed}, nil
				}
				host := channel.startHost(0)
				host.writeFrames(12)
				channel.waitForKind(media.KindPart)

				isMuted.Store(true)
				result := make(chan error, 1)
				go func() { result <- host.End(t.Context()) }()
				end := channel.waitForKind(media.KindEnd)
				if isWriterStopped {
					cluster.nodes[0].stop()
				}
				close(closed)
				require.NoError(t, <-result)

				require.Equal(t, end.Timeline, channel.readState().Timeline)
			})
		})
	}
}

// startEndedChannel returns a channel, in a cluster of its own, whose broadcast etcd knows to have ended.
func startEndedChannel(t *testing.T) (*channel, partlog.State) {
	channel := startCluster(t).createChannel(t)
	host := channel.startHost(0)
	waitUntil(t, func() bool { return len(channel.readState().Members) == 3 })
	host.writeFrames(12)
	require.NoError(t, host.End(t.Context()))
	waitUntil(t, func() bool { return channel.readState().IsEnded() })
	return channel, channel.readState()
}

// stopWriterAndStore loses the timeline, and returns the state once another origin writes the channel.
func (c *channel) stopWriterAndStore() partlog.State {
	stoppedNames := c.readState().ListStoreNames()[:2]
	var stops sync.WaitGroup
	for _, name := range stoppedNames {
		stops.Go(c.cluster.findNode(name).stop)
	}
	stops.Wait()
	waitUntil(c.t, func() bool { return !slices.Contains(stoppedNames, c.readState().WriterName()) })
	return c.readState()
}

func (c *cluster) findNode(name string) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.Name == name })]
}

func TestEndOutlastsItsStoresAndAReturningSession(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, ended := startEndedChannel(t)
		waitUntil(t, func() bool { return len(channel.readState().Members) == 3 })
		channel.stopWriterAndStore()
		channel.identity.ContinuesBroadcast = true
		channel.startHost(0).publishInBackground().waitForRefusal(native.ReasonEnded)
		state := channel.readState()
		require.Equal(t, []any{ended.Timeline, true}, []any{state.Timeline, state.IsEnded()})
	})
}

func TestOriginWithAStaleCacheStartsNoBroadcast(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, ended := startEndedChannel(t)
		stale := channel.cluster.findNode(ended.WriterName())
		stale.freezeChannels()
		channel.update(func(value *metadata.Channel) { value.StreamKeys = nil })
		var attemptCount atomic.Int32
		channel.dial = func(ctx context.Context, _ string) (net.Conn, error) {
			attemptCount.Add(1)
			return memnet.Dial(ctx, stale.IngestAddress)
		}
		host := channel.startHost(0).publishInBackground()
		waitUntil(t, func() bool { return attemptCount.Load() > 5 || host.Statistics().ConnectionCount > 0 })
		require.Equal(t, ended.Timeline, channel.readState().Timeline)
	})
}

func TestRevocationEndsTheBroadcastOfAnEncoderThatTheWriterHasNotSeen(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0).publishInBackground()
		waitUntil(t, func() bool { return channel.readState().IsLive() && len(channel.readState().Members) == 3 })
		firstIndex := channel.readState().FirstIndex
		channel.waitForRecord(func(record *media.Record) bool { return record.Index > firstIndex+2 })
		host.Abort()
		channel.cluster.findNode(channel.readState().WriterName()).freezeChannels()
		channel.update(func(value *metadata.Channel) { value.StreamKeys = []metadata.StreamKey{metadata.NewStreamKey("other")} })
		require.Equal(t, channel.stopWriterAndStore().Timeline, channel.waitForKind(media.KindEnd).Timeline)
	})
}

func TestBroadcastWithoutARecordIsReleasedWithItsEncoder(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0)
		require.NoError(t, host.WaitUntilAccepted(t.Context()))
		host.Abort()
		waitUntil(t, func() bool { return !channel.readState().HasWriter() })
	})
}

// runBarrier returns the result of a read barrier at the writer, or at any origin if there is none.
func (c *channel) runBarrier() partlog.Confirmation {
	result := make(chan partlog.Confirmation, 1)
	writer := c.cluster.findNode(cmp.Or(c.readState().WriterName(), c.cluster.nodes[0].Name))
	writer.logs.Confirm([]string{c.name}, func(_ string, confirmation partlog.Confirmation) { result <- confirmation })
	return <-result
}

// buildEndConfirmation returns the result of a barrier for the channel's only broadcast with records.
func (c *channel) buildEndConfirmation(ended partlog.State) partlog.Confirmation {
	if require.Positive(c.t, ended.ChannelFirstSequence); ended.IsFirstBroadcast && ended.BroadcastID() == ended.Timeline {
		require.Equal(c.t, ended.FirstSequence, ended.ChannelFirstSequence)
	} else { // On a busy machine, an earlier timeline can end without a record.
		require.Greater(c.t, ended.FirstSequence, ended.ChannelFirstSequence)
	}
	return partlog.Confirmation{
		Status: partlog.BarrierConfirmed, Position: c.waitForKind(media.KindEnd).Position,
		ChannelID: ended.ChannelID, ChannelFirstSequence: ended.ChannelFirstSequence,
	}
}

func TestBroadcastWithoutARecordKeepsThePreviousWindow(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, ended := startEndedChannel(t)
		expected := channel.buildEndConfirmation(ended)
		for _, stopHost := range []func(*host){(*host).Abort, func(h *host) { require.NoError(t, h.End(t.Context())) }} {
			host := channel.startHost(0)
			require.NoError(t, host.WaitUntilAccepted(t.Context()))
			require.NotEqual(t, ended.Timeline, channel.readState().Timeline)
			waitUntil(t, func() bool { return channel.runBarrier() == expected })

			stopHost(host)
			waitUntil(t, func() bool { return !channel.readState().IsOpen() })
			state := channel.readState()
			require.Equal(t, []any{ended.BroadcastID(), ended.Ladder, true}, []any{state.BroadcastID(), state.Ladder, state.IsEnded()})
			waitUntil(t, func() bool { return channel.runBarrier() == expected })
		}
	})
}

func TestPreviousWindowOutlastsTwoStoresOfABroadcastWithoutARecord(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, ended := startEndedChannel(t)
		expected := channel.buildEndConfirmation(ended)
		host := channel.startHost(0)
		require.NoError(t, host.WaitUntilAccepted(t.Context()))
		waitUntil(t, func() bool { return len(channel.readState().Members) == 3 })
		channel.stopWriterAndStore()
		waitUntil(t, func() bool { return channel.runBarrier() == expected })

		host.Abort()
		waitUntil(t, func() bool { return channel.readState().Timeline == ended.Timeline && channel.runBarrier() == expected })
	})
}

// etcd has the ladder from just before the first commit, so the lost timeline may have been listed.
func TestLossOfABroadcastBeforeItsFirstCommitIsMarkedAfterThePreviousWindow(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, ended := startEndedChannel(t)
		host := channel.startHost(0)
		require.NoError(t, host.WaitUntilAccepted(t.Context()))
		waitUntil(t, func() bool { return len(channel.readState().Members) == 3 })
		_, err := channel.cluster.states.Update(t.Context(), channel.name, func(entry metadata.Entry[partlog.State]) (partlog.State, error) {
			entry.Value.Phase, entry.Value.Ladder = partlog.PhaseLive, ended.Ladder
			return entry.Value, nil
		})
		require.NoError(t, err)
		state := channel.stopWriterAndStore()
		host.Abort()
		require.Equal(t, state.Timeline, channel.waitForKind(media.KindGap).Timeline)
		waitUntil(t, func() bool { return channel.runBarrier().Status == partlog.BarrierConfirmed })
	})
}

// An edge lists the last segment only after its next barrier, and the window counts from that listing.
func TestEndedWindowOutlastsALateListing(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const listingDelay = 500 * time.Millisecond
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0)
		host.writeFrames(12)
		channel.waitForKind(media.KindPart)
		endTime := time.Now()
		require.NoError(t, host.End(t.Context()))
		require.Eventually(t, func() bool { return channel.readState().Phase == partlog.PhaseUnlisted }, media.Retention+waitTimeout, 10*pollInterval)
		require.Greater(t, time.Since(endTime), media.Retention+listingDelay)
		waitUntil(t, func() bool { return channel.runBarrier().IsUnlisted })
		require.Eventually(t, func() bool { return !channel.readState().HasWriter() }, media.Retention+waitTimeout, 10*pollInterval)
		require.Greater(t, time.Since(endTime), 2*(media.Retention+listingDelay))
	})
}

func TestNewTimelineRefusesTheIDOfACueThatHasLeftThePlaylists(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0)
		for _, id := range []string{"sold-out", "next"} {
			cue := media.Cue{ID: id, Attributes: []media.CueAttribute{{Name: media.CueDurationName, Value: "1"}}}
			// Only one record has the cue, however the burst of frames is dated.
			require.NoError(t, host.WriteCue(cue, int64(host.nextIndex)*3000-media.DurationToTicks(2*media.Retention)))
			host.writeFrames(12)
			waitUntil(t, func() bool { return slices.Contains(channel.readState().RecentCueIDs, id) })
			host.writeFrames(36)
		}
		host.publishInBackground()
		waitUntil(t, func() bool {
			state := channel.readState()
			return len(state.Members) == 3 && !slices.ContainsFunc(state.Cues, func(cue media.Cue) bool { return cue.ID == "sold-out" })
		})
		state := channel.stopWriterAndStore()
		channel.waitForRecord(func(record *media.Record) bool { return record.Timeline == state.Timeline })
		client, writer := origin.Client{Dialer: memnet.NewDialer(channel.cluster.etcd.TLSConfig)}, channel.cluster.findNode(state.WriterName())
		_, err := runCueCommand(t, client, writer.Node, channel.name, &packager.CueCommand{Cue: media.Cue{ID: "sold-out"}})
		require.ErrorContains(t, err, "has already ended")
	})
}

func TestHostEndsAShowWhoseNewTimelineIsEmpty(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		first := channel.startHost(0).publishInBackground()
		waitUntil(t, func() bool { return channel.readState().IsLive() && len(channel.readState().Members) == 3 })
		firstIndex := channel.readState().FirstIndex
		channel.waitForRecord(func(record *media.Record) bool { return record.Index > firstIndex+2 })
		first.Abort()
		host := channel.startHost(0)
		require.NoError(t, host.WaitUntilAccepted(t.Context()))
		connectionCount := host.Statistics().ConnectionCount
		channel.stopWriterAndStore()
		waitUntil(t, func() bool { return host.Statistics().ConnectionCount > connectionCount })
		require.NoError(t, host.End(t.Context()))
		waitUntil(t, func() bool { return !channel.readState().IsOpen() })
		require.True(t, channel.readState().IsEnded(), "released without an end, and without the lost timeline's window")
	})
}
