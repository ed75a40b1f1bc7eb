package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

func TestEdgeListsNothingUntilALostRecordArrivesOrLeavesThePlaylist(t *testing.T) {
	forEachSeed(t, 6, func(t *testing.T, seed uint64) {
		s := newSimulator(t, seed, 0, map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: int(seed % 3)})
		s.runFor(20 * time.Second)
		root := s.writer.channel()
		lostIndex := len(root.window) - 12
		lost := root.window[lostIndex]
		root.window = slices.Delete(slices.Clone(root.window), lostIndex, lostIndex+1)
		s.startNode(topology.Node{Name: "edge", Role: topology.RoleEdge}, 0)
		s.runFor(3 * time.Second)
		state := s.nodes["edge"].channel()
		require.Zero(t, state.confirmedAt, "the playlist would be shorter than at an edge that has the record")

		if seed < 3 {
			s.writer.tree.addRecords(root, []*media.Record{lost}, false)
			s.runFor(time.Second)
		} else {
			s.runFor(media.ListedDuration - 3*time.Second)
		}
		require.Less(t, s.now-state.confirmedAt, staleAfter)
	})
}

func TestWriterWithOnlyHistoryServesRecordsAndConfirmsNoPlaylist(t *testing.T) {
	forEachSeed(t, 6, func(t *testing.T, seed uint64) {
		s := newSimulator(t, seed, int(seed%2), map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: int(seed % 3)})
		s.runFor(3 * time.Second)
		s.hasOnlyHistory, s.channelID = true, 7
		s.startNode(topology.Node{Name: "edge", Role: topology.RoleEdge}, 0)
		s.runFor(time.Second)
		state := s.nodes["edge"].channel()
		require.NotNil(t, state.window.FindRecord(s.log.Records[0].Position))
		require.Equal(t, s.channelID, state.id)
		require.Zero(t, state.confirmedAt)

		s.hasOnlyHistory = false
		s.electWriter(s.nodes["origin-001"])
		s.runFor(time.Second)
		require.Less(t, s.now-state.confirmedAt, staleAfter)
	})
}
