package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// maxUnrecordedEventCount is the number of events that etcd lacks, from which changes of the host's state are coalesced.
// They cannot be refused, as changes of cues are.
const maxUnrecordedEventCount = 1024

// eventTracker derives the events of a writer's records. Each record carries all events that etcd was not known to have,
// so whichever node next writes the state, as the writer or in a takeover, records them all and in order.
type eventTracker struct {
	unrecorded []media.Event
	// These describe the broadcast after the newest event.
	cues            []media.Cue
	isHostAway      bool
	isOnBackup      bool
	lateSourceDelay time.Duration
}

// newEventTracker continues after last, which is nil for an empty timeline, and whose events broadcast includes.
func newEventTracker(broadcast Broadcast, last *media.Header) eventTracker {
	tracker := eventTracker{cues: broadcast.Cues, isHostAway: broadcast.IsHostAway, isOnBackup: broadcast.IsOnBackup, lateSourceDelay: broadcast.LateSourceDelay}
	if last != nil {
		tracker.cues = last.Cues
	}
	return tracker
}

// setEvents sets the Events of the next record. state is the newest that the node has observed.
func (t *eventTracker) setEvents(header *media.Header, state *State, readWallTime func() time.Time) {
	events := slices.Clip(media.SelectEventsAfter(t.unrecorded, state.EventPosition))
	for _, event := range t.takeChanges(header, len(events) < maxUnrecordedEventCount) {
		event.BroadcastID, event.Position, event.Time = state.BroadcastID(), header.Position, truncateEventTime(readWallTime())
		events = append(events, event)
	}
	if len(events) == 0 {
		events = nil
	}
	t.unrecorded, header.Events = events, events
}

func (t *eventTracker) takeChanges(header *media.Header, includesHost bool) (events []media.Event) {
	if includesHost && header.Kind != media.KindEnd {
		events = t.takeHostChanges(header)
	}
	// Consecutive records share their immutable list until it changes.
	if len(header.Cues) > 0 && (len(header.Cues) != len(t.cues) || &header.Cues[0] != &t.cues[0]) {
		events = append(events, media.ListCueEvents(t.cues, header.Cues)...)
	}
	if t.cues = header.Cues; header.Kind == media.KindEnd {
		events = append(events, media.Event{Type: media.EventEnded})
	}
	return events
}

func (t *eventTracker) takeHostChanges(header *media.Header) (events []media.Event) {
	switch isHostAway := header.Kind == media.KindGap; {
	case isHostAway == t.isHostAway:
	case isHostAway:
		t.isHostAway, events = true, append(events, media.Event{Type: media.EventHostAway})
	default:
		t.isHostAway, events = false, append(events, media.Event{Type: media.EventHostReturned})
	}
	if header.Kind == media.KindPart && header.HostSession.IsBackup != t.isOnBackup {
		t.isOnBackup, events = !t.isOnBackup, append(events, describeEncoder(!t.isOnBackup))
	}
	// The thresholds have hysteresis, because each event is a write to etcd and a webhook.
	switch delay := header.SourceDelay; {
	case header.Kind != media.KindPart:
	case !header.IsHeldByCluster && delay > max(media.MaxTimelySourceDelay, 2*t.lateSourceDelay):
		t.lateSourceDelay, events = delay, append(events, media.Event{Type: media.EventHostLate, SourceDelay: delay})
	case t.lateSourceDelay > 0 && delay < media.MaxTimelySourceDelay-2*media.PartTarget:
		t.lateSourceDelay, events = 0, append(events, media.Event{Type: media.EventHostOnTime})
	}
	return events
}
