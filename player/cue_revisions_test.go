package player

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestOldestListedRevisionStandsForTheDroppedOnes(t *testing.T) {
	startDate := time.Unix(1000, 0)
	oldestDate, newestDate := startDate.Add(5*time.Second), startDate.Add(6*time.Second)
	listed := []Cue{
		{ID: "lot", Revision: 100, StartDate: oldestDate, Duration: 15 * time.Second, EndDate: newestDate, EndReason: media.CueUpdated},
		{ID: "lot", Revision: 120, StartDate: newestDate, Duration: 14 * time.Second},
	}
	for offset, expected := range map[time.Duration][]int{-time.Second: nil, time.Second: {100}, 7 * time.Second: {120}} {
		var revisions []int
		for _, cue := range extendOldestRevisions(listed, startDate.Add(offset)) {
			if cue.IsActiveAt(startDate.Add(offset)) {
				require.Equal(t, startDate.Add(media.DefaultCueDuration), cue.PlannedEndDate())
				revisions = append(revisions, cue.Revision)
			}
		}
		require.Equal(t, expected, revisions, offset)
	}
	require.Equal(t, oldestDate, listed[0].StartDate)
}
