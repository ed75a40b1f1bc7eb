package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

func TestChannelResumesWithoutEtcdWhenItsStoreReturns(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) { // Without a spare origin, the writer drops the store, and etcd does not learn of it.
		w := startFaultlessWorld(seed)
		c := w.channels[0]
		store, duration := choose(w, c.listMembers()[1:]), w.drawDuration(8*time.Second, 2*partlog.StateRetention)
		w.blockEtcd(w.hosts, time.Hour)
		w.blockLink(c.listMembers()[0], store, duration)
		w.runUntil(w.now + duration)
		require.Less(t, c.measureLongestOutage(2*recoveryTimeout), recoveryTimeout, "seed %d", seed)
	}
}

func TestMemberThatHasForgottenItsSealRenewsNoLease(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		const duration = 130 * time.Second
		if len(w.channels) > 1 || len(w.hosts) < 5 || w.locatorCount > 1 {
			w.outcomes[skippedOutcome]++
			return
		}
		members := c.listMembers()
		c.isWorkloadPaused = true
		w.blockEtcd(members[:2], time.Hour)
		for _, inside := range members[:2] {
			for _, outside := range w.hosts {
				if !slices.Contains(members[:2], outside) {
					w.network.links[inside.index][outside.index].blockedUntil = w.now + duration
					w.network.links[outside.index][inside.index].blockedUntil = w.now + duration
				}
			}
		}
		w.schedule(20*time.Second, func() {
			for writer := range c.listMembers()[0].process.writers {
				writer.Release()
			}
		})
		w.runUntil(w.now + duration - time.Second)
		w.blockEtcd(members[2:], time.Hour)
		w.runUntil(w.now + 3*time.Second)
		status := partlog.BarrierConfirmed
		members[0].process.node.Confirm(c.name, func(result partlog.Confirmation) { status = result.Status })
		w.runUntil(w.now + time.Second)
		w.require(!c.state.HasWriter() && status == partlog.BarrierUnavailable, "the writer of a released channel answered with status %d", status)
	})
}

func TestChannelOutlastsADayOfShortSegmentsWithoutEtcd(t *testing.T) {
	t.Parallel()
	const segmentCount, stride = uint64(24 * time.Hour / (500 * time.Millisecond)), 100
	w := startFaultlessWorld(1)
	c := w.channels[0]
	c.isWorkloadPaused = true
	w.runUntil(w.now + time.Second)
	b := c.encoderBroadcast
	appendSegments := func() {
		b.last = b.buildRecord()
		b.last.Position = media.Position{Sequence: b.last.Sequence + stride}
		b.writer.Append(b.last.Record)
		w.runUntil(w.now + media.PartTarget)
	}
	for b.last.Sequence < b.writer.FirstSequence+10_000 {
		appendSegments()
		require.GreaterOrEqual(t, c.state.SequenceLimit, b.last.Sequence+segmentCount)
	}
	w.blockEtcd(w.hosts, time.Hour)
	for end := b.last.Sequence + segmentCount; b.last.Sequence+stride <= end; {
		appendSegments()
	}
	require.Equal(t, b.last.Sequence, c.newest.Sequence)
}

func TestDiscontinuityLimitHoldsWithoutEtcd(t *testing.T) {
	t.Parallel()
	w := startFaultlessWorld(1)
	c := w.channels[0]
	c.hasDiscontinuities = true
	limit := c.state.DiscontinuityLimit
	w.blockEtcd(w.hosts, 20*time.Minute)
	w.runUntil(w.now + 19*time.Minute)
	require.Equal(t, limit, c.newest.DiscontinuityCount)
	w.runUntil(w.now + 2*time.Minute)
	require.Greater(t, c.newest.DiscontinuityCount, limit)
}

func TestChannelLeavesTwoSlowOrBlockedDisks(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		members, delay := c.listMembers(), choose(w, []time.Duration{1800 * time.Millisecond, time.Hour})
		healthy := choose(w, members)
		for _, h := range members {
			if h != healthy {
				h.syncDelay = delay
				w.printEvent("fault: writes of %v on %s", delay, h.identity.Name)
			}
		}
		c.requireTimelyCommitsAfter(3 * time.Second)
	})
}

func TestWriterOfTwoStoresLeavesItsSlowOrBlockedDisk(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		// A peer that is over its capacity is no third store, but can still be the second.
		for _, h := range w.hosts {
			h.capacity = 1
		}
		c.restartAllNodes()
		w.runUntil(w.now + 5*time.Second)
		if members := c.listMembers(); len(members) == 3 {
			members[2].kill(true)
		}
		w.runUntil(w.now + 10*time.Second)
		if len(c.state.Members) == 2 {
			c.listMembers()[0].syncDelay = choose(w, []time.Duration{1800 * time.Millisecond, time.Hour})
			c.requireTimelyCommitsAfter(3 * time.Second)
		} else {
			w.outcomes[skippedOutcome]++
		}
	})
}

