package abr

import (
	"vaselka/internal/media"
	"vaselka/player/estimator"
)

const (
	// The weights of one part in the two moving averages. A scene counts as calm after ten seconds, and as busy after one.
	slowShareWeight, fastShareWeight = 0.02, 0.15
	// A rung is taken to need shareHeadroom times its recent bitrate, and at least minShare of the declared one.
	shareHeadroom = 1.3
	minShare      = 0.4
)

// sizeShare follows the share of their declared bitrates that the rungs use. A transcoder declares caps, and one scene gives all rungs
// about the same share of them, except the lowest, which is always near its cap.
type sizeShare struct {
	// The averages are of the unused share, so that the zero value believes the declared bitrates.
	slowUnused, fastUnused float64
	bitrates               [media.MaxRungCount]float64
}

func (s *sizeShare) addSample(sample *estimator.Sample) {
	if sample.DeclaredByteCount > 0 {
		unused := 1 - sample.ByteCount/sample.DeclaredByteCount
		s.slowUnused += slowShareWeight * (unused - s.slowUnused)
		s.fastUnused += fastShareWeight * (unused - s.fastUnused)
	}
}

// scaleBitrates returns the expected bitrates, which are valid until the next call. A link with recent outages, and so with a
// penalty, keeps the unused share as its margin.
func (s *sizeShare) scaleBitrates(declared []float64, penalty float64) []float64 {
	share := min(max(shareHeadroom*(1-min(s.slowUnused, s.fastUnused)), minShare)+penalty, 1)
	for rung, bitrate := range declared {
		s.bitrates[rung] = max(share*bitrate, declared[0])
	}
	return s.bitrates[:len(declared)]
}
