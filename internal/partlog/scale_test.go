package partlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

func (c *largeCluster) stopZone(zone string) {
	for _, n := range c.nodes {
		n.isDown = n.config.Self.Zone == zone
	}
}

func TestZoneLossSendsEachWriteToAFewOrigins(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 60, 4)
	c.writeCount, c.eventCount = 0, 0
	c.stopZone("zone-0")
	c.runFor(3 * time.Second)
	for name, state := range c.states {
		require.False(t, c.nodes[state.WriterName()].isDown, "channel %s: %+v", name, state)
	}
	require.LessOrEqual(t, c.eventCount, c.writeCount*(DefaultLocatorCount+storeCount+2))
}

func TestWriterIsFoundWhileEtcdIsDown(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 60, 1), buildRequest(7)
	c.isEtcdDown = true
	c.runFor(3 * time.Second)
	for _, origin := range topology.RankNodes(request.Channel, c.origins)[:DefaultLocatorCount] {
		if origin.Name != "origin-7" {
			require.Equal(t, Confirmation{Status: BarrierMoved, Writer: "origin-7"}, c.nodes[origin.Name].runBarrier(request.Channel))
		}
	}
	n := c.findUnrelatedNode(request.Channel)
	require.Equal(t, &RemoteWriterError{NodeName: "origin-7"}, n.acquire(request))
	require.Equal(t, BarrierUnavailable, n.runBarrier("unknown").Status)
}

func TestWatchOnDemandNamesTheWriterAndEnds(t *testing.T) {
	t.Parallel()
	c, name := startLargeCluster(t, 60, 1), buildRequest(7).Channel
	n := c.findUnrelatedNode(name)
	require.Equal(t, BarrierUnavailable, n.runBarrier(name).Status)
	c.runFor(TickInterval)
	require.Equal(t, Confirmation{Status: BarrierMoved, Writer: "origin-7"}, n.runBarrier(name))
	c.runFor(HoldDownPeriod + time.Second)
	require.False(t, n.isWatching[name])

	require.Equal(t, BarrierAbsent, n.runBarrier("unknown").Status)
	require.NotContains(t, n.channelsByName, "unknown")
}

func TestDrainOfAStoreDoesNotWaitForTheClusterRate(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 120, 8)
	n := c.node(0)
	n.StartDrain()
	c.runFor(2 * time.Second)
	require.True(t, n.IsDrained(), "load: %+v", n.load)
}

func TestWriterThatAnswersLateKeepsItsChannelWhileMembersHearIt(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 60, 1), buildRequest(7)
	n := c.findUnrelatedNode(request.Channel)
	c.getDelay = func(to string, message *Message) time.Duration {
		if to == n.self.Name && message.Sender.Name == "origin-7" {
			return 500 * time.Millisecond
		}
		return 0
	}
	require.Equal(t, &RemoteWriterError{NodeName: "origin-7"}, n.acquire(request))
}

func TestWitnessesDoNotDelayTheTakeoverOfASilentWriter(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 60, 1), buildRequest(7)
	n := c.findUnrelatedNode(request.Channel)
	c.node(7).isDown = true
	c.runFor(300 * time.Millisecond)
	startedAt := c.now
	require.NoError(t, n.acquire(request))
	require.LessOrEqual(t, c.now-startedAt, probeInterval+2*TickInterval)
}

func TestEncoderStaysWhileEtcdIsSlowAndLeavesWhenItIsDown(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 60, 1), buildRequest(1000)
	c.isEtcdDown = true
	require.ErrorIs(t, c.node(0).acquire(request), ErrPending)
	c.runFor(ProgressTimeout)
	err := c.node(0).acquire(request)
	require.ErrorIs(t, err, ErrUnavailable)
	require.NotErrorIs(t, err, ErrPending)
}

func (c *largeCluster) requireLiveStoreCount(expected int) {
	for name, state := range c.states {
		require.Len(c.t, state.Members, expected, name)
		for _, member := range state.Members {
			require.False(c.t, c.nodes[member.Name].isDown, name)
		}
	}
}

func TestLostZoneIsRemovedAtOnceAndReplacedLater(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 18, 4)
	c.stopZone("zone-0")
	c.runFor(9 * time.Second)
	c.requireLiveStoreCount(copyCount)
	c.runFor(RecoveryPeriod)
	c.requireLiveStoreCount(storeCount)
}

