package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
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
		URL: f.receiverURL + "/" + nodeName, SelfName: nodeName, Directory: f.Directory, Roster: f.Roster, States: f.States,
		Etcd: f.etcd.NewClient(t), CheckEtcdSpace: func() error { return nil }, Logger: f.Logger,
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

// addEvent writes a channel's log state with an event, as an origin does.
func (f *webhookFixture) addEvent(t *testing.T, channelName, eventType string) {
	entry, err := f.States.Get(t.Context(), channelName)
	require.NoError(t, err)
	event := media.Event{Type: eventType, BroadcastID: 1, Position: media.Position{Sequence: uint64(entry.Revision)}}
	writes, err := replication.BuildOutboxWrites(f.States, partlog.StateSwap{Channel: channelName, Revision: entry.Revision, Events: []media.Event{event}})
	require.NoError(t, err)
	entry.Value.Phase = partlog.PhaseLive
	_, isSwapped, err := f.States.CompareAndSwap(t.Context(), channelName, entry.Revision, entry.Value, writes...)
	require.True(t, isSwapped, err)
}

// addAbsences returns the types of the events of a host that leaves and returns count times.
func (f *webhookFixture) addAbsences(t *testing.T, count int) (types []string) {
	types = slices.Repeat([]string{media.EventHostAway, media.EventHostReturned}, count)
	for _, eventType := range types {
		f.addEvent(t, "shop", eventType)
	}
	return types
}

func (f *webhookFixture) countBatches(t *testing.T) int {
	batches, err := metadata.NewTable[storedBatch](f.States.GetClient(), replication.OutboxTableName).List(t.Context())
	require.NoError(t, err)
	return len(batches)
}

func TestEventsOutlastTheirStateAndACompactionWithoutASender(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newWebhookFixture(t, acceptEveryEvent)
		expected := f.addAbsences(t, 3)
		entry, err := f.States.Get(t.Context(), "shop")
		require.NoError(t, err)
		_, err = f.States.CompareAndDelete(t.Context(), "shop", entry.Revision)
		require.NoError(t, err)
		require.NoError(t, f.DefragmentEtcd(t.Context()))
		metadatatest.RunInBackground(t, f.newSender(t, "control-1").Run)
		require.Equal(t, expected, f.waitForEvents(t, len(expected)))
	})
}

func TestAnotherNodeDeliversAllThatTheElectedOneCannot(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newWebhookFixture(t, func(request *http.Request, _ admin.Event) bool { return request.URL.Path != "/control-1" })
		elected := f.newSender(t, "control-1")
		metadatatest.RunInBackground(t, elected.Run)
		expected := f.addAbsences(t, 50)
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
			f.addEvent(t, fmt.Sprint("slow-", index), media.EventStarted)
		}
		sender := f.newSender(t, "control-1")
		sender.client.Timeout = time.Hour
		metadatatest.RunInBackground(t, sender.Run)
		waitUntil(t, func() bool { return len(arrivals) == slowCount })
		f.addEvent(t, "shop", media.EventStarted)
		require.Equal(t, []string{admin.EventStarted}, f.waitForEvents(t, 1))
	})
}

func TestEventsOfOutputsAndOfTheLogAreDeliveredInTheOrderOfTheirWrites(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newWebhookFixture(t, acceptEveryEvent)
		sender := f.newSender(t, "control-1")
		f.addEvent(t, "shop", media.EventStarted)
		_, revision, err := f.States.ListAtRevision(t.Context(), 0)
		require.NoError(t, err)
		failure := storedBatch{Webhooks: []admin.Event{{ID: "failure", Type: admin.EventOutputFailed}}}
		_, _, err = sender.batches.CompareAndSwap(t.Context(), fmt.Sprintf("shop/r%019do", revision), 0, failure)
		require.NoError(t, err)
		f.addEvent(t, "shop", media.EventEnded)
		metadatatest.RunInBackground(t, sender.Run)
		require.Equal(t, []string{media.EventStarted, admin.EventOutputFailed, media.EventEnded}, f.waitForEvents(t, 3))
	})
}

func TestFullQueueRefusesOnlyItsOwnChannel(t *testing.T) {
	sender := newSenderInMemory(WebhookConfig{})
	for index := range maxChannelBatchCount {
		require.NoError(t, sender.CheckBacklog("shop"))
		sender.updateQueue(queuedBatch{Key: fmt.Sprintf("shop/%05d", index), Revision: 1})
	}
	require.ErrorContains(t, sender.CheckBacklog("shop"), "has not accepted 10000 changes")
	require.NoError(t, sender.CheckBacklog("other"))
	sender.updateQueue(queuedBatch{Key: "shop/00000"})
	require.NoError(t, sender.CheckBacklog("shop"))
}

func TestBacklogInAFullEtcdMarksItsChannelUntilItIsDelivered(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		var isAvailable atomic.Bool
		f := newWebhookFixture(t, func(*http.Request, admin.Event) bool { return isAvailable.Load() })
		expected := f.addAbsences(t, minBacklogBatchCount/2)
		f.addEvent(t, "other", media.EventStarted)
		sender := f.newSender(t, "control-1")
		sender.CheckEtcdSpace = func() error { return errors.New("etcd is full") }
		metadatatest.RunInBackground(t, sender.Run)
		waitUntil(t, func() bool { return f.States.Cached("shop").Value.IsOutboxFull })
		require.False(t, f.States.Cached("other").Value.IsOutboxFull)
		isAvailable.Store(true)
		require.Len(t, f.waitForEvents(t, len(expected)+1), len(expected)+1)
		waitUntil(t, func() bool { return !f.States.Cached("shop").Value.IsOutboxFull })
	})
}

func TestEventsAreDiscardedOnlyIfNoControlNodeHasAURL(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newWebhookFixture(t, acceptEveryEvent)
		newSenderWithoutURL := func(nodeName string) *WebhookSender {
			sender := f.newSender(t, nodeName)
			sender.URL = ""
			return sender
		}
		requireKept := func(reason string) {
			time.Sleep(3 * limitCheckInterval)
			require.Equal(t, 2, f.countBatches(t), reason)
		}
		f.addAbsences(t, 1)
		f.registerNode(t, "control-2", topology.RoleControl)
		metadatatest.RunInBackground(t, newSenderWithoutURL("control-1").Run)
		requireKept("control-2 has not declared itself")

		require.NoError(t, metadata.RestoreRoster(t.Context(), f.Roster, map[string]topology.Role{"control-3": topology.RoleControl}))
		require.NoError(t, f.newSender(t, "control-3").declareSender(t.Context()))
		require.NoError(t, newSenderWithoutURL("control-2").declareSender(t.Context()))
		requireKept("control-3 has a URL, and is down")

		require.NoError(t, newSenderWithoutURL("control-3").declareSender(t.Context()))
		waitUntil(t, func() bool { return f.countBatches(t) == 0 })
	})
}
