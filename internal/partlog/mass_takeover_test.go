package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// killNodes stops the selected nodes, and shows that to all others as a closed connection does.
func (c *largeCluster) killNodes(isSelected func(*testNode) bool) {
	for _, n := range c.nodes {
		n.isDown, n.refusesConnections = isSelected(n), isSelected(n)
	}
	for index := range c.origins {
		for _, origin := range c.origins {
			if n := c.node(index); !n.isDown && c.nodes[origin.Name].isDown {
				n.ObserveDisconnection(origin.Name)
			}
		}
	}
}

func TestZoneLossCostsOneWritePerTakeoverAndFewRequestsPerOrigin(t *testing.T) {
	t.Parallel()
	const originCount, channelsPerOrigin = 18, 60
	c := startLargeCluster(t, originCount, channelsPerOrigin)
	c.runFor(time.Minute)
	successors, takeoverCounts := map[int]*testNode{}, map[*testNode]int{}
	for index := range originCount * channelsPerOrigin {
		name := buildRequest(index).Channel
		if writer := c.nodes[c.states[name].WriterName()]; writer.config.Self.Zone == "zone-0" {
			successors[index] = c.nodes[writer.channel(name).writer.FindSuccessorName()]
			takeoverCounts[successors[index]]++
		}
	}
	for _, count := range takeoverCounts {
		require.Less(t, count, channelsPerOrigin*3/4, "the mean is half of channelsPerOrigin")
	}

	c.writeCount, c.requestCount, c.swapDelay = 0, 0, 2*TickInterval
	c.killNodes(func(n *testNode) bool { return n.config.Self.Zone == "zone-0" })
	acquiredCount := 0
	for index, successor := range successors {
		successor.Acquire(buildRequest(index), func(_ *Writer, err error) {
			require.NoError(t, err)
			require.Empty(t, c.states[buildRequest(index).Channel].IncompleteStores)
			acquiredCount++
		})
	}
	c.runFor(3*c.swapDelay + TickInterval)
	require.Equal(t, len(successors), acquiredCount)
	require.Equal(t, len(successors), c.writeCount)
	require.LessOrEqual(t, c.requestCount, 2*maxSwapRequestCount*len(takeoverCounts))
}

func TestWriterThatOneMemberReachesIsNotSealedWithoutEtcd(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 3, 1), buildRequest(0)
	require.Len(t, c.states[request.Channel].Members, storeCount)
	c.isEtcdDown = true
	c.getDelay = func(_ string, message *Message) time.Duration {
		if message.Type == TypeQuery {
			return time.Hour
		}
		return 0
	}
	c.node(1).Acquire(request, func(*Writer, error) {})
	c.node(1).ObserveDisconnection(c.origins[0].Name)
	c.runFor(ProgressTimeout)
	require.False(t, c.node(0).channel(request.Channel).writer.isFrozen())
}

func TestRunningWriterThatRefusesConnectionsIsNotSealedWithoutEtcd(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 3, 1), buildRequest(0)
	c.isEtcdDown = true
	c.runFor(probeInterval)
	c.killNodes(func(n *testNode) bool { return n == c.node(0) })
	c.node(1).Acquire(request, func(*Writer, error) {})
	c.runFor(failureTimeout / 2)
	c.node(0).isDown, c.node(0).refusesConnections = false, false
	c.runFor(ProgressTimeout)
	for index := range c.origins {
		require.False(t, c.node(index).channel(request.Channel).replica.isSealed, "origin %d", index)
	}
}

func TestFailedWritesAreRepeatedWithBackoff(t *testing.T) {
	t.Parallel()
	const duration = 10 * time.Second
	c := startLargeCluster(t, 3, 1)
	c.runFor(time.Minute)
	c.node(1).isDown, c.node(2).isDown = true, true
	c.swapError, c.requestCount = ErrUnavailable, 0
	c.node(0).channel(buildRequest(0).Channel).writer.Release()
	c.runFor(duration)
	require.LessOrEqual(t, c.requestCount, int(duration/maxSwapRetryDelay)+4)

	c.swapError = nil
	c.runFor(2 * maxSwapRetryDelay)
	require.False(t, c.states[buildRequest(0).Channel].HasWriter())
}

func TestTakeoverOvertakesQueuedChanges(t *testing.T) {
	t.Parallel()
	const channelsPerOrigin = 5 * MaxSwapCount
	c := startLargeCluster(t, 3, channelsPerOrigin)
	c.runFor(time.Minute)
	c.swapDelay = probeInterval
	for index := range channelsPerOrigin {
		c.node(1).channel(buildRequest(3*index + 1).Channel).writer.Release()
	}
	c.killNodes(func(n *testNode) bool { return n == c.node(0) })
	startedAt := c.now
	require.NoError(t, c.node(1).acquire(buildRequest(0)))
	require.LessOrEqual(t, c.now-startedAt, 2*c.swapDelay+TickInterval)
}

