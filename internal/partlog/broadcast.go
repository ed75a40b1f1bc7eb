package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// Phase is the stage of a channel's newest broadcast.
type Phase string

// The phases, in their order. The channel has a writer from PhaseStarting to PhaseUnlisted.
const (
	// PhaseNone means that etcd knows of no broadcast.
	PhaseNone Phase = ""
	// PhaseStarting lasts until etcd has the ladder of a record.
	PhaseStarting Phase = "starting"
	PhaseLive     Phase = "live"
	// PhaseEnded means that the last record is committed, and that the playlists are still served.
	PhaseEnded Phase = "ended"
	// PhaseUnlisted has no playlists. Its records stay retrievable until the release.
	PhaseUnlisted Phase = "unlisted"
	// PhaseExpired is the release that follows PhaseUnlisted, and PhaseReleased is any other.
	PhaseExpired  Phase = "expired"
	PhaseReleased Phase = "released"
)

// EndReason says why a broadcast is over. It is empty while the broadcast is open, and if nobody recorded a reason.
type EndReason string

// The reasons for an end.
const (
	// EndRequested is an end by an operator.
	EndRequested EndReason = "requested"
	// EndTimedOut is an end by the idle timeout.
	EndTimedOut EndReason = "timed_out"
	// EndCanceled means that the broadcast lost its encoder before its first record, and that nobody ended it.
	EndCanceled EndReason = "canceled"
)

// HostStatus says whether a host's media arrives, and how late.
type HostStatus struct {
	// IsHostAway reports that the last record is a gap.
	IsHostAway bool `json:"host_away,omitempty"`
	// LateSourceDelay is 0 unless the host is late. It is then the source delay when it last doubled.
	LateSourceDelay time.Duration `json:"late_source_delay,omitempty"`
	// IsOnBackup reports that the last part is from a backup stream.
	IsOnBackup bool `json:"on_backup,omitempty"`
}

// Broadcast describes a channel's newest broadcast, up to the last committed record that etcd knows of. A new timeline
// continues from it when the records are lost. Only applyChange changes it.
type Broadcast struct {
	Phase Phase `json:"phase,omitempty"`
	// ID is the timeline with which the broadcast started. It outlasts the release.
	ID media.TimelineID `json:"broadcast_id,string,omitempty"`
	// StartTime is when that timeline was created. The first three releases stored none.
	StartTime time.Time `json:"start_time,omitzero"`
	// IsFirstBroadcast reports that etcd knows of no earlier one, so that it may continue a broadcast from before a restore.
	IsFirstBroadcast bool `json:"first_broadcast,omitempty"`
	// Ladder and Source are those of the writer's newest record. Ladder is empty in PhaseStarting.
	Ladder media.Ladder `json:"ladder,omitempty"`
	Source media.Source `json:"source,omitzero"`
	// StreamKeyID names the key of the newest encoder, whose revocation ends the broadcast.
	StreamKeyID string `json:"stream_key_id,omitempty"`
	HostStatus
	// Cues are the record's, abridged. Their removal causes no write, so some may have left the playlists.
	Cues []media.Cue `json:"cues,omitempty"`
	// RecentCueIDs are those of the broadcast's newest cues, oldest first. They include all that the last change of a cue added.
	RecentCueIDs []string `json:"recent_cue_ids,omitempty"`
	// Captions are those of the record at CaptionPosition, abridged. Their removal causes no write either.
	Captions        []media.Caption `json:"captions,omitempty"`
	CaptionPosition media.Position  `json:"caption_position,omitzero"`
	// EndReason is that of the successor, if that had no record and this broadcast has been reinstated.
	EndReason EndReason `json:"end_reason,omitempty"`
	// EndSequence is the media sequence number of the newest end of any broadcast, or 0.
	EndSequence uint64 `json:"end_sequence,omitempty"`
	// EndTime is the time of that end on the wall clock of the origin EndClockName, or zero.
	EndTime      time.Time `json:"end_time,omitzero"`
	EndClockName string    `json:"end_clock,omitempty"`
	// EndHeader is the encoded header of the end, so that the end outlasts the loss of the stores.
	EndHeader []byte `json:"end_header,omitempty"`
}

