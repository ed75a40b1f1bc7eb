package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// forEachSettledWorld runs test on faultless worlds whose first channel has three stores, and a spare machine.
func forEachSettledWorld(t *testing.T, test func(w *world, c *channel, members []*host)) {
	t.Parallel()
	testedCount := 0
	for seed := range uint64(100) {
		w := startFaultlessWorld(seed)
		w.runUntil(12 * time.Second)
		c := w.channels[0]
		var members []*host
		for _, name := range c.state.ListStoreNames() {
			members = append(members, w.findHost(name))
		}
		machines := map[string]bool{}
		for _, h := range w.hosts {
			machines[h.identity.Machine] = true
		}
		if len(members) == 3 && len(machines) > 3 {
			require.NotPanics(t, func() { test(w, c, members) }, "seed %d", seed)
			testedCount++
		}
	}
	require.Greater(t, testedCount, 20)
}

// measureLongestOutage runs the world, and returns the longest time in which no barrier confirmed a new record.
func (c *channel) measureLongestOutage(duration time.Duration) (longest time.Duration) {
	w := c.world
	for end, confirmed, confirmedAt := w.now+duration, c.confirmed, w.now; w.now < end; w.runUntil(w.now + 20*time.Millisecond) {
		c.startBarriers()
		if longest = max(longest, w.now-confirmedAt); c.confirmed != confirmed {
			confirmed, confirmedAt = c.confirmed, w.now
		}
	}
	return longest
}

func TestChannelOutlastsAnOutageOfEtcdAndOneStore(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel, members []*host) {
		const duration = 4 * time.Second
		w.blockEtcd(w.hosts, duration)
		store := members[1+slices.IndexFunc(members[1:], func(h *host) bool { return h.identity.Name != c.state.RequiredStore })]
		store.kill(true)
		outage := c.measureLongestOutage(2 * duration)
		w.require(outage < 500*time.Millisecond, "the channel stopped for %v", outage)
	})
}

func TestWriterAndStoreThatAreCutOffAreReplacedWithinThreeSeconds(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel, members []*host) {
		const duration, electionDuration = 8 * time.Second, time.Second
		w.blockEtcd(w.hosts, electionDuration)
		w.blockEtcd(members[:2], duration)
		for _, inside := range members[:2] {
			for _, outside := range w.hosts {
				if !slices.Contains(members[:2], outside) {
					w.blockLink(inside, outside, duration)
					w.blockLink(outside, inside, duration)
				}
			}
		}
		outage := c.measureLongestOutage(2 * duration)
		w.require(outage < 3*time.Second, "the channel stopped for %v", outage)
	})
}

func TestLossOfAnyZoneKeepsTheTimelineWhileTwoStoresShareOne(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel, _ []*host) {
		timeline := c.state.Timeline
		for range 6 {
			zone := choose(w, w.hosts).identity.Zone
			for _, h := range w.hosts {
				if h.identity.Zone == zone {
					h.kill(w.drawEvent(0.5))
					w.schedule(4*time.Second, h.start)
				}
			}
			w.runUntil(w.now + 7*time.Second)
			w.require(c.state.Timeline == timeline, "the loss of %s ended the timeline", zone)
		}
	})
}
