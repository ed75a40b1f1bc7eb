package archiver

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/status"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

func TestUsageSumsTheReportsAndCountsOnlyTranscodedParts(t *testing.T) {
	getAudience := NewAudienceMeter(func() []*status.Report {
		return []*status.Report{
			{Channels: map[string]status.Channel{"shop": {ViewerCount: 3, Audience: status.Audience{TimedViewerCount: 2, OnTimeViewerCount: 2}}, "other": {ViewerCount: 9}}},
			{Channels: map[string]status.Channel{"shop": {ViewerCount: 1, Audience: status.Audience{TimedViewerCount: 2, OnTimeViewerCount: 1}}}},
		}
	})
	log := mediatest.NewLog(1, 100)
	log.AppendParts(5)
	log.AppendGap()
	for _, record := range log.Records[2:] {
		record.Ladder = media.Ladder{{IsTranscoded: true}}
	}
	require.Equal(t, archive.Usage{
		Duration: 2 * time.Second, TranscodedTime: 3 * media.PartTarget, ViewerSeconds: 8, PeakViewerCount: 4, ReportedViewerSeconds: 8, OnTimeViewerSeconds: 6,
	}, measureUsage(log.Records, getAudience("shop")))
}

func TestUsageOmitsTheRepeatedDurationExceptFromTranscoding(t *testing.T) {
	log := mediatest.NewLog(1, 100)
	log.AppendParts(5)
	var records []*media.Record
	for _, record := range log.Records {
		record.Ladder, record.RepeatedDuration = slices.Clone(record.Ladder), 150*time.Millisecond
		record.Ladder[0].IsTranscoded = true
		decoded, err := media.UnmarshalRecord(append(record.MarshalHeader(), record.Payload...))
		require.NoError(t, err)
		records = append(records, decoded)
	}
	require.Equal(t, archive.Usage{
		Duration: 250 * time.Millisecond, TranscodedTime: time.Second, ViewerSeconds: 1, PeakViewerCount: 4, ReportedViewerSeconds: 1, OnTimeViewerSeconds: 0.5,
	}, measureUsage(records, Audience{ViewerCount: 4, TimedViewerCount: 4, OnTimeViewerCount: 2}))
}

// A cut-off writer that resumes from a pause packages its host's frames, while its successor has listed gaps for their dates.
func TestKnownIssueSupersededWritersPartsAreBilledBesideGaps(t *testing.T) {
	superseded, successor := mediatest.NewLog(testID.BroadcastID, 100), mediatest.NewLog(testID.BroadcastID+1, 5000)
	superseded.AppendParts(10 * 5)
	successor.AppendParts(8 * 5)
	successor.Records = successor.Records[len(successor.Records)-1:]
	for index := range 5 {
		successor.AppendGap().Index = uint64(index)
	}
	segments := archivetest.SplitIntoSegments(append(superseded.Records, successor.Records[1:]...))
	for index := range segments {
		segments[index].Usage = measureUsage(segments[index].Records, Audience{})
	}
	recording, err := archive.New(archivetest.NewMemoryStore()).ReadOrCreateRecording(t.Context(), testID)
	require.NoError(t, err)
	recording, _, err = recording.Append(t.Context(), archive.Batch{Segments: segments})
	require.NoError(t, err)
	require.Equal(t, 13*time.Second, recording.EndDate.Sub(recording.StartDate))
	require.Equal(t, 15*time.Second, recording.SumUsage().Duration, "if usage has those dates once, make this test assert that")
	t.Skip("expected failure of STATE-603: 2 s are billed twice")
}
