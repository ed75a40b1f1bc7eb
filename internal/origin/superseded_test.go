package origin_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

// publishAndDisconnect returns the identity of a host that has had a part committed.
func (c *channel) publishAndDisconnect() native.Identity {
	c.t.Helper()
	host := c.startHost(0).publishInBackground()
	waitUntil(c.t, func() bool { return !host.Statistics().PartCommitTime.IsZero() || host.Err() != nil })
	require.NoError(c.t, host.Close(c.t.Context()))
	return host.GetIdentity()
}

func (c *channel) endBroadcast(identity native.Identity) error {
	config := native.PublisherConfig{Channel: c.name, StreamKey: c.streamKey, Identity: identity, Dial: memnet.Dial}
	for _, node := range c.cluster.nodes {
		config.Addresses = append(config.Addresses, node.IngestAddress)
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	return native.EndBroadcast(ctx, config)
}

func TestSupersededEncoderIsRefusedAndItsSuccessorIsNot(t *testing.T) {
	for name, injectFault := range map[string]func(*channel){
		"takeover":     func(c *channel) { c.cluster.findNode(c.readState().WriterName()).stop() },
		"new timeline": func(c *channel) { c.stopWriterAndStore() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				channel := startCluster(t).createChannel(t)
				superseded, current := channel.publishAndDisconnect(), channel.publishAndDisconnect()
				waitUntil(t, func() bool { return channel.readState().Source.EncoderID == current.EncoderID })
				channel.waitUntilReplicated()
				injectFault(channel)

				channel.identity = superseded
				channel.startHost(0).publishInBackground().waitForRefusal(native.ReasonBusy)
				channel.identity = current
				channel.publishAndDisconnect()
			})
		})
	}
}

func TestEncoderOfAnEndedBroadcastNeitherJoinsNorEndsTheNext(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		ended := channel.publishAndDisconnect()
		require.NoError(t, channel.endBroadcast(native.Identity{}))
		require.True(t, channel.readState().IsEnded())
		channel.publishAndDisconnect()

		channel.identity = ended
		channel.startHost(0).publishInBackground().waitForRefusal(native.ReasonEnded)
		require.NoError(t, channel.endBroadcast(ended))
		require.True(t, channel.readState().IsOpen())
	})
}

func TestConnectionFromBeforeAnEndStartsNoBroadcast(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, ended := startEndedChannel(t)
		channel.identity.NextEndSequence = 1
		channel.startHost(0).publishInBackground().waitForRefusal(native.ReasonEnded)
		channel.identity.NextEndSequence = ended.EndSequence + 1
		channel.publishAndDisconnect()
	})
}

func TestSuccessorTakesTheStreamKeyFromTheLog(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		channel.publishAndDisconnect()
		channel.waitUntilReplicated()
		// With etcd naming a revoked key, the state is that of a writer that was cut off during a change of key.
		writer := channel.cluster.findNode(channel.readState().WriterName())
		_, err := channel.cluster.states.Update(t.Context(), channel.name, func(entry metadata.Entry[partlog.State]) (partlog.State, error) {
			entry.Value.StreamKeyID, entry.Value.IsClosing = metadata.NewStreamKey("revoked").ID(), true
			return entry.Value, nil
		})
		require.NoError(t, err)
		writer.stop()
		waitUntil(t, func() bool {
			state := channel.readState()
			return state.IsEnded() || state.WriterName() != writer.Name && state.StreamKeyID == metadata.NewStreamKey(channel.streamKey).ID()
		})
		require.True(t, channel.readState().IsOpen())
	})
}

func TestEncoderKeepsItsPriorityThroughAChangeOfFormat(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		first := channel.startHost(0)
		require.NoError(t, first.WaitUntilAccepted(t.Context()))
		frameTime := time.Now()
		first.writeFrames(6)
		require.NoError(t, first.CloseForNextFormat(t.Context()))
		require.NoError(t, channel.startHost(0).WaitUntilAccepted(t.Context()))
		require.GreaterOrEqual(t, time.Since(frameTime), time.Second)
	})
}

