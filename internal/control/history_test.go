package control

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/transport/memnet"
)

var monthEnd = time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)

func newArchiveFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.Archive = archive.New(archivetest.NewMemoryStore())
	return f
}

func (f *fixture) createRecordedChannel(t *testing.T, name string) archive.Channel {
	key, err := f.client.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: name})
	require.NoError(t, err)
	return archive.Channel{ID: key.ChannelID, Name: name, Settings: metadata.RecordingSettings{RetentionSeconds: 1e8}}
}

// recordBroadcast stores a minute with ten viewers, half of them on time, and a cue that is updated.
func (f *fixture) recordBroadcast(t *testing.T, channel archive.Channel, id media.TimelineID, startDate time.Time, isEnded bool) string {
	log := mediatest.NewLog(id, 100)
	if log.AppendParts(300); isEnded {
		log.AppendEnd()
	}
	for _, record := range log.Records {
		record.CaptureDate = startDate.Add(record.CaptureDate.Sub(mediatest.StartDate))
	}
	updateDate := startDate.Add(time.Second)
	log.Records[5].Cues = []media.Cue{
		{ID: "deal", Revision: 1, StartDate: startDate, Duration: 20 * time.Second, EndDate: updateDate, EndReason: media.CueUpdated, Attributes: []media.CueAttribute{{Name: "PRICE", Value: "$19"}}},
		{ID: "deal", Revision: 2, StartDate: updateDate, Duration: 19 * time.Second, Attributes: []media.CueAttribute{{Name: "PRICE", Value: "$15"}}},
	}
	segments := archivetest.SplitIntoSegments(log.Records)
	for index := range segments {
		segments[index].Usage = archive.Usage{Duration: time.Second, ViewerSeconds: 10, PeakViewerCount: 10, ReportedViewerSeconds: 10, OnTimeViewerSeconds: 5}
	}
	recording, err := f.Archive.ReadOrCreateRecording(t.Context(), archive.RecordingID{ChannelID: channel.ID, BroadcastID: id})
	require.NoError(t, err)
	_, _, err = recording.Append(t.Context(), archive.Batch{Channel: channel, Segments: segments})
	require.NoError(t, err)
	return id.String()
}

func (f *fixture) listBroadcastIDs(t *testing.T, name string, query url.Values) (ids []string, nextAfter string) {
	list, err := f.client.ListBroadcasts(t.Context(), name, query)
	require.NoError(t, err)
	for _, broadcast := range list.Broadcasts {
		ids = append(ids, broadcast.ID)
	}
	return ids, list.NextAfter
}

func requireStatusCode(t *testing.T, expected int, err error) {
	t.Helper()
	var refusal *admin.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal.StatusCode, refusal.Message)
}

func TestHistoryIsListedHeldAndDeleted(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newArchiveFixture(t), t.Context()
		channel := f.createRecordedChannel(t, "shop")
		oldest, middle := f.recordBroadcast(t, channel, 2, monthEnd, true), f.recordBroadcast(t, channel, 3, monthEnd.Add(time.Hour), true)
		live := f.recordBroadcast(t, channel, 1, monthEnd.Add(2*time.Hour), false)
		ids, nextAfter := f.listBroadcastIDs(t, "shop", url.Values{"limit": {"2"}})
		require.Equal(t, []string{live, middle}, ids)
		ids, nextAfter = f.listBroadcastIDs(t, "shop", url.Values{"after": {nextAfter}})
		require.Equal(t, []string{oldest, ""}, append(ids, nextAfter))

		held, err := f.client.SetHold(ctx, "shop", oldest, true, nil)
		require.NoError(t, err)
		actual, _ := json.Marshal(held)
		require.JSONEq(t, `{"id": "0000000000000002", "start_date": "2027-02-01T00:00:00Z", "end_date": "2027-02-01T00:01:00Z", "end_reason": "requested",
			"cues": [
				{"id": "deal", "revision": 1, "start_date": "2027-02-01T00:00:00Z", "end_date": "2027-02-01T00:00:01Z", "end_reason": "updated", "attributes": {"price": "$19"}},
				{"id": "deal", "revision": 2, "start_date": "2027-02-01T00:00:00Z", "update_date": "2027-02-01T00:00:01Z", "end_date": "2027-02-01T00:00:20Z", "attributes": {"price": "$15"}}],
			"broadcast_seconds": 60, "viewer_seconds": 600, "peak_viewer_count": 10, "transcoded_seconds": 0, "deal_reach": 0.5,
			"rungs": ["240p", "480p"], "missing_segment_count": 0, "held": true, "expired": false}`, string(actual))

		requireStatusCode(t, http.StatusConflict, f.client.DeleteBroadcast(ctx, "shop", oldest))
		requireStatusCode(t, http.StatusConflict, f.client.DeleteBroadcast(ctx, "shop", live))
		require.NoError(t, f.client.DeleteBroadcast(ctx, "shop", middle))
		for _, id := range []string{middle, "4", "unknown"} {
			_, err = f.client.GetBroadcast(ctx, "shop", id)
			requireStatusCode(t, http.StatusNotFound, err)
		}
		ids, _ = f.listBroadcastIDs(t, "shop", nil)
		require.Equal(t, []string{live, oldest}, ids)
		usage, err := f.client.ListUsage(ctx, nil)
		require.NoError(t, err)
		require.InDelta(t, 1800, usage.Usage[0].ViewerSeconds, 0)
	})
}

