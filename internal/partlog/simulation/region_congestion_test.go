package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"vaselka/internal/partlog"
)

// fillEgressQueue raises the first region's egress delay to maxDelay by half a second per second, as traffic of 1.5 times the link's rate does.
func (w *world) fillEgressQueue(maxDelay time.Duration) {
	const step = 10 * time.Millisecond
	for delay := step; delay <= maxDelay; delay += step {
		w.schedule(2*delay, func() { w.regions.egressDelays[0] = delay })
	}
}

func TestFullEgressQueueDisturbsNoChannelOfItsRegion(t *testing.T) {
	for _, maxDelay := range []time.Duration{900 * time.Millisecond, 3 * time.Second} {
		t.Run(maxDelay.String(), func(t *testing.T) {
			forEachRegionalWorld(t, 6, func(w *world) {
				c, generation := w.channels[0], w.channels[0].state.Generation
				w.fillEgressQueue(maxDelay)
				outage := c.measureLongestOutage(20 * time.Second)
				w.require(outage < maxUndisturbedOutage && c.state.Generation == generation, "the channel stopped for %v, or was taken over", outage)
			})
		})
	}
}

func TestKnownIssueEgressQueueOfSecondsStopsAChannel(t *testing.T) {
	forEachRegionalWorld(t, 1, func(w *world) {
		w.fillEgressQueue(5 * time.Second)
		w.require(w.channels[0].measureLongestOutage(20*time.Second) > time.Second, "if the channel continues, make this test assert that")
	})
	if !t.Failed() {
		t.Skip("expected failure of HANG-610: the longest extension of a grant does not cover the queue")
	}
}

// Far relays ask the writer's peers for it while their barriers are late.
func TestReferralsBehindAFullEgressQueueMoveNoChannel(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		c, generation := w.channels[0], w.channels[0].state.Generation
		w.fillEgressQueue(time.Second)
		w.runUntil(w.now + time.Second)
		for end := w.now + 5*time.Second; w.now < end; w.runUntil(w.now + 100*time.Millisecond) {
			c.listMembers()[1].process.node.Confirm(c.name, c.startBarrierCheck())
		}
		w.require(c.state.Generation == generation, "the channel was handed over")
	})
}

// isReplacedAfterReferrals has a child keep asking a store for the writer, and reports whether the writer changes within timeout.
func (c *channel) isReplacedAfterReferrals(timeout time.Duration) bool {
	w, members := c.world, c.listMembers()
	for end := w.now + timeout; w.now < end && c.state.WriterName() == members[0].identity.Name; w.runUntil(w.now + 100*time.Millisecond) {
		members[1].process.node.Confirm(c.name, c.startBarrierCheck())
	}
	return c.state.WriterName() != members[0].identity.Name
}

func TestWriterThatNoChildReachesIsReplacedDespiteExtendedGrants(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c := w.channels[0]
		w.fillEgressQueue(500 * time.Millisecond)
		w.runUntil(w.now + 5*time.Second)
		c.listMembers()[0].isCutOffFromChildren = true
		w.require(c.isReplacedAfterReferrals(3*time.Second), "the writer kept its channel")
	})
}

// The writer takes the delay for a queue that a successor would share.
func TestKnownIssueWriterThatIsSlowToOtherRegionsKeepsItsChannel(t *testing.T) {
	forEachRegionalWorld(t, 1, func(w *world) {
		c := w.channels[0]
		c.listMembers()[0].egressDelay = 600 * time.Millisecond
		w.runUntil(w.now + time.Second)
		w.require(!c.isReplacedAfterReferrals(10*time.Second), "if the writer is replaced, make this test assert that")
	})
	if !t.Failed() {
		t.Skip("expected failure of HANG-610: a writer with extended grants ignores referrals while barriers arrive")
	}
}

// The lease lapses until the first extended grant arrives.
func TestSuddenEgressDelayCausesNoTakeover(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c, generation := w.channels[0], w.channels[0].state.Generation
		w.regions.egressDelays[0] = 400 * time.Millisecond
		w.schedule(100*time.Millisecond, func() { w.regions.egressDelays[0] = 800 * time.Millisecond })
		w.schedule(300*time.Millisecond, func() { w.regions.egressDelays[0] = 1200 * time.Millisecond })
		outage := c.measureLongestOutage(8 * time.Second)
		w.require(outage < 1500*time.Millisecond && c.state.Generation == generation, "the channel stopped for %v, or was taken over", outage)
	})
}

// The writer holds extended grants when its region is cut off. Arbiters that restart then know none of them.
func TestFenceOutlastsExtendedGrants(t *testing.T) {
	for _, hasRestart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", hasRestart), func(t *testing.T) {
			forEachRegionalWorld(t, 12, func(w *world) {
				c := w.channels[0]
				isArbiter := func(h *host) bool {
					return slices.ContainsFunc(c.state.RegionLease.Arbiters, func(m partlog.Member) bool { return m.Name == h.identity.Name })
				}
				w.regions.leaderIndex = 1
				w.fillEgressQueue(w.drawDuration(600*time.Millisecond, 2*time.Second))
				c.measureLongestOutage(8 * time.Second)
				w.regions.egressDelays[0] = 0 // Requests that are on their way would extend the grants further.
				w.cutOffRegion(w.listRegionHosts(0), time.Hour, true, true)
				for _, h := range w.hosts {
					if hasRestart && isArbiter(h) {
						h.kill(false)
						h.start()
					}
				}
				c.requireFenceOutlastsLease(slices.DeleteFunc(w.listRegionHosts(1), isArbiter)[0])
			})
		})
	}
}

func TestExtensionsEndWithTheCongestion(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		w.fillEgressQueue(2 * time.Second)
		w.runUntil(w.now + 8*time.Second)
		w.regions.egressDelays[0] = 0
		w.runUntil(w.now + 8*time.Second)
		outage := w.requireRegionFailover(choose(w, regionFaults), 0)
		w.require(outage < 3200*time.Millisecond, "the channel stopped for %v", outage)
	})
}

// newCongestedWorld adds changes of the regions' egress delays to the other faults.
func newCongestedWorld(seed uint64) *world {
	w := newRegionalWorld(seed)
	for range 2 + w.random.IntN(8) {
		regionIndex, delay := w.random.IntN(regionCount), w.drawDuration(400*time.Millisecond, 1500*time.Millisecond)
		w.schedule(time.Duration(w.random.Int64N(int64(w.faultsEndedAt))), func() { w.regions.egressDelays[regionIndex] = delay })
	}
	w.schedule(w.faultsEndedAt, func() { w.regions.egressDelays = [regionCount]time.Duration{} })
	return w
}

func TestCongestedSeeds(t *testing.T) {
	runSeeds(t, newCongestedWorld, (*seedCount+9)/10, []string{"fenced region"})
}
