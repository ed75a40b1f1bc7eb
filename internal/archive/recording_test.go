package archive_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

var testID = archive.RecordingID{ChannelID: 7, BroadcastID: 9}

func buildLog(segmentCount int) *mediatest.Log {
	log := mediatest.NewLog(testID.BroadcastID, 100)
	log.AppendParts(5 * segmentCount)
	return log
}

func getDate(seconds float64) time.Time {
	return mediatest.StartDate.Add(time.Duration(seconds * float64(time.Second)))
}

func listSegments(t *testing.T, recording *archive.Recording) (segments []*archive.Segment) {
	for segment, err := range recording.Segments(t.Context(), 0, math.MaxUint64) {
		require.NoError(t, err)
		require.Equal(t, recording.FirstNumber+uint64(len(segments)), segment.Number)
		segments = append(segments, segment)
	}
	return segments
}

// requireMedia checks that the rung has the five parts of mediatest.Log.
func requireMedia(t *testing.T, source *archive.Archive, segment *archive.Segment, rungName string) {
	t.Helper()
	var expected []byte
	for part := range 5 {
		expected = fmt.Appendf(expected, "%v/%s/%d.%d", segment.Timeline, rungName, segment.Sequence, part)
	}
	actual, err := source.ReadMedia(t.Context(), testID, segment.FindExtent(rungName))
	require.NoError(t, err)
	require.Equal(t, string(expected), string(actual))
	require.Equal(t, "init "+rungName, string(segment.FindInitSection(rungName)))
}

func TestLongRecordingIsFoundByDateAndNumber(t *testing.T) {
	const segmentCount = 9000 // The index has two levels from 8,193 segments on.
	written, url := archivetest.Open(t)
	log := buildLog(segmentCount)
	log.AppendEnd()
	archivetest.Write(t, written, testID, "shop", log.Records)

	reopened, err := archive.Open(url)
	require.NoError(t, err)
	recording, err := reopened.ReadRecording(t.Context(), testID)
	require.NoError(t, err)
	require.True(t, recording.IsEnded)
	require.Equal(t, mediatest.Ladder, recording.Ladder)
	require.Equal(t, getDate(segmentCount), recording.EndDate)
	require.Equal(t, segmentCount*time.Second, recording.SumUsage().Duration)
	require.Equal(t, time.Hour, recording.HourlyUsage[1].Duration)
	require.Len(t, listSegments(t, recording), segmentCount)
	for _, number := range []uint64{0, 255, 256, 8191, 8192, 8990} {
		first, end, err := recording.FindNumbers(t.Context(), getDate(float64(number)+0.5), getDate(float64(number)+3))
		require.NoError(t, err)
		require.Equal(t, []uint64{number, number + 3}, []uint64{first, end})
		segment, err := recording.FindSegment(t.Context(), number)
		require.NoError(t, err)
		requireMedia(t, reopened, segment, "480p")
	}
	first, end, err := recording.FindNumbers(t.Context(), getDate(segmentCount), time.Time{})
	require.NoError(t, err)
	require.Equal(t, first, end)
}

func TestMissingSegmentsAreMarkedAndFilledInPlace(t *testing.T) {
	destination, _ := archivetest.Open(t)
	records := buildLog(600).Records
	archivetest.Write(t, destination, testID, "shop", records[10:50])
	recording := archivetest.Write(t, destination, testID, "shop", records[100:])
	require.Equal(t, 12, recording.MissingSegmentCount)
	for number, segment := range listSegments(t, recording) {
		require.Equal(t, number < 2 || number >= 10 && number < 20, segment.IsMissing)
		require.Equal(t, getDate(float64(number)), segment.Date)
	}

	recording = archivetest.Write(t, destination, testID, "shop", records)
	require.Zero(t, recording.MissingSegmentCount)
	require.Equal(t, 600*time.Second, recording.SumUsage().Duration)
	for _, segment := range listSegments(t, recording) {
		require.Equal(t, segment.Number-recording.FirstNumber+100, segment.Sequence)
		requireMedia(t, destination, segment, "240p")
	}
}

func TestEarlierTimelineIsAddedBeforeTheRecordingWithoutRenumbering(t *testing.T) {
	for _, laterCount := range []int{3, 600} {
		destination, _ := archivetest.Open(t)
		earlier, later := buildLog(10), mediatest.NewLog(testID.BroadcastID+1, 5000)
		later.AppendParts(5 * laterCount)
		for _, record := range later.Records {
			record.CaptureDate = record.CaptureDate.Add(10 * time.Second)
		}
		numberOfLater := archivetest.Write(t, destination, testID, "shop", later.Records).FirstNumber + 1 // A mark precedes it.
		recording := archivetest.Write(t, destination, testID, "shop", earlier.Records)
		segments := listSegments(t, recording)
		for index, segment := range segments[:10] {
			require.EqualValues(t, 100+index, segment.Sequence)
			requireMedia(t, destination, segment, "240p")
		}
		require.EqualValues(t, 5000, segments[numberOfLater-recording.FirstNumber].Sequence)
		var startDates []time.Time
		for listed, err := range destination.ListRecordings(t.Context(), testID.ChannelID, nil) {
			require.NoError(t, err)
			startDates = append(startDates, listed.StartDate)
		}
		require.Equal(t, []time.Time{mediatest.StartDate}, startDates)
	}
}