func TestWriterThatHasJustOpenedAGenerationIsNotTakenOver(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 6, 1), buildRequest(0)
	local := c.node(0).channel(request.Channel)
	c.getDelay = func(_ string, message *Message) time.Duration {
		if message.Type == TypeAcknowledge && message.Key.Channel == request.Channel {
			return time.Hour
		}
		return 0
	}
	c.isEtcdDown = true
	c.runFor(2 * failureTimeout)
	require.True(t, local.writer.isStalled())
	c.isEtcdDown = false
	for generation, end := local.state.Generation, c.now+2*ProgressTimeout; local.state.Generation == generation; c.runFor(TickInterval) {
		require.Less(t, c.now, end, "the writer has not replaced its stores")
	}
	require.True(t, local.writer.isStalled())
	require.Equal(t, &RemoteWriterError{NodeName: c.origins[0].Name}, c.node(1).acquire(request))
}

func TestSaturatedOriginTakesFewChannelsOverAtOnce(t *testing.T) {
	t.Parallel()
	const channelsPerOrigin = 3 * maxSaturatedSwapCount
	c := startLargeCluster(t, 3, channelsPerOrigin)
	c.runFor(time.Minute)
	c.swapDelay, c.writeCount = probeInterval, 0
	c.killNodes(func(n *testNode) bool { return n == c.node(0) })
	c.node(1).saturation.delay = SaturatedDelay
	for index := range channelsPerOrigin {
		c.node(1).Acquire(buildRequest(3*index), func(*Writer, error) {})
	}
	c.runFor(2*c.swapDelay + TickInterval)
	require.Greater(t, c.writeCount, maxSaturatedSwapCount-1)
	require.LessOrEqual(t, c.writeCount, 2*maxSaturatedSwapCount)
}

func TestUnwatchedChannelWaitsWhileOthersAreSuspended(t *testing.T) {
	t.Parallel()
	c, watched, unwatched := startLargeCluster(t, 3, 2), buildRequest(0), buildRequest(3)
	c.node(0).ObserveViewerCount(watched.Channel, 5)
	c.runFor(time.Second)
	c.killNodes(func(n *testNode) bool { return n == c.node(0) })
	acquire := func(request AcquireRequest) (err error) {
		isDone := false
		c.node(1).Acquire(request, func(_ *Writer, result error) { isDone, err = true, result })
		for ; !isDone; c.runFor(TickInterval) {
			for index := 1; index < len(c.origins); index++ {
				n := c.node(index)
				n.channel(buildRequest(index).Channel).writer.setSuspended(true)
				n.shedding.suspendedAt = n.readClock()
			}
		}
		return err
	}
	require.NoError(t, acquire(watched))
	require.ErrorIs(t, acquire(unwatched), ErrOverloaded)
	require.Equal(t, c.origins[0].Name, c.states[unwatched.Channel].WriterName())
	for range HoldDownPeriod / failureTimeout {
		_ = acquire(unwatched)
	}
	require.NotEqual(t, c.origins[0].Name, c.states[unwatched.Channel].WriterName())
}

// proposeWithoutPause makes each channel propose its unchanged state at every tick, until isDone or the timeout.
func (c *largeCluster) proposeWithoutPause(channels []*channel, timeout time.Duration, isDone func() bool) {
	for end := c.now + timeout; c.now < end && !isDone(); c.runFor(TickInterval) {
		for _, busy := range channels {
			busy.propose(busy.state, writeBroadcast)
		}
	}
}

func TestRepairWriteIsSentWhileOtherWritesNeverPause(t *testing.T) {
	t.Parallel()
	for _, busyCount := range []int{2, 3, 4 * MaxSwapCount} {
		c := startLargeCluster(t, 3, busyCount+1)
		c.runFor(2 * time.Minute)
		c.swapDelay = probeInterval
		n := c.node(0)
		quiet := n.channel(buildRequest(0).Channel)
		var busyChannels []*channel
		for index := range busyCount {
			busyChannels = append(busyChannels, n.channel(buildRequest(3*(index+1)).Channel))
			busyChannels[index].observeViewerCount(10)
			c.proposeWithoutPause(busyChannels, 2*TickInterval, func() bool { return false })
		}
		for range 3 {
			revision := quiet.revision
			quiet.propose(quiet.state, writeRepairDone)
			c.proposeWithoutPause(busyChannels, repairSwapInterval+3*c.swapDelay, func() bool { return quiet.revision > revision })
			require.Greater(t, quiet.revision, revision, "%d busy channels", busyCount)
		}
	}
}

func TestSlowWritesReduceOptionalChangesWithoutStoppingThem(t *testing.T) {
	t.Parallel()
	for _, originCount := range []int{3, 30, 250} {
		countChanges := func(slowUntil time.Duration) (count int) {
			budget := changeBudget{slowUntil: slowUntil}
			for now := time.Duration(0); now < time.Minute; now += probeInterval {
				if budget.allows(priorityOptional, now) {
					budget.spend(priorityOptional, originCount, now)
					count++
				}
			}
			return count
		}
		slowCount := countChanges(time.Hour)
		require.GreaterOrEqual(t, slowCount, 3, "%d origins", originCount)
		require.LessOrEqual(t, slowCount, min(countChanges(0)/slowSwapFactor, int(time.Minute/slowSwapPeriod)), "%d origins", originCount)
	}
}
