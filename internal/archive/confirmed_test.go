package archive_test

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

// auctionModel sells lots across timelines. Each but the last undoes the changes of its last records.
type auctionModel struct {
	random *rand.Rand
	// revisions has the last state of every revision, and confirmed its value at the last write to etcd.
	revisions, confirmed []media.Cue
	eventPosition        media.Position
	changes              []media.ConfirmedChanges
}

func (m *auctionModel) changeCues(record *media.Record, isConfirmed bool) {
	previous, date := slices.Clone(m.revisions), record.CaptureDate
	next := media.Cue{ID: fmt.Sprint("lot-", len(m.revisions)), Revision: 1, StartDate: date, Duration: time.Hour}
	next.Attributes = []media.CueAttribute{{Name: media.CueDurationName, Value: "1h"}, {Name: "PRICE", Value: fmt.Sprintf("%0400d", m.random.Uint32())}}
	switch index := len(m.revisions) - 1; {
	case m.random.IntN(3) == 0:
	case index < 0 || m.revisions[index].EndReason != "":
		m.revisions = append(m.revisions, next)
	case m.random.IntN(8) == 0:
		m.revisions[index].EndDate, m.revisions[index].EndReason = date, media.CueSoldOut
	default:
		last := &m.revisions[index]
		last.EndDate, last.EndReason = date, media.CueUpdated
		next.ID, next.Revision, next.Duration = last.ID, last.Revision+1+last.Tracking.SkippedRevisionCount, last.PlannedEndDate().Sub(date)
		m.revisions = append(m.revisions, next)
	}
	record.Cues = slices.Clone(m.revisions[max(len(m.revisions)-6, 0):])
	if !isConfirmed {
		return
	}
	var changes media.ConfirmedChanges
	for _, event := range media.ListCueEvents(previous, record.Cues) {
		changes.Cues, m.eventPosition = append(changes.Cues, media.CueChange{Position: record.Position, Cue: event.Cue}), record.Position
	}
	m.changes, m.confirmed = append(m.changes, changes), slices.Clone(m.revisions)
}

func (m *auctionModel) startTimeline(first *media.Record) {
	m.confirmed = media.ReserveRevisions(m.confirmed)
	m.revisions = slices.Clone(m.confirmed)
	m.changes = append(m.changes, media.ConfirmedChanges{Undone: media.PositionRange{After: m.eventPosition, Before: first.Position}})
}

