package control

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

// webhookFixture has a receiver, and control-1 as its elected node.
type webhookFixture struct {
	*fixture
	receiverURL string

	mutex sync.Mutex
	// events holds the first delivery of each event.
	events []admin.Event
}

// newWebhookFixture takes a function that decides whether the receiver accepts an event, and may block.
func newWebhookFixture(t *testing.T, isAccepted func(*http.Request, admin.Event) bool) *webhookFixture {
	f := &webhookFixture{fixture: newFixture(t)}
	f.registerNode(t, "control-1", topology.RoleControl)
	receiver := memnet.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var event admin.Event
		if json.NewDecoder(request.Body).Decode(&event) != nil || !isAccepted(request, event) {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if !slices.ContainsFunc(f.events, func(known admin.Event) bool { return known.ID == event.ID }) {
			f.events = append(f.events, event)
		}
	}))
	f.receiverURL = receiver.URL
	return f
}

func acceptEveryEvent(*http.Request, admin.Event) bool { return true }

func newSenderInMemory(config WebhookConfig) *WebhookSender {
	sender := NewWebhookSender(config)
	memnet.AttachHTTPClient(sender.client)
	return sender
}

// newSender returns a sender whose requests have its node's name as their path.
func (f *webhookFixture) newSender(t *testing.T, nodeName string) *WebhookSender {
	return newSenderInMemory(WebhookConfig{
		URL: f.receiverURL + "/" + nodeName, SelfName: nodeName, Directory: f.Directory, States: f.States, Etcd: f.etcd.NewClient(t), Logger: f.Logger,
	})
}

// waitForEvents returns the types of the events, once there are count.
func (f *webhookFixture) waitForEvents(t *testing.T, count int) (types []string) {
	t.Helper()
	waitUntil(t, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		types = listEventTypes(f.events)
		return len(types) >= count
	})
	return types
}

func listEventTypes(events []admin.Event) (types []string) {
	for _, event := range events {
		types = append(types, event.Type)
	}
	return types
}

// buildAbsenceState returns the state after a host has left or returned for the given number of times.
func buildAbsenceState(changeCount uint64) partlog.State {
	state := buildLiveState(1, "origin-1")
	state.Events = []media.Event{{Type: media.EventHostReturned, BroadcastID: 1, Position: media.Position{Sequence: changeCount}}}
	if state.IsHostAway = changeCount%2 == 1; state.IsHostAway {
		state.Events[0].Type = media.EventHostAway
	}
	return state
}

func TestSuccessorRecordsTheStatesThatCameAndWentWithoutASender(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newWebhookFixture(t, acceptEveryEvent)
		stopSender := metadatatest.RunInBackground(t, f.newSender(t, "control-1").Run)
		f.writeState(t, buildLiveState(1, "origin-1"))
		f.waitForEvents(t, 1)
		stopSender()
		for _, state := range []partlog.State{buildAbsenceState(1), buildAbsenceState(2), buildLiveState(2, "origin-1"), buildLiveState(3, "origin-1")} {
			f.writeState(t, state)
		}
		metadatatest.RunInBackground(t, f.newSender(t, "control-1").Run)
		require.Equal(t, []string{
			admin.EventStarted, admin.EventHostAway, admin.EventHostReturned, admin.EventEnded, admin.EventStarted, admin.EventEnded, admin.EventStarted,
		}, f.waitForEvents(t, 7))
	})
}

func TestRecorderContinuesFromTheOldestRevisionAfterACompaction(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newWebhookFixture(t, acceptEveryEvent)
		sender := f.newSender(t, "control-1")
		stopSender := metadatatest.RunInBackground(t, sender.Run)
		f.writeState(t, buildLiveState(1, "origin-1"))
		f.waitForEvents(t, 1)
		waitUntil(t, func() bool {
			cursor, _ := sender.cursors.Get(t.Context(), cursorKey)
			return cursor.Value > 0
		})
		stopSender()
		f.writeState(t, buildAbsenceState(1))
		require.NoError(t, f.DefragmentEtcd(t.Context()))
		f.writeState(t, buildAbsenceState(2))
		metadatatest.RunInBackground(t, f.newSender(t, "control-1").Run)
		require.Equal(t, []string{admin.EventStarted, admin.EventHostAway, admin.EventHostReturned}, f.waitForEvents(t, 3))
	})
}

func TestAnotherNodeDeliversAllThatTheElectedOneCannot(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newWebhookFixture(t, func(request *http.Request, _ admin.Event) bool { return request.URL.Path != "/control-1" })
		elected := f.newSender(t, "control-1")
		metadatatest.RunInBackground(t, elected.Run)
		f.writeState(t, buildLiveState(1, "origin-1"))
		waitUntil(t, func() bool { return len(elected.batchKeys.ListCached()) == 1 })
		expected := []string{admin.EventStarted}
		for index := range uint64(100) {
			state := buildAbsenceState(index + 1)
			f.writeState(t, state)
			expected = append(expected, state.Events[0].Type)
		}
		standby := f.newSender(t, "control-2")
		standby.standbyDelay = time.Second
		metadatatest.RunInBackground(t, standby.Run)
		require.Equal(t, expected, f.waitForEvents(t, len(expected)))
	})
}

