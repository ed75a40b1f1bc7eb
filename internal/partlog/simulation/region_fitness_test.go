package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/partlog"
)

// unfitnessCause leaves fewer than two usable machines in the region of hosts, for duration. It spares survivor, unless it drains the region.
type unfitnessCause struct {
	name   string
	inject func(w *world, hosts []*host, survivor *host, duration time.Duration)
}

func applyToOthers(inject func(w *world, h *host, duration time.Duration)) func(*world, []*host, *host, time.Duration) {
	return func(w *world, hosts []*host, survivor *host, duration time.Duration) {
		for _, h := range hosts {
			if h != survivor {
				inject(w, h, duration)
			}
		}
	}
}

var unfitnessCauses = []unfitnessCause{
	{"kill", applyToOthers(func(w *world, h *host, duration time.Duration) { w.restartRegionAfter([]*host{h}, duration, false) })},
	{"power loss", applyToOthers(func(w *world, h *host, duration time.Duration) { w.restartRegionAfter([]*host{h}, duration, true) })},
	{"drain", applyToOthers((*world).drainAndRestart)},
	{"full disk", applyToOthers(func(w *world, h *host, duration time.Duration) { setFor(w, &h.fileSystem.IsFull, true, duration) })},
	{"failing sync", applyToOthers(func(w *world, h *host, duration time.Duration) {
		setFor(w, &h.fileSystem.IsSyncFailing, true, duration)
	})},
	{"drain of the region", func(w *world, hosts []*host, _ *host, duration time.Duration) {
		for _, h := range hosts { // The origins learn of it one by one.
			delay := w.drawDuration(time.Millisecond, min(duration/2, 3*time.Second))
			w.schedule(delay, func() { w.drainAndRestart(h, duration-delay) })
		}
	}},
}

// drainAndRestart stops the process as soon as it has drained, and starts the next after duration.
func (w *world) drainAndRestart(h *host, duration time.Duration) {
	p := h.process
	if p == nil {
		return
	}
	p.execute(func() {
		p.node.StartDrain()
		p.repeat(partlog.TickInterval, func() {
			if p.node.IsDrained() {
				h.kill(false)
				w.etcd.registrations[h.index] = registration{}
			}
		})
	})
	w.schedule(duration, func() {
		if p.isRunning() {
			h.kill(false)
		}
		h.start()
	})
}

// newUnfitRegionWorld adds to the faults of a regional world. Its regions may have only two origins, and some become unfit.
func newUnfitRegionWorld(seed uint64) *world {
	w := newRegionalWorld(seed)
	w.hosts = w.hosts[:min(len(w.hosts), 2*regionCount+w.random.IntN(2*regionCount))]
	for range 1 + w.random.IntN(3) {
		w.schedule(w.drawDuration(time.Second, w.faultsEndedAt-time.Second), func() {
			hosts, cause := w.listRegionHosts(w.chooseTarget().regionIndex), choose(w, unfitnessCauses)
			duration := min(w.drawDuration(time.Second, 10*time.Second), w.faultsEndedAt-w.now)
			w.printEvent("fault: %s in %s, %v", cause.name, hosts[0].identity.Region, duration)
			cause.inject(w, hosts, choose(w, hosts), duration)
		})
	}
	return w
}

func TestUnfitRegionSeeds(t *testing.T) {
	runSeeds(t, newUnfitRegionWorld, (*seedCount+9)/10, []string{"timeline moved to another region"})
}

// shrinkFirstRegion drains origins of region 0 until two remain, and returns those.
func (w *world) shrinkFirstRegion() []*host {
	hosts := w.listRegionHosts(0)
	for _, h := range hosts[2:] {
		w.drainAndRestart(h, time.Hour)
		w.runUntil(w.now + 5*time.Second)
	}
	w.channels[0].encoderHosts = hosts[:2]
	w.require(w.channels[0].state.Region == formatRegion(0), "the channel left a region that has two origins")
	return hosts[:2]
}

