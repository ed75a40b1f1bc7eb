package archive_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

func appendBatches(t *testing.T, recording *archive.Recording, batches ...[]archive.SourceSegment) *archive.Recording {
	var err error
	if recording == nil {
		recording, err = archive.New(archivetest.NewMemoryStore()).ReadOrCreateRecording(t.Context(), testID)
		require.NoError(t, err)
	}
	for _, segments := range batches {
		recording, _, err = recording.Append(t.Context(), archive.Batch{Segments: segments})
		require.NoError(t, err)
	}
	return recording
}

// countMarks returns the number of marked gaps, and checks that the summary has it.
func countMarks(t *testing.T, recording *archive.Recording) (count int) {
	for _, segment := range listSegments(t, recording) {
		if segment.IsMissing {
			count++
		}
		if segment.FollowsOmission {
			count++
		}
	}
	require.Equal(t, count, recording.MissingSegmentCount)
	return count
}

// requireComplete checks that the recording has the segments with their durations and their usage, and no gap.
func requireComplete(t *testing.T, recording *archive.Recording, expected []archive.SourceSegment) {
	require.Zero(t, countMarks(t, recording))
	expected = slices.DeleteFunc(slices.Clone(expected), func(segment archive.SourceSegment) bool { return segment.Describe().IsEnd })
	actual := slices.DeleteFunc(listSegments(t, recording), (*archive.Segment).IsSpare)
	require.Len(t, actual, len(expected))
	var duration time.Duration
	for index, segment := range expected {
		require.Equal(t, segment.Records[0].Sequence, actual[index].Sequence)
		require.Equal(t, segment.Usage.Duration, media.TicksToDuration(actual[index].Duration))
		duration += segment.Usage.Duration
	}
	require.Equal(t, duration, recording.SumUsage().Duration)
}

func truncateSegment(segment archive.SourceSegment, partCount int) []archive.SourceSegment {
	return archivetest.SplitIntoSegments(segment.Records[:partCount])
}

func TestUnprovenEndOfATimelineIsMarkedUntilItIsProven(t *testing.T) {
	all := buildTimelines(0, 50, 50)
	previousEnd := all[10].PreviousEnd
	// The next writer has loaded an older generation of the lost timeline, or one that ends where the recording does.
	for _, previousIndex := range []int{3, 7} {
		all[10].PreviousSequence, all[10].PreviousEnd = all[previousIndex].Records[0].Sequence, media.TimelineEnd{}
		recording := appendBatches(t, nil, all[:8], all[10:15])
		require.Positive(t, countMarks(t, recording))
		recording = appendBatches(t, recording, all[8:10])
		require.Positive(t, countMarks(t, recording))
		all[17].PreviousEnd = previousEnd
		requireComplete(t, appendBatches(t, recording, all[15:]), all)
	}
}

func TestLostPartsAtTheEndOfABroadcastAreMarkedAndFilled(t *testing.T) {
	for _, endsInNewTimeline := range []bool{false, true} {
		log := buildLog(10)
		if endsInNewTimeline {
			end := *log.AppendEnd()
			end.Timeline, end.Index, end.Sequence = end.Timeline+1, 0, end.Sequence+4000
			log.Records[len(log.Records)-1] = &end
		} else {
			log.AppendEnd()
		}
		all := archivetest.SplitIntoSegments(log.Records)
		recording := appendBatches(t, nil, all[:9], truncateSegment(all[9], 3), all[10:])
		require.Equal(t, 1, countMarks(t, recording))
		segments := listSegments(t, recording)
		require.True(t, segments[10].IsMissing)
		require.NotZero(t, segments[9].FindExtent("240p").Size)
		requireComplete(t, appendBatches(t, recording, all[9:]), all)
	}
}

func TestInterruptedRecordingEndsWithAMarkUntilItsEndArrives(t *testing.T) {
	log := buildLog(256)
	log.AppendEnd()
	all := archivetest.SplitIntoSegments(log.Records)
	for _, count := range []int{250, 256} {
		recording, err := appendBatches(t, nil, all[:count]).MarkInterrupted(t.Context())
		require.NoError(t, err)
		require.Equal(t, 1, countMarks(t, recording))
		recording = appendBatches(t, recording, all[count:])
		require.Equal(t, archive.EndRequested, recording.EndReason)
		requireComplete(t, recording, all)
	}
}

