package media

import "vaselka/internal/media/codec"

// ConfirmedChanges is what one write to etcd has made final about a broadcast's cues and captions. It outlasts their records.
type ConfirmedChanges struct {
	Cues     []CueChange    `json:"cues,omitempty"`
	Captions []CaptionStart `json:"captions,omitempty"`
	// Undone is set by the start of a new timeline. It has the records whose changes of cues that timeline does not inherit.
	Undone PositionRange `json:"undone,omitzero"`
}

// CueChange is the start or the early end of a revision, by the record at Position.
type CueChange struct {
	Position Position `json:"position"`
	Cue      Cue      `json:"cue"`
}

// CaptionStart is a caption that the record at Position displays.
type CaptionStart struct {
	Position Position `json:"position"`
	Caption  Caption  `json:"caption"`
}

// PositionRange has the positions between After and Before, and neither of them.
type PositionRange struct {
	After  Position `json:"after"`
	Before Position `json:"before"`
}

// Contains reports whether position is in the range.
func (r PositionRange) Contains(position Position) bool {
	return r.After.IsBefore(position) && position.IsBefore(r.Before)
}

// VisitFields defines the range's encoding.
func (r *PositionRange) VisitFields(f *codec.Fields) {
	f.Message(1, r.After.VisitFields)
	f.Message(2, r.Before.VisitFields)
}
