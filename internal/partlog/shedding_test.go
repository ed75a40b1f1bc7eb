package partlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

// runWithQueueDelay passes each running node a sample of delay before each tick.
func (c *largeCluster) runWithQueueDelay(duration, delay time.Duration) {
	for end := c.now + duration; c.now < end; c.runFor(TickInterval) {
		for _, n := range c.nodes {
			n.ObserveQueueDelay(0, delay)
		}
	}
}

func TestBusyNodeTakesChannelsOverByAudience(t *testing.T) {
	const originCount, channelsPerOrigin = 4, 20
	c := startLargeCluster(t, originCount, channelsPerOrigin)
	c.swapDelay = TickInterval
	for index := 0; index < originCount*channelsPerOrigin; index += originCount {
		c.node(0).ObserveViewerCount(buildRequest(index).Channel, 1+index)
	}
	c.runWithQueueDelay(time.Second, 2*busyDelay)
	c.node(0).isDown = true
	c.runWithQueueDelay(failureTimeout, 2*busyDelay)

	var order []int
	var acquire func(index int)
	acquire = func(index int) {
		c.node(1).Acquire(buildRequest(index), func(_ *Writer, err error) {
			if err == nil {
				order = append(order, index)
			} else {
				require.ErrorIs(t, err, ErrOverloaded)
				c.node(1).schedule(0, func() { acquire(index) })
			}
		})
	}
	for index := 0; index < originCount*channelsPerOrigin; index += originCount {
		acquire(index)
	}
	c.runWithQueueDelay(failureTimeout*3/2, 2*busyDelay)
	require.Len(t, order, channelsPerOrigin)
	for position, index := range order {
		require.Equal(t, channelsPerOrigin-1-position, index/originCount, "the order is %v", order)
	}
}

func TestOnlyRecurringStallsAreALackOfCPUTime(t *testing.T) {
	for _, test := range []struct {
		stalls   []time.Duration
		runTime  time.Duration
		expected time.Duration
	}{
		{[]time.Duration{5 * time.Second}, 0, 0},
		{[]time.Duration{2 * time.Second, 2 * time.Second, 30 * time.Millisecond}, time.Second, 0},
		{[]time.Duration{time.Second, time.Second, time.Second}, 2500 * time.Millisecond, 0},
		{[]time.Duration{80 * time.Millisecond, 80 * time.Millisecond, 80 * time.Millisecond}, TickInterval, 40 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.stalls), func(t *testing.T) {
			c := startLargeCluster(t, 3, 0)
			n := c.node(0)
			for _, stall := range test.stalls {
				c.runWithQueueDelay(test.runTime, 0)
				c.now += stall
				n.ObserveQueueDelay(stall, 0)
			}
			require.Equal(t, test.expected, n.GetQueueDelay())
		})
	}
}

// runWithStalls stops all nodes stallCount times for stall, with two samples between the stops.
func (c *largeCluster) runWithStalls(stallCount int, stall time.Duration) {
	for range stallCount {
		c.runWithQueueDelay(2*TickInterval, 0)
		c.runWithoutSamples(stall)
		for _, n := range c.nodes {
			n.ObserveQueueDelay(stall, 0)
		}
	}
}

// runWithoutSamples keeps the ticks from reporting the samples as overdue, since a stopped process has no ticks.
func (c *largeCluster) runWithoutSamples(duration time.Duration) {
	for _, n := range c.nodes {
		n.saturation.sampledAt = 0
	}
	c.runFor(duration)
}

// markWritersAsCommitted lets the nodes suspend their writers, which have no records.
func (c *largeCluster) markWritersAsCommitted() {
	for _, n := range c.nodes {
		for _, channel := range n.activeChannels {
			if w := channel.writer; w != nil {
				w.lastCommitted = &media.Header{Timeline: w.Timeline}
			}
		}
	}
}

func TestStallsSuspendChannelsOnlyIfTheyContinue(t *testing.T) {
	for count, isSuspended := range map[int]bool{stallCount: false, stallCount + 1: true} {
		c := startLargeCluster(t, 3, 20)
		c.markWritersAsCommitted()
		c.runWithQueueDelay(ProgressTimeout, 0)
		c.runWithStalls(count, 600*time.Millisecond)
		maxSuspendedCount := 0
		for range time.Second / TickInterval {
			c.runWithQueueDelay(TickInterval, 0)
			maxSuspendedCount = max(maxSuspendedCount, c.node(0).CountSuspendedChannels())
		}
		require.Equal(t, isSuspended, maxSuspendedCount > 0, "after %d stalls", count)
	}
}

// Encoders and peers wait longer for a node that reports a queue delay, so the report must not outlast a single burst.
func TestQueueDelayIsReportedForAsLongAsItHasRecurred(t *testing.T) {
	const burstDuration = delaySampleCount * TickInterval
	c := startLargeCluster(t, 3, 0)
	c.runWithQueueDelay(burstDuration, SaturatedDelay)
	require.Equal(t, SaturatedDelay, c.node(0).GetQueueDelay())
	c.runWithQueueDelay(2*pingInterval, 0)
	require.Zero(t, c.node(0).GetQueueDelay())

	for range 3 {
		c.runWithQueueDelay(time.Second, 0)
		c.runWithQueueDelay(burstDuration, SaturatedDelay)
	}
	c.runWithQueueDelay(ProgressTimeout-burstDuration, 0)
	require.Equal(t, SaturatedDelay, c.node(0).GetQueueDelay())
	c.runWithQueueDelay(2*ProgressTimeout, 0)
	require.Zero(t, c.node(0).GetQueueDelay())
}