func TestReturningZoneReceivesStoresAfterADelay(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 18, 4)
	c.stopZone("zone-0")
	c.runFor(9 * time.Second)
	c.startStoppedNodes()
	c.runFor(9 * time.Second)
	c.requireLiveStoreCount(copyCount)
	c.runFor(6 * time.Second)
	c.requireLiveStoreCount(storeCount)
}

func TestWriterKeepsItsEncoderWhileItReplacesItsStores(t *testing.T) {
	t.Parallel()
	c, name := startLargeCluster(t, 18, 1), buildRequest(7).Channel
	previous := c.states[name]
	c.swapDelay = 200 * time.Millisecond
	for _, member := range previous.Members[1:] {
		c.nodes[member.Name].isDown = true
	}
	c.runFor(failureTimeout)
	require.Greater(t, c.states[name].Generation, previous.Generation)
	require.False(t, c.node(7).hasStalled)
}

func TestWriterThatIsCutOffLetsItsEncoderGo(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 18, 1)
	c.getDelay = func(to string, message *Message) time.Duration {
		if to == "origin-7" && message.Sender.Name != to {
			return time.Hour
		}
		return 0
	}
	c.runFor(suspicionTimeout + TickInterval)
	require.True(t, c.node(7).hasStalled)
}

// Each write is checked for the channel's zones.
func TestStoresReturnToAZoneWithoutLeavingAnother(t *testing.T) {
	t.Parallel()
	for _, originCount := range []int{4, 6, 9} {
		c := startLargeCluster(t, originCount, 4)
		for index := range 3 {
			c.stopZone(fmt.Sprint("zone-", index%3))
			c.runFor(8 * time.Second)
			c.startStoppedNodes()
			c.runFor(5 * time.Second)
		}
		for name, state := range c.states {
			require.Equal(t, 3, c.countZones(state), name)
		}
	}
}

func TestOnePartitionDoesNotRaiseTheTimeoutsAfterIt(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 4, 1)
	// TCP delivers what an old connection and a new one have queued at different times.
	start := c.now
	c.getDelay = func(to string, message *Message) time.Duration {
		if elapsed := c.now - start; to == "origin-0" && message.Type == TypePong && elapsed < 2*time.Second {
			return 2*time.Second + elapsed.Truncate(time.Second)/2 - elapsed
		}
		return 0
	}
	c.runFor(3500 * time.Millisecond)
	require.Zero(t, c.node(0).commonDelay)
}

// delaySender delays the messages that the named node sends to others.
func (c *largeCluster) delaySender(name string, delay time.Duration) {
	c.getDelay = func(to string, message *Message) time.Duration {
		if message.Sender.Name == name && to != name {
			return delay
		}
		return 0
	}
}

func TestOneSlowNodeDoesNotKeepItsTimeoutsRaised(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 4, 0)
	c.delaySender("origin-0", 460*time.Millisecond)
	c.runFor(HoldDownPeriod)
	c.delaySender("origin-0", 0)
	c.runFor(3500 * time.Millisecond)
	require.Zero(t, c.node(0).commonDelay)
}

func TestSlowNodeIsNotChosenAsAStore(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 4, 0)
	c.delaySender("origin-1", 960*time.Millisecond)
	c.runFor(2 * time.Second)
	require.NoError(t, c.node(0).acquire(buildRequest(0)))
	c.writeCount = 0
	c.runFor(HoldDownPeriod)
	require.Zero(t, c.writeCount)
}

func TestNodesThatAreSlowInTurnAreNoOverload(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 4, 0)
	for _, name := range []string{"origin-1", "origin-2"} {
		c.delaySender(name, 460*time.Millisecond)
		c.runFor(5 * time.Second)
		c.delaySender(name, 0)
		c.runFor(time.Second)
	}
	require.True(t, c.node(0).isEligibleWriter())
}

func TestChannelsThatStartTogetherKeepTheirStores(t *testing.T) {
	t.Parallel()
	const originCount, channelsPerOrigin = 90, 8
	c := startLargeCluster(t, originCount, 0)
	for index := range originCount * channelsPerOrigin {
		c.node(index%originCount).Acquire(buildRequest(index), func(_ *Writer, err error) { require.NoError(t, err) })
	}
	c.runFor(HoldDownPeriod)
	changeCount, maxStoreCount := 0, 0
	for _, state := range c.states {
		changeCount += int(state.Generation) - 1
	}
	for _, n := range c.nodes {
		maxStoreCount = max(maxStoreCount, n.load.StoreCount)
	}
	require.Less(t, changeCount, len(c.states)/20)
	require.Less(t, maxStoreCount, 2*storeCount*channelsPerOrigin)
}
