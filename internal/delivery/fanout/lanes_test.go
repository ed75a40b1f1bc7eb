package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestLadderLanesFollowTheLowestBitrate(t *testing.T) {
	for bitrate, expectedLane := range map[int]int{0: 1, 115_000: 1, 300_000: 1, 700_000: 2, 1_400_000: 3, 2_800_000: 4, 5_000_000: 5, 50_000_000: 5} {
		ladder := media.Ladder{{Bitrate: bitrate}, {Bitrate: 2 * bitrate}}
		require.Equal(t, expectedLane, selectLadderLane(ladder, lowestRung, true), "bitrate=%d", bitrate)
		require.Equal(t, min(expectedLane+1, laneCount-1), selectLadderLane(ladder, upperRung, true), "bitrate=%d", bitrate)
		require.Equal(t, controlLane, selectLadderLane(ladder, lowestRung, false))
	}
}

func TestLargeLowestRungLeavesTheLowestLaneToOtherChannels(t *testing.T) {
	s := startFarNodes(t, 1, 1, 1, 100*time.Millisecond)
	ladder := media.Ladder{s.log.Records[0].Ladder[0], s.log.Records[0].Ladder[1]}
	ladder[0].Bitrate, ladder[1].Bitrate = 6_000_000, 8_000_000
	s.ladder = ladder
	s.runFor(5 * time.Second)
	edge := s.nodes["edge-000"]
	edge.laneSendDurations[selectLane(lowestRung, true)] = time.Minute
	state := edge.watchChannel()
	s.runFor(3 * time.Second)
	for _, record := range state.window[len(state.window)-25 : len(state.window)-2] {
		require.False(t, record.MissingRungs().Contains(0), "position=%v", record.Position)
	}
	require.Less(t, state.route.parent.link.(*simulatedConnection).lastArrivalAt[1][selectLane(lowestRung, true)], s.now)
}
