package partlog

import (
	"cmp"
	"time"

	"vaselka/internal/media"
)

// Summary is the part of a State that follows the last committed record. Control nodes derive webhooks from it, and a
// new timeline continues from it when the records are lost.
type Summary struct {
	// FirstTimeline is the timeline with which the broadcast started, or 0 if that is the current one.
	FirstTimeline media.TimelineID `json:"first_timeline,string,omitempty"`
	// StartTime is when the broadcast's first timeline was created. Earlier releases stored none.
	StartTime time.Time `json:"start_time,omitzero"`
	// IsFirstBroadcast reports that etcd knows of no earlier one, so that it may continue a broadcast from before a restore.
	IsFirstBroadcast bool `json:"first_broadcast,omitempty"`
	// Source is that of the writer's newest part.
	Source media.Source `json:"source,omitzero"`
	// StreamKeyID names the key of the newest encoder, whose revocation ends the broadcast.
	StreamKeyID string `json:"stream_key_id,omitempty"`
	// IsHostAway reports that the record is a gap.
	IsHostAway bool `json:"host_away,omitempty"`
	// LateSourceDelay is 0 unless the host is late. It is then the source delay when it last doubled.
	LateSourceDelay time.Duration `json:"late_source_delay,omitempty"`
	// Cues are the record's. Their expiry causes no write, so some may have left the playlists. During an upgrade,
	// control nodes that do not know Events derive webhooks from the replaced revisions.
	Cues []media.Cue `json:"cues,omitempty"`
	// RecentCueIDs are those of the broadcast's newest cues, oldest first.
	RecentCueIDs []string `json:"recent_cue_ids,omitempty"`
	// Events are those that the newest write with any added, so the key's revisions hold each event of the channel name.
	// They outlast their broadcast.
	Events []media.Event `json:"events,omitempty"`
}

// BroadcastID identifies the broadcast across its timelines.
func (s State) BroadcastID() media.TimelineID { return cmp.Or(s.FirstTimeline, s.Timeline) }

// GetEventPosition returns the position up to which etcd has the events of the log.
func (s Summary) GetEventPosition() media.Position {
	if len(s.Events) == 0 {
		return media.Position{}
	}
	return s.Events[len(s.Events)-1].Position
}

// isBehind reports whether committed, which may be nil, has a change that the summary lacks.
func (s Summary) isBehind(committed *media.Header) bool {
	return committed != nil && len(media.SelectEventsAfter(committed.Events, s.GetEventPosition())) > 0
}

// advanceTo returns the summary of committed, which may be nil.
func (s Summary) advanceTo(committed *media.Header) Summary {
	if committed == nil {
		return s
	}
	if s.isBehind(committed) {
		s.Events = media.SelectEventsAfter(committed.Events, s.GetEventPosition())
		for _, event := range s.Events {
			switch event.Type {
			case media.EventCueStarted, media.EventCueEnded:
				s.RecentCueIDs = media.AppendToCueHistory(s.RecentCueIDs, event.Cue.ID)
			case media.EventHostLate, media.EventHostOnTime:
				s.LateSourceDelay = event.SourceDelay
			}
		}
	}
	s.IsHostAway, s.Cues = committed.Kind == media.KindGap, committed.Cues
	return s
}

// inheritSummary returns the summary with which a new timeline of the given channel starts.
func (s State) inheritSummary(channelID uint64) Summary {
	if channelID != s.ChannelID || !s.IsOpen() {
		return Summary{Events: s.Events}
	}
	s.FirstTimeline = s.BroadcastID()
	return s.Summary
}
