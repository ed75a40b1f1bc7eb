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
