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

// Outbox is what a channel's queued and delivered events have reported so far.
type Outbox struct {
	// StateRevision is the revision of the log state that was recorded last, and EventPosition that state's.
	StateRevision int64          `json:"state_revision"`
	EventPosition media.Position `json:"event_position,omitzero"`
	// BroadcastID is the broadcast whose start was recorded last, and IsLive reports that its end was not.
	BroadcastID string `json:"broadcast_id"`
	IsLive      bool   `json:"live"`
	IsHostAway  bool   `json:"host_away,omitempty"`
	// LateSourceDelay is that of the log state.
	LateSourceDelay time.Duration `json:"late_source_delay,omitempty"`
	// CueEventIDs lists the events of that log state's cues.
	CueEventIDs []string `json:"cue_event_ids,omitempty"`
	// Pending holds the events that are not yet in the queue. Only earlier releases stored any.
	Pending []admin.Event `json:"pending,omitempty"`
}

type stateEntry = metadata.Entry[partlog.State]

// recordState returns the outbox with the events that lead to a log state, which may have been deleted. A takeover or a
// new timeline causes none.
func (o Outbox) recordState(entry stateEntry, now time.Time) Outbox {
	if entry.Revision <= o.StateRevision {
		return o
	}
	state := entry.Value
	o.StateRevision, o.Pending = entry.Revision, slices.Clip(o.Pending)
	for _, event := range media.SelectEventsAfter(state.Events, o.EventPosition) {
		if o.BroadcastID == state.BroadcastID().String() && event.BroadcastID != state.BroadcastID() {
			continue // An earlier release, which stored no EventPosition, has recorded the previous broadcast.
		}
		o.enterBroadcast(entry.Key, event.BroadcastID, selectStartTime(state, event.BroadcastID, event.Time))
		o.recordChange(entry.Key, event, event.Position.String())
	}
	o.EventPosition = state.GetEventPosition()

	// A state lists no event for a start, for an end without a record, or for revisions that etcd has compacted.
	if !state.HasWriter() || o.BroadcastID != state.BroadcastID().String() {
		o.recordChange(entry.Key, media.Event{Type: media.EventEnded, Time: now}, "")
	}
	// An ended broadcast with events has been recorded, and may be back because its successor had no record.
	if state.IsLive() || state.HasWriter() && state.IsEnded && len(state.Events) == 0 {
		o.enterBroadcast(entry.Key, state.BroadcastID(), selectStartTime(state, state.BroadcastID(), now))
	}
	var cueEventIDs []string
	for _, event := range describeState(state) {
		event.Time = now
		o.recordChange(entry.Key, event, fmt.Sprint(entry.Revision))
		if o.IsLive && event.Cue.ID != "" {
			cueEventIDs = append(cueEventIDs, formatCueEventID(event))
		}
	}
	o.CueEventIDs = cueEventIDs
	return o
}

// selectStartTime returns fallback unless state has the start time of the broadcast.
func selectStartTime(state partlog.State, broadcastID media.TimelineID, fallback time.Time) time.Time {
	if state.BroadcastID() != broadcastID || state.StartTime.IsZero() {
		return fallback
	}
	return state.StartTime
}

// describeState returns events that would bring a broadcast to state.
func describeState(state partlog.State) []media.Event {
	cueEvents := media.ListCueEvents(nil, state.Cues)
	if state.IsEnded {
		return append(cueEvents, media.Event{Type: media.EventEnded})
	}
	presence, delay := media.Event{Type: media.EventHostReturned}, media.Event{Type: media.EventHostOnTime}
	if state.IsHostAway {
		presence.Type = media.EventHostAway
	}
	if state.LateSourceDelay > 0 {
		delay = media.Event{Type: media.EventHostLate, SourceDelay: state.LateSourceDelay}
	}
	return append([]media.Event{presence, delay}, cueEvents...)
}

// enterBroadcast records the start of a broadcast, and the end of its predecessor, unless that has been done.
func (o *Outbox) enterBroadcast(channelName string, broadcastID media.TimelineID, eventTime time.Time) {
	if o.BroadcastID != broadcastID.String() {
		o.recordChange(channelName, media.Event{Type: media.EventEnded, Time: eventTime}, "")
		o.BroadcastID, o.IsLive, o.CueEventIDs = broadcastID.String(), true, nil
		o.addEvent(admin.Event{Type: admin.EventStarted, ChannelName: channelName, Time: eventTime})
	}
}

// recordChange adds an event of the live broadcast, unless it has been recorded. occurrence distinguishes repeated
// changes of the host's state.
func (o *Outbox) recordChange(channelName string, change media.Event, occurrence string) {
	if !o.IsLive {
		return
	}
	event, isNew := admin.Event{ID: "." + occurrence, Type: change.Type, ChannelName: channelName, Time: change.Time}, true
	switch change.Type {
	case media.EventEnded:
		event.ID, o.IsLive, o.IsHostAway, o.LateSourceDelay = "", false, false, 0
	case media.EventHostAway, media.EventHostReturned:
		isHostAway := change.Type == media.EventHostAway
		isNew, o.IsHostAway = isHostAway != o.IsHostAway, isHostAway
	case media.EventHostLate, media.EventHostOnTime:
		isNew, o.LateSourceDelay = change.SourceDelay != o.LateSourceDelay, change.SourceDelay
		event.SourceDelaySeconds = change.SourceDelay.Seconds()
	default:
		event.ID, event.Cue = formatCueEventID(change), new(describeCue(change.Cue))
		isNew, o.CueEventIDs = !slices.Contains(o.CueEventIDs, event.ID), append(slices.Clip(o.CueEventIDs), event.ID)
	}
	if isNew {
		o.addEvent(event)
	}
}

// addEvent takes an event whose ID is the suffix that follows the type.
func (o *Outbox) addEvent(event admin.Event) {
	event.ID, event.BroadcastID = o.BroadcastID+"."+event.Type+event.ID, o.BroadcastID
	o.Pending = append(o.Pending, event)
}

func formatCueEventID(event media.Event) string {
	hash := sha256.Sum256(fmt.Append(nil, event.Type, event.Cue.Revision, event.Cue.StartDate.UnixMicro(), " ", event.Cue.ID))
	return fmt.Sprintf(".%x", hash[:8])
}
