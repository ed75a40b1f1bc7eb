package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"vaselka/internal/partlog"
)

// requireFenceOutlastsLease keeps an encoder at the channel's writer, and asks for the channel at rival until the timeline is replaced.
func (c *channel) requireFenceOutlastsLease(rival *host) {
	w, timeline := c.world, c.state.Timeline
	for end := w.now + 8*time.Second; w.now < end && c.state.Timeline == timeline; c.measureLongestOutage(100 * time.Millisecond) {
		c.acquire(rival, 0, false)
	}
	w.require(c.state.Timeline != timeline, "%s did not replace the timeline", rival.identity.Name)
	c.measureLongestOutage(2 * time.Second)
}

// The arbiters beyond the first link have granted nothing for long, so the fence must run from the last grants beyond the second. If those
// arbiters restart, their new processes know no grant, and must report their own start as the last.
func TestRegionThatLosesItsLinksInTurnIsFencedFromTheLast(t *testing.T) {
	for _, hasRestart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", hasRestart), func(t *testing.T) {
			forEachRegionalWorld(t, 12, func(w *world) {
				c := w.channels[0]
				isArbiter := func(h *host) bool {
					return slices.ContainsFunc(c.state.RegionLease.Arbiters, func(m partlog.Member) bool { return m.Name == h.identity.Name })
				}
				w.regions.leaderIndex = 1
				w.blockEtcd(w.listRegionHosts(0), time.Hour)
				w.blockRegionLink(0, 2, time.Hour)
				w.schedule(w.drawDuration(1500*time.Millisecond, 1900*time.Millisecond), func() {
					w.blockRegionLink(0, 1, time.Hour)
					w.schedule(regionRoundTrips[0][1], func() { // The last requests have been granted.
						for _, h := range w.listRegionHosts(1) {
							if hasRestart && isArbiter(h) {
								h.kill(false)
								h.start()
							}
						}
					})
				})
				c.requireFenceOutlastsLease(slices.DeleteFunc(w.listRegionHosts(1), isArbiter)[0])
			})
		})
	}
}

func TestChannelOutlastsTheRestartOfTwoRegionArbitersWithoutEtcd(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		c := w.channels[0]
		w.blockEtcd(w.hosts, time.Hour)
		for _, index := range w.random.Perm(len(c.state.RegionLease.Arbiters))[:2] {
			w.restartRegionAfter([]*host{w.findHost(c.state.RegionLease.Arbiters[index].Name)}, time.Second, w.drawEvent(0.5))
			outage := c.measureLongestOutage(8 * time.Second)
			w.require(outage < maxUndisturbedOutage, "the channel stopped for %v", outage)
		}
	})
}

func TestOriginsInTwoRegionsReplaceEachOther(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c := w.channels[0]
		w.restartRegionAfter(w.listRegionHosts(2), time.Hour, true)
		w.runUntil(w.now + 10*time.Second)
		c.encoderHosts = w.listRegionHosts(1)
		c.handOverToRegion(1)
		w.runUntil(w.now + 5*time.Second)
		w.require(c.state.Region == formatRegion(1) && len(c.state.RegionLease.Arbiters) == 2, "the channel is in %s with the lease %v", c.state.Region, c.state.RegionLease)
		w.failRegion(choose(w, regionFaults), 1, 10*time.Second)
		c.requireFenceOutlastsLease(w.listRegionHosts(0)[0])
	})
}

func (w *world) pauseArbiter(arbiter partlog.Member, duration time.Duration) {
	p := w.findHost(arbiter.Name).process
	p.isPaused = true
	w.schedule(duration, p.resume)
}

func TestShortPauseOfAnArbiterRewritesNoState(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c := w.channels[0]
		lease := c.state.RegionLease
		paused := choose(w, lease.Arbiters)
		w.pauseArbiter(paused, registrationLease-time.Second)
		outage := c.measureLongestOutage(6 * time.Second)
		w.require(outage < maxUndisturbedOutage, "the channel stopped for %v", outage)
		w.require(slices.Equal(c.state.RegionLease.Arbiters, lease.Arbiters), "the lease changed from %v to %v", lease, c.state.RegionLease)

		w.pauseArbiter(paused, time.Minute)
		w.runUntilTrue(12*time.Second, "the arbiter's replacement", func() bool { return !slices.Contains(c.state.RegionLease.Arbiters, paused) })
	})
}

func TestSecondSilentArbiterIsReplacedAtOnce(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c := w.channels[0]
		before := c.state.RegionLease.Arbiters
		for _, index := range w.random.Perm(len(before))[:2] {
			w.pauseArbiter(before[index], time.Minute)
		}
		w.runUntilTrue(4*time.Second, "a replacement", func() bool { return !slices.Equal(c.state.RegionLease.Arbiters, before) })
	})
}

func TestListsBetweenRegionsDelayNoGrant(t *testing.T) {
	forEachLoadedRegionalWorld(t, 6, 2*regionCount, func(w *world) {
		moved, bystander := w.channels[0], w.channels[regionCount]
		w.network.hasSlowStart = true
		w.cutOffRegion(w.listRegionHosts(1), time.Minute, true, true) // Each writer now needs both of its other arbiters.
		w.runUntil(w.now + 4*time.Second)
		moved.encoderHosts = w.listRegionHosts(2)
		moved.handOverToRegion(2)
		outage := bystander.measureLongestOutage(6 * time.Second)
		w.require(moved.state.Region == formatRegion(2), "the channel is in %s", moved.state.Region)
		w.require(outage < maxUndisturbedOutage, "another channel stopped for %v", outage)
	})
}

func TestArbitersOfAReturnedRegionServeBeforeTheyRegister(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		const duration = 10 * time.Second
		c, returned := w.channels[0], w.listRegionHosts(0)
		c.encoderHosts = w.listRegionHosts(1)
		w.cutOffRegion(returned, duration, true, true)
		w.blockEtcd(returned, time.Minute)
		w.runUntil(w.now + duration)
		w.require(c.state.Region == formatRegion(1) && len(c.state.RegionLease.Arbiters) == 2, "the channel is in %s with the lease %v", c.state.Region, c.state.RegionLease)
		w.runUntilTrue(3*time.Second, "arbiters in both other regions", func() bool { return len(c.state.RegionLease.Arbiters) == 4 })
	})
}
