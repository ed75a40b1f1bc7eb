package archive_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/media"
)

func TestReplayReadsOnlyThePagesOfAnAuctionThatItShows(t *testing.T) {
	store, records := archivetest.NewMemoryStore(), buildLog(600).Records
	expected, destination := archivetest.AddAuction(records), archive.New(store)
	for start := 0; start < len(records); start += 50 {
		archivetest.Write(t, destination, testID, "shop", records[start:start+50])
	}
	countRequests := func(read func(*archive.Recording) ([]media.Cue, error)) ([]media.Cue, int) {
		recording, err := archive.New(store).ReadRecording(t.Context(), testID)
		require.NoError(t, err)
		previousCount := store.CountRequests()
		cues, err := read(recording)
		require.NoError(t, err)
		return cues, store.CountRequests() - previousCount
	}
	all, pageCount := countRequests(func(r *archive.Recording) ([]media.Cue, error) { return r.ListCues(t.Context()) })
	require.Equal(t, expected, all)
	require.Greater(t, pageCount, 20)

	outline, requestCount := countRequests(func(r *archive.Recording) ([]media.Cue, error) { return r.ListCueOutline(t.Context()) })
	require.Equal(t, []media.Cue{expected[0], expected[len(expected)-1]}, outline)
	require.Zero(t, requestCount)

	selected, requestCount := countRequests(func(r *archive.Recording) ([]media.Cue, error) {
		return r.SelectCues(t.Context(), records[1000].CaptureDate, records[1005].CaptureDate, func(*media.Cue) bool { return true })
	})
	require.Equal(t, expected[3999:4020], selected)
	require.LessOrEqual(t, requestCount, 2)
}

func TestRevisionWhoseEndIsLostEndsAtTheNextOne(t *testing.T) {
	destination, _ := archivetest.Open(t)
	records := buildLog(3).Records
	archivetest.AddAuction(records)
	for _, record := range records[5:10] {
		record.Cues = nil
	}
	cues, err := archivetest.Write(t, destination, testID, "shop", records).ListCues(t.Context())
	require.NoError(t, err)
	require.Equal(t, cues[20].StartDate, cues[19].EndDate)
}
