package origin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/memnet"
)

func TestKnownIssueNewTimelineDoesNotResumeARunningCaption(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, sendRequest := startChannelWithCue(t)
		channel.waitUntilReplicated()
		answer, err := sendRequest(origin.CueRequest{Caption: &packager.CaptionCommand{Caption: media.Caption{ID: 1, Text: "running", Duration: 10 * time.Second}}})
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.NotEmpty(t, media.ListDisplayedCaptions(channel.listRecords()...))
		timeline := channel.stopWriterAndStore().Timeline
		channel.waitForRecord(func(record *media.Record) bool { return record.Timeline == timeline && record.Kind == media.KindPart })
		require.Less(t, time.Since(answer.Caption.StartDate), 8*time.Second, "the caption still runs")
		time.Sleep(10 * time.Second)
		records := slices.DeleteFunc(channel.listRecords(), func(record *media.Record) bool { return record.Timeline != timeline })
		require.Empty(t, media.ListDisplayedCaptions(records...), "if the caption is resumed, make this test assert that")
	})
	t.Skip("expected failure of LOSS-602: the new timeline lacks the rest of a confirmed caption")
}
