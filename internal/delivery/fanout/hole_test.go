package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

func TestLostRecordDelaysANewEdgeOnlyForTheHoleTimeout(t *testing.T) {
	forEachSeed(t, 6, func(t *testing.T, seed uint64) {
		s := newSimulator(t, seed, 0, map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: int(seed % 3)})
		s.runFor(20 * time.Second)
		root := s.writer.channel()
		lostIndex := len(root.window) - 12
		lost := root.window[lostIndex]
		root.window = slices.Delete(slices.Clone(root.window), lostIndex, lostIndex+1)
		s.hasLostRecords = true
		s.startNode(topology.Node{Name: "edge", Role: topology.RoleEdge}, 0)
		s.runFor(holeTimeout)
		state := s.nodes["edge"].channel()
		require.Zero(t, state.confirmedAt, "the record may still arrive")

		requireListingAfterHole := func() {
			require.Less(t, s.now-state.confirmedAt, staleAfter)
			listed, isComplete := state.window.SelectListedRecords(state.listingStart)
			require.True(t, isComplete)
			require.Equal(t, media.Position{Sequence: lost.Sequence + 1}, listed[0].Position)
		}
		s.runFor(time.Second)
		requireListingAfterHole()

		s.writer.tree.addRecords(root, []*media.Record{lost}, false)
		s.runFor(time.Second)
		require.NotNil(t, state.window.FindRecord(lost.Position))
		requireListingAfterHole() // A playlist must not grow at its start.

		s.runFor(media.ListedDuration)
		s.hasLostRecords = false
		s.runFor(time.Second)
		require.Less(t, s.now-state.confirmedAt, staleAfter)
	})
}
