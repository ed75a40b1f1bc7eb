package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainIsPacedByTheMembersSpareCPUTime(t *testing.T) {
	const channelsPerOrigin = 150
	for delay, expectedCount := range map[time.Duration]int{0: 108, 2 * busyDelay: 22} {
		c := startLargeCluster(t, 6, channelsPerOrigin)
		c.runWithQueueDelay(time.Second, delay)
		drained := c.node(0)
		drained.StartDrain()
		c.runWithQueueDelay(time.Second, delay)
		require.InDelta(t, expectedCount, channelsPerOrigin-drained.load.WriterCount, 2, "at a delay of %v", delay)
		c.runWithQueueDelay(HoldDownPeriod, delay)
		require.True(t, drained.IsDrained(), "at a delay of %v", delay)
	}
}

func TestBusyOriginsCopyWindowsWhileAPeerDrains(t *testing.T) {
	c := startLargeCluster(t, 6, 4)
	c.runWithQueueDelay(time.Second, 2*busyDelay)
	require.False(t, c.node(1).mayCopyRecords())
	c.node(0).StartDrain()
	c.runWithQueueDelay(pingInterval, 2*busyDelay)
	require.True(t, c.node(1).mayCopyRecords())
	c.runWithQueueDelay(pingInterval, 2*SaturatedDelay)
	require.False(t, c.node(1).mayCopyRecords())
}
