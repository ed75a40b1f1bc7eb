package player

import (
	"slices"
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

func TestDroppedRevisionsStayUntilTheDeadline(t *testing.T) {
	startDate := time.Unix(1000, 0)
	// listRevisions returns a playlist's cues when the newest revision has the given number. Each lasts 200 ms.
	listRevisions := func(newest int) (listed []Cue) {
		for revision := newest - 1; revision <= newest; revision++ {
			offset := time.Duration(revision) * media.PartTarget
			listed = append(listed, Cue{ID: "lot", Revision: revision, StartDate: startDate.Add(offset), Duration: media.DefaultCueDuration - offset})
		}
		listed[0].EndDate, listed[0].EndReason = listed[1].StartDate, media.CueUpdated
		return listed
	}
	var known []Cue
	for newest := 2; newest <= 40; newest++ {
		known = retainRevisions(known, listRevisions(newest), media.PartTarget)
	}
	require.Len(t, known, 17)
	for index, cue := range known {
		require.Equal(t, 24+index, cue.Revision)
	}
	require.Equal(t, known, retainRevisions(known, listRevisions(40), 0))
	require.Equal(t, listRevisions(56), retainRevisions(known, listRevisions(56), 16*media.PartTarget), "playlists were missed beyond the deadline")
	require.Empty(t, retainRevisions(known, nil, media.PartTarget))
	restarted := []Cue{{ID: "lot", Revision: 1, StartDate: startDate.Add(9 * time.Second), Duration: media.DefaultCueDuration}}
	require.Equal(t, restarted, retainRevisions(known, restarted, time.Second), "another cue has the ID")

	// On a slow link, each playlist follows two revisions that none has listed.
	for newest := 44; newest <= 80; newest += 4 {
		known = retainRevisions(known, listRevisions(newest), 4*media.PartTarget)
	}
	for frameRevision, expected := range map[int]int{65: 64, 66: 64, 67: 67, 68: 68, 70: 68, 78: 76, 79: 79, 80: 80} {
		date := startDate.Add(time.Duration(frameRevision) * media.PartTarget)
		active := slices.DeleteFunc(slices.Clone(known), func(cue Cue) bool { return !cue.IsActiveAt(date) })
		require.Len(t, active, 1, frameRevision)
		require.Equal(t, expected, active[0].Revision, frameRevision)
	}
	require.Len(t, known, 9)
}

func TestPriceIsOmittedUntilItsFrame(t *testing.T) {
	startDate := time.Unix(1000, 0)
	oldestDate, newestDate := startDate.Add(5*time.Second), startDate.Add(6*time.Second)
	duration, title := media.CueAttribute{Name: media.CueDurationName, Value: "60"}, media.CueAttribute{Name: "TITLE", Value: "Shirt"}
	listed := []Cue{
		{ID: "lot", Revision: 100, StartDate: oldestDate, Duration: 55 * time.Second, EndDate: newestDate, EndReason: media.CueUpdated,
			Attributes: []media.CueAttribute{duration, {Name: "PRICE", Value: "100"}, title}},
		{ID: "deal", Revision: 1, StartDate: startDate, Duration: media.DefaultCueDuration},
		{ID: "lot", Revision: 101, StartDate: newestDate, Duration: 64 * time.Second,
			Attributes: []media.CueAttribute{{Name: media.CueDurationName, Value: "70"}, {Name: "PRICE", Value: "101"}, title}},
	}
	require.Equal(t, []media.CueAttribute{duration, title}, extendOldestRevisions(listed, oldestDate.Add(-time.Millisecond))[0].Attributes)
	require.Len(t, extendOldestRevisions(listed, oldestDate)[0].Attributes, 3)
}

func TestKnownIssueValueThatNoListedRevisionChangesIsEarly(t *testing.T) {
	startDate, price := time.Unix(1000, 0), []media.CueAttribute{{Name: "PRICE", Value: "100"}}
	oldestDate, newestDate := startDate.Add(5*time.Second), startDate.Add(6*time.Second)
	listed := []Cue{
		{ID: "lot", Revision: 100, StartDate: oldestDate, Duration: 15 * time.Second, EndDate: newestDate, EndReason: media.CueUpdated, Attributes: price},
		{ID: "lot", Revision: 101, StartDate: newestDate, Duration: 14 * time.Second, Attributes: append([]media.CueAttribute{{Name: "NOTE", Value: "Last call"}}, price...)},
	}
	require.Equal(t, price, extendOldestRevisions(listed, oldestDate.Add(-time.Second))[0].Attributes, "if the price is omitted, make this test assert that")
	t.Skip("expected failure of STATE-606: the price of revision 100 is shown before its frame")
}
