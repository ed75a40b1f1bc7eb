package control

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// maxPendingCount bounds a channel's undelivered events.
const maxPendingCount = 64

// Outbox is the stored state of one channel's webhooks.
type Outbox struct {
	// StateRevision is the revision of the log state that was recorded last. A sender with an older cache waits.
	StateRevision int64 `json:"state_revision"`
	// BroadcastID is the broadcast whose start was recorded last, and IsLive reports that its end was not.
	BroadcastID string `json:"broadcast_id"`
	IsLive      bool   `json:"live"`
	IsHostAway  bool   `json:"host_away,omitempty"`
	// LateSourceDelay is that of the log state.
	LateSourceDelay time.Duration `json:"late_source_delay,omitempty"`
	// CueEventIDs lists the events of that log state's cues.
	CueEventIDs []string      `json:"cue_event_ids,omitempty"`
	Pending     []admin.Event `json:"pending,omitempty"`
}

// NewOutboxes returns the table of outboxes, keyed by channel name.
func NewOutboxes(client *metadata.Client) *metadata.Table[Outbox] {
	return metadata.NewTable[Outbox](client, "webhooks")
}

type stateEntry = metadata.Entry[partlog.State]

// isBehind reports whether state shows an event that is not recorded. A takeover or a new timeline is none.
func (o Outbox) isBehind(state stateEntry) bool {
	if state.Revision <= o.StateRevision {
		return false
	}
	o.Pending = nil
	recorded, _ := o.recordState(state, time.Time{})
	return len(recorded.Pending) > 0
}

// recordState returns the outbox with the events that lead to state.
func (o Outbox) recordState(entry stateEntry, now time.Time) (result Outbox, droppedCount int) {
	o.StateRevision, o.Pending = max(o.StateRevision, entry.Revision), slices.Clone(o.Pending)
	addEvent := func(event admin.Event) {
		event.ID = o.BroadcastID + "." + event.Type + event.ID
		event.ChannelName, event.BroadcastID, event.Time = entry.Key, o.BroadcastID, now
		o.Pending = append(o.Pending, event)
	}
	endBroadcast := func() {
		addEvent(admin.Event{Type: admin.EventEnded})
		o.IsLive, o.IsHostAway, o.LateSourceDelay, o.CueEventIDs = false, false, 0, nil
	}
	// This includes a broadcast that has ended within the last window, so that a short one is not missed.
	state := entry.Value
	isNew := state.HasWriter() && len(state.Ladder) > 0 && o.BroadcastID != state.BroadcastID().String()
	if o.IsLive && (!state.HasWriter() || o.BroadcastID != state.BroadcastID().String()) {
		endBroadcast()
	}
	if isNew {
		o.BroadcastID, o.IsLive = state.BroadcastID().String(), true
		addEvent(admin.Event{Type: admin.EventStarted})
	}
	if o.IsLive {
		o.recordChanges(entry, addEvent)
		if state.IsEnded {
			endBroadcast()
		}
	}
	droppedCount = o.dropExcessEvents()
	return o, droppedCount
}

// recordChanges passes on the events within a broadcast. Their ID is the suffix that follows the type.
func (o *Outbox) recordChanges(entry stateEntry, addEvent func(admin.Event)) {
	state := entry.Value
	if state.IsHostAway != o.IsHostAway && !state.IsEnded {
		event := admin.Event{ID: fmt.Sprint(".", entry.Revision), Type: admin.EventHostReturned}
		if o.IsHostAway = state.IsHostAway; o.IsHostAway {
			event.Type = admin.EventHostAway
		}
		addEvent(event)
	}
	if state.LateSourceDelay != o.LateSourceDelay && !state.IsEnded {
		event := admin.Event{ID: fmt.Sprint(".", entry.Revision), Type: admin.EventHostOnTime}
		if o.LateSourceDelay = state.LateSourceDelay; o.LateSourceDelay > 0 {
			event.Type, event.SourceDelaySeconds = admin.EventHostLate, o.LateSourceDelay.Seconds()
		}
		addEvent(event)
	}
	var eventIDs []string
	addCueEvent := func(eventType string, cue media.Cue) {
		hash := sha256.Sum256(fmt.Append(nil, eventType, cue.Revision, cue.StartDate.UnixMicro(), " ", cue.ID))
		id := fmt.Sprintf(".%x", hash[:8])
		if eventIDs = append(eventIDs, id); !slices.Contains(o.CueEventIDs, id) {
			addEvent(admin.Event{ID: id, Type: eventType, Cue: new(describeCue(cue))})
		}
	}
	for _, cue := range state.Cues {
		if cue.Revision == 1 {
			addCueEvent(admin.EventCueStarted, cue.WithoutEnd())
		} else if cue.Revision > 1 {
			addCueEvent(admin.EventCueUpdated, cue.WithoutEnd())
		}
		if cue.EndReason != "" && cue.EndReason != media.CueUpdated {
			addCueEvent(admin.EventCueEnded, cue)
		}
	}
	o.CueEventIDs = eventIDs
}

// dropExcessEvents drops the oldest events above maxPendingCount. The start and the end of a broadcast go last.
func (o *Outbox) dropExcessEvents() (droppedCount int) {
	for ; len(o.Pending) > maxPendingCount; droppedCount++ {
		index := max(0, slices.IndexFunc(o.Pending, func(event admin.Event) bool {
			return event.Type != admin.EventStarted && event.Type != admin.EventEnded
		}))
		o.Pending = slices.Delete(o.Pending, index, index+1)
	}
	return droppedCount
}

func (o Outbox) removeEvent(eventID string) Outbox {
	o.Pending = slices.DeleteFunc(slices.Clone(o.Pending), func(event admin.Event) bool { return event.ID == eventID })
	return o
}