func TestOneStarvedOriginHandsItsChannelsToEquallyLoadedPeers(t *testing.T) {
	c := startLargeCluster(t, 6, 20)
	c.markWritersAsCommitted()
	for range 10 * time.Second / TickInterval {
		c.node(0).ObserveQueueDelay(0, 2*SaturatedDelay)
		c.runFor(TickInterval)
	}
	require.Zero(t, c.node(0).CountSuspendedChannels())
	require.Zero(t, c.node(0).load.WriterCount)
	peerWriterCount := 0
	for _, n := range c.nodes {
		peerWriterCount += n.load.WriterCount
		require.Zero(t, n.CountSuspendedChannels())
	}
	require.Equal(t, 6*20, peerWriterCount)
}

func TestBurstAtTheReturnOfAZoneSuspendsNoChannel(t *testing.T) {
	c := startLargeCluster(t, 3, 20)
	c.markWritersAsCommitted()
	c.runWithQueueDelay(2*ProgressTimeout, 0)
	n := c.node(0)
	n.massFailureAt = n.readClock()
	returned := n.peersByName[n.origins[2].Name]
	delete(n.peersByName, returned.Name) // The node meets that process for the first time,
	n.SetOrigins(n.origins)
	*n.peersByName[returned.Name] = *returned // and keeps it as a store.
	for range failureTimeout * 3 / 2 / TickInterval {
		c.runWithQueueDelay(TickInterval, 4*SaturatedDelay)
		require.Zero(t, n.CountSuspendedChannels())
	}
	require.Positive(t, c.node(1).CountSuspendedChannels(), "the burst is too short to matter")
}

// startWritersWithAudiences returns a node that writes 20 channels, of which the first two have topViewerCount viewers and the others 10.
func startWritersWithAudiences(t *testing.T, topViewerCount int) (*largeCluster, *Node) {
	c := startLargeCluster(t, 3, 20)
	c.markWritersAsCommitted()
	c.runWithQueueDelay(2*ProgressTimeout, 0)
	running, _ := c.node(0).rankWriters()
	for index, written := range running {
		if written.observeViewerCount(10); index < 2 {
			written.observeViewerCount(topViewerCount)
		}
	}
	return c, c.node(0).Node
}

func TestOnlyMinorChannelsYieldAtOnceAndBelowTheMinimum(t *testing.T) {
	for topViewerCount, expectedCounts := range map[int][2]int{20: {10, minRunningCount}, 100: {minRunningCount, 2}} {
		c, n := startWritersWithAudiences(t, topViewerCount)
		for n.CountSuspendedChannels() == 0 {
			c.runWithQueueDelay(TickInterval, 10*SaturatedDelay)
		}
		firstCount := 20 - n.CountSuspendedChannels()
		c.runWithQueueDelay(2*ProgressTimeout, 10*SaturatedDelay)
		require.Equal(t, expectedCounts, [2]int{firstCount, 20 - n.CountSuspendedChannels()}, "with %d viewers", topViewerCount)
	}
}

func TestNodeThatWaitsForACoreResumesNoChannel(t *testing.T) {
	c, n := startWritersWithAudiences(t, 10)
	c.runWithQueueDelay(ProgressTimeout, 10*SaturatedDelay)
	c.runWithQueueDelay(pingInterval, 0)
	suspendedCount := n.CountSuspendedChannels()
	require.Positive(t, suspendedCount)
	for range ProgressTimeout / TickInterval {
		for _, other := range c.nodes {
			other.ObserveQueueDelay(SaturatedDelay*3/4, 0)
		}
		c.runFor(TickInterval)
	}
	require.GreaterOrEqual(t, n.CountSuspendedChannels(), suspendedCount-1)
	c.runWithQueueDelay(3*ProgressTimeout, 0)
	require.Zero(t, n.CountSuspendedChannels())
}

func TestSuspendedChannelThatGainsViewersRunsDespiteTheMargin(t *testing.T) {
	c, n := startWritersWithAudiences(t, 10)
	c.runWithQueueDelay(ProgressTimeout, 10*SaturatedDelay)
	c.runWithQueueDelay(ProgressTimeout, busyDelay)
	running, suspended := n.rankWriters()
	n.shedding.marginCount = len(running)
	watched := suspended[len(suspended)-1]
	watched.observeViewerCount(1000)
	c.runWithQueueDelay(2*pingInterval, busyDelay)
	require.False(t, watched.writer.isSuspended)
	require.Equal(t, len(suspended), n.CountSuspendedChannels())
}

