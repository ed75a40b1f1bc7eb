package control

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
)

func buildLiveState(timeline media.TimelineID, writerName string) (state partlog.State) {
	state.Timeline, state.Members = timeline, []partlog.Member{{Name: writerName}}
	state.Broadcast = partlog.Broadcast{Phase: partlog.PhaseLive, ID: timeline, Ladder: testLadder}
	return state
}

func TestEachEventHasItsOwnID(t *testing.T) {
	startDate := time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)
	cue := media.Cue{ID: "deal", Revision: 1, StartDate: startDate, Duration: 20 * time.Second}
	batch := storedBatch{EventBatch: replication.EventBatch{Events: []media.Event{
		{Type: media.EventStarted, BroadcastID: 1},
		{Type: media.EventHostAway, BroadcastID: 1, Position: media.Position{Sequence: 5, Part: 2}},
		{Type: media.EventHostLate, BroadcastID: 1, SourceDelay: 3 * time.Second},
		{Type: media.EventCueStarted, BroadcastID: 1, Cue: cue},
	}}}
	webhooks := batch.listWebhooks("shop/r9")
	var ids []string
	for _, webhook := range webhooks {
		ids = append(ids, strings.TrimPrefix(webhook.ID, "0000000000000001."))
		assert.Equal(t, []string{"shop", "0000000000000001"}, []string{webhook.ChannelName, webhook.BroadcastID})
	}
	assert.Equal(t, []string{"broadcast.started", "broadcast.away.5.2", "broadcast.late.r9", "cue.started" + formatCueEventID(batch.Events[3])}, ids)
	assert.InDelta(t, 3, webhooks[2].SourceDelaySeconds, 0)
	assert.Equal(t, startDate, webhooks[3].Cue.StartDate)
}

func TestWebhooksSurviveOutagesOfReceiverAndSender(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const secret = "webhook-secret-for-tests"
		var isAvailable atomic.Bool
		var failureCount atomic.Int32
		events := make(chan admin.Event, 8)
		receiver := memnet.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !isAvailable.Load() {
				failureCount.Add(1)
				http.Redirect(writer, request, "/login", http.StatusFound)
				return
			}
			body, _ := io.ReadAll(request.Body)
			signature := hmac.New(sha256.New, []byte(secret))
			signature.Write(body)
			assert.Equal(t, "sha256="+hex.EncodeToString(signature.Sum(nil)), request.Header.Get("Vaselka-Signature"))
			var event admin.Event
			assert.NoError(t, json.Unmarshal(body, &event))
			events <- event
		}))

		f := &webhookFixture{fixture: newFixture(t), receiverURL: receiver.URL}
		f.registerNode(t, "control-1", topology.RoleControl)
		startSender := func() (stop func()) {
			sender := f.newSender(t, "control-1")
			sender.Secret = secret
			return metadatatest.RunInBackground(t, sender.Run)
		}
		stopSender := startSender()
		f.addEvent(t, "shop", media.EventStarted)
		waitUntil(t, func() bool { return failureCount.Load() >= 2 })
		stopSender()

		f.addEvent(t, "shop", media.EventEnded)
		isAvailable.Store(true)
		startSender()
		waitUntil(t, func() bool { return len(events) >= 2 && f.countBatches(t) == 0 })
		if assert.Len(t, events, 2) {
			started, ended := <-events, <-events
			assert.Equal(t, []string{admin.EventStarted, admin.EventEnded}, []string{started.Type, ended.Type})
			assert.Equal(t, "shop", started.ChannelName)
			assert.Equal(t, started.BroadcastID, ended.BroadcastID)
		}
	})
}
