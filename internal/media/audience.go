package media

import (
	"math"

	"vaselka/internal/media/codec"
)

// Audience is the demand for a channel's rungs, by which a transcoder spends its CPU time.
type Audience struct {
	// Rungs are those that viewers request, or that a recording needs.
	Rungs       RungSet
	ViewerCount int
}

// VisitFields defines the audience's encoding.
func (a *Audience) VisitFields(f *codec.Fields) {
	codec.Uint(f, 1, &a.Rungs)
	codec.Bounded(f, 2, &a.ViewerCount, math.MaxInt32)
}
