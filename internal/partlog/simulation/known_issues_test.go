package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/partlog"
)

func TestKnownIssueFullDisksOfOneZoneLeaveAllCopiesInTheOther(t *testing.T) {
	t.Parallel()
	w := newWorld(1)
	w.faultsEndedAt, w.hosts, w.channels = 1, newRegionalWorld(1).hosts[:4], w.channels[:1]
	for index, h := range w.hosts {
		h.world, h.regionIndex, h.capacity, h.identity.Region, h.identity.Zone = w, 0, 100, "", fmt.Sprint("zone-", index/2)
		h.start()
	}
	c := w.channels[0]
	c.skipsSequences, c.hasNoReferrals, c.encoderHosts = false, true, w.hosts[:2]
	c.startWorkload()
	hasOtherZone := func() bool { return slices.ContainsFunc(c.listMembers(), func(h *host) bool { return h.index >= 2 }) }
	w.runUntil(12 * time.Second)
	require.True(t, hasOtherZone())
	for _, h := range w.hosts[2:] {
		h.fileSystem.IsFull = true
	}
	w.runUntil(w.now + 15*time.Second)
	require.False(t, hasOtherZone(), "if a store stays in the other zone, make this test assert that")
	t.Skipf("expected failure of LOSS-606: the stores are %v, all in one zone", c.state.ListStoreNames())
}

func TestKnownIssueOnsetOfACPUShortageStopsTheMostWatchedChannels(t *testing.T) {
	t.Parallel()
	w := startLoadedWorld(1, true)
	topShows := w.shows[:maxHostCount]
	w.setCPUShare(1.0 / 3)
	share := w.measurePlayingShare(topShows, 4*time.Second)
	require.Less(t, share, 0.95, "if the most watched channels keep playing, make this test assert that")
	w.runUntil(w.now + 4*time.Second)
	require.GreaterOrEqual(t, w.measurePlayingShare(topShows, 2*time.Second), 0.95)
	t.Skipf("expected failure of HANG-601: the most watched channels played for %.0f%% of the first 4 s", 100*share)
}

func TestKnownIssueStarvedOriginStopsItsChannelsBeforeTheyMove(t *testing.T) {
	t.Parallel()
	w := startLoadedWorld(3, true)
	w.setCPUShare(3)
	w.runUntil(w.now + partlog.HoldDownPeriod)
	starved := w.findWriterHost(w.shows[0])
	ownShows := w.listShowsOf(starved)
	starved.process.processor.coreCount = 0.2 * w.neededCores
	share := w.measurePlayingShare(ownShows, 4*time.Second)
	require.Less(t, share, 0.95, "if the channels keep playing, make this test assert that")
	w.runUntil(w.now + time.Second)
	require.Empty(t, w.listShowsOf(starved))
	t.Skipf("expected failure: the starved origin's channels played for %.0f%% of the first 4 s", 100*share)
}

func TestKnownIssuePausedWriterIsReplacedLateInACPUShortage(t *testing.T) {
	t.Parallel()
	w := startLoadedWorld(1, true)
	w.setCPUShare(0.5)
	w.runUntil(w.now + time.Second) // The announced delays are longest at the onset.
	s, pausedAt := w.shows[0], w.now
	writerName := s.state.WriterName()
	w.findHost(writerName).process.processor.stalledUntil = w.now + time.Hour
	w.runUntilTrue(10*time.Second, "the takeover", func() bool { return s.state.WriterName() != writerName })
	require.Greater(t, w.now-pausedAt, maxPlayingDelay, "if the takeover is timely, make this test assert that")
	t.Skipf("expected failure of HANG-601: the takeover took %v", w.now-pausedAt)
}

// A suspended writer takes no frames.
func TestKnownIssueZoneLossSuspendsChannelsOfSaturatedSurvivors(t *testing.T) {
	t.Parallel()
	w := startLoadedWorld(1, true)
	w.setCPUShare(1.3)
	w.runUntil(w.now + 3*time.Second)
	require.Zero(t, w.outcomes[suspendedOutcome])
	w.killZone()
	w.runUntil(w.now + 6*time.Second)
	require.Positive(t, w.outcomes[suspendedOutcome], "if no channel is suspended, make this test assert that")
	t.Skipf("expected failure of LOSS-610: %d suspensions among %d channels", w.outcomes[suspendedOutcome], len(w.shows))
}