func TestLostFirstTimelineIsMarkedAndFilled(t *testing.T) {
	all := buildTimelines(0, 15, 50)
	recording := appendBatches(t, nil, all[3:])
	require.Positive(t, countMarks(t, recording))
	recording = appendBatches(t, recording, all[1:3])
	require.Positive(t, countMarks(t, recording))
	requireComplete(t, appendBatches(t, recording, all[:1]), all)
}

func TestShorterCopyThatFillsAGapKeepsItMarked(t *testing.T) {
	all := archivetest.SplitIntoSegments(buildLog(10).Records)
	recording := appendBatches(t, nil, all[:5], all[6:], truncateSegment(all[5], 2))
	require.Equal(t, 1, countMarks(t, recording))
	requireComplete(t, appendBatches(t, recording, all[5:6]), all)
}

// buildSegments returns timelines that each have segmentCount segments of partCount parts.
func buildSegments(timelineCount, segmentCount, partCount int) []archive.SourceSegment {
	var records []*media.Record
	date := mediatest.StartDate
	for timeline := range timelineCount {
		log := mediatest.NewLog(testID.BroadcastID+media.TimelineID(timeline), 0)
		first := *log.AppendParts(1)
		for index := range segmentCount * partCount {
			record := first
			record.Position = media.Position{Sequence: uint64(100 + 4000*timeline + index/partCount), Part: index % partCount}
			record.Index, record.MediaTime, record.CaptureDate = uint64(index), int64(index)*record.Duration, date
			record.EndsSegment = record.Part == partCount-1
			records, date = append(records, &record), date.Add(media.PartTarget)
		}
	}
	return archivetest.SplitIntoSegments(records)
}

func TestGapsOfAnySegmentDurationAreMarkedUntilEverySegmentHasArrived(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			all := buildSegments(1+random.IntN(3), 5+random.IntN(30), []int{3, 5, 6, 10}[random.IntN(4)])
			start := random.IntN(len(all) - 1)
			end := start + 1 + random.IntN(len(all)-1-start)
			recording := appendBatches(t, nil, all[:start], all[end:])
			for batch := range slices.Chunk(all[start:end], 3) {
				require.Positive(t, countMarks(t, recording))
				recording = appendBatches(t, recording, batch)
			}
			requireComplete(t, recording, all)
		})
	}
}

func TestGapAcrossTimelinesIsFilledInAnyOrder(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			all := buildSegments(2+random.IntN(3), 5+random.IntN(30), []int{3, 5, 6, 10}[random.IntN(4)])
			start, end := random.IntN(2)*random.IntN(len(all)/2), len(all)-1-random.IntN(len(all)/3)
			batches := slices.Collect(slices.Chunk(all[start:end], 3))
			random.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
			requireComplete(t, appendBatches(t, appendBatches(t, nil, all[:start], all[end:]), batches...), all)
		})
	}
}

func TestKnownIssueRepeatedDatesLeaveAGapTooFewNumbers(t *testing.T) {
	all := buildSegments(3, 30, 3)
	for _, segment := range all[45:] { // The backlog of a stall, in a timeline that the gap has whole.
		for _, record := range segment.Records {
			record.CaptureDate = record.CaptureDate.Add(-9 * time.Second)
		}
	}
	recording := appendBatches(t, nil, all[:30], all[60:], all[30:60])
	require.Less(t, recording.SumUsage().Duration, 90*3*media.PartTarget, "if the recording takes every segment, make this test assert that")
	require.Positive(t, countMarks(t, recording))
	t.Skip("expected failure of LOSS-609: a gap across timelines reserves two numbers for each second between its dates")
}

// After the loss of two regions, a writer can have the timelines on both sides of one that it lacks.
func TestTimelineThatAWindowSkipsIsMarkedAndFilled(t *testing.T) {
	const segmentCount = 18
	all := buildSegments(3, segmentCount, 5)
	third := all[2*segmentCount:]
	third[segmentCount-1].PreviousEnd = third[0].PreviousEnd // The second region has returned by then.
	third[0].PreviousSequence, third[0].PreviousEnd = all[segmentCount-1].Records[0].Sequence, media.TimelineEnd{}
	recording := appendBatches(t, nil, all[:segmentCount], third[:segmentCount-1])
	require.GreaterOrEqual(t, countMarks(t, recording), segmentCount)
	requireComplete(t, appendBatches(t, recording, all[segmentCount:]), all)
}