func TestChildrenOfASheddingNodeAreToldALongDelay(t *testing.T) {
	c, n := startWritersWithAudiences(t, 10)
	running, _ := n.rankWriters()
	require.Zero(t, running[0].writer.buildConfirmation().QueueDelay)
	c.runWithQueueDelay(ProgressTimeout, 2*SaturatedDelay)
	running, _ = n.rankWriters()
	require.Equal(t, minSheddingDelay, running[0].writer.buildConfirmation().QueueDelay)
}

// runWithTimerDelays passes all nodes the cycle of timerDelays, with no wait in their own queues, for duration.
func (c *largeCluster) runWithTimerDelays(duration time.Duration, timerDelays ...time.Duration) {
	for index, end := 0, c.now+duration; c.now < end; index++ {
		timerDelay := timerDelays[index%len(timerDelays)]
		c.runWithoutSamples(TickInterval + timerDelay.Truncate(TickInterval))
		for _, n := range c.nodes {
			n.ObserveQueueDelay(timerDelay, 0)
		}
	}
}

func TestDelaysThatSuspendNoChannelKeepNoneSuspended(t *testing.T) {
	for name, timerDelays := range map[string][]time.Duration{
		"stalls of 60 ms":         {60 * time.Millisecond, 0},
		"stalls of 200 ms":        {200 * time.Millisecond, 0, 0, 0},
		"a wait of 30 ms at each": {30 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c, n := startWritersWithAudiences(t, 10)
			c.runWithTimerDelays(5*time.Second, timerDelays...)
			require.Zero(t, n.CountSuspendedChannels())
			c.runWithQueueDelay(ProgressTimeout, 10*SaturatedDelay)
			require.Positive(t, n.CountSuspendedChannels())
			c.runWithTimerDelays(15*time.Second, timerDelays...)
			require.Zero(t, n.CountSuspendedChannels())
		})
	}
}

// A node without a core takes few samples, and has few ticks.
func TestGrowingWaitForACoreSuspendsMinorChannelsWithinASecond(t *testing.T) {
	c, n := startWritersWithAudiences(t, 100)
	for _, delay := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
		c.now += TickInterval + delay
		n.ObserveQueueDelay(delay, delay)
	}
	require.Equal(t, 20-minRunningCount, n.CountSuspendedChannels())
}

func TestQueuesThatShrinkByThemselvesSuspendNoChannel(t *testing.T) {
	c, n := startWritersWithAudiences(t, 10)
	for delay := 3 * SaturatedDelay; delay > 0; delay -= time.Millisecond {
		c.runWithQueueDelay(TickInterval, delay)
		require.Zero(t, n.CountSuspendedChannels(), "at a delay of %v", delay)
	}
}

func TestWriterWithoutSpareCPUTimeDropsAFailedStore(t *testing.T) {
	for _, delay := range []time.Duration{2 * busyDelay, 2 * SaturatedDelay} {
		c := startLargeCluster(t, 6, 4)
		c.runWithQueueDelay(ProgressTimeout, delay)
		failed := c.node(0)
		failed.isDown = true
		c.runWithQueueDelay(HoldDownPeriod, delay)
		for _, n := range c.nodes {
			for _, written := range n.activeChannels {
				if n != failed && written.writer != nil {
					require.NotContains(t, written.state.ListStoreNames(), failed.self.Name, "at a delay of %v", delay)
				}
			}
		}
	}
}

// The members' queue delay makes each query of the writer last for over failureTimeout.
func TestSaturatedMemberAdoptsTheChannelOfASilentWriter(t *testing.T) {
	c := startLargeCluster(t, 3, 1)
	c.runWithQueueDelay(ProgressTimeout, 5*SaturatedDelay)
	silent, name := c.node(0), buildRequest(0).Channel
	silent.isDown = true
	c.runWithQueueDelay(HoldDownPeriod, 5*SaturatedDelay)
	require.NotEqual(t, silent.self.Name, c.node(1).channelsByName[name].state.WriterName())
}

func TestSuspendedWriterSkipsMostTicksAndStaysTheWriter(t *testing.T) {
	c := startLargeCluster(t, 3, 1)
	c.markWritersAsCommitted()
	n, name := c.node(0), buildRequest(0).Channel
	w, generation := n.channelsByName[name].writer, c.states[name].Generation
	const tickCount = 250
	skippedCount, postponedCount := 0, 0
	var acquire func()
	acquire = func() {
		n.Acquire(buildRequest(0), func(_ *Writer, err error) {
			require.ErrorIs(t, err, ErrOverloaded)
			postponedCount++
			n.schedule(0, acquire)
		})
	}
	w.setSuspended(true)
	acquire()
	for range tickCount {
		n.shedding.suspendedAt, n.shedding.firstSuspendedAt = n.readClock(), n.readClock() // The channel neither resumes nor moves.
		c.runFor(TickInterval)
		if w.canSkipTick() {
			skippedCount++
		}
		require.Equal(t, StatusOK, w.probeStatus())
	}
	require.True(t, w.isSuspended)
	require.EqualValues(t, (tickCount-1)*TickInterval/failureTimeout, postponedCount)
	require.Greater(t, skippedCount, tickCount*3/4)
	require.Equal(t, generation, c.states[name].Generation)
}
