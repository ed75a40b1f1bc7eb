package archive_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

// buildLongTimelines returns one timeline per element of segmentCounts, whose segments have partCount records of recordDuration.
func buildLongTimelines(partCount int, recordDuration time.Duration, segmentCounts ...int) []archive.SourceSegment {
	const sequenceReserve = 173_600
	var records []*media.Record
	date := mediatest.StartDate
	for timeline, segmentCount := range segmentCounts {
		first := *mediatest.NewLog(testID.BroadcastID+media.TimelineID(timeline), 0).AppendParts(1)
		first.Duration = media.DurationToTicks(recordDuration)
		for index := range segmentCount * partCount {
			record := first
			record.Position = media.Position{Sequence: uint64(100 + sequenceReserve*timeline + index/partCount), Part: index % partCount}
			record.Index, record.MediaTime, record.CaptureDate = uint64(index), int64(index)*record.Duration, date
			record.EndsSegment = record.Part == partCount-1
			records, date = append(records, &record), date.Add(recordDuration)
		}
	}
	return archivetest.SplitIntoSegments(records)
}

func TestLongGapIsFilledWhole(t *testing.T) {
	for name, test := range map[string]struct {
		partCount        int
		segmentCounts    []int
		gapStart, gapEnd int
	}{
		"within a timeline":          {5, []int{4000}, 10, 3990},
		"end of a timeline":          {3, []int{4000, 10}, 10, 4002},
		"start of a timeline":        {3, []int{10, 7400}, 10, 7400},
		"unseen timeline":            {3, []int{10, 4000, 10}, 5, 4015},
		"start of the recording":     {5, []int{7600}, 0, 7300},
		"recording's first timeline": {3, []int{4000, 300}, 0, 4000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := buildLongTimelines(test.partCount, media.PartTarget, test.segmentCounts...)
			recording := appendBatches(t, nil, all[:test.gapStart], all[test.gapEnd:])
			for batch := range slices.Chunk(all[test.gapStart:test.gapEnd], 500) {
				require.Positive(t, countMarks(t, recording))
				recording = appendBatches(t, recording, batch)
			}
			requireComplete(t, recording, all)
		})
	}
}

// A host's absence has one record a second, and its parts have five.
func TestGapThatHasAnAbsenceAtTheStartOfATimelineIsFilledWhole(t *testing.T) {
	all := buildLongTimelines(1, time.Second, 10, 100)
	all[100].PreviousEnd = all[10].PreviousEnd
	requireComplete(t, appendBatches(t, nil, all[:10], all[100:], all[10:100]), all)
}

// An uploader repeats an Append that takes 15 s, and later chunks wait for it.
func TestEachAppendAroundALongGapNeedsFewRoundTrips(t *testing.T) {
	const roundTripTime = 100 * time.Millisecond
	all := buildLongTimelines(5, media.PartTarget, 6, 9, 300)
	for _, segment := range all[15:] {
		for _, record := range segment.Records {
			record.CaptureDate = record.CaptureDate.Add(24 * time.Hour)
		}
	}
	for name, batches := range map[string][][]archive.SourceSegment{
		"after the first segments":  {all[:3], all[15:], all[3:6], all[6:9], all[9:12], all[12:15]},
		"before the first segments": {all[15:], all[:3], all[3:6], all[6:9], all[9:12], all[12:15]},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := archivetest.NewMemoryStore()
				store.Intercept = func(_ context.Context, apply func() error) error {
					time.Sleep(roundTripTime)
					return apply()
				}
				var recording *archive.Recording
				for index, batch := range batches {
					stored, err := archive.New(store).ReadOrCreateRecording(t.Context(), testID) // Its cache of pages is empty.
					require.NoError(t, err)
					startTime, requestCount := time.Now(), store.CountRequests()
					recording = appendBatches(t, stored, batch)
					require.Less(t, time.Since(startTime), 8*time.Second, "batch %d", index)
					if index == 4 {
						require.Less(t, store.CountRequests()-requestCount, 40, "a chunk within the gap must not read all of its pages")
					}
				}
				requireComplete(t, recording, all)
			})
		})
	}
}

func TestKnownIssueGapOfOverTwelveHoursIsNotFilledWhole(t *testing.T) {
	all := buildLongTimelines(1, 500*time.Millisecond, 86_403)
	recording := appendBatches(t, nil, all[:1], all[86_402:], all[86_400:86_402])
	require.Equal(t, time.Second+500*time.Millisecond, recording.SumUsage().Duration, "if the recording takes all four segments, make this test assert that")
	t.Skip("expected failure of LOSS-609: a gap reserves 86,400 numbers")
}
