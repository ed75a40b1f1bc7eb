package partlog

import (
	"cmp"
	"encoding/json"

	"vaselka/internal/media"
)

// legacyFields are those that the releases without Broadcast.Phase stored in its place.
type legacyFields struct {
	IsEnded             bool             `json:"ended"`
	IsUnlisted          bool             `json:"unlisted"`
	IsTimedOut          bool             `json:"timed_out"`
	IsCanceled          bool             `json:"canceled"`
	FirstTimeline       media.TimelineID `json:"first_timeline,string"`
	TimedOutBroadcastID media.TimelineID `json:"timed_out_broadcast_id,string"`
	// AwaitsLadder reports that the writer obeyed the rule of isProvenEmpty.
	AwaitsLadder bool          `json:"awaits_ladder"`
	Events       []media.Event `json:"events"`
}

// UnmarshalJSON reads a state that any release has stored.
func (s *State) UnmarshalJSON(data []byte) error {
	type currentFields State
	var stored struct {
		currentFields
		legacyFields
	}
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	if *s = State(stored.currentFields); s.Phase == PhaseNone {
		stored.migrateState(s)
	}
	return nil
}

func (f legacyFields) migrateState(s *State) {
	s.Phase, s.ID = f.selectPhase(s), cmp.Or(f.FirstTimeline, s.Timeline, f.TimedOutBroadcastID)
	switch {
	case f.IsTimedOut:
		s.EndReason = EndTimedOut
	case f.IsCanceled:
		s.EndReason = EndCanceled
	}
	// The control nodes of that release, or their migration, report everything up to this state.
	if len(f.Events) > 0 {
		s.EventPosition = f.Events[len(f.Events)-1].Position
	}
	if s.IsLive() {
		s.ReportedHost = s.HostStatus
	}
	if !f.AwaitsLadder { // The timeline may have records, so its predecessor must not return.
		s.Predecessor = nil
	}
}

func (f legacyFields) selectPhase(s *State) Phase {
	switch {
	case f.IsEnded && f.IsUnlisted:
		return PhaseUnlisted
	case f.IsEnded:
		return PhaseEnded
	case s.HasWriter() && len(s.Ladder) > 0:
		return PhaseLive
	case s.HasWriter():
		return PhaseStarting
	case f.IsUnlisted:
		return PhaseExpired
	case s.ChannelID != 0:
		return PhaseReleased
	}
	return PhaseNone
}
