package archive_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

// writeBroadcast stores an ended broadcast of a minute, whose dates start at getDate(startSeconds).
func writeBroadcast(t *testing.T, destination *archive.Archive, id media.TimelineID, sequence uint64, startSeconds int) *archive.Recording {
	log := mediatest.NewLog(id, sequence)
	log.AppendParts(300)
	log.AppendEnd()
	for _, record := range log.Records {
		record.CaptureDate = record.CaptureDate.Add(time.Duration(startSeconds) * time.Second)
	}
	return archivetest.Write(t, destination, archive.RecordingID{ChannelID: testID.ChannelID, BroadcastID: id}, "shop", log.Records)
}

func collectIDs(t *testing.T, recordings func(func(*archive.Recording, error) bool)) (ids []media.TimelineID) {
	for recording, err := range recordings {
		require.NoError(t, err)
		ids = append(ids, recording.ID.BroadcastID)
	}
	return ids
}

func TestBroadcastsAreOrderedByTheirNumbers(t *testing.T) {
	destination, ctx := archive.New(archivetest.NewMemoryStore()), t.Context()
	writeBroadcast(t, destination, 1, 100, 0)
	second := writeBroadcast(t, destination, 2, 200, -600)
	writeBroadcast(t, destination, 4, 400, 7200)
	writeBroadcast(t, destination, 5, 500, 500)
	writeBroadcast(t, destination, 3, 300, 530) // It was in a spool.
	writeBroadcast(t, destination, 6, 10, 9000) // The channel has adopted its ID in another cluster.
	require.Equal(t, []media.TimelineID{6, 5, 4, 3, 2, 1}, collectIDs(t, destination.ListRecordings(ctx, testID.ChannelID, nil)))
	require.Equal(t, []media.TimelineID{1}, collectIDs(t, destination.ListRecordings(ctx, testID.ChannelID, second)))
	require.Equal(t, []media.TimelineID{2}, collectIDs(t, destination.ListRecordingsBetween(ctx, testID.ChannelID, time.Time{}, getDate(-1))))
}

func TestBroadcastWithEarlyDatesHidesNoOtherFromARange(t *testing.T) {
	destination := archive.New(archivetest.NewMemoryStore())
	archivetest.Write(t, destination, testID, "shop", buildLog(300).Records)
	writeBroadcast(t, destination, 2, 1000, 100)
	require.Equal(t, []media.TimelineID{testID.BroadcastID}, collectIDs(t, destination.ListRecordingsBetween(t.Context(), testID.ChannelID, getDate(200), time.Time{})))
}

func TestLatestRecordingIsNotADeletedOne(t *testing.T) {
	destination := archive.New(archivetest.NewMemoryStore())
	first := writeBroadcast(t, destination, 1, 100, 0)
	require.NoError(t, writeBroadcast(t, destination, 2, 200, 100).Delete(t.Context()))
	latest, err := destination.FindLatestRecording(t.Context(), testID.ChannelID)
	require.NoError(t, err)
	require.Equal(t, first.ID, latest.ID)
	require.NoError(t, first.Delete(t.Context()))
	_, err = destination.FindLatestRecording(t.Context(), testID.ChannelID)
	require.ErrorIs(t, err, archive.ErrNotFound)
}

func TestChangedBitOfAStoredChannelIsNeverAnotherRetention(t *testing.T) {
	store, ctx := archivetest.NewMemoryStore(), t.Context()
	destination, key := archive.New(store), "v1/channels/0000000000000001"
	channel := archive.Channel{ID: 1, Name: "shop", Settings: metadata.RecordingSettings{RetentionSeconds: 900}, Revisions: metadata.RetentionRevisions{Retention: 1}}
	_, err := destination.UpdateChannel(ctx, channel)
	require.NoError(t, err)
	original, _, err := store.Get(ctx, key)
	require.NoError(t, err)
	for bit := range 8 * len(original) {
		data := bytes.Clone(original)
		data[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, store.Put(ctx, key, data))
		if stored, err := destination.ReadChannel(ctx, 1); err == nil {
			require.Equal(t, channel, stored)
		} else {
			require.ErrorIs(t, err, archive.ErrDamaged)
		}
	}
	_, err = destination.UpdateChannel(ctx, channel)
	require.NoError(t, err)
	stored, err := destination.ReadChannel(ctx, 1)
	require.NoError(t, err)
	require.Equal(t, channel, stored)
}

func FuzzStoredChannel(f *testing.F) {
	f.Add([]byte(`{"checksum":"00000000","id":"1","settings":{"retention_seconds":5}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		store := archivetest.NewMemoryStore()
		require.NoError(t, store.Put(t.Context(), "v1/channels/0000000000000001", data))
		if _, err := archive.New(store).ReadChannel(t.Context(), 1); err != nil {
			require.ErrorIs(t, err, archive.ErrDamaged)
		}
	})
}

func TestArchiversClockAloneClosesNoHourOfReplayUsage(t *testing.T) {
	destination := archive.New(archivetest.NewMemoryStore())
	for _, seconds := range []float64{10, 30} {
		counter := status.ReplayCounter{ID: 1, StartDate: getDate(0), EndDate: getDate(seconds), Seconds: seconds}
		require.NoError(t, destination.AddReplayUsage(t.Context(), 7, []status.ReplayCounter{counter}, getDate(0).Add(day)))
	}
	hours, err := destination.ListReplayUsage(t.Context(), 7, time.Time{}, time.Time{})
	require.NoError(t, err)
	require.InDelta(t, 30, hours[0].Seconds, 0)
}
