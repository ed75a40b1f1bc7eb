package simulation

import (
	"slices"
	"testing"
	"time"

	"vaselka/internal/partlog"
)

// forEachAuctionWorld runs test on regional worlds in which every record causes a write to etcd. hosts are the origins of
// the region that is farthest from etcd's leader.
func forEachAuctionWorld(t *testing.T, test func(w *world, hosts []*host)) {
	const channelCount = 12
	configure := func(c *channel) {
		c.world.regions.leaderIndex, c.hasAuction, c.encoderHosts = 0, true, c.world.listRegionHosts(2)
	}
	forEachConfiguredRegionalWorld(t, 4, channelCount, configure, func(w *world) { test(w, w.listRegionHosts(2)) })
}

func (w *world) runUntilAllStates(timeout time.Duration, description string, isReached func(state partlog.State) bool) {
	w.runUntilTrue(timeout, description, func() bool {
		return !slices.ContainsFunc(w.channels, func(c *channel) bool { return !isReached(c.state) })
	})
}

func TestLostMemberIsRemovedDuringAuctions(t *testing.T) {
	forEachAuctionWorld(t, func(w *world, hosts []*host) {
		hosts[0].kill(false)
		w.runUntilAllStates(3*time.Second, "the member's removal", func(state partlog.State) bool {
			return !slices.Contains(state.ListStoreNames(), hosts[0].identity.Name)
		})
	})
}

func TestDrainEndsAndThirdStoresReturnDuringAuctions(t *testing.T) {
	forEachAuctionWorld(t, func(w *world, hosts []*host) {
		startedAt := w.now
		w.drainAndErase(hosts[0])
		w.require(w.now-startedAt < 4*time.Second, "the drain took %v", w.now-startedAt)
		w.runUntilAllStates(3*time.Second, "the repairs", func(state partlog.State) bool { return len(state.IncompleteStores) == 0 })
		hosts[0].start()
		w.runUntilAllStates(30*time.Second, "the third stores", func(state partlog.State) bool {
			return len(state.Members) == 3 && len(state.IncompleteStores) == 0
		})
	})
}

func TestHandoverDoesNotLoseConflictsToAnAuction(t *testing.T) {
	configure := func(c *channel) {
		c.world.regions.leaderIndex, c.hasAuction, c.encoderHosts = 0, true, c.world.listRegionHosts(2)
	}
	forEachConfiguredRegionalWorld(t, 12, 12, configure, func(w *world) {
		startedAt := w.now
		w.drainAndErase(w.listRegionHosts(2)[0])
		w.require(w.now-startedAt < 3500*time.Millisecond, "the drain took %v", w.now-startedAt)
	})
}

func TestRegionLeaseIsWrittenDuringAuctions(t *testing.T) {
	forEachAuctionWorld(t, func(w *world, _ []*host) {
		w.runUntilAllStates(0, "the region leases", func(state partlog.State) bool { return len(state.RegionLease.Arbiters) > 0 })
	})
}