// BroadcastID identifies the broadcast across its timelines.
func (b Broadcast) BroadcastID() media.TimelineID { return b.ID }

// GetCaptionPosition returns the position after which a record has newer captions than Captions, and is of no earlier broadcast.
func (b Broadcast) GetCaptionPosition() media.Position {
	return slices.MaxFunc([]media.Position{b.CaptionPosition, {Sequence: b.EndSequence}}, media.Position.Compare)
}

// IsOpen reports whether the broadcast has not ended, with or without a record.
func (b Broadcast) IsOpen() bool { return b.Phase == PhaseStarting || b.Phase == PhaseLive }

// IsLive reports whether the channel is broadcasting.
func (b Broadcast) IsLive() bool { return b.Phase == PhaseLive }

// IsEnded reports whether the broadcast's end is committed, and its records are still served.
func (b Broadcast) IsEnded() bool { return b.Phase == PhaseEnded || b.Phase == PhaseUnlisted }

// broadcastChange is one of the types below.
type broadcastChange interface{ isBroadcastChange() }

type (
	// broadcastOpened replaces the broadcast with a new one.
	broadcastOpened struct {
		id        media.TimelineID
		startTime time.Time
		isFirst   bool
	}
	// inputDescribed gives the properties of the writer's newest record.
	inputDescribed struct {
		ladder      media.Ladder
		source      media.Source
		streamKeyID string
	}
	// recordCommitted gives the last committed record, and those of its events that the broadcast lacks. writerName has appended them.
	recordCommitted struct {
		header     *media.Header
		events     []media.Event
		writerName string
	}
	// captionsCommitted gives the captions of the last committed record.
	captionsCommitted struct {
		position media.Position
		captions []media.Caption
	}
	// timelineLost continues the broadcast on a new timeline.
	timelineLost struct{}
	// unknownBroadcastEnded is an operator's end in PhaseNone. sequence is below those of all later broadcasts.
	unknownBroadcastEnded struct{ sequence uint64 }
	// endExplained gives the reason for which the broadcast is over.
	endExplained      struct{ reason EndReason }
	playlistsUnlisted struct{}
	// writerReleased and predecessorReinstated have the reason that applies if the broadcast is open.
	writerReleased        struct{ reason EndReason }
	predecessorReinstated struct {
		predecessor Broadcast
		reason      EndReason
	}
)

func (broadcastOpened) isBroadcastChange()       {}
func (inputDescribed) isBroadcastChange()        {}
func (recordCommitted) isBroadcastChange()       {}
func (captionsCommitted) isBroadcastChange()     {}
func (timelineLost) isBroadcastChange()          {}
func (unknownBroadcastEnded) isBroadcastChange() {}
func (endExplained) isBroadcastChange()          {}
func (playlistsUnlisted) isBroadcastChange()     {}
func (writerReleased) isBroadcastChange()        {}
func (predecessorReinstated) isBroadcastChange() {}

