package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// After its own pause, a node with a queue delay counts even a peer that has never answered as responsive.
func TestStarvedOriginOffersChannelsOnlyWithinItsRegion(t *testing.T) {
	const regionSize = 6
	c := startLargeCluster(t, regionSize, 20)
	for _, origin := range buildOrigins(2 * regionSize)[regionSize:] {
		origin.Region = "distant"
		c.origins = append(c.origins, origin)
	}
	c.startStoppedNodes()
	c.markWritersAsCommitted()
	offerCountsByRegion := map[string]int{}
	c.getDelay = func(to string, message *Message) time.Duration {
		if message.Type == TypeHandover {
			offerCountsByRegion[c.nodes[to].config.Self.Region]++
		}
		return 0
	}
	starved := c.node(0)
	for tickIndex := range 10 * time.Second / TickInterval {
		if tickIndex == ProgressTimeout/TickInterval/4 {
			starved.isDown = true
			c.runFor(delayLimit + TickInterval)
			starved.isDown = false
		}
		starved.ObserveQueueDelay(0, 2*SaturatedDelay)
		c.runFor(TickInterval)
	}
	require.Zero(t, offerCountsByRegion["distant"])
	require.Zero(t, starved.load.WriterCount)
}
