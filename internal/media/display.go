package media

import (
	"math"

	"vaselka/internal/media/codec"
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

// EncodeDisplays appends the Display of each video track. It is separate from Encode, because earlier releases ignore only
// the fields at the end of a message.
func (f *Format) EncodeDisplays(encoder *codec.Encoder) {
	for index := range f.Video {
		encoder.Count(f.Video[index].QuarterTurnCount)
		encoder.Uint(math.Float64bits(f.Video[index].PixelAspectRatio))
	}
}

// DecodeDisplays reads the result of EncodeDisplays, unless decoder is at its end.
func (f *Format) DecodeDisplays(decoder *codec.Decoder) {
	if !decoder.HasMore() {
		return
	}
	for index := range f.Video {
		count, ratio := decoder.Count(3), math.Float64frombits(decoder.Uint())
		if isValid := ratio == 0 || ratio >= 1./MaxPixelAspectRatio && ratio <= MaxPixelAspectRatio; !isValid {
			decoder.Fail("video track %d has the pixel aspect ratio %g, expected 0 or 1/%d to %[3]d", index, ratio, MaxPixelAspectRatio)
		}
		f.Video[index].Display = Display{QuarterTurnCount: count, PixelAspectRatio: ratio}
	}
}
