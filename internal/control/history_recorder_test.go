package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
)

func TestConfirmedChangeWaitsInTheOutboxUntilItsRecordingHasIt(t *testing.T) {
	t.Parallel()
	for _, hasURL := range []bool{false, true} {
		memnet.RunTest(t, func(t *testing.T) {
			f, id := newWebhookFixture(t, acceptEveryEvent), archive.RecordingID{ChannelID: 3, BroadcastID: 7}
			sender := f.newSender(t, "control-1")
			if sender.Archive = archive.New(archivetest.NewMemoryStore()); !hasURL {
				sender.URL = ""
			}
			metadatatest.RunInBackground(t, sender.Run)
			state := partlog.State{ChannelID: id.ChannelID, Broadcast: partlog.Broadcast{Phase: partlog.PhaseLive, ID: id.BroadcastID}}
			writeState := func(next partlog.State, events ...media.Event) {
				entry, err := f.States.Get(t.Context(), "shop")
				require.NoError(t, err)
				writes, err := replication.BuildOutboxWrites(f.States, partlog.StateSwap{Channel: "shop", Revision: entry.Revision, Previous: state, Next: next, Events: events})
				require.NoError(t, err)
				_, _, err = f.States.CompareAndSwap(t.Context(), "shop", entry.Revision, next, writes...)
				require.NoError(t, err)
				state = next
			}
			log := mediatest.NewLog(id.BroadcastID, 100)
			log.AppendParts(15)
			var cues []media.Cue
			for index, cueID := range []string{"recorded", "lost"} {
				record, next := log.Records[10*index], state
				cues = append(cues, media.Cue{ID: cueID, Revision: 1, StartDate: record.CaptureDate, Duration: media.DefaultCueDuration})
				record.Cues, next.EventPosition = cues, record.Position
				writeState(next, media.Event{Type: media.EventCueStarted, BroadcastID: id.BroadcastID, Position: record.Position, Cue: cues[index]})
			}
			time.Sleep(3 * historyCheckInterval)
			require.Equal(t, 2, f.countBatches(t), "there is no recording")

			written := archivetest.Write(t, sender.Archive, id, "shop", log.Records[:10])
			time.Sleep(3 * historyCheckInterval)
			require.Equal(t, 1, f.countBatches(t), "the recording has not reached the second cue")
			recording, err := sender.Archive.ReadRecording(t.Context(), id)
			require.NoError(t, err)
			require.Equal(t, written.Revision, recording.Revision)

			next := state
			next.Timeline, next.FirstSequence = 8, 9000
			writeState(next)
			time.Sleep(time.Second)
			require.Zero(t, f.countBatches(t))
			recording, err = sender.Archive.ReadRecording(t.Context(), id)
			require.NoError(t, err)
			actual, err := recording.ListCues(t.Context())
			require.NoError(t, err)
			require.Equal(t, cues, actual)
		})
	}
}

func FuzzHistoryKeyIsParsedAsItWasFormatted(f *testing.F) {
	f.Add(uint64(1), uint64(1<<63), uint64(9), int64(4), true, "shop/r0000000000000000004")
	f.Fuzz(func(t *testing.T, channelID, broadcastID, sequence uint64, revision int64, startsTimeline bool, text string) {
		expected := replication.HistoryKey{ChannelID: channelID, BroadcastID: media.TimelineID(broadcastID), Sequence: sequence, Revision: max(revision, 0), StartsTimeline: startsTimeline}
		actual, isValid := replication.ParseHistoryKey(expected.String())
		require.True(t, isValid)
		require.Equal(t, expected, actual)
		if actual, isValid = replication.ParseHistoryKey(text); isValid {
			require.Equal(t, text, actual.String())
		}
	})
}
