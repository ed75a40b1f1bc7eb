package partlog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"vaselka/internal/media"

	"github.com/stretchr/testify/require"
)

func TestPlacementConvergesAtAnyRatioOfReplicasToCapacity(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ originCount, channelsPerOrigin, capacity int }{
		{6, 50, 120}, {6, 20, 24}, {6, 20, 40}, {6, 20, 60}, {4, 38, 120}, {12, 4, 10}, {3, 1, 1},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := startClusterWithCapacity(t, test.originCount, test.channelsPerOrigin, test.capacity)
			c.runFor(time.Minute)
			c.writeCount = 0
			c.runFor(10 * time.Second)
			require.Zero(t, c.writeCount, "writes to etcd in the steady state")
			for _, n := range c.nodes {
				for _, active := range n.activeChannels {
					for _, member := range active.state.Members[1:] {
						store := n.peersByName[member.Name]
						canReplace := func(p *peer) bool {
							return p.Zone == store.Zone && p.countFreeSlots() > 0 && active.state.findMember(p.Name) < 0
						}
						require.False(t, store.load.StoreCount > test.capacity && slices.ContainsFunc(n.peers, canReplace), "%s stays over its capacity", store.Name)
					}
				}
			}
		})
	}
}

func TestOriginOverItsCapacityKeepsACopyThatNoOtherCanTake(t *testing.T) {
	t.Parallel()
	c, name := startClusterWithCapacity(t, 3, 1, 4), buildRequest(0).Channel
	require.Len(t, c.states[name].Members, storeCount)
	for index := 3; index < 9; index++ {
		require.NoError(t, c.node(index%3).acquire(buildRequest(index)))
	}
	c.runFor(time.Minute)
	require.Greater(t, c.node(1).load.StoreCount, c.capacity)
	require.Len(t, c.states[name].Members, storeCount)
}

func TestBroadcastsPastCapacityAreRefusedAndTakeoversAreNot(t *testing.T) {
	t.Parallel()
	c := startClusterWithCapacity(t, 3, 1, 4)
	for index := range c.origins {
		c.node(index).config.HasAdmissionControl = true
	}
	require.NoError(t, c.node(0).acquire(buildRequest(3)))
	require.ErrorIs(t, c.node(0).acquire(buildRequest(4)), ErrUnavailable)
	require.NoError(t, c.node(1).acquire(buildRequest(4)))
	require.NoError(t, c.node(2).acquire(buildRequest(5)))
	c.runFor(time.Second)
	require.ErrorIs(t, c.node(0).acquire(buildRequest(6)), ErrAtCapacity)

	c.node(1).isDown = true
	c.runFor(suspicionTimeout)
	require.NoError(t, c.node(0).acquire(buildRequest(4)))
}

func TestNodesForgetEndedBroadcasts(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 9, 2)
	for _, n := range c.nodes {
		for _, active := range n.activeChannels {
			active.writer.Release()
		}
	}
	c.runFor(HoldDownPeriod + StateRetention + time.Second)
	for _, n := range c.nodes {
		require.Empty(t, n.channels)
		require.Empty(t, n.channelsByName)
		require.Empty(t, n.isWatching)
	}
	require.NoError(t, c.node(0).acquire(buildRequest(1)))
}

func TestWriterWithoutEtcdHandsOverUnlessAllAreWithout(t *testing.T) {
	t.Parallel()
	c, name := startLargeCluster(t, 4, 1), buildRequest(0).Channel
	c.isEtcdDown, c.writeCount = true, 0
	c.runFor(5 * time.Second)
	c.isEtcdDown = false
	c.runFor(HoldDownPeriod + time.Second)
	require.Zero(t, c.writeCount)

	c.node(0).isUnconfirmed = true
	c.runFor(4 * time.Second)
	require.NotEqual(t, "origin-0", c.states[name].WriterName())
}

func TestWriterThatChildrenCannotReachHandsOver(t *testing.T) {
	t.Parallel()
	c, name := startLargeCluster(t, 4, 1), buildRequest(0).Channel
	c.node(0).channel(name).writer.lastCommitted = new(media.Header)
	for startedAt := c.now; c.states[name].WriterName() == "origin-0"; c.runFor(200 * time.Millisecond) {
		require.Less(t, c.now-startedAt, 2*time.Second)
		c.node(1).runBarrier(name)
	}
}

func TestOnlyWatchedChannelsShowThatChildrenReachAWriter(t *testing.T) {
	t.Parallel()
	const originCount, channelsPerOrigin = 4, 4
	for _, otherViewerCount := range []int{0, 1} {
		c, name := startLargeCluster(t, originCount, channelsPerOrigin), buildRequest(0).Channel
		c.runFor(HoldDownPeriod)
		c.node(0).channel(name).writer.lastCommitted = new(media.Header)
		for range 10 {
			for index := range channelsPerOrigin {
				recordedName := buildRequest(originCount * index).Channel
				c.node(0).ObserveViewerCount(recordedName, min(index, otherViewerCount))
				c.node(0).Confirm(recordedName, func(Confirmation) {})
			}
			c.node(1).runBarrier(name)
			c.runFor(200 * time.Millisecond)
		}
		require.Equal(t, otherViewerCount > 0, c.states[name].WriterName() == "origin-0", "the other channels have %d viewers", otherViewerCount)
	}
}

func TestReferralsAreIgnoredOnlyIfEveryQuorumLacksCPUTime(t *testing.T) {
	t.Parallel()
	for busyCount := range storeCount {
		c := startLargeCluster(t, 3, 1)
		n := c.node(0)
		w := n.channel(buildRequest(0).Channel).writer
		w.lastCommitted = new(media.Header)
		for _, f := range w.followers[1 : 1+busyCount] {
			p := n.peersByName[f.Name]
			p.cpuState, p.queueDelay = cpuExhausted, SaturatedDelay
		}
		w.handleReferral()
		require.Equal(t, busyCount < 2, w.referrals.hasLasted(0, n.readClock()), "%d busy members", busyCount)
	}
}

func TestLossOfWriterAndStoreCostsUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 4, 1), buildRequest(0)
	previous := c.states[request.Channel]
	c.node(0).isDown, c.nodes[previous.Members[1].Name].isDown = true, true
	c.runFor(suspicionTimeout)
	require.ErrorIs(t, c.nodes[previous.Members[2].Name].acquire(request), ErrUnavailable)
	c.runFor(3*time.Second - failureTimeout - suspicionTimeout - 2*TickInterval)
	state := c.states[request.Channel]
	require.Greater(t, state.FirstSequence, previous.SequenceLimit)
	first := media.Header{Position: media.Position{Sequence: state.FirstSequence}, DiscontinuityCount: state.FirstDiscontinuityCount}
	require.True(t, first.FollowsLostTimeline())
}
