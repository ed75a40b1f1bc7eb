package simulation

import (
	"slices"
	"testing"
	"time"
)

// The former writer keeps its own region lease, which the fence of its successor does not revoke.
func TestFormerWriterCommitsNothingAfterItsSuccessorIsFenced(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		const acknowledgementDelay = 5 * time.Second
		c, before := w.channels[0], w.channels[0].state
		former, arrival := w.findHost(before.WriterName()), w.now+acknowledgementDelay
		others := slices.DeleteFunc(w.listRegionHosts(0), func(h *host) bool { return h == former })
		w.regions.leaderIndex = 1
		w.blockEtcd([]*host{former}, time.Hour)
		for _, h := range others {
			link := &w.network.links[h.index][former.index]
			link.blockedUntil, link.isBuffering = arrival, true
		}
		w.runUntil(w.now + maxUndisturbedOutage)
		c.acquire(w.findHost(before.Members[1].Name), 0, false)
		w.runUntilTrue(2*time.Second, "the successor", func() bool { return c.state.WriterName() != before.WriterName() })
		w.require(c.state.Timeline == before.Timeline, "the successor started a new timeline")

		w.restartRegionAfter(others, time.Hour, true)
		c.encoderHosts = w.listRegionHosts(1)
		w.runUntilTrue(arrival-w.now, "the fence", func() bool { return c.timelines[before.Timeline].isFenced })
		w.runUntil(arrival + time.Second)
	})
}
