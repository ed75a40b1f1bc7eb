package media

import (
	"slices"
	"time"
)

// The values of Event.Type, which are those of webhooks.
const (
	EventStarted      = "broadcast.started"
	EventEnded        = "broadcast.ended"
	EventHostAway     = "broadcast.away"
	EventHostReturned = "broadcast.resumed"
	EventHostLate     = "broadcast.late"
	EventHostOnTime   = "broadcast.on_time"
	EventOnBackup     = "broadcast.on_backup"
	EventOnPrimary    = "broadcast.on_primary"
	EventCueStarted   = "cue.started"
	EventCueUpdated   = "cue.updated"
	EventCueEnded     = "cue.ended"
)

// Event is a change within a broadcast.
type Event struct {
	Type        string     `json:"type"`
	BroadcastID TimelineID `json:"broadcast_id,string"`
	// Position is that of the record that made the change, if a record did.
	Position Position  `json:"position"`
	Time     time.Time `json:"time"`
	// Cue is the revision that started or ended, in the events of a cue.
	Cue Cue `json:"cue,omitzero"`
	// SourceDelay is set in EventHostLate.
	SourceDelay time.Duration `json:"source_delay,omitempty"`
}

// IsHostChange reports whether the event is about the host's presence, delay or encoder.
func (e Event) IsHostChange() bool {
	return slices.Contains([]string{EventHostAway, EventHostReturned, EventHostLate, EventHostOnTime, EventOnBackup, EventOnPrimary}, e.Type)
}

// SelectEventsAfter returns the suffix of events, which are in log order, whose records follow position.
func SelectEventsAfter(events []Event, position Position) []Event {
	for len(events) > 0 && !position.IsBefore(events[0].Position) {
		events = events[1:]
	}
	return events
}

// ListCueEvents returns the Type and Cue of the events that lead from previous to current.
func ListCueEvents(previous, current []Cue) (events []Event) {
	for _, cue := range current {
		if cue.Revision == 0 {
			continue
		}
		var known Cue
		if index := slices.IndexFunc(previous, cue.IsSameRevision); index >= 0 {
			known = previous[index]
		}
		hasExpired := cue.Tracking.HasExpired
		if cue.Tracking = (CueTracking{}); known.Revision == 0 {
			started := Event{Type: EventCueStarted, Cue: cue.WithoutEnd()}
			if cue.Revision > 1 {
				started.Type = EventCueUpdated
			}
			events = append(events, started)
		}
		if hasExpired && cue.EndReason == "" {
			cue.EndDate, cue.EndReason = cue.PlannedEndDate(), CueExpired
		}
		if cue.EndReason != "" && !cue.IsSuperseded() && known.EndReason == "" && !known.Tracking.HasExpired {
			events = append(events, Event{Type: EventCueEnded, Cue: cue})
		}
	}
	return events
}
