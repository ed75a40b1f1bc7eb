package partlog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithOwnStalls passes the first node one stall after each runTime.
func (c *largeCluster) runWithOwnStalls(runTime time.Duration, stalls ...time.Duration) {
	for _, stall := range stalls {
		c.runWithQueueDelay(runTime, 0)
		c.runWithoutSamples(stall)
		c.node(0).ObserveQueueDelay(stall, 0)
	}
}

func TestRecurringStallsLengthenTimeoutsAndAreNoLoad(t *testing.T) {
	const short, long = 2 * TickInterval, 400 * time.Millisecond
	for name, test := range map[string]struct {
		stalls   []time.Duration
		expected time.Duration
	}{
		"three may be faults":         {[]time.Duration{long, long, long}, 0},
		"four recur":                  {[]time.Duration{long, long / 2, long / 2, long / 2}, 66 * time.Millisecond},
		"short ones fit the timeouts": {[]time.Duration{short, short, short, short}, 0},
		"one pause among short ones":  {[]time.Duration{TickInterval, TickInterval, TickInterval, 2 * time.Second}, 13 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLargeCluster(t, 3, 0)
			c.runWithOwnStalls(time.Second, test.stalls...)
			n := c.node(0)
			require.Equal(t, test.expected, n.GetQueueDelay())
			require.Equal(t, cpuSpare, n.cpuState)
			require.Equal(t, probeInterval, n.getRetryInterval())
			require.Zero(t, n.commonDelay, "a node that stalls replaces others as quickly as before")
			c.runWithQueueDelay(maxStallFreeDuration+2*stallPeriod, 0)
			require.Zero(t, n.GetQueueDelay())
		})
	}
}

func TestLateConfirmationsAreNoIsolationButMissingOnesAre(t *testing.T) {
	const latency = 3 * time.Second
	c := startLargeCluster(t, 6, 2)
	n := c.node(0)
	n.isUnconfirmed = true
	for _, delay := range []time.Duration{time.Second, ProgressTimeout, latency, latency, latency} {
		c.runFor(delay)
		n.ConfirmStates(c.now - delay + TickInterval)
	}
	require.Equal(t, 2, n.load.WriterCount)
	require.False(t, n.isEligibleWriter())
	c.runFor(3 * latency)
	require.Zero(t, n.load.WriterCount)
}

func TestStarvedOriginOfALargeClusterOffersABoundedNumberOfChannels(t *testing.T) {
	const originCount, channelCount = 100, 3 * maxRelocationBurst
	// The origins that lack CPU time share clusterChangesPerSecond. The offers last for about 3 s.
	for busyCount, expectedCount := range map[int]int{0: maxRelocationBurst + 3*tokensPerSecond, 7: maxRelocationBurst + 3} {
		c := startLargeCluster(t, originCount, 0)
		n := c.node(0)
		for index := range channelCount {
			require.NoError(t, n.acquire(buildRequest(index)))
			n.ObserveViewerCount(buildRequest(index).Channel, 1000*(channelCount-index))
		}
		c.markWritersAsCommitted()
		busy := slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return !p.isMonitored })[:busyCount]
		for range 4 * time.Second / TickInterval {
			n.ObserveQueueDelay(0, 2*SaturatedDelay)
			for _, p := range busy {
				c.nodes[p.Name].ObserveQueueDelay(0, busyDelay)
			}
			c.runFor(TickInterval)
		}
		require.InDelta(t, expectedCount, channelCount-n.load.WriterCount, 2, "with %d busy peers", busyCount)
		for index := range maxRelocationBurst / 2 {
			require.NotEqual(t, n.self.Name, c.states[buildRequest(index).Channel].WriterName())
		}
	}
}

func TestBusyNodeRefusesAChannelThatMovesForCPUTime(t *testing.T) {
	c := startLargeCluster(t, 3, 1)
	name := buildRequest(0).Channel
	offer := &Message{Type: TypeHandover, Sender: c.node(0).self, Key: c.states[name].key(name), Reason: reasonCPU}
	c.runWithQueueDelay(time.Second, 2*busyDelay)
	c.node(1).Receive(offer)
	c.runWithQueueDelay(ProgressTimeout, 0)
	require.Equal(t, "origin-0", c.states[name].WriterName())
	c.node(1).Receive(offer)
	c.runWithQueueDelay(time.Second, 0)
	require.Equal(t, "origin-1", c.states[name].WriterName())
}

func TestNodeTakesTheChannelsOfManyStarvedPeersGradually(t *testing.T) {
	const originCount, channelsPerOrigin, duration = 6, 20, 5 * time.Second
	c := startLargeCluster(t, originCount, channelsPerOrigin)
	c.markWritersAsCommitted()
	for range duration / TickInterval {
		for index := 1; index < originCount; index++ {
			c.node(index).ObserveQueueDelay(0, 2*SaturatedDelay)
		}
		c.runFor(TickInterval)
	}
	require.Greater(t, c.node(0).load.WriterCount, channelsPerOrigin)
	require.LessOrEqual(t, c.node(0).load.WriterCount, channelsPerOrigin+maxAdmissionBurst+int(duration/admissionInterval))
}

func TestSlowEtcdMovesNoChannelToTheFewNodesThatItAnswers(t *testing.T) {
	c := startLargeCluster(t, 6, 4)
	for index := 2; index < 6; index++ {
		c.node(index).isUnconfirmed = true
	}
	c.writeCount = 0
	c.runFor(HoldDownPeriod)
	require.Zero(t, c.writeCount)
}

func TestFailoverThatStopsAllChannelsSuspendsSomeAtOnce(t *testing.T) {
	c := startLargeCluster(t, 3, 20)
	c.markWritersAsCommitted()
	n := c.node(0)
	n.shedding.recoveredAt = n.readClock()
	c.runWithQueueDelay(failureTimeout, failureTimeout)
	require.Positive(t, n.CountSuspendedChannels())
}
