package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASharedShortageLengthensTheTimeoutsOfOthers(t *testing.T) {
	const delay = time.Second
	c := startLargeCluster(t, 6, 1)
	n, name := c.node(0), buildRequest(0).Channel
	for range delaySampleCount {
		n.ObserveQueueDelay(0, delay)
	}
	require.Equal(t, maxSolitaryDelay, n.GetAnnouncedDelay())
	require.Equal(t, minSheddingDelay, n.channelsByName[name].writer.selectReportedDelay())

	c.runWithQueueDelay(ProgressTimeout, delay)
	require.Equal(t, delay, n.GetAnnouncedDelay())
	require.Equal(t, delay, n.channelsByName[name].writer.selectReportedDelay())
	require.False(t, n.hasStalled)
}

// No offer of the starved origin arrives, as if it had no time for one.
func TestIdleOriginsTakeTheChannelsOfAStarvedOneThatOffersNone(t *testing.T) {
	const originCount, channelsPerOrigin = 6, 4
	c := startLargeCluster(t, originCount, channelsPerOrigin)
	c.getDelay = func(_ string, message *Message) time.Duration {
		if message.Type == TypeHandover {
			return time.Hour
		}
		return 0
	}
	starved := c.node(0)
	runStarved := func(duration time.Duration) {
		for range duration / TickInterval {
			starved.ObserveQueueDelay(0, failureTimeout)
			c.runFor(TickInterval)
		}
	}
	runStarved(failureTimeout)
	require.False(t, starved.hasStalled, "the peers may not have noticed a shared shortage yet")
	runStarved(2 * pingInterval)
	require.True(t, starved.hasStalled, "the encoders must be sent away")
	for index := 0; index < originCount*channelsPerOrigin; index += originCount {
		c.node(1).Acquire(buildRequest(index), func(_ *Writer, err error) { require.NoError(t, err) })
	}
	runStarved(pingInterval)
	require.Zero(t, starved.load.WriterCount)
}

func TestShortageLastsThroughAStallBetweenTwoSamples(t *testing.T) {
	c := startLargeCluster(t, 3, 0)
	c.runWithQueueDelay(time.Second, SaturatedDelay)
	n := c.node(0)
	busySince := n.saturation.busySince
	c.now += 2 * ProgressTimeout
	n.ObserveQueueDelay(2*ProgressTimeout, SaturatedDelay)
	require.Equal(t, busySince, n.saturation.busySince)
}