func TestKnownIssueLossOfTwoRegionsStopsTheThird(t *testing.T) {
	forEachRegionalWorld(t, 1, func(w *world) {
		const duration = 20 * time.Second
		w.failRegion(regionFaults[1], 1, time.Minute)
		w.failRegion(regionFaults[1], 2, time.Minute)
		w.blockEtcd(w.hosts, time.Minute) // It has lost two of its three members.
		outage := w.channels[0].measureLongestOutage(duration)
		w.require(outage > duration/2, "if the third region continues, make this test assert that: its outage is %v", outage)
	})
	t.Skip("expected failure of HANG-604: a channel whose own region is intact has stopped")
}

func TestKnownIssueWriterWithArbitersInALostRegionCannotBeFenced(t *testing.T) {
	t.Parallel()
	// measureOutage cuts off a channel's region, delay after the loss of another region's origins.
	measureOutage := func(delay time.Duration) (outage time.Duration) {
		t.Run(delay.String(), func(t *testing.T) {
			t.Run("world", func(t *testing.T) {
				forEachRegionalWorld(t, 1, func(w *world) {
					c := w.channels[0]
					w.restartRegionAfter(w.listRegionHosts(1), time.Hour, true)
					w.runUntil(w.now + delay)
					w.cutOffRegion(w.listRegionHosts(0), time.Hour, true, true)
					c.encoderHosts, c.encoderBroadcast = w.listRegionHosts(2), nil
					outage = c.measureLongestOutage(15 * time.Second)
				})
			})
		})
		return outage
	}
	require.Less(t, measureOutage(30*time.Second), 5*time.Second)
	outage := measureOutage(5 * time.Second)
	require.Greater(t, outage, 10*time.Second, "if the channel moves as quickly, make this test assert that")
	t.Skipf("expected failure of HANG-604: the channel has stopped for %v", outage)
}

func TestKnownIssueChannelStopsAtItsDiscontinuityLimitWithoutEtcd(t *testing.T) {
	t.Parallel()
	w := startFaultlessWorld(1)
	c := w.channels[0]
	c.hasDiscontinuities = true
	w.blockEtcd(w.hosts, time.Hour)
	w.runUntil(w.now + 19*time.Minute)
	newest := c.newest
	w.runUntil(w.now + 10*time.Second)
	require.Equal(t, c.state.DiscontinuityLimit, newest.DiscontinuityCount)
	require.Equal(t, newest.Position, c.newest.Position, "if the channel continues, make this test assert that")
	t.Skipf("expected failure of HANG-608: the channel has stopped after %d discontinuities", newest.DiscontinuityCount)
}

func TestKnownIssueChannelThatLosesAllStoresWaitsForTheirRemoval(t *testing.T) {
	t.Parallel()
	const duration = time.Minute
	w := startFaultlessWorld(1)
	c := w.channels[0]
	stores, before := c.listMembers(), c.state
	for _, h := range stores {
		h.kill(true)
	}
	c.encoderHosts = slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return slices.Contains(stores, h) })
	require.GreaterOrEqual(t, len(c.encoderHosts), 2, "enough origins are left for a new timeline")
	outage := c.measureLongestOutage(duration)
	require.Equal(t, before.Timeline, c.state.Timeline, "if the channel resumes, make this test assert that")
	require.Greater(t, outage, duration-time.Second)
	t.Skipf("expected failure of HANG-608: the channel has not resumed within %v, expected 18 s", duration)
}

func TestKnownIssuePausedWriterThatHasStalledBeforeIsReplacedLate(t *testing.T) {
	t.Parallel()
	const target = 800 * time.Millisecond
	w := startIdleWorld(1, maxHostCount)
	slow := w.findWriterHost(w.shows[0])
	for stall := 100 * time.Millisecond; stall < 400*time.Millisecond; stall = stall * 21 / 20 {
		slow.process.processor.stalledUntil = w.now + stall
		w.runUntil(w.now + 2*stall)
	}
	ownShows, pausedAt := w.listShowsOf(slow), w.now
	require.NotEmpty(t, ownShows)
	slow.process.processor.stalledUntil = w.now + time.Hour
	w.runUntilTrue(5*time.Second, "the takeovers", func() bool { return len(w.listShowsOf(slow)) == 0 })
	require.Greater(t, w.now-pausedAt, target, "if the takeover is timely, make this test assert that")
	t.Skipf("expected failure of PROMISE-605: the takeover took %v, expected at most %v", w.now-pausedAt, target)
}