func TestChannelLeavesARegionThatCannotCarryIt(t *testing.T) {
	for _, cause := range unfitnessCauses {
		t.Run(cause.name, func(t *testing.T) {
			forEachRegionalWorld(t, 6, func(w *world) {
				hosts := w.shrinkFirstRegion()
				c, before := w.channels[0], w.channels[0].state
				cause.inject(w, hosts, choose(w, hosts), time.Minute)
				outage := c.measureLongestOutage(8 * time.Second)
				w.require(outage < 3*time.Second, "the channel stopped for %v", outage)
				w.require(c.state.Region == formatRegion(1) && c.state.Timeline == before.Timeline, "the channel is in %s, on timeline %v", c.state.Region, c.state.Timeline)
			})
		})
	}
}

func TestRegionThatLosesTwoOfThreeStoresIsLeftBeforeTheLongLeaseEnds(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c := w.channels[0]
		unfitnessCauses[w.random.IntN(2)].inject(w, w.listRegionHosts(0), c.listMembers()[2], time.Minute)
		outage := c.measureLongestOutage(8 * time.Second)
		w.require(outage < 4500*time.Millisecond && c.state.Region == formatRegion(1), "the channel stopped for %v, and is in %s", outage, c.state.Region)
	})
}

func TestWindowSurvivesARegionsDrainWithALateOrigin(t *testing.T) {
	forEachRegionalWorld(t, 8, func(w *world) {
		c, before, hosts := w.channels[0], w.channels[0].state, w.listRegionHosts(0)
		late, listed := choose(w, hosts), c.selectListedRecords()
		w.drainAndErase(slices.DeleteFunc(hosts, func(h *host) bool { return h == late })...)
		w.drainAndErase(late)
		w.require(c.state.Region != before.Region && c.state.Timeline == before.Timeline, "the channel is in %s, on timeline %v", c.state.Region, c.state.Timeline)
		c.requireCopies(slices.DeleteFunc(c.selectListedRecords(), func(record *recordFacts) bool { return !slices.Contains(listed, record) }), 2)
	})
}

// requireDetour runs the world until an encoder at h is sent to another region, and returns the origin there.
func (w *world) requireDetour(h *host, request partlog.AcquireRequest) (target *host) {
	w.runUntilTrue(2*time.Second, "a detour", func() bool {
		h.process.node.Acquire(request, func(_ *partlog.Writer, err error) {
			if remote, isRemote := errors.AsType[*partlog.RemoteWriterError](err); isRemote && remote.IsDetour {
				target = w.findHost(remote.NodeName)
			}
		})
		return target != nil
	})
	return target
}

func TestLastOriginSendsANewShowToTheNearestRegion(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		hosts, c := w.listRegionHosts(0), w.channels[0]
		c.isWorkloadPaused = true
		w.runUntil(w.now + time.Second)
		c.encoderBroadcast.writer.Release()
		w.runUntilTrue(2*time.Second, "the release", func() bool { return !c.state.HasWriter() })
		w.restartRegionAfter(hosts[1:], time.Minute, false)
		w.runUntil(w.now + time.Second)
		target := w.requireDetour(hosts[0], partlog.AcquireRequest{Channel: c.name, ChannelID: c.id})
		w.require(target.regionIndex == 1, "the encoder was sent to %s", target.identity.Region)
	})
}

func TestEncoderBeyondAFailedLinkIsSentThroughTheThirdRegion(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c, generation, failedAt := w.channels[1], w.channels[1].state.Generation, w.now
		w.blockRegionLink(0, 1, time.Minute)
		w.blockRegionLink(1, 0, time.Minute)
		target := w.requireDetour(choose(w, w.listRegionHosts(0)), partlog.AcquireRequest{Channel: c.name, ChannelID: c.id})
		w.require(w.now-failedAt < 800*time.Millisecond, "the detour took %v", w.now-failedAt)
		w.require(target.regionIndex == 2 && c.state.Generation == generation, "the encoder was sent to %s", target.identity.Region)
	})
}

func TestEncoderThatIsBetweenAttemptsGetsTheDetourOfAnUnfitRegion(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		hosts, c := w.listRegionHosts(0), w.channels[1]
		w.restartRegionAfter(hosts[1:], time.Minute, false)
		w.runUntil(w.now + 5*time.Second)
		w.blockLink(c.listMembers()[0], hosts[0], time.Minute)
		var result error
		acquire := func() {
			hosts[0].process.node.Acquire(partlog.AcquireRequest{Channel: c.name, ChannelID: c.id}, func(_ *partlog.Writer, err error) { result = err })
		}
		acquire()
		w.runUntil(w.now + partlog.ProgressTimeout + 500*time.Millisecond) // The query of the writer ends meanwhile.
		acquire()
		w.runUntil(w.now + 100*time.Millisecond)
		remote, isRemote := errors.AsType[*partlog.RemoteWriterError](result)
		w.require(isRemote && remote.IsDetour, "the second attempt got %v", result)
	})
}