func TestStaleWriterAddsNothingTwice(t *testing.T) {
	destination, _ := archivetest.Open(t)
	records := buildLog(9).Records
	stale := archivetest.Write(t, destination, testID, "shop", records[:15])
	archivetest.Write(t, destination, testID, "shop", records[15:30])
	recording, _, err := stale.Append(t.Context(), archive.Batch{Segments: archivetest.SplitIntoSegments(records[15:])})
	require.NoError(t, err)
	require.Equal(t, 9*time.Second, recording.SumUsage().Duration)
	require.Len(t, listSegments(t, recording), 9)
}

func TestEveryCueRevisionIsKept(t *testing.T) {
	destination, _ := archivetest.Open(t)
	records := buildLog(1000).Records
	var expected []media.Cue
	for index := 0; index < len(records); index += 5 {
		cue := media.Cue{ID: fmt.Sprint("deal-", index/10), Revision: 1 + index/5%2, StartDate: records[index].CaptureDate, Duration: time.Minute}
		records[index].Cues = []media.Cue{cue}
		cue.EndDate, cue.EndReason = records[index+1].CaptureDate, media.CueSoldOut
		records[index+1].Cues, expected = []media.Cue{cue}, append(expected, cue)
	}
	actual, err := archivetest.Write(t, destination, testID, "shop", records).ListCues(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// buildTimelines returns the segments of consecutive timelines, a second apart. shortCount segments of one part end the first.
func buildTimelines(shortCount int, partCounts ...int) []archive.SourceSegment {
	var records []*media.Record
	date := mediatest.StartDate
	for index, partCount := range partCounts {
		log := mediatest.NewLog(testID.BroadcastID+media.TimelineID(index), 100+4000*uint64(index))
		last := log.AppendParts(partCount)
		for ; shortCount > 0; shortCount-- {
			short := *log.Records[0]
			short.Sequence, short.Index, short.EndsSegment = last.Sequence+1, last.Index+1, true
			log.Records, last = append(log.Records, &short), &short
		}
		for _, record := range log.Records {
			record.CaptureDate, date = date, date.Add(media.PartTarget)
		}
		records, date = append(records, log.Records...), date.Add(time.Second)
	}
	return archivetest.SplitIntoSegments(records)
}

// One archiver has the start and the end of a broadcast, and marks the gap. The other then supplies that, in one of two orders.
func TestGapAcrossTimelinesIsFilled(t *testing.T) {
	for name, test := range map[string]struct {
		segments           []archive.SourceSegment
		gapStart, gapEnd   int
		firstSuppliedIndex int
	}{
		"unseen timeline":                  {buildTimelines(0, 52, 103, 50), 5, 35, 0},
		"unseen timeline and a known end":  {buildTimelines(0, 52, 103, 50), 5, 32, 0},
		"two unseen timelines":             {buildTimelines(0, 52, 103, 31, 50), 11, 42, 0},
		"unseen timeline across pages":     {buildTimelines(0, 1002, 2003, 2000), 100, 700, 0},
		"end of an unseen timeline first":  {buildTimelines(0, 52, 103, 50), 11, 35, 20},
		"short segments before a timeline": {buildTimelines(10, 50, 50), 5, 20, 0},
		"short segments and a late start":  {buildTimelines(10, 50, 50), 5, 22, 0},
	} {
		t.Run(name, func(t *testing.T) {
			destination := archive.New(archivetest.NewMemoryStore())
			recording, err := destination.ReadOrCreateRecording(t.Context(), testID)
			require.NoError(t, err)
			all := test.segments
			for _, segments := range [][]archive.SourceSegment{all[:test.gapStart], all[test.gapEnd:], all[test.firstSuppliedIndex:], all, all} {
				for batch := range slices.Chunk(segments, 3) {
					recording, _, err = recording.Append(t.Context(), archive.Batch{Segments: batch})
					require.NoError(t, err)
				}
			}
			var expected, actual, sequences []uint64
			var duration time.Duration
			for _, segment := range all {
				expected, duration = append(expected, segment.Records[0].Sequence), duration+segment.Usage.Duration
			}
			for _, segment := range listSegments(t, recording) {
				if sequences = append(sequences, segment.Sequence); !segment.IsMissing && !segment.IsSpare() {
					actual = append(actual, segment.Sequence)
				}
			}
			require.Equal(t, expected, actual)
			require.IsIncreasing(t, sequences)
			require.Zero(t, countMarks(t, recording))
			require.Equal(t, duration, recording.SumUsage().Duration)
		})
	}
}

func TestSegmentsThatExceedTheirGapAreCountedAsMissing(t *testing.T) {
	recording, err := archive.New(archivetest.NewMemoryStore()).ReadOrCreateRecording(t.Context(), testID)
	require.NoError(t, err)
	all := buildTimelines(40, 50, 50) // Only a loss makes a segment of one part, so no broadcast has 40 in a row.
	for _, segments := range [][]archive.SourceSegment{all[:5], all[52:], all, all} {
		recording, _, err = recording.Append(t.Context(), archive.Batch{Segments: segments})
		require.NoError(t, err)
	}
	require.Less(t, len(listSegments(t, recording)), len(all))
	require.Equal(t, 1, recording.MissingSegmentCount)
	for _, segment := range all {
		isNeeded, err := recording.NeedsSegment(t.Context(), segment.Describe())
		require.NoError(t, err)
		require.False(t, isNeeded)
	}
}
