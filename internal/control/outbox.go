package control

import (
	"slices"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog"
)

// maxPendingCount bounds a channel's undelivered events. Beyond it the oldest are dropped.
const maxPendingCount = 64

// Outbox is the stored state of one channel's webhooks.
type Outbox struct {
	// StateRevision is the revision of the log state that was recorded last. A sender with an older cache waits.
	StateRevision int64 `json:"state_revision"`
	// BroadcastID is the timeline whose start was recorded last, and IsLive reports that its end was not.
	BroadcastID string        `json:"broadcast_id"`
	IsLive      bool          `json:"live"`
	Pending     []admin.Event `json:"pending,omitempty"`
}

// NewOutboxes returns the table of outboxes, keyed by channel name.
func NewOutboxes(client *metadata.Client) *metadata.Table[Outbox] {
	return metadata.NewTable[Outbox](client, "webhooks")
}

type stateEntry = metadata.Entry[partlog.State]

// isBehind reports whether state shows a start or an end that is not recorded. A takeover is neither.
func (o Outbox) isBehind(state stateEntry) bool {
	return state.Revision > o.StateRevision && (o.hasEnded(state) || o.hasStarted(state))
}

func (o Outbox) hasEnded(state stateEntry) bool {
	isOver := !state.Value.HasWriter() || state.Value.IsEnded
	return o.IsLive && (isOver || o.BroadcastID != state.Value.Timeline.String())
}

// hasStarted includes a broadcast that has ended within the last window, so that a short one is not missed.
func (o Outbox) hasStarted(state stateEntry) bool {
	return state.Value.HasWriter() && len(state.Value.Ladder) > 0 && o.BroadcastID != state.Value.Timeline.String()
}

// recordState returns the outbox with the events that lead to state.
func (o Outbox) recordState(state stateEntry, now time.Time) (result Outbox, droppedCount int) {
	o.StateRevision, o.Pending = state.Revision, slices.Clone(o.Pending)
	for o.hasEnded(state) || o.hasStarted(state) {
		eventType := admin.EventEnded
		if o.IsLive = !o.IsLive; o.IsLive {
			eventType, o.BroadcastID = admin.EventStarted, state.Value.Timeline.String()
		}
		o.Pending = append(o.Pending, admin.Event{
			ID: o.BroadcastID + "." + eventType, Type: eventType, ChannelName: state.Key, BroadcastID: o.BroadcastID, Time: now,
		})
	}
	droppedCount = max(0, len(o.Pending)-maxPendingCount)
	o.Pending = o.Pending[droppedCount:]
	return o, droppedCount
}

func (o Outbox) removeEvent(eventID string) Outbox {
	o.Pending = slices.DeleteFunc(slices.Clone(o.Pending), func(event admin.Event) bool { return event.ID == eventID })
	return o
}
