package partlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	// The first requests found free slots, and those that have a slot together may finish in any order.
	for position, index := range order[maxBusyTakeoverCount:] {
		require.InDelta(t, channelsPerOrigin-1-position, index/originCount, maxBusyTakeoverCount-1, "the order is %v", order)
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
