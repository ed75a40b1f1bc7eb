package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// forEachSettledWorld runs test on faultless worlds whose first channel has three stores, and a spare machine.
func forEachSettledWorld(t *testing.T, test func(w *world, c *channel)) {
	t.Parallel()
	testedCount, skippedCount := 0, 0
	for seed := range uint64(50) {
		w := startFaultlessWorld(seed)
		w.runUntil(12 * time.Second)
		c := w.channels[0]
		w.runUntilTrue(time.Second, "the end of a takeover", func() bool { return !c.state.IsClosing })
		machines := map[string]bool{}
		for _, h := range w.hosts {
			machines[h.identity.Machine] = true
		}
		if len(c.state.Members) == 3 && len(machines) > 3 {
			require.NotPanics(t, func() { test(w, c) }, "seed %d", seed)
			testedCount++
			skippedCount += w.outcomes[skippedOutcome]
		}
	}
	require.Greater(t, testedCount, 10)
	require.Less(t, skippedCount, testedCount, "no seed met the test's conditions")
}

// skippedOutcome counts the runs that do not meet a test's conditions.
const skippedOutcome = "skipped"

func (c *channel) listMembers() (members []*host) {
	for _, name := range c.state.ListStoreNames() {
		members = append(members, c.world.findHost(name))
	}
	return members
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
	forEachSettledWorld(t, func(w *world, c *channel) {
		const duration = 4 * time.Second
		w.blockEtcd(w.hosts, duration)
		members := c.listMembers()
		store := members[1+slices.IndexFunc(members[1:], func(h *host) bool { return h.identity.Name != c.state.RequiredStore })]
		store.kill(true)
		outage := c.measureLongestOutage(2 * duration)
		w.require(outage < 500*time.Millisecond, "the channel stopped for %v", outage)
	})
}

func TestWriterAndStoreThatAreCutOffAreReplacedWithinThreeSeconds(t *testing.T) {
	forEachSettledWorld(t, func(_ *world, c *channel) {
		for range 2 { // The second partition follows as soon as the nodes have returned from the first.
			c.requireReplacementOfWriterAndStore()
		}
	})
}

func (c *channel) requireReplacementOfWriterAndStore() {
	const duration, electionDuration = 8 * time.Second, time.Second
	w, members := c.world, c.listMembers()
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
	outage := c.measureLongestOutage(duration + 2*time.Second)
	w.require(outage < 3*time.Second, "the channel stopped for %v", outage)
}

func TestLossOfAnyZoneKeepsTheTimelineWhileTwoStoresShareOne(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		timeline := c.state.Timeline
		for range 6 {
			zone := choose(w, w.hosts).identity.Zone
			w.printEvent("fault: loss of %s", zone)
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

// The takeover reaches one member and one arbiter, which is all that a lost zone holds.
func TestWriterStoreAndArbitersThatAreLostAreReplacedAfterTheLease(t *testing.T) {
	var longest time.Duration
	forEachSettledWorld(t, func(w *world, c *channel) {
		members, survivor := c.listMembers(), w.findHost(c.state.Arbiters[0])
		if survivor.identity.Machine == members[2].identity.Machine {
			return
		}
		for _, h := range w.hosts {
			if h != members[2] && h != survivor {
				h.kill(true)
			}
		}
		longest = max(longest, c.measureLongestOutage(12*time.Second))
	})
	t.Logf("the longest outage is %v", longest)
	require.Less(t, longest, 10*time.Second)
}

func TestChannelOutlastsAnOutageOfEtcdAndAnotherZone(t *testing.T) {
	var longest time.Duration
	forEachSettledWorld(t, func(w *world, c *channel) {
		const duration = 4 * time.Second
		members := c.listMembers()
		isLost := func(name string) bool { return w.findHost(name).identity.Zone == members[2].identity.Zone }
		lostArbiterCount := len(c.state.Arbiters) - len(slices.DeleteFunc(slices.Clone(c.state.Arbiters), isLost))
		if slices.ContainsFunc(c.state.ListStoreNames()[:2], isLost) || 2*lostArbiterCount > len(c.state.Arbiters) {
			return
		}
		w.blockEtcd(w.hosts, duration)
		for _, h := range w.hosts {
			if isLost(h.identity.Name) {
				h.kill(true)
			}
		}
		longest = max(longest, c.measureLongestOutage(2*duration))
	})
	t.Logf("the longest outage is %v", longest)
	require.Positive(t, longest)
	require.Less(t, longest, 500*time.Millisecond)
}
