package media

import (
	"math"
)

// MaxPixelAspectRatio and its inverse bound the ratios that an SPS can declare.
const MaxPixelAspectRatio = math.MaxUint16

// Display is the transformation that a player applies to decoded pictures. The zero value declares none.
type Display struct {
	// QuarterTurnCount is the counterclockwise rotation, from 0 to 3.
	QuarterTurnCount int
	// PixelAspectRatio is 0, or a pixel's width divided by its height. It takes precedence over that of the SPS.
	PixelAspectRatio float64
}

func isValidPixelAspectRatio(ratio float64) bool {
	return ratio == 0 || ratio >= 1./MaxPixelAspectRatio && ratio <= MaxPixelAspectRatio
}
