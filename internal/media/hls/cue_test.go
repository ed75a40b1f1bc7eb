package hls

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestPlaylistListsTheCuesOfLateFramesAndEndsDuringGaps(t *testing.T) {
	stallDate := time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)
	short := media.Cue{ID: "short", Revision: 1, StartDate: stallDate, Duration: 5 * time.Second}
	soldOut := media.Cue{ID: "sold-out", Revision: 1, StartDate: stallDate, Duration: time.Hour, EndDate: stallDate, EndReason: media.CueSoldOut}
	soldOut.Tracking.EndRecordDate = stallDate.Add(31 * time.Second)
	cues := []media.Cue{short, soldOut}
	gap := &media.Record{Header: media.Header{Kind: media.KindGap, CaptureDate: stallDate.Add(30 * time.Second), Cues: cues}}
	latePart := &media.Record{Header: media.Header{CaptureDate: stallDate.Add(time.Second), Cues: cues}}
	require.Equal(t, []media.Cue{soldOut}, collectCues([]*media.Record{gap}))
	require.Equal(t, cues, collectCues([]*media.Record{gap, latePart}))
}

func TestPlaylistListsTheNewestRevisionAsLongAsOneThatItSupersedes(t *testing.T) {
	startDate := time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)
	superseded := media.Cue{ID: "lot", Revision: 1, StartDate: startDate, Duration: 3 * time.Second, EndDate: startDate.Add(time.Second), EndReason: media.CueUpdated}
	superseded.Tracking.EndRecordDate = startDate.Add(20 * time.Second)
	newest := media.Cue{ID: "lot", Revision: 2, StartDate: superseded.EndDate, Duration: 2 * time.Second}
	other := media.Cue{ID: "other", Revision: 2, StartDate: startDate, Duration: time.Second}
	for offset, expected := range map[time.Duration][]media.Cue{10 * time.Second: {superseded, newest}, 21 * time.Second: nil} {
		record := &media.Record{Header: media.Header{CaptureDate: startDate.Add(offset), Cues: []media.Cue{superseded, other, newest}}}
		require.Equal(t, expected, collectCues([]*media.Record{record}), offset)
	}
}
