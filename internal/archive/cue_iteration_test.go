package archive_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/media"
)

func TestIterationOfCuesEqualsTheirListAndReadsOneWindowAtATime(t *testing.T) {
	for name, losesEnds := range map[string]bool{"complete": false, "lost ends": true} {
		store, records := archivetest.NewMemoryStore(), buildLog(2400).Records
		archivetest.AddAuction(records)
		for _, record := range records {
			// Revision 2 then ends at a revision that is more than a window later.
			record.Cues = slices.DeleteFunc(record.Cues, func(cue media.Cue) bool {
				return losesEnds && cue.Revision > 2 && cue.Revision < 100
			})
			for index, cue := range record.Cues {
				if losesEnds && cue.Revision%50 == 2 {
					record.Cues[index] = cue.WithoutEnd()
				}
				if losesEnds && cue.Revision >= 100 && cue.Revision < 12_000 {
					record.Cues[index].ID = "other"
				}
			}
		}
		destination := archive.New(store)
		for batch := range slices.Chunk(records, 50) {
			archivetest.Write(t, destination, testID, "shop", batch)
		}
		recording, err := archive.New(store).ReadRecording(t.Context(), testID)
		require.NoError(t, err)
		previousCount, firstRequestCount := store.CountRequests(), 0
		var actual []media.Cue
		for cue, err := range recording.IterateCues(t.Context()) {
			require.NoError(t, err)
			if actual = append(actual, cue); len(actual) == 1 {
				firstRequestCount = store.CountRequests() - previousCount
			}
		}
		require.Greater(t, store.CountRequests()-previousCount, 100, name)
		if !losesEnds {
			require.Less(t, firstRequestCount, 40)
		}
		expected, err := recording.ListCues(t.Context())
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected, actual, func(a, b media.Cue) bool {
			return a.ID == b.ID && a.Revision == b.Revision && a.EndDate.Equal(b.EndDate) && a.EndReason == b.EndReason
		}), name)
	}
}
