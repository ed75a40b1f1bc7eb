package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// proposeEvents makes each writer of n propose a write of events.
func (n *testNode) proposeEvents() {
	for _, c := range n.activeChannels {
		if c.writer != nil {
			c.propose(c.state, writeEvents)
		}
	}
}

func TestTakeoverDoesNotWaitForRequestsThatAnOverloadedEtcdHolds(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 3, 5*MaxSwapCount)
	c.runFor(time.Minute)
	var takeoverPriority SwapPriority
	c.onSwap = func(swaps []StateSwap) bool {
		for _, swap := range swaps {
			require.Equal(t, swaps[0].Priority >= PriorityTakeover, swap.Cause == writeGeneration || swap.Cause == writeIntent)
			takeoverPriority = max(takeoverPriority, swap.Priority)
		}
		return swaps[0].Priority < PriorityTakeover
	}
	c.node(1).proposeEvents()
	c.killNodes(func(n *testNode) bool { return n == c.node(0) })
	c.node(1).ObserveViewerCount(buildRequest(0).Channel, 1000)
	startedAt := c.now
	require.NoError(t, c.node(1).acquire(buildRequest(0)))
	require.LessOrEqual(t, c.now-startedAt, 2*TickInterval)
	require.Equal(t, PriorityTakeover+11, takeoverPriority, "1 for the encoder, and 10 for the audience")
}

func TestWriterWithQueuedEventsReplacesItsStores(t *testing.T) {
	t.Parallel()
	const channelsPerOrigin = 5 * MaxSwapCount
	c := startLargeCluster(t, 6, channelsPerOrigin)
	c.runFor(time.Minute)
	c.onSwap = func(swaps []StateSwap) bool { return swaps[0].Priority == PriorityEvents }
	c.node(0).proposeEvents()
	queued := c.node(0).swaps.channels[0]
	generation := queued.state.Generation
	queued.startTakeover(CauseStores)
	c.runFor(probeInterval)
	require.Greater(t, queued.state.Generation, generation)
}

func TestOriginSendsOneSmallRequestWhileEtcdRefuses(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 3, 5*MaxSwapCount)
	c.runFor(time.Minute)
	var sizes []int
	isRefusing := true
	c.onSwap = func(swaps []StateSwap) bool {
		sizes = append(sizes, len(swaps))
		return isRefusing
	}
	c.node(1).proposeEvents()
	c.runFor(2*failureTimeout + TickInterval)
	require.Equal(t, []int{1, 1, maxSaturatedSwapCount, maxSaturatedSwapCount}, sizes)

	sizes, isRefusing = nil, false
	c.runFor(failureTimeout)
	require.Equal(t, []int{maxSaturatedSwapCount, MaxSwapCount, MaxSwapCount}, sizes[:3])
}