func TestNoChannelWaitsForTheEventsOfAnother(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const slowCount = 100
		arrivals := make(chan struct{}, slowCount)
		f := newWebhookFixture(t, func(_ *http.Request, event admin.Event) bool {
			if event.ChannelName != "shop" {
				arrivals <- struct{}{}
				<-t.Context().Done()
			}
			return event.ChannelName == "shop"
		})
		for index := range slowCount {
			_, _, err := f.States.CompareAndSwap(t.Context(), fmt.Sprint("slow-", index), 0, buildLiveState(2, "origin-1"))
			require.NoError(t, err)
		}
		sender := f.newSender(t, "control-1")
		sender.client.Timeout = time.Hour
		metadatatest.RunInBackground(t, sender.Run)
		waitUntil(t, func() bool { return len(arrivals) == slowCount })
		f.writeState(t, buildLiveState(1, "origin-1"))
		require.Equal(t, []string{admin.EventStarted}, f.waitForEvents(t, 1))
	})
}

func TestOutboxOfAnEarlierReleaseIsDeliveredAndContinued(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newWebhookFixture(t, acceptEveryEvent)
		state := buildLiveState(2, "origin-1")
		state.Events = []media.Event{{Type: media.EventEnded, BroadcastID: 1, Position: media.Position{Sequence: 1}}}
		f.writeState(t, state)
		_, _, err := f.States.CompareAndSwap(t.Context(), "delivered", 0, partlog.State{Summary: state.Summary})
		require.NoError(t, err)
		sender := f.newSender(t, "control-1")
		stored := Outbox{StateRevision: 1, BroadcastID: "0000000000000002", IsLive: true, Pending: []admin.Event{{ID: "stored", Type: admin.EventCueStarted}}}
		_, _, err = sender.outboxes.CompareAndSwap(t.Context(), "shop", 0, stored)
		require.NoError(t, err)
		metadatatest.RunInBackground(t, sender.Run)
		state.IsHostAway = true
		f.writeState(t, state)
		require.Equal(t, []string{admin.EventCueStarted, admin.EventHostAway}, f.waitForEvents(t, 2))
	})
}

func TestOutboxRecordsABroadcastThatEtcdLearnsOfAfterItsEnd(t *testing.T) {
	deal := media.Cue{ID: "deal", Revision: 1}
	released := partlog.State{Summary: partlog.Summary{Events: []media.Event{
		{Type: media.EventCueStarted, BroadcastID: 1, Position: media.Position{Sequence: 1}, Cue: deal},
		{Type: media.EventEnded, BroadcastID: 1, Position: media.Position{Sequence: 2}},
	}}}
	successor, reinstated := buildLiveState(2, "origin-1"), buildEndedState(1)
	successor.Summary, reinstated.Summary = released.Summary, released.Summary
	var outbox Outbox
	for index, state := range []partlog.State{released, successor, reinstated} {
		outbox = outbox.recordState(stateEntry{Value: state, Revision: int64(index + 1)}, time.Now())
	}
	assert.Equal(t, []string{admin.EventStarted, admin.EventCueStarted, admin.EventEnded, admin.EventStarted, admin.EventEnded}, listEventTypes(outbox.Pending))
}

func TestFullQueueRefusesOnlyItsOwnChannel(t *testing.T) {
	sender := newSenderInMemory(WebhookConfig{})
	for index := range maxChannelBatchCount {
		require.NoError(t, sender.CheckBacklog("shop"))
		sender.updateQueue(fmt.Sprintf("shop/%05d", index), true)
	}
	require.ErrorContains(t, sender.CheckBacklog("shop"), "has not accepted 10000 changes")
	require.NoError(t, sender.CheckBacklog("other"))
	sender.updateQueue("shop/00000", false)
	require.NoError(t, sender.CheckBacklog("shop"))
}

func TestCompactionLimitPassesTheCursorUpToTheFirstUnrecordedEvent(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newWebhookFixture(t, acceptEveryEvent)
		sender := f.newSender(t, "control-1")
		stopSender := metadatatest.RunInBackground(t, sender.Run)
		f.writeState(t, buildLiveState(1, "origin-1"))
		f.waitForEvents(t, 1)
		stopSender()
		f.writeState(t, buildLiveState(1, "origin-2"))
		takeoverRevision := f.States.Cached("shop").Revision
		other, _, err := f.UsedCueIDs.CompareAndSwap(t.Context(), "other", 0, struct{}{})
		require.NoError(t, err)
		limit, err := sender.FindCompactionLimit(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, limit, other.Revision)

		for changeCount := range uint64(3) {
			f.writeState(t, buildAbsenceState(changeCount+1))
		}
		require.NoError(t, sender.Etcd.Defragment(t.Context(), sender.FindCompactionLimit))
		_, err = f.States.GetAtRevision(t.Context(), "shop", takeoverRevision-1)
		require.ErrorContains(t, err, "compacted")
		metadatatest.RunInBackground(t, f.newSender(t, "control-1").Run)
		require.Equal(t, []string{admin.EventStarted, admin.EventHostAway, admin.EventHostReturned, admin.EventHostAway}, f.waitForEvents(t, 4))
	})
}