// requireNoDetour has an encoder ask h for c throughout duration.
func (w *world) requireNoDetour(h *host, c *channel, duration time.Duration) {
	for end := w.now + duration; w.now < end; w.runUntil(w.now + partlog.TickInterval) {
		h.process.node.Acquire(partlog.AcquireRequest{Channel: c.name, ChannelID: c.id}, func(_ *partlog.Writer, err error) {
			remote, isRemote := errors.AsType[*partlog.RemoteWriterError](err)
			w.require(!isRemote || !remote.IsDetour, "the encoder got %v", err)
		})
	}
}

func TestEncoderOfALostRegionGetsNoDetour(t *testing.T) {
	forEachRegionalWorld(t, 12, func(w *world) {
		lostIndex := w.random.IntN(regionCount)
		c, h := w.channels[lostIndex], choose(w, w.listRegionHosts((lostIndex+1+w.random.IntN(2))%regionCount))
		w.failRegion(regionFaults[1], lostIndex, time.Minute)
		w.requireNoDetour(h, c, 1500*time.Millisecond)
	})
}

// The arbiters refuse the fence until the extension has ended, although they hear no member.
func TestEncoderOfALostRegionWithExtendedGrantsGetsNoDetour(t *testing.T) {
	forEachRegionalWorld(t, 12, func(w *world) {
		w.fillEgressQueue(w.drawDuration(400*time.Millisecond, time.Second))
		w.runUntil(w.now + 5*time.Second)
		w.failRegion(regionFaults[1], 0, time.Minute)
		w.requireNoDetour(choose(w, w.listRegionHosts(1+w.random.IntN(2))), w.channels[0], 5*time.Second)
	})
}

func TestEncoderBeyondAFailedLinkGetsADetourDespiteExtendedGrants(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c := w.channels[0]
		w.fillEgressQueue(500 * time.Millisecond)
		w.runUntil(w.now + 5*time.Second)
		w.blockRegionLink(0, 1, time.Minute)
		w.blockRegionLink(1, 0, time.Minute)
		target := w.requireDetour(choose(w, w.listRegionHosts(1)), partlog.AcquireRequest{Channel: c.name, ChannelID: c.id})
		w.require(target.regionIndex == 2, "the encoder was sent to %s", target.identity.Region)
	})
}

func TestKnownIssueFailedLinkPausesAnAssignedShow(t *testing.T) {
	var delay time.Duration
	forEachRegionalWorld(t, 1, func(w *world) {
		c, failedAt := w.channels[1], w.now
		w.blockRegionLink(0, 1, time.Minute)
		w.blockRegionLink(1, 0, time.Minute)
		w.requireDetour(w.listRegionHosts(0)[0], partlog.AcquireRequest{Channel: c.name, ChannelID: c.id})
		delay = w.now - failedAt
		w.require(delay > maxUndisturbedOutage, "the detour took %v: make this test assert that", delay)
	})
	t.Skipf("expected failure of LOSS-608: the encoder got its detour after %v", delay)
}

func TestNoChannelIsSentToARegionWithFullDisks(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		c := w.channels[0]
		for _, h := range w.listRegionHosts(1) {
			h.fileSystem.IsFull = true
		}
		w.runUntil(w.now + 3*time.Second)
		for _, h := range w.listRegionHosts(1) { // Space that has just become free may be gone again with the first show.
			h.fileSystem.IsFull = w.drawEvent(0.5)
		}
		w.runUntil(w.now + 3*time.Second)
		generation := c.state.Generation
		c.handOverToRegion(1)
		w.runUntil(w.now + 3*time.Second)
		w.require(c.state.Generation == generation, "the channel was moved to %s", c.state.Region)
		w.drainAndErase(w.listRegionHosts(0)...)
		w.require(c.state.Region == formatRegion(2), "the drain moved the channel to %s", c.state.Region)
	})
}

