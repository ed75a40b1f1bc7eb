package archive_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive/archivetest"
	"vaselka/internal/media/mediatest"
)

func TestKnownIssueStallWhoseBacklogCatchesUpIsBilledTwice(t *testing.T) {
	log := mediatest.NewLog(testID.BroadcastID, 100)
	log.AppendParts(25)
	for range 15 {
		log.AppendGap()
	}
	backlogIndex := len(log.Records)
	log.AppendParts(100)
	for _, record := range log.Records[backlogIndex:] {
		record.CaptureDate = record.CaptureDate.Add(-15 * time.Second)
	}
	recording := appendBatches(t, nil, archivetest.SplitIntoSegments(log.Records))
	require.Equal(t, 25*time.Second, recording.EndDate.Sub(recording.StartDate))
	require.Equal(t, 40*time.Second, recording.SumUsage().Duration, "if usage follows the wall clock, make this test assert that")
	t.Skip("expected failure of STATE-603: a show of 25 s is billed for 40 s")
}
