package origin_test

import (
	"net/http"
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

func TestKnownIssueFirstBidThroughAFarControlNodeIsOvertaken(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, nodes := startAuction(t)
		farNode := channel.startDistantControlNode(200 * time.Millisecond)
		time.Sleep(35 * time.Second) // Its connection closes.
		statusCodes := make(chan int)
		go func() { statusCodes <- farNode.sendBid(1) }()
		time.Sleep(bidInterval)
		require.Equal(t, http.StatusOK, nodes[0].sendBid(2))
		require.Equal(t, http.StatusConflict, <-statusCodes, "if both bids take effect, make this test assert that")
		require.Equal(t, [][]int{{2}}, channel.listPrices())
	})
	t.Skip("expected failure of STATE-601: the earlier bid is refused")
}