// applyChange is the transition function. It returns the broadcast after a change, and the events that the change causes. A broadcast
// has one start event, when it enters PhaseLive, and one end event, when it leaves that phase. An event without a Time happens now.
func (b Broadcast) applyChange(change broadcastChange) (Broadcast, []media.Event) {
	var events []media.Event
	enterLive := func(ladder media.Ladder) {
		if b.Phase == PhaseStarting {
			b.Phase, b.Ladder = PhaseLive, ladder
			events = append(events, media.Event{Type: media.EventStarted, BroadcastID: b.ID, Time: b.StartTime})
		}
	}
	leaveLive := func(endTime time.Time) {
		if b.Phase == PhaseLive {
			for _, cue := range b.Cues { // An end record has ended them all.
				if cue.EndReason == "" && !cue.Tracking.HasExpired {
					cue.Tracking = media.CueTracking{}
					events = append(events, media.Event{Type: media.EventCueEnded, BroadcastID: b.ID, Time: endTime, Cue: cue})
				}
			}
			events = append(events, media.Event{Type: media.EventEnded, BroadcastID: b.ID, Time: endTime})
		}
	}
	switch change := change.(type) {
	case broadcastOpened:
		startTime := truncateEventTime(change.startTime)
		leaveLive(startTime)
		b = b.retainNewestEnd()
		b.Phase, b.ID, b.StartTime, b.IsFirstBroadcast = PhaseStarting, change.id, startTime, change.isFirst
	case inputDescribed:
		enterLive(change.ladder)
		b.Ladder, b.Source, b.StreamKeyID = change.ladder, change.source, change.streamKeyID
	case recordCommitted:
		enterLive(change.header.Ladder)
		var endTime time.Time
		for _, event := range change.events {
			if event.Type == media.EventEnded {
				endTime = event.Time
			} else if b.IsLive() {
				events, b.HostStatus = append(events, event), b.ApplyEvent(event)
			}
		}
		b.IsHostAway, b.Cues, b.RecentCueIDs = change.header.Kind == media.KindGap, media.AbridgeCues(change.header.Cues), addCueIDs(b.RecentCueIDs, change.events)
		if isEnd(change.header) {
			if b.EndSequence != change.header.Sequence {
				b.EndTime, b.EndClockName = endTime, change.writerName
			}
			end := *change.header
			end.Events = nil // It keeps its InitSections, which edges need if the channel is deleted.
			b.EndHeader, b.EndSequence = end.MarshalHeader(), end.Sequence
			if leaveLive(endTime); b.IsLive() {
				b.Phase = PhaseEnded
			}
		}
	case captionsCommitted:
		if len(b.Captions)+len(change.captions) > 0 {
			b.Captions, b.CaptionPosition = media.AbridgeCaptions(change.captions), change.position
		}
	case timelineLost:
		b.Cues = media.ReserveRevisions(b.Cues)
	case unknownBroadcastEnded:
		if b.Phase == PhaseNone {
			b = Broadcast{Phase: PhaseReleased, EndReason: EndRequested, EndSequence: change.sequence}
		}
	case endExplained:
		if !b.IsOpen() {
			b.EndReason = change.reason
		}
	case playlistsUnlisted:
		if b.Phase == PhaseEnded {
			b.Phase = PhaseUnlisted
		}
	case writerReleased:
		leaveLive(time.Time{})
		released := b.retainNewestEnd()
		released.Phase, released.ID, released.EndReason = PhaseReleased, b.ID, b.EndReason
		if b.IsOpen() {
			released.EndReason = change.reason
		}
		if b.Phase == PhaseUnlisted {
			released.Phase = PhaseExpired
		}
		b = released
	case predecessorReinstated:
		leaveLive(time.Time{})
		b = change.predecessor
		b.EndReason = change.reason
	}
	return b, events
}

// retainNewestEnd returns the fields that outlast a broadcast.
func (b Broadcast) retainNewestEnd() Broadcast {
	return Broadcast{EndSequence: b.EndSequence, EndTime: b.EndTime, EndClockName: b.EndClockName}
}

// ApplyEvent returns the status after an event of any type.
func (h HostStatus) ApplyEvent(event media.Event) HostStatus {
	switch event.Type {
	case media.EventHostAway, media.EventHostReturned:
		h.IsHostAway = event.Type == media.EventHostAway
	case media.EventHostLate, media.EventHostOnTime:
		h.LateSourceDelay = event.SourceDelay
	case media.EventOnBackup, media.EventOnPrimary:
		h.IsOnBackup = event.Type == media.EventOnBackup
	}
	return h
}

// addCueIDs returns ids followed by the new ones of events. It drops the oldest above media.CueHistoryLength, but no new one.
func addCueIDs(ids []string, events []media.Event) []string {
	merged := slices.Clip(ids)
	for _, event := range events {
		if event.Cue.ID != "" && !slices.Contains(merged, event.Cue.ID) {
			merged = append(merged, event.Cue.ID)
		}
	}
	if len(merged) == len(ids) {
		return ids
	}
	return merged[min(max(len(merged)-media.CueHistoryLength, 0), len(ids)):]
}

func truncateEventTime(wallTime time.Time) time.Time {
	return wallTime.UTC().Truncate(time.Microsecond)
}