func TestHoldOmitsTheCuesOnRequest(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newArchiveFixture(t), t.Context()
		id := f.recordBroadcast(t, f.createRecordedChannel(t, "shop"), 2, monthEnd, true)
		held, err := f.client.SetHold(ctx, "shop", id, true, url.Values{"cues": {"false"}})
		require.NoError(t, err)
		require.True(t, held.IsHeld)
		require.Empty(t, held.Cues)

		_, err = f.client.SetHold(ctx, "shop", id, false, url.Values{"cues": {"none"}})
		requireStatusCode(t, http.StatusBadRequest, err)
		stored, err := f.client.GetBroadcast(ctx, "shop", id)
		require.NoError(t, err)
		require.True(t, stored.IsHeld)
		require.Len(t, stored.Cues, 2)
	})
}

func TestHistoryOfADeletedChannelIsHiddenUntilItIsAdopted(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newArchiveFixture(t), t.Context()
		channel := f.createRecordedChannel(t, "shop")
		id := f.recordBroadcast(t, channel, 2, monthEnd, true)
		adoption := admin.CreateChannelRequest{Name: "evidence", ArchivedID: channel.ID}
		_, err := f.client.CreateChannel(ctx, adoption)
		requireStatusCode(t, http.StatusConflict, err)
		require.NoError(t, f.client.DeleteChannel(ctx, "shop"))

		successor := f.createRecordedChannel(t, "shop")
		ids, _ := f.listBroadcastIDs(t, "shop", nil)
		require.Empty(t, ids)
		_, err = f.client.GetBroadcast(ctx, "shop", id)
		requireStatusCode(t, http.StatusNotFound, err)
		archived, err := f.client.ListArchivedChannels(ctx)
		require.NoError(t, err)
		require.Equal(t, []admin.ArchivedChannel{{ID: channel.ID, Name: "shop", Settings: channel.Settings}}, archived.Channels)

		_, err = f.client.CreateChannel(ctx, admin.CreateChannelRequest{Name: "other", ArchivedID: successor.ID + 1})
		requireStatusCode(t, http.StatusBadRequest, err)
		_, err = f.client.CreateChannel(ctx, adoption)
		require.NoError(t, err)
		ids, _ = f.listBroadcastIDs(t, "evidence", nil)
		require.Equal(t, []string{id}, ids)
		adopted, err := f.client.Channel(ctx, "evidence")
		require.NoError(t, err)
		require.Equal(t, channel.Settings, adopted.Settings.RecordingSettings)
	})
}

