package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// An event has one owner at a time: the records of the log until etcd has it, and then etcd's outbox until it is delivered. The
// transaction that changes a State also adds the events of that change to the outbox, so each is added once, and in order.

// Outbox says which events of a channel name have been added to etcd's outbox. It outlasts each broadcast.
type Outbox struct {
	// EventPosition is that of the newest record whose events the State includes.
	EventPosition media.Position `json:"event_position,omitzero"`
	// ReportedHost is the HostStatus that the added events of the live broadcast describe.
	ReportedHost HostStatus `json:"reported_host,omitzero"`
	// IsOutboxFull is set by a control node while too many events await their delivery. Changes of the HostStatus cannot be
	// refused, so they add no events meanwhile, and their net change is added afterwards.
	IsOutboxFull bool `json:"outbox_full,omitempty"`
	// unqueuedEvents are those of the transitions since the state was read from etcd.
	unqueuedEvents []media.Event
	// unqueuedCaptions are those whose start these transitions record.
	unqueuedCaptions []media.CaptionStart
}

// hasUnrecordedEvents reports whether a write would add events. committed is the last committed record, or nil.
func (s State) hasUnrecordedEvents(committed *media.Header) bool {
	return len(s.listUnreportedHostEvents()) > 0 || committed != nil && len(media.SelectEventsAfter(committed.Events, s.EventPosition)) > 0
}

// listUnreportedHostEvents returns the events that lead from ReportedHost to the HostStatus, if they may be added.
func (s State) listUnreportedHostEvents() (events []media.Event) {
	if s.IsOutboxFull || !s.IsLive() {
		return nil
	}
	for _, event := range s.ListStatusEvents() {
		if event.BroadcastID = s.ID; s.ReportedHost.ApplyEvent(event) != s.ReportedHost {
			events = append(events, event)
		}
	}
	return events
}

// ListStatusEvents returns the types and delays of the events that lead from any status to h.
func (h HostStatus) ListStatusEvents() []media.Event {
	presence, delay := media.Event{Type: media.EventHostReturned}, media.Event{Type: media.EventHostOnTime}
	if h.IsHostAway {
		presence.Type = media.EventHostAway
	}
	if h.LateSourceDelay > 0 {
		delay = media.Event{Type: media.EventHostLate, SourceDelay: h.LateSourceDelay}
	}
	return []media.Event{presence, delay, describeEncoder(h.IsOnBackup)}
}

func describeEncoder(isOnBackup bool) media.Event {
	if isOnBackup {
		return media.Event{Type: media.EventOnBackup}
	}
	return media.Event{Type: media.EventOnPrimary}
}

// takeEvents returns the state to be written, and the events that its transaction must add to the outbox.
func (s State) takeEvents(wallTime time.Time) (State, []media.Event) {
	var events []media.Event
	addEvents := func(added []media.Event) {
		for _, event := range added {
			switch reported := s.ReportedHost.ApplyEvent(event); {
			case event.Type == media.EventEnded:
				s.ReportedHost = HostStatus{}
			case event.IsHostChange() && (s.IsOutboxFull || reported == s.ReportedHost):
				continue
			default:
				s.ReportedHost = reported
			}
			if event.Time.IsZero() {
				event.Time = truncateEventTime(wallTime)
			}
			if event.Type == media.EventCueEnded && event.Cue.EndReason == "" {
				event.Cue = endWithBroadcast(event.Cue, event.Time)
			}
			events = append(events, event)
		}
	}
	addEvents(s.unqueuedEvents)
	addEvents(s.listUnreportedHostEvents())
	s.unqueuedEvents, s.unqueuedCaptions = nil, nil
	return s, events
}

// endWithBroadcast returns the last state of a cue whose broadcast is over at endTime, without an end record.
func endWithBroadcast(cue media.Cue, endTime time.Time) media.Cue {
	cue.EndDate, cue.EndReason = cue.PlannedEndDate(), media.CueExpired
	if endTime.Before(cue.EndDate) {
		cue.EndDate, cue.EndReason = slices.MaxFunc([]time.Time{endTime.Truncate(time.Millisecond), cue.StartDate}, time.Time.Compare), media.CueBroadcastEnded
	}
	return cue
}
