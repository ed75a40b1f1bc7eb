package control

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func buildLiveState(timeline media.TimelineID, writerName string) partlog.State {
	return partlog.State{Timeline: timeline, Members: []partlog.Member{{Name: writerName}}, Ladder: testLadder}
}

func buildEndedState(timeline media.TimelineID) partlog.State {
	state := buildLiveState(timeline, "origin-1")
	state.IsEnded = true
	return state
}

func TestOutboxRecordsEachStartAndEndOnce(t *testing.T) {
	var outbox Outbox
	needsWrite := func(entry stateEntry) bool {
		recorder := eventRecorder{
			revision: 1, outboxesByChannel: map[string]metadata.Entry[Outbox]{"shop": {Value: outbox}}, changedChannels: map[string]bool{},
		}
		assert.NoError(t, recorder.recordState(t.Context(), entry, entry.Revision))
		return recorder.changedChannels["shop"]
	}
	for index, step := range []struct {
		description string
		state       partlog.State
		expected    []string
	}{
		{"no record yet", partlog.State{Timeline: 1, Members: []partlog.Member{{}}}, nil},
		{"start", buildLiveState(1, "origin-1"), []string{"0000000000000001.broadcast.started"}},
		{"takeover", buildLiveState(1, "origin-2"), nil},
		{"next broadcast", buildLiveState(2, "origin-2"), []string{"0000000000000001.broadcast.ended", "0000000000000002.broadcast.started"}},
		{"end", buildEndedState(2), []string{"0000000000000002.broadcast.ended"}},
		{"release", partlog.State{Timeline: 2}, nil},
		{"short broadcast", buildEndedState(3), []string{"0000000000000003.broadcast.started", "0000000000000003.broadcast.ended"}},
	} {
		entry := stateEntry{Key: "shop", Value: step.state, Revision: int64(index + 1)}
		assert.Equal(t, step.expected != nil, needsWrite(entry), step.description)
		outbox = outbox.recordState(entry, time.Now())
		var eventIDs []string
		for _, event := range outbox.Pending {
			eventIDs = append(eventIDs, event.ID)
		}
		assert.Equal(t, step.expected, eventIDs, step.description)
		outbox.Pending = nil
	}
	assert.False(t, needsWrite(stateEntry{Key: "shop", Value: buildLiveState(2, "origin-2"), Revision: 4}), "a stale cache records nothing")
}

func TestOutboxRecordsAbsencesAndCuesOnce(t *testing.T) {
	startDate := time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)
	first := media.Cue{ID: "deal", Revision: 1, StartDate: startDate, Duration: 20 * time.Second}
	replaced := first
	replaced.EndDate, replaced.EndReason = startDate.Add(time.Second), media.CueUpdated
	soldOut := media.Cue{
		ID: "deal", Revision: 2, StartDate: replaced.EndDate, Duration: 19 * time.Second,
		EndDate: startDate.Add(2 * time.Second), EndReason: media.CueSoldOut,
	}
	var outbox Outbox
	eventIDs := map[string]bool{}
	for index, step := range []struct {
		timeline media.TimelineID
		summary  partlog.Summary
		expected []string
	}{
		{1, partlog.Summary{Cues: []media.Cue{first}}, []string{"broadcast.started", "cue.started"}},
		{1, partlog.Summary{Cues: []media.Cue{first}, IsHostAway: true}, []string{"broadcast.away"}},
		{2, partlog.Summary{Cues: []media.Cue{first}, IsHostAway: true, FirstTimeline: 1}, nil},
		{2, partlog.Summary{Cues: []media.Cue{replaced, soldOut}, FirstTimeline: 1}, []string{"broadcast.resumed", "cue.updated", "cue.ended"}},
		{2, partlog.Summary{IsHostAway: true, FirstTimeline: 1}, []string{"broadcast.away"}},
		{3, partlog.Summary{}, []string{"broadcast.ended", "broadcast.started"}},
	} {
		entry := stateEntry{Key: "shop", Value: buildLiveState(step.timeline, "origin-1"), Revision: int64(index + 1)}
		entry.Value.Summary = step.summary
		outbox = outbox.recordState(entry, time.Now())
		var types []string
		for _, event := range outbox.Pending {
			assert.False(t, eventIDs[event.ID], "event ID %s is repeated", event.ID)
			types, eventIDs[event.ID] = append(types, event.Type), true
			if event.Cue != nil {
				assert.Equal(t, startDate, event.Cue.StartDate)
			}
		}
		assert.Equal(t, step.expected, types, "step %d", index)
		outbox.Pending = nil
	}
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

		f := newFixture(t)
		f.registerNode(t, "control-1", topology.RoleControl)
		config := WebhookConfig{
			URL: receiver.URL, Secret: secret, SelfName: "control-1", Directory: f.Directory, States: f.States, Etcd: f.etcd.NewClient(t), Logger: f.Logger,
		}
		stopSender := metadatatest.RunInBackground(t, newSenderInMemory(config).Run)
		f.writeState(t, buildLiveState(1, "origin-1"))
		waitUntil(t, func() bool { return failureCount.Load() >= 2 })
		stopSender()

		f.writeState(t, partlog.State{Timeline: 1})
		isAvailable.Store(true)
		successor := newSenderInMemory(config)
		metadatatest.RunInBackground(t, successor.Run)
		waitUntil(t, func() bool { return len(events) >= 2 }) // The release of the state ends the broadcast, before its deletion.
		_, err := f.States.CompareAndDelete(t.Context(), "shop", f.States.Cached("shop").Revision)
		assert.NoError(t, err)
		waitUntil(t, func() bool {
			outbox, outboxErr := successor.outboxes.Get(t.Context(), "shop")
			batches, err := successor.batches.List(t.Context())
			return outboxErr == nil && err == nil && !outbox.Exists() && len(batches) == 0
		})
		if assert.Len(t, events, 2) {
			started, ended := <-events, <-events
			assert.Equal(t, []string{admin.EventStarted, admin.EventEnded}, []string{started.Type, ended.Type})
			assert.Equal(t, "shop", started.ChannelName)
			assert.Equal(t, started.BroadcastID, ended.BroadcastID)
		}
	})
}

func TestStartThatIsRecordedLateHasItsOwnTime(t *testing.T) {
	state := buildLiveState(1, "origin-1")
	state.StartTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	outbox := Outbox{}.recordState(stateEntry{Key: "shop", Value: state, Revision: 1}, state.StartTime.Add(time.Minute))
	assert.Equal(t, state.StartTime, outbox.Pending[0].Time)
}