func TestUsageIsSummedByChannelAndPeriod(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newArchiveFixture(t)
		shop := f.createRecordedChannel(t, "shop")
		f.recordBroadcast(t, shop, 1, monthEnd.Add(-48*time.Hour), true)
		f.recordBroadcast(t, shop, 2, monthEnd.Add(-20*time.Second), true)
		f.recordBroadcast(t, shop, 3, monthEnd.Add(time.Hour), true)
		f.recordBroadcast(t, f.createRecordedChannel(t, "other"), 4, monthEnd.Add(time.Hour), false)
		for text, expected := range map[string][]float64{
			"limit=1":                            {1800, 600},
			"channel=shop&period=month":          {800, 1000},
			"channel=shop&period=day":            {600, 200, 1000},
			"channel=shop&period=hour":           {600, 200, 400, 600},
			"start_date=2027-02-01":              {1000, 600},
			"end_date=2027-02-01T01:00:00+01:00": {800},
			"start_date=2027-01-31T23:59:50Z&end_date=2027-02-01T00:00:05Z": {150},
			"start_date=2027-03-01": nil,
		} {
			query, _ := url.ParseQuery(text)
			list, err := f.client.ListUsage(t.Context(), query)
			require.NoError(t, err, text)
			var actual []float64
			for _, row := range list.Usage {
				actual = append(actual, row.ViewerSeconds)
			}
			require.ElementsMatch(t, expected, actual, text)
		}
		for _, text := range []string{"period=week", "start_date=yesterday", "start_date=2027-02-01&end_date=2027-01-01", "limit=0", "from=2027-01-01", "after=x"} {
			query, _ := url.ParseQuery(text)
			_, err := f.client.ListUsage(t.Context(), query)
			requireStatusCode(t, http.StatusBadRequest, err)
		}
	})
}

func TestConfirmedRetentionOutlastsAnImmediateDeletionOfTheChannel(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx, store, isStoreDown := newFixture(t), t.Context(), archivetest.NewMemoryStore(), new(atomic.Bool)
		store.Intercept = func(ctx context.Context, apply func() error) error {
			if isStoreDown.Load() {
				<-ctx.Done()
				return ctx.Err()
			}
			return apply()
		}
		f.Archive = archive.New(store)
		channel := f.createRecordedChannel(t, "shop")
		f.recordBroadcast(t, channel, 2, monthEnd, true)
		patch := admin.SettingsPatch{RetentionSeconds: new(channel.Settings.RetentionSeconds + 1)}

		isStoreDown.Store(true)
		_, err := f.client.UpdateSettings(ctx, "shop", admin.SettingsPatch{IsPassThrough: new(true)})
		require.NoError(t, err)
		_, err = f.client.UpdateSettings(ctx, "shop", patch)
		require.True(t, admin.IsPending(err), err)
		isStoreDown.Store(false)
		_, err = f.client.UpdateSettings(ctx, "shop", patch)
		require.NoError(t, err)

		isStoreDown.Store(true)
		require.NoError(t, f.client.DeleteChannel(ctx, "shop"))
		isStoreDown.Store(false)
		stored, err := f.Archive.ReadChannel(ctx, channel.ID)
		require.NoError(t, err)
		require.Equal(t, *patch.RetentionSeconds, stored.Settings.RetentionSeconds)
	})
}

func TestRepeatedDeletionSchedulesTheRemovalOfTheMedia(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx, store := newFixture(t), t.Context(), archivetest.NewMemoryStore()
		f.Archive = archive.New(store)
		id := f.recordBroadcast(t, f.createRecordedChannel(t, "shop"), 2, monthEnd, true)
		require.NoError(t, f.client.DeleteBroadcast(ctx, "shop", id))
		// This is the state after a failure between the change of the root and the scheduling.
		for review, err := range f.Archive.ListDueReviews(ctx, time.Now().Add(time.Minute)) {
			require.NoError(t, err)
			require.NoError(t, f.Archive.CompleteReview(ctx, review))
		}
		requireStatusCode(t, http.StatusNotFound, f.client.DeleteBroadcast(ctx, "shop", id))
		reviewCount, _ := store.MeasureObjects("v1/reviews/")
		require.Equal(t, 1, reviewCount)
	})
}

func TestConcurrentAdoptionsGiveAnIDToOneChannel(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newArchiveFixture(t), t.Context()
		channel := f.createRecordedChannel(t, "shop")
		f.recordBroadcast(t, channel, 2, monthEnd, true)
		require.NoError(t, f.client.DeleteChannel(ctx, "shop"))
		var requests sync.WaitGroup
		var successCount atomic.Int64
		for _, name := range []string{"a", "b", "c", "d"} {
			requests.Go(func() {
				if _, err := f.client.CreateChannel(ctx, admin.CreateChannelRequest{Name: name, ArchivedID: channel.ID}); err == nil {
					successCount.Add(1)
				}
			})
		}
		requests.Wait()
		entries, err := f.Channels.List(ctx)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		require.EqualValues(t, 1, successCount.Load())
	})
}
