package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
