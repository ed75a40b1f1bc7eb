package origin_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
)

// listConfirmedChanges returns the outbox's changes for the recording, in order.
func (c *channel) listConfirmedChanges() (changes []media.ConfirmedChanges) {
	entries, err := metadata.NewTable[media.ConfirmedChanges](c.cluster.states.GetClient(), replication.OutboxTableName).List(c.t.Context())
	require.NoError(c.t, err)
	for _, entry := range entries {
		if _, isValid := replication.ParseHistoryKey(entry.Key); isValid {
			changes = append(changes, entry.Value)
		}
	}
	return changes
}

func TestNewTimelineSkipsTheRevisionsThatTheLostOneMayHaveUsed(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, sendRequest := startChannelWithCue(t)
		channel.waitUntilReplicated()
		waitUntil(t, func() bool { return len(channel.readState().Cues) == 1 })
		state := channel.stopWriterAndStore()
		channel.waitForRecord(func(record *media.Record) bool { return record.Timeline == state.Timeline })
		for index, price := range []string{"11", "12"} {
			update := media.Cue{ID: "deal", Attributes: []media.CueAttribute{{Name: "PRICE", Value: price}}}
			answer, err := sendRequest(origin.CueRequest{Command: &packager.CueCommand{Action: packager.CueUpdate, Cue: update}})
			require.NoError(t, err)
			require.Equal(t, media.RevisionReserve+2+index, answer.Cues[0].Revision)
		}
		waitUntil(t, func() bool { return len(channel.listConfirmedChanges()) == 4 })
		changes := channel.listConfirmedChanges()
		require.Equal(t, media.PositionRange{After: changes[0].Cues[0].Position, Before: media.Position{Sequence: state.FirstSequence}}, changes[1].Undone)
		require.Equal(t, media.RevisionReserve+3, changes[3].Cues[0].Cue.Revision)
	})
}

func TestNewTimelineShowsAScheduledCaptionAndRecognizesARepeatedOne(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, sendRequest := startChannelWithCue(t)
		channel.waitUntilReplicated()
		sendCaption := func(caption media.Caption) time.Time {
			answer, err := sendRequest(origin.CueRequest{Caption: &packager.CaptionCommand{Caption: caption}})
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(channel.readState().Captions, answer.Caption.IsSameCaption), "etcd has a confirmed caption")
			return answer.Caption.StartDate
		}
		repeated := media.Caption{ID: 1, Text: "repeated", Duration: 10 * time.Second}
		startDate := sendCaption(repeated)
		sendCaption(media.Caption{ID: 2, Text: "scheduled", StartDate: startDate.Add(10 * time.Second), Duration: time.Second})
		state := channel.stopWriterAndStore()
		require.True(t, startDate.Equal(sendCaption(repeated)))
		waitUntil(t, func() bool { return len(channel.listConfirmedChanges()) == 4 })

		var displayed, queued []string
		for _, caption := range media.ListDisplayedCaptions(slices.DeleteFunc(channel.listRecords(), func(record *media.Record) bool { return record.Timeline != state.Timeline })...) {
			displayed = append(displayed, caption.Text)
			require.Equal(t, caption.Text == "repeated", caption.IsResumed, "the repetition must not start it again")
		}
		require.Equal(t, []string{"repeated", "scheduled"}, displayed)
		for _, changes := range channel.listConfirmedChanges() {
			for _, start := range changes.Captions {
				queued = append(queued, start.Caption.Text)
			}
		}
		require.Equal(t, []string{"repeated", "scheduled"}, queued)
	})
}

func TestNewTimelineResumesARunningCaptionUntilItsEndDate(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, sendRequest := startChannelWithCue(t)
		channel.waitUntilReplicated()
		answer, err := sendRequest(origin.CueRequest{Caption: &packager.CaptionCommand{Caption: media.Caption{ID: 1, Text: "running", Duration: 10 * time.Second}}})
		require.NoError(t, err)
		_, err = sendRequest(origin.CueRequest{Caption: &packager.CaptionCommand{Caption: media.Caption{ID: 2, Text: "over", Duration: 500 * time.Millisecond}}})
		require.NoError(t, err)
		time.Sleep(time.Second)
		timeline := channel.stopWriterAndStore().Timeline
		time.Sleep(15 * time.Second)
		endDate, shownCount := answer.Caption.StartDate.Add(10*time.Second), 0
		for _, record := range slices.DeleteFunc(channel.listRecords(), func(record *media.Record) bool { return record.Timeline != timeline }) {
			displayed := media.ListDisplayedCaptions(record)
			if record.CaptureDate.Before(endDate.Add(-media.PartTarget)) {
				require.Len(t, displayed, 1, "record %v", record.Position)
				require.Equal(t, "running", displayed[0].Text)
				shownCount++
			} else if record.CaptureDate.After(endDate.Add(media.PartTarget)) {
				require.Empty(t, displayed, "record %v", record.Position)
			}
		}
		require.Greater(t, shownCount, 10)
	})
}

func TestCaptionThatEtcdLacksIsPending(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, nodes := startAuction(t)
		require.Equal(t, http.StatusCreated, nodes[0].sendRequest("POST", "captions", `{"text":"confirmed"}`))
		channel.cluster.etcd.Stop()
		require.Equal(t, http.StatusAccepted, nodes[0].sendRequest("POST", "captions", `{"text":"pending"}`))
		time.Sleep(time.Second)
		require.True(t, channel.listEffects()["pending"])
	})
}

func TestEncodersWaitingCueOutlastsItsTimeline(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const cueCount = 60
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0).publishInBackground()
		channel.waitUntilReplicated()
		for index := range cueCount {
			require.NoError(t, host.WriteCue(media.Cue{ID: fmt.Sprint(index), Attributes: []media.CueAttribute{{Name: media.CueDurationName, Value: "120"}}}, 0))
		}
		time.Sleep(time.Second)
		channel.stopWriterAndStore()
		time.Sleep(40 * time.Second)
		records := channel.listRecords()
		cues := records[len(records)-1].Cues
		require.Len(t, cues, cueCount)
		require.WithinDuration(t, cues[0].StartDate, cues[cueCount-1].StartDate, 50*time.Millisecond)
	})
}