func (c *channel) requireTimelyCommitsAfter(delay time.Duration) {
	w := c.world
	w.runUntil(w.now + delay)
	for range 20 {
		previous := c.newest
		w.runUntilTrue(time.Second, "the next commit", func() bool { return c.newest != previous })
	}
}

func TestWriterThatReceivesNothingIsReplacedWithoutAnEncoder(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		c.isWorkloadPaused = true
		writer := c.listMembers()[0]
		for _, h := range w.hosts {
			w.blockLink(h, writer, time.Hour)
		}
		w.runUntil(w.now + 3*time.Second)
		w.require(c.state.WriterName() != writer.identity.Name, "the writer was not replaced")
	})
}

func TestWriterWithoutOtherStoresServesItsRecordsOnlyWhileEtcdNamesIt(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		c.isWorkloadPaused = true
		writer := c.listMembers()[0]
		for _, h := range w.hosts {
			if h != writer {
				h.kill(false)
			}
		}
		for _, hasEtcd := range []bool{true, false} {
			w.runUntil(w.now + 3*time.Second)
			var result partlog.Confirmation
			writer.process.node.Confirm(c.name, func(confirmation partlog.Confirmation) { result = confirmation })
			w.runUntil(w.now + time.Second)
			w.require(result.Status == partlog.BarrierUnavailable && result.HasOnlyHistory == hasEtcd, "the barrier returned %+v", result)
			w.blockEtcd(w.hosts, time.Hour)
		}
	})
}

func TestChannelOutlastsTheRestartOfAStoreWithoutEtcd(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		w.blockEtcd(w.hosts, time.Hour)
		members := c.listMembers()
		store := members[1+slices.IndexFunc(members[1:], func(h *host) bool { return h.identity.Name != c.state.RequiredStore })]
		for range 2 {
			store.kill(w.drawEvent(0.5))
			w.schedule(w.drawDuration(10*time.Millisecond, 4*time.Second), store.start)
			outage := c.measureLongestOutage(12 * time.Second)
			w.require(outage < 500*time.Millisecond, "the channel stopped for %v", outage)
		}
	})
}

// The third member is the only node that both sides of a partition reach. It restarts at any time during the takeover, and then
// hears only the writer. The origins that take over start too late to be arbiters, so the long lease decides.
func TestRestartedMemberExtendsNoLeaseThatATakeoverHasOutlasted(t *testing.T) {
	runTakeoverWithRestartedMember(t, 60, func(w *world, member *host, outside []*host) {
		w.schedule(w.drawDuration(2*time.Second, 14*time.Second), func() {
			member.kill(false)
			member.start()
			for _, h := range outside {
				w.blockLink(h, member, time.Hour)
			}
		})
	})
}

// The third member restarts before the takeover, and keeps answering both sides.
func TestRestartedMemberExtendsNoLeaseAfterASeal(t *testing.T) {
	runTakeoverWithRestartedMember(t, 12, func(_ *world, member *host, _ []*host) {
		member.kill(false)
		member.start()
	})
}

// runTakeoverWithRestartedMember separates a writer and one store from etcd and from the outside hosts, and calls restartMember with the third member.
func runTakeoverWithRestartedMember(t *testing.T, worldCount uint64, restartMember func(w *world, member *host, outside []*host)) {
	t.Parallel()
	replacedCount := 0
	for seed := range worldCount {
		w := newWorld(seed)
		if len(w.hosts) < 5 {
			continue
		}
		w.faultsEndedAt, w.channels = 1, w.channels[:1]
		c, outside := w.channels[0], w.hosts[3:]
		require.NotPanics(t, func() {
			for _, h := range w.hosts[:3] {
				h.capacity = 100
				h.start()
			}
			c.startWorkload()
			w.runUntil(5 * time.Second)
			members, timeline := c.listMembers(), c.state.Timeline
			w.blockEtcd(members, time.Hour)
			for _, h := range outside {
				for _, inside := range members[:2] {
					w.blockLink(inside, h, time.Hour)
					w.blockLink(h, inside, time.Hour)
				}
				h.start()
			}
			restartMember(w, members[2], outside)
			c.encoderHosts, c.encoderBroadcast = outside[:1], nil
			if c.measureLongestOutage(20 * time.Second); c.state.Timeline != timeline {
				replacedCount++
			}
		}, "seed %d", seed)
	}
	require.Positive(t, replacedCount)
}