func TestOriginThatIsCutOffFromItsPeersMovesNoChannel(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c, hosts := w.channels[0], w.listRegionHosts(0)
		isolated := c.listMembers()[1]
		for _, h := range hosts {
			w.blockLink(isolated, h, time.Minute)
			w.blockLink(h, isolated, time.Minute)
		}
		c.encoderHosts = slices.DeleteFunc(hosts, func(h *host) bool { return h == isolated })
		for range 20 {
			c.acquire(isolated, 0, false)
			w.runUntil(w.now + time.Second/2)
			w.require(c.state.Region == formatRegion(0), "the channel was moved to %s", c.state.Region)
		}
	})
}

func TestRegionFailsOverWhileAnotherIsDrained(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		c := w.channels[0]
		w.channels[2].encoderHosts = w.listRegionHosts(1)
		w.drainAndErase(w.listRegionHosts(2)...)
		w.runUntil(w.now + partlog.RecoveryPeriod + 10*time.Second)
		w.failRegion(regionFaults[1], 0, time.Minute)
		c.requireFenceOutlastsLease(w.listRegionHosts(1)[0])
	})
}

func TestLossOfTheOnlyOtherRegionIsNoCertainCutOff(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		c, hosts := w.channels[0], w.listRegionHosts(0)
		w.drainAndErase(w.listRegionHosts(2)...)
		w.runUntil(w.now + 5*time.Second)
		w.cutOffRegion(hosts, time.Minute, true, true)
		acquire := func() (result error) {
			hosts[0].process.node.Acquire(partlog.AcquireRequest{Channel: c.name, ChannelID: c.id}, func(_ *partlog.Writer, err error) { result = err })
			return result
		}
		w.runUntil(w.now + 3*time.Second)
		w.require(errors.Is(acquire(), partlog.ErrRegionMayBeCutOff), "an encoder got %v within the time of an election", acquire())
		w.runUntil(w.now + 2*time.Second)
		w.require(errors.Is(acquire(), partlog.ErrRegionCutOff) && !errors.Is(acquire(), partlog.ErrRegionMayBeCutOff), "an encoder got %v after it", acquire())
	})
}

func TestUnregisteredOriginAdoptsNoChannel(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		c := w.channels[0]
		c.isWorkloadPaused = true
		writer := c.listMembers()[0]
		w.restartRegionAfter([]*host{writer}, 0, false)
		writer.isUnregistered = true
		w.runUntil(w.now + 100*time.Millisecond)
		for range 100 {
			writer.process.node.Confirm(c.name, func(partlog.Confirmation) {}) // It makes the node watch the state.
			c.acquire(writer, 0, false)
			w.runUntil(w.now + 50*time.Millisecond)
			w.require(len(writer.process.writers) == 0, "the unregistered process became a writer")
		}
	})
}

func TestSlowWritesLeaveAStoreInAnotherZone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		require.NotPanics(t, func() {
			w := newWorld(seed)
			w.faultsEndedAt, w.hosts, w.channels = 1, newRegionalWorld(seed).hosts[:4], w.channels[:1]
			for index, h := range w.hosts {
				h.world, h.regionIndex, h.capacity, h.identity.Region, h.identity.Zone = w, 0, 100, "", fmt.Sprint("zone-", index/2)
				h.start()
			}
			c := w.channels[0]
			c.skipsSequences, c.hasNoReferrals, c.encoderHosts = false, true, w.hosts[:2]
			c.startWorkload()
			w.runUntil(12 * time.Second)
			// The longest stall counts as a failure, so the other zone is left, but only until it ends.
			stall := []time.Duration{700 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second}[seed%3]
			for _, h := range w.hosts[2:] {
				setFor(w, &h.syncDelay, stall, 400*time.Millisecond)
			}
			hasOtherZone := func() bool { return slices.ContainsFunc(c.listMembers(), func(h *host) bool { return h.index >= 2 }) }
			for end := w.now + 15*time.Second; w.now < end; w.runUntil(w.now + 100*time.Millisecond) {
				isExempt := stall > partlog.ProgressTimeout && w.now < 12*time.Second+stall+2*time.Second
				w.require(hasOtherZone() || isExempt, "after a write of %v, the stores are %v at %v", stall, c.state.ListStoreNames(), w.now)
			}
		}, "seed %d", seed)
	}
}