// listModelSeeds returns 70 seeds, or 18 of them under the race detector, which slows the test.
func listModelSeeds() (seeds []uint64) {
	info, hasInfo := debug.ReadBuildInfo()
	hasRaceDetector := hasInfo && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	for seed := range uint64(70) {
		if !hasRaceDetector || seed < 16 || seed == 32 || seed == 62 {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

func TestHistoryHasExactlyTheConfirmedRevisionsWhateverIsLostOrUndone(t *testing.T) {
	for _, seed := range listModelSeeds() {
		random := rand.New(rand.NewPCG(seed, 0))
		model, segments := auctionModel{random: random}, buildTimelines(0, 5+random.IntN(300), 5+random.IntN(20), 5+random.IntN(300))
		var timely, late []archive.SourceSegment
		for timeline := testID.BroadcastID; timeline < testID.BroadcastID+3; timeline++ {
			own := slices.DeleteFunc(slices.Clone(segments), func(segment archive.SourceSegment) bool { return segment.Records[0].Timeline != timeline })
			undoneCount, lostCount := random.IntN(4), random.IntN(5)
			if timeline == testID.BroadcastID+2 {
				undoneCount, lostCount = 0, 0
			}
			if timeline != testID.BroadcastID {
				model.startTimeline(own[0].Records[0])
			}
			for index, segment := range own {
				for _, record := range segment.Records {
					model.changeCues(record, index < len(own)-undoneCount)
				}
				if isLost := index >= len(own)-lostCount || random.IntN(10) == 0; !isLost || len(timely) == 0 {
					timely = append(timely, segment)
				} else if random.IntN(2) == 0 {
					late = append(late, segment)
				}
			}
		}
		recording, err := archive.New(archivetest.NewMemoryStore()).ReadOrCreateRecording(t.Context(), testID)
		require.NoError(t, err)
		for pending, changes := slices.Concat(timely, late), model.changes; len(pending)+len(changes) > 0; {
			batchSize := min(1+random.IntN(3), len(pending))
			recording, _, err = recording.Append(t.Context(), archive.Batch{Segments: pending[:batchSize]})
			require.NoError(t, err)
			changeCount := min(random.IntN(1+int(seed%4)*20)+1, len(changes))
			recording, err = recording.AddConfirmedChanges(t.Context(), changes[:changeCount])
			require.NoError(t, err)
			pending, changes = pending[batchSize:], changes[changeCount:]
		}
		var expected, expectedOutline []media.Cue
		for _, cue := range model.confirmed {
			cue.Tracking = media.CueTracking{}
			if expected = append(expected, cue); cue.Revision == 1 || !cue.IsSuperseded() {
				expectedOutline = append(expectedOutline, cue)
			}
		}
		actual, err := recording.ListCues(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, actual, "seed %d", seed)
		actual, err = recording.ListCueOutline(t.Context())
		require.NoError(t, err)
		require.Equal(t, expectedOutline, actual, "outline of seed %d", seed)
	}
}

func TestConfirmedChangesThatTheRecordsHaveCauseNoWrite(t *testing.T) {
	log, model := buildLog(20), auctionModel{random: rand.New(rand.NewPCG(1, 0))}
	for _, record := range log.Records {
		model.changeCues(record, true)
	}
	recording := archivetest.Write(t, archive.New(archivetest.NewMemoryStore()), testID, "shop", log.Records)
	next, err := recording.AddConfirmedChanges(t.Context(), model.changes)
	require.NoError(t, err)
	require.Equal(t, recording.Revision, next.Revision)
}

func TestRevisionOfAnEarlierReleaseEndsAtASuccessorWithALowerNumber(t *testing.T) {
	log := buildLog(2)
	log.Records[0].Cues = []media.Cue{{ID: "lot", Revision: 4, StartDate: getDate(0), Duration: media.DefaultCueDuration}}
	log.Records[5].Cues = []media.Cue{{ID: "lot", Revision: 2, StartDate: getDate(1), Duration: media.DefaultCueDuration - time.Second}}
	cues, err := archivetest.Write(t, archive.New(archivetest.NewMemoryStore()), testID, "shop", log.Records).ListCues(t.Context())
	require.NoError(t, err)
	require.Equal(t, getDate(1), cues[0].EndDate)
}

// listCaptionTimes returns the distinct media times of the replay's captions.
func listCaptionTimes(t *testing.T, source *archive.Archive) (mediaTimes []int64) {
	recording, err := source.ReadRecording(t.Context(), testID)
	require.NoError(t, err)
	for _, segment := range listSegments(t, recording) {
		captions, err := recording.ListCaptions(t.Context(), segment)
		require.NoError(t, err)
		for _, caption := range captions {
			mediaTimes = append(mediaTimes, caption.MediaTime)
		}
	}
	return slices.Compact(mediaTimes)
}

func TestConfirmedCaptionIsRecordedOnce(t *testing.T) {
	const lostIndex, newTimelineIndex = 8, 10
	for name, test := range map[string]struct {
		isLost, isRepeated, isHistoryOnly bool
		expectedCount                     int
	}{
		"its records arrive":                  {expectedCount: 1},
		"its records are lost":                {isLost: true, expectedCount: 1},
		"a new timeline shows it again":       {isRepeated: true, expectedCount: 1},
		"it is lost, and shown again":         {isLost: true, isRepeated: true, expectedCount: 1},
		"it is lost, and no media is written": {isLost: true, isHistoryOnly: true},
	} {
		t.Run(name, func(t *testing.T) {
			segments, destination := buildTimelines(0, 50, 50), archive.New(archivetest.NewMemoryStore())
			caption := media.Caption{ID: 1, Text: "Linen", StartDate: getDate(lostIndex), Duration: 1500 * time.Millisecond}
			showCaption := func(index int) {
				record := segments[index].Records[0]
				record.Captions = []media.Caption{caption}
				record.Captions[0].MediaTime, record.Captions[0].HasStarted = record.MediaTime, true
			}
			if showCaption(lostIndex); test.isRepeated {
				showCaption(newTimelineIndex)
			}
			recording, err := destination.ReadOrCreateRecording(t.Context(), testID)
			require.NoError(t, err)
			appendSegments := func(appended []archive.SourceSegment) {
				channel := archive.Channel{Settings: metadata.RecordingSettings{IsHistoryOnly: test.isHistoryOnly}}
				recording, _, err = recording.Append(t.Context(), archive.Batch{Channel: channel, Segments: appended})
				require.NoError(t, err)
			}
			appendSegments(segments[:lostIndex])
			for range 2 {
				start := media.CaptionStart{Position: segments[lostIndex].Records[0].Position, Caption: caption}
				recording, err = recording.AddConfirmedChanges(t.Context(), []media.ConfirmedChanges{{Captions: []media.CaptionStart{start}}})
				require.NoError(t, err)
			}
			if !test.isLost {
				appendSegments(segments[lostIndex:newTimelineIndex])
			}
			appendSegments(segments[newTimelineIndex:])
			require.Len(t, listCaptionTimes(t, destination), test.expectedCount)
		})
	}
}

func TestEndThatANewTimelineHasUndoneDoesNotEndTheRecording(t *testing.T) {
	lost, next := buildLog(2), mediatest.NewLog(testID.BroadcastID+1, 9000)
	lost.AppendEnd()
	next.AppendParts(10)
	next.AppendEnd().EndReason = "timed_out"
	before, undoneEnd, after := lost.Records[:10], lost.Records[10:], next.Records[:10]
	for name, test := range map[string]struct {
		batches        [][]*media.Record
		expectedReason string
	}{
		"the show continues":       {[][]*media.Record{before, undoneEnd, after}, ""},
		"the end arrives late":     {[][]*media.Record{before, after, undoneEnd}, ""},
		"the show ends again":      {[][]*media.Record{before, undoneEnd, next.Records}, "timed_out"},
		"the last end comes early": {[][]*media.Record{before, undoneEnd, next.Records[10:], after, undoneEnd}, "timed_out"},
	} {
		destination := archive.New(archivetest.NewMemoryStore())
		var recording *archive.Recording
		for _, records := range test.batches {
			recording = archivetest.Write(t, destination, testID, "shop", records)
		}
		require.Equal(t, []any{test.expectedReason != "", test.expectedReason}, []any{recording.IsEnded, recording.EndReason}, name)
	}
}

func TestResumedCaptionIsRecordedAtItsStartWhicheverTimelineArrivesFirst(t *testing.T) {
	const startIndex, newTimelineIndex = 8, 10
	segments, destination := buildTimelines(0, 50, 50), archive.New(archivetest.NewMemoryStore())
	for _, index := range []int{startIndex, newTimelineIndex} {
		record := segments[index].Records[0]
		record.Captions = []media.Caption{{
			ID: 1, Text: "Linen", StartDate: getDate(startIndex), Duration: 3 * time.Second, MediaTime: record.MediaTime, HasStarted: true, IsResumed: index != startIndex,
		}}
	}
	recording, err := destination.ReadOrCreateRecording(t.Context(), testID)
	require.NoError(t, err)
	for _, appended := range [][]archive.SourceSegment{segments[:startIndex], segments[newTimelineIndex:], segments[startIndex:newTimelineIndex]} {
		recording, _, err = recording.Append(t.Context(), archive.Batch{Segments: appended})
		require.NoError(t, err)
	}
	require.Equal(t, []int64{segments[startIndex].Records[0].MediaTime}, listCaptionTimes(t, destination))
}

func TestConfirmedRepetitionOfAnUndoneStartIsInTheHistory(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		for _, hasRecords := range []bool{false, true} {
			segments := buildTimelines(0, 25, 25, 25)
			cue := media.Cue{ID: "deal", Revision: 1, StartDate: getDate(3), Duration: time.Second}
			getPosition := func(index int) media.Position { return segments[index].Records[0].Position }
			for _, index := range []int{3, 4, 7, 8} {
				segments[index].Records[0].Cues = []media.Cue{cue}
			}
			changes := []media.ConfirmedChanges{{Undone: media.PositionRange{Before: getPosition(5)}}, {Undone: media.PositionRange{Before: getPosition(10)}}}
			if isConfirmed {
				changes[1].Undone.After = getPosition(7)
				changes = slices.Insert(changes, 1, media.ConfirmedChanges{Cues: []media.CueChange{{Position: getPosition(7), Cue: cue}}})
			}
			if !hasRecords {
				segments = slices.Delete(segments, 7, 10)
			}
			recording, err := archive.New(archivetest.NewMemoryStore()).ReadOrCreateRecording(t.Context(), testID)
			require.NoError(t, err)
			recording, _, err = recording.Append(t.Context(), archive.Batch{Segments: segments})
			require.NoError(t, err)
			for _, change := range changes {
				recording, err = recording.AddConfirmedChanges(t.Context(), []media.ConfirmedChanges{change})
				require.NoError(t, err)
			}
			cues, err := recording.ListCues(t.Context())
			require.NoError(t, err)
			require.Equal(t, isConfirmed, len(cues) == 1, "confirmed: %t, with records: %t", isConfirmed, hasRecords)
		}
	}
}
