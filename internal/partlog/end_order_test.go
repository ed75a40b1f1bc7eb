package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestRestartedOriginsOrderAConnectionWithAnEnd(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, 90 * time.Second, -90 * time.Second} {
		c := startLargeCluster(t, 3, 1)
		w, endTime := c.node(0).channel(buildRequest(0).Channel).writer, c.node(0).WallTime()
		end := &media.Header{Position: media.Position{Sequence: w.FirstSequence}, Kind: media.KindEnd}
		end.Events = []media.Event{{Type: media.EventEnded, Position: end.Position, Time: endTime}}
		w.lastAppended, w.lastCommitted = end, end
		c.runFor(time.Second)
		w.Release()
		c.runFor(time.Second)
		for index := range 3 {
			c.node(index).isDown = true
		}
		c.startStoppedNodes()
		c.node(1).wallOffset, c.node(2).wallOffset = skew, skew
		request := buildRequest(0)
		request.ConnectionAge = c.node(0).WallTime().Sub(endTime) + 10*time.Millisecond
		require.Error(t, c.node(2).acquire(request), "skew=%v", skew)
		c.runFor(time.Second)
		request.ConnectionAge = c.node(0).WallTime().Sub(endTime) + 10*time.Millisecond
		require.ErrorIs(t, c.node(2).acquire(request), ErrEnded, "skew=%v", skew)

		c.node(0).isDown, c.node(1).isDown = true, true
		c.startStoppedNodes()
		c.node(0).isDown, c.node(1).wallOffset = true, skew
		c.runFor(time.Second)
		request.ConnectionAge = c.node(0).WallTime().Sub(endTime) - 500*time.Millisecond
		require.ErrorIs(t, c.node(1).acquire(request), ErrUnavailable, "the clock of the end is not measured yet")
		c.startStoppedNodes()
		c.runFor(time.Second)
		request.ConnectionAge = c.node(0).WallTime().Sub(endTime) - 500*time.Millisecond
		require.NoError(t, c.node(1).acquire(request), "skew=%v", skew)
	}
}

func TestOriginWithoutTheClockOfAnEndRefersAConnectionOfUnknownOrder(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 3, 1)
	c.runFor(HoldDownPeriod)
	w := c.node(0).channel(buildRequest(0).Channel).writer
	end := &media.Header{Position: media.Position{Sequence: w.FirstSequence}, Kind: media.KindEnd}
	end.Events = []media.Event{{Type: media.EventEnded, Position: end.Position, Time: c.node(0).WallTime()}}
	w.lastAppended, w.lastCommitted = end, end
	c.runFor(time.Second)
	w.Release()
	c.runFor(2 * time.Second)
	// Like an origin of a large cluster, it monitors no peer with that clock, and loads the state only for the request.
	late := c.node(2).channel(buildRequest(0).Channel)
	late.state.EndClockName, late.endObservedAt = "unmonitored", c.node(2).readClock()

	request := buildRequest(0)
	request.ConnectionAge = endOrderTimeout
	require.ErrorIs(t, c.node(2).acquire(request), ErrEnded)
	request.ConnectionAge, request.NextEndSequence = 2*time.Second, 1
	require.ErrorIs(t, c.node(2).acquire(request), ErrEnded, "the host's node has read the order")
	request.NextEndSequence = 0
	require.ErrorIs(t, c.node(2).acquire(request), ErrUnavailable)
	require.NoError(t, c.node(0).acquire(request))
}

func TestEndWithoutABroadcastStopsTheSessionsFromBeforeARestore(t *testing.T) {
	restored := State{Membership: Membership{Generation: 1}, Numbering: Numbering{SequenceLimit: 5000, IsRestored: true}}
	ended, isChanged := restored.EndUnknownBroadcast()
	require.True(t, isChanged)
	for _, request := range []AcquireRequest{
		{ChannelID: 1, ContinuesBroadcast: true, BroadcastID: 7}, {ChannelID: 1, ContinuesBroadcast: true}, {ChannelID: 1, NextEndSequence: 1},
	} {
		require.False(t, request.isEndedIn(restored), "%+v", request)
		require.True(t, request.isEndedIn(ended), "%+v", request)
	}
	require.False(t, AcquireRequest{ChannelID: 1, NextEndSequence: ended.EndSequence + 1}.isEndedIn(ended), "a host that connects after the end")
	next := ended.startTimeline(1, 8, time.Time{})
	require.Greater(t, next.FirstSequence, ended.EndSequence)
	require.True(t, AcquireRequest{ChannelID: 1, ContinuesBroadcast: true, BroadcastID: 7}.isEndedIn(next), "the old session joins the next broadcast")
}
