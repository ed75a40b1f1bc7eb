package control

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestUsageKeepsTheLabelsOfItsBroadcast(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newArchiveFixture(t)
		sold, unlabeled := f.createRecordedChannel(t, "sold"), f.createRecordedChannel(t, "unlabeled")
		sold.Labels = metadata.Labels{"seller": "42", "country": "fi"}
		f.recordBroadcast(t, sold, 1, monthEnd, true)
		sold.Labels = metadata.Labels{"seller": "43", "country": "fi"}
		f.recordBroadcast(t, sold, 2, monthEnd.Add(2*time.Hour), true)
		f.recordBroadcast(t, unlabeled, 3, monthEnd, true)
		_, err := f.client.UpdateSettings(t.Context(), "unlabeled", admin.SettingsPatch{Labels: &metadata.Labels{"seller": "42"}})
		require.NoError(t, err)
		for _, name := range []string{"sold", "unlabeled"} {
			require.NoError(t, f.client.DeleteChannel(t.Context(), name))
		}
		for selector, expected := range map[string]map[string]float64{
			"seller=42": {"sold": 60, "unlabeled": 60}, "seller=43": {"sold": 60}, "seller": {"sold": 120, "unlabeled": 60}, "seller=4": {},
		} {
			list, err := f.client.ListUsage(t.Context(), url.Values{"label": {selector}})
			require.NoError(t, err)
			seconds := map[string]float64{}
			for _, row := range list.Usage {
				seconds[row.ChannelName] += row.BroadcastSeconds
				if selector == "seller" && row.ChannelName == "sold" {
					assert.Equal(t, metadata.Labels{"country": "fi"}, row.Labels)
				}
			}
			assert.InDeltaMapValues(t, expected, seconds, 1, selector)
		}
	})
}

func TestChangeOfLabelsKeepsThoseOfEarlierBroadcasts(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newArchiveFixture(t), t.Context()
		f.createRecordedChannel(t, "shop")
		// Broadcast N has the sequence numbers from 100 N to 100 N + 50.
		for _, change := range []struct {
			seller    string
			latestID  media.TimelineID
			numbering partlog.Numbering
		}{{"first", 0, partlog.Numbering{}}, {"second", 2, partlog.Numbering{FirstSequence: 200, SequenceLimit: 9000}}, {"third", 4, partlog.Numbering{SequenceLimit: 450}}} {
			f.writeState(t, partlog.State{Broadcast: partlog.Broadcast{Phase: partlog.PhaseLive, ID: change.latestID}, Numbering: change.numbering})
			_, err := f.client.UpdateSettings(ctx, "shop", admin.SettingsPatch{Labels: &metadata.Labels{"seller": change.seller}})
			require.NoError(t, err)
		}
		entry, err := f.Channels.Get(ctx, "shop")
		require.NoError(t, err)
		channel := archive.DescribeChannel(entry)
		for id, expected := range map[media.TimelineID]string{1: "first", 2: "first", 3: "second", 4: "second", 5: "third"} {
			assert.Equal(t, expected, channel.SelectLabels(id, uint64(id)*100+50)["seller"], id)
		}
		assert.Equal(t, "third", channel.SelectLabels(media.NewTimelineID(1, 6), 100)["seller"], "numbers can fall in a recovery")
	})
}

func TestChangeOfLabelsKeepsThoseOfTheLatestBroadcast(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newArchiveFixture(t), t.Context()
		f.createRecordedChannel(t, "shop")
		setSeller := func(seller string, latestID media.TimelineID) archive.Channel {
			f.writeState(t, partlog.State{Broadcast: partlog.Broadcast{Phase: partlog.PhaseLive, ID: latestID}})
			_, err := f.client.UpdateSettings(ctx, "shop", admin.SettingsPatch{Labels: &metadata.Labels{"seller": seller}})
			require.NoError(t, err)
			entry, err := f.Channels.Get(ctx, "shop")
			require.NoError(t, err)
			return archive.DescribeChannel(entry)
		}
		setSeller("first", 1)
		setSeller("second", 1)
		setSeller("third", 1)
		channel := setSeller("fourth", 2)
		for id, expected := range map[media.TimelineID]string{1: "first", 2: "third", 3: "fourth"} {
			assert.Equal(t, expected, channel.SelectLabels(id, 0)["seller"], id)
		}
		for id := range media.TimelineID(10) {
			channel = setSeller(id.String(), 3+id)
		}
		assert.Equal(t, "first", channel.SelectLabels(1, 0)["seller"])
		assert.Len(t, channel.BroadcastLabels, 12)
	})
}

func TestUnlabeledRecordingOfAForgottenChannelHasItsLastLabels(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, channel := newArchiveFixture(t), archive.Channel{ID: 7, Name: "shop"}
		f.recordBroadcast(t, channel, 1, monthEnd, true)
		for _, seller := range []string{"41", "42"} {
			channel.Labels = metadata.Labels{"seller": seller}
			require.NoError(t, f.Archive.StoreLastLabels(t.Context(), channel))
		}
		for selector, rowCount := range map[string]int{"seller=41": 0, "seller=42": 1} {
			list, err := f.client.ListUsage(t.Context(), url.Values{"label": {selector}})
			require.NoError(t, err)
			assert.Len(t, list.Usage, rowCount, selector)
		}
	})
}

func TestQueryThatWouldBeDroppedIsRefused(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newArchiveFixture(t)
		f.startBroadcast(t)
		for _, target := range []string{
			"GET /v1/usage?label=seller=acme;eu", "GET /v1/channels?label=campaign=50%", "GET /v1/usage?channel=", "GET /v1/usage?channel=a&channel=b",
			"DELETE /v1/channels/shop/cues/deal?reasn=withdrawn", "DELETE /v1/channels/shop?dry_run=true",
		} {
			assert.Equal(t, http.StatusBadRequest, f.sendRequest(target, "Bearer "+testToken, "").Code, target)
		}
		assert.Equal(t, http.StatusOK, f.sendRequest("GET /v1/usage?label=seller%3Dacme%3Beu&label=country", "Bearer "+testToken, "").Code)
	})
}

func TestWebhookResponseWithABodyKeepsItsConnection(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	addresses := map[string]bool{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		addresses[request.RemoteAddr] = true
		fmt.Fprint(writer, "OK")
	}))
	defer server.Close()
	transport := newWebhookTransport()
	sender := &WebhookSender{WebhookConfig: WebhookConfig{URL: server.URL}, client: &http.Client{Transport: transport}}
	for range 5 {
		require.NoError(t, sender.postEvent(t.Context(), admin.Event{}))
	}
	assert.Len(t, addresses, 1)
	assert.LessOrEqual(t, transport.HTTP2.SendPingTimeout+transport.HTTP2.PingTimeout, webhookTimeout, "a silent HTTP/2 connection outlasts no request")
}

func TestPageOfChannelsEndsBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		source := archive.New(archivetest.NewMemoryStore())
		for id := range uint64(3 * concurrentChannelCount) {
			_, err := source.UpdateChannel(t.Context(), archive.Channel{ID: id + 1, Revisions: metadata.RetentionRevisions{Retention: 1}})
			require.NoError(t, err)
		}
		rows, nextAfter, err := readChannelPage(t.Context(), source, "", maxListLimit, func(_ context.Context, id uint64) ([]uint64, error) {
			time.Sleep(archiveTimeout / 2)
			return []uint64{id}, nil
		})
		require.NoError(t, err)
		assert.Len(t, rows, concurrentChannelCount)
		assert.Equal(t, fmt.Sprint(concurrentChannelCount), nextAfter)
	})
}
