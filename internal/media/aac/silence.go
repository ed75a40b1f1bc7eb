// Package aac reads AAC configurations, and builds silent frames.
package aac

import (
	"math/big"

	"vaselka/internal/media"
)

// The syntactic elements of an AAC raw data block (ISO/IEC 14496-3, table 4.85).
const (
	elementSingle       = 0
	elementPair         = 1
	elementLowFrequency = 3
	elementEnd          = 7
)

// elementsByChannelConfig lists the elements of each standard channel configuration (table 1.19).
var elementsByChannelConfig = map[uint8][]int64{
	1: {elementSingle},
	2: {elementPair},
	3: {elementSingle, elementPair},
	4: {elementSingle, elementPair, elementSingle},
	5: {elementSingle, elementPair, elementPair},
	6: {elementSingle, elementPair, elementPair, elementLowFrequency},
	7: {elementSingle, elementPair, elementPair, elementPair, elementLowFrequency},
}

// BuildSilentFrame returns an AAC frame whose channels have no scale factor band. Its Data is nil if audioConfig is
// nil or has no standard channel configuration and sample rate.
func BuildSilentFrame(audioConfig []byte) media.Frame {
	// An empty channel is all zeros: 8 bits of gain, 11 of window information and 3 flags.
	const idBitCount, tagBitCount, channelBitCount = 3, 4, 22
	format, err := ParseFormat(audioConfig)
	if err != nil || elementsByChannelConfig[format.channelConfig] == nil {
		return media.Frame{}
	}
	bits, bitCount := new(big.Int), 0
	appendBits := func(value int64, count int) {
		bits.Or(bits.Lsh(bits, uint(count)), big.NewInt(value))
		bitCount += count
	}
	nextTags := map[int64]int64{}
	for _, element := range elementsByChannelConfig[format.channelConfig] {
		appendBits(element, idBitCount)
		appendBits(nextTags[element], tagBitCount)
		nextTags[element]++
		appendBits(0, channelBitCount)
		if element == elementPair {
			appendBits(0, 1+channelBitCount) // A pair also has the flag common_window.
		}
	}
	appendBits(elementEnd, idBitCount)
	appendBits(0, -bitCount&7)

	return media.Frame{
		Track:      media.AudioTrack,
		Duration:   uint32(format.CalculateDuration(1)),
		IsKeyframe: true,
		Data:       bits.FillBytes(make([]byte, bitCount/8)),
	}
}
