package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureOutageAfterEtcdFails starts a fault of a channel's writer soon after etcd's, and returns the channel's longest outage while etcd is down.
func (w *world) measureOutageAfterEtcdFails(injectFault func(c *channel, writer, member *host)) time.Duration {
	c := choose(w, w.channels)
	w.blockEtcd(w.hosts, time.Minute)
	w.runUntil(w.now + w.drawDuration(150*time.Millisecond, 500*time.Millisecond))
	members := c.listMembers()
	injectFault(c, members[0], members[1])
	return c.measureLongestOutage(10 * time.Second)
}

func TestWriterThatPausesJustAfterEtcdFailsKeepsItsChannel(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		outage := w.measureOutageAfterEtcdFails(func(c *channel, writer, member *host) {
			writer.process.isPaused = true
			w.schedule(700*time.Millisecond, writer.process.resume)
			w.schedule(300*time.Millisecond, func() { c.acquire(member, 0, false) })
		})
		require.Less(t, outage, 3*time.Second)
	})
}

func TestHandoverToARegionJustAfterEtcdFailsStopsNoChannel(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		outage := w.measureOutageAfterEtcdFails(func(c *channel, writer, _ *host) { c.handOverToRegion((writer.regionIndex + 1) % regionCount) })
		require.Less(t, outage, maxUndisturbedOutage)
	})
}

func TestPausedWriterIsReplacedWithinASecondWithRegions(t *testing.T) {
	var longest time.Duration
	forEachRegionalWorld(t, 18, func(w *world) {
		c := choose(w, w.channels)
		members, generation, pausedAt := c.listMembers(), c.state.Generation, w.now
		members[0].process.isPaused = true
		w.schedule(300*time.Millisecond, func() { c.acquire(members[1], 0, false) })
		w.runUntilTrue(2*time.Second, "the next generation", func() bool { return c.state.Generation > generation })
		longest = max(longest, w.now-pausedAt)
	})
	t.Logf("the longest takeover ends %v after the pause", longest)
	require.Less(t, longest, time.Second)
}

func TestKnownIssueFirewallJustAfterEtcdFailsStopsAChannelWithRegions(t *testing.T) {
	var outage time.Duration
	forEachRegionalWorld(t, 1, func(w *world) {
		outage = w.measureOutageAfterEtcdFails(func(c *channel, writer, member *host) {
			writer.refusedUntil = w.now + 500*time.Millisecond
			c.acquire(member, 0, false)
		})
	})
	require.Greater(t, outage, 9*time.Second, "if the channel continues, make this test assert that")
	t.Skipf("expected failure of HANG-608: the channel stopped for %v", outage)
}
