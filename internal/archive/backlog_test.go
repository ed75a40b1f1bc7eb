package archive_test

import (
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

// datedRun is count segments of a second, the first of which has the date of startSeconds.
type datedRun struct {
	isAbsence    bool
	startSeconds float64
	count        int
}

// buildDatedSegments gives each segment two viewers, and each part a transcoder.
func buildDatedSegments(runs []datedRun) []archive.SourceSegment {
	log := mediatest.NewLog(testID.BroadcastID, 100)
	for _, run := range runs {
		firstIndex := len(log.Records)
		for range run.count {
			if run.isAbsence {
				log.AppendGap()
			} else {
				log.AppendParts(5)
			}
		}
		date := mediatest.StartDate.Add(time.Duration(run.startSeconds * float64(time.Second)))
		for _, record := range log.Records[firstIndex:] {
			record.CaptureDate, date = date, date.Add(media.TicksToDuration(record.Duration))
		}
	}
	segments := archivetest.SplitIntoSegments(log.Records)
	for index := range segments {
		usage := &segments[index].Usage
		if usage.ViewerSeconds = 2 * usage.Duration.Seconds(); segments[index].Records[0].Kind == media.KindPart {
			usage.TranscodedTime = usage.Duration
		}
	}
	return segments
}

func TestDatesOfAStallAreBilledOnce(t *testing.T) {
	for name, testCase := range map[string]struct {
		runs                         []datedRun
		expectedSeconds, partSeconds float64
	}{
		"absence":                 {[]datedRun{{false, 0, 5}, {true, 5, 15}, {false, 20, 5}}, 25, 10},
		"backlog":                 {[]datedRun{{false, 0, 5}, {true, 5, 15}, {false, 6.5, 20}}, 26.5, 25},
		"end within the backlog":  {[]datedRun{{false, 0, 5}, {true, 5, 15}, {false, 6.5, 4}}, 20, 9},
		"second stall":            {[]datedRun{{false, 0, 5}, {true, 5, 15}, {false, 6, 3}, {true, 9, 15}, {false, 10, 20}}, 30, 28},
		"backlog of 300 s":        {[]datedRun{{false, 0, 5}, {true, 5, 300}, {false, 5, 310}}, 315, 315},
		"clock that steps back":   {[]datedRun{{false, 0, 20}, {false, 5, 20}}, 40, 40},
		"both a step and a stall": {[]datedRun{{false, 0, 5}, {true, 5, 5}, {false, 5, 5}, {false, 5, 5}}, 15, 15},
	} {
		for seed := range uint64(4) {
			batches := slices.Collect(slices.Chunk(buildDatedSegments(testCase.runs), 3))
			if later := batches[1:]; seed > 0 {
				rand.New(rand.NewPCG(seed, 0)).Shuffle(len(later), func(i, j int) { later[i], later[j] = later[j], later[i] })
			}
			usage := appendBatches(t, nil, batches...).SumUsage()
			require.InDelta(t, testCase.expectedSeconds, usage.Duration.Seconds(), 0.001, "%s, seed %d", name, seed)
			require.InDelta(t, 2*testCase.expectedSeconds, usage.ViewerSeconds, 0.001, name)
			require.InDelta(t, testCase.partSeconds, usage.TranscodedTime.Seconds(), 0.001, name)
		}
	}
}
