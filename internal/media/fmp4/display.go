package fmp4

import (
	"encoding/binary"
	"math"
	"slices"

	"vaselka/internal/media"
)

// addDisplay returns boxes whose video track declares display.
func addDisplay(boxes []byte, display media.Display) []byte {
	return rewriteBoxes(boxes, func(boxType string, body []byte) []byte {
		if boxType == "tkhd" && readAfterDates(newParser(boxType, body)) == videoTrackID {
			return transformTrackHeader(body, display)
		} else if boxType == "avc1" && display.PixelAspectRatio != 0 {
			horizontal, vertical := convertToFraction(display.PixelAspectRatio)
			return appendWholeBox(slices.Clip(body), "pasp", binary.BigEndian.AppendUint64(nil, uint64(horizontal)<<32|uint64(vertical)))
		}
		return body
	})
}

// transformTrackHeader replaces the matrix and the size that end a tkhd box (ISO/IEC 14496-12 section 8.3.2). The size is
// that before the rotation, and the translation keeps the rotated picture at the origin.
func transformTrackHeader(header []byte, display media.Display) []byte {
	const one, projectionOne = 1 << 16, 1 << 30
	width, height := int32(binary.BigEndian.Uint32(header[len(header)-8:])), int32(binary.BigEndian.Uint32(header[len(header)-4:]))
	if display.PixelAspectRatio != 0 {
		width = int32(min(max(float64(width)*display.PixelAspectRatio, one), math.MaxInt32))
	}
	matrix := [...]struct{ cosine, sine, x, y int32 }{
		{one, 0, 0, 0}, {0, -one, 0, width}, {-one, 0, width, height}, {0, one, height, 0},
	}[display.QuarterTurnCount]
	fields := []int32{matrix.cosine, matrix.sine, 0, -matrix.sine, matrix.cosine, 0, matrix.x, matrix.y, projectionOne, width, height}
	header = slices.Clone(header[:len(header)-4*len(fields)])
	for _, field := range fields {
		header = binary.BigEndian.AppendUint32(header, uint32(field))
	}
	return header
}

// convertToFraction returns ratio in lowest terms, or rounded if that needs a denominator of over 16 bits.
func convertToFraction(ratio float64) (numerator, denominator uint32) {
	for denominator = 1; ; denominator++ {
		product := ratio * float64(denominator)
		if math.Abs(product-math.Round(product)) < 1e-6 || denominator == math.MaxUint16 {
			return uint32(math.Round(product)), denominator
		}
	}
}
