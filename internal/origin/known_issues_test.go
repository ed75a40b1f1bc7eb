package origin_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/memnet"
)

func TestKnownIssueEncodersWaitingCueIsLostWithItsWriter(t *testing.T) {
	t.Parallel()
	const cueCount = 24
	listedIDs := map[string]bool{}
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0).publishInBackground()
		channel.waitForKind(media.KindPart)
		for index := range cueCount {
			require.NoError(t, host.WriteCue(media.Cue{ID: fmt.Sprint(index)}, 0))
		}
		time.Sleep(time.Second)
		channel.cluster.findNode(channel.readState().WriterName()).stop()
		time.Sleep(20 * time.Second)
		records := channel.listRecords()
		require.Greater(t, len(records), 100, "the show continues")
		for _, record := range records {
			for _, cue := range record.Cues {
				listedIDs[cue.ID] = true
			}
		}
	})
	require.NotEmpty(t, listedIDs)
	require.Less(t, len(listedIDs), cueCount, "if every cue is listed, make this test assert that")
	t.Skipf("expected failure of LOSS-613: %d of %d cues were listed", len(listedIDs), cueCount)
}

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
