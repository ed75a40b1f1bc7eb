package media

import "vaselka/internal/media/codec"

// TimelineEnd states that a lost timeline has committed no record from EndIndex on. The zero value means that its end is unknown.
type TimelineEnd struct {
	Timeline TimelineID
	EndIndex uint64
}

// VisitFields defines the encoding.
func (e *TimelineEnd) VisitFields(f *codec.Fields) {
	codec.Uint(f, 1, &e.Timeline)
	codec.Uint(f, 2, &e.EndIndex)
}