func TestNewTimelineLearnsAnEncoderThatEtcdHasMissed(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		superseded := channel.publishAndDisconnect()
		channel.publishAndDisconnect()
		channel.waitUntilReplicated()
		// Later records tell every store that the second encoder's parts are committed.
		recordCount := len(channel.listRecords())
		waitUntil(t, func() bool { return len(channel.listRecords()) >= recordCount+2 })
		stoppedNames := channel.readState().ListStoreNames()[:2]
		channel.cluster.findNode(stoppedNames[0]).stop()
		channel.cluster.findNode(stoppedNames[1]).stop()
		lostTimeline := channel.listRecords()[0].Timeline
		_, err := channel.cluster.states.Update(t.Context(), channel.name, func(entry metadata.Entry[partlog.State]) (partlog.State, error) {
			if state := &entry.Value; state.Timeline == lostTimeline {
				state.StreamKeyID = metadata.NewStreamKey("revoked").ID()
				state.Source.EncoderID, state.Source.FirstSequence = superseded.EncoderID, state.FirstSequence
			}
			return entry.Value, nil
		})
		require.NoError(t, err)
		waitUntil(t, func() bool {
			state := channel.readState()
			return state.IsEnded() || state.StreamKeyID == metadata.NewStreamKey(channel.streamKey).ID()
		})
		channel.identity = superseded
		channel.startHost(0).publishInBackground().waitForRefusal(native.ReasonBusy)
	})
}

func TestHostWithANewKeyFollowsTheEndOfTheRevokedOne(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		channel.publishAndDisconnect()
		channel.streamKey, channel.identity.NextEndSequence = "new", 1
		channel.update(func(value *metadata.Channel) { value.StreamKeys = []metadata.StreamKey{metadata.NewStreamKey("new")} })
		waitUntil(t, func() bool { return channel.readState().IsEnded() })
		channel.publishAndDisconnect()
	})
}

func TestWaitingEncoderFollowsOneThatFailsBeforeItsFirstKeyframe(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		first := channel.startHost(0)
		require.NoError(t, first.WaitUntilAccepted(t.Context()))
		for ticks, startTime := time.Tick(100*time.Millisecond), time.Now(); time.Since(startTime) < packager.LossTimeout; <-ticks {
			require.NoError(t, first.WriteFrames(first.session.BuildFrame(0, 1)))
		}
		second := channel.startHost(0)
		waitUntil(t, func() bool { return second.GetIdentity().ContinuesBroadcast || second.Statistics().ConnectionCount > 0 })
		first.Abort()
		require.NoError(t, second.WaitUntilAccepted(t.Context()))
	})
}

func TestWaitingEncoderStartsAfterTheReleaseOfABroadcastWithoutARecord(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		first := channel.startHost(0)
		metadatatest.RunInBackground(t, func(ctx context.Context) {
			for ticks := time.Tick(100 * time.Millisecond); ctx.Err() == nil && first.WriteFrames(first.session.BuildFrame(0, 1)) == nil; {
				<-ticks
			}
		})
		require.NoError(t, first.WaitUntilAccepted(t.Context()))
		var isReleased atomic.Bool
		var waiting atomic.Pointer[host]
		channel.dial = func(ctx context.Context, address string) (net.Conn, error) {
			if second := waiting.Load(); second == nil || second.GetIdentity().ContinuesBroadcast && !isReleased.Load() {
				return nil, net.ErrClosed
			}
			return memnet.Dial(ctx, address)
		}
		second := channel.startHost(0)
		waiting.Store(second)
		waitUntil(t, func() bool { return second.GetIdentity().ContinuesBroadcast || second.Statistics().ConnectionCount > 0 })
		first.Abort()
		waitUntil(t, func() bool { return !channel.readState().HasWriter() || second.Statistics().ConnectionCount > 0 })
		isReleased.Store(true)
		require.NoError(t, second.WaitUntilAccepted(t.Context()))
	})
}

func TestEndRequestCreatesNoState(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		require.NoError(t, channel.endBroadcast(native.Identity{}))
		require.Zero(t, channel.readState().ChannelID)
	})
}
