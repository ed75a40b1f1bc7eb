// Package aac reads AAC configurations, and builds silent frames.
package aac

import "vaselka/internal/media"

// The syntactic elements of an AAC raw data block (ISO/IEC 14496-3, table 4.85).
const (
	elementSingle        = 0
	elementPair          = 1
	elementLowFrequency  = 3
	elementProgramConfig = 5
	elementEnd           = 7

	idBitCount, tagBitCount = 3, 4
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

func (f *Format) listElements() (elements []channelElement) {
	if f.channelConfig == 0 {
		return f.program.elements
	}
	nextTags := map[int64]int64{}
	for _, id := range elementsByChannelConfig[f.channelConfig] {
		elements = append(elements, channelElement{id, nextTags[id]})
		nextTags[id]++
	}
	return elements
}

// BuildSilentFrame returns an AAC frame whose channels have no scale factor band. Its Data is nil if audioConfig is
// nil, invalid, or describes no channels.
func BuildSilentFrame(audioConfig []byte) media.Frame {
	// An empty channel is all zeros: 8 bits of gain, 11 of window information and 3 flags.
	const channelBitCount = 22
	format, err := ParseFormat(audioConfig)
	if err != nil || len(format.listElements()) == 0 {
		return media.Frame{}
	}
	var writer bitWriter
	for _, element := range format.listElements() {
		writer.writeBits(element.id, idBitCount)
		writer.writeBits(element.tag, tagBitCount)
		writer.writeBits(0, channelBitCount)
		if element.id == elementPair {
			writer.writeBits(0, 1+channelBitCount) // A pair also has the flag common_window.
		}
	}
	writer.writeBits(elementEnd, idBitCount)
	return media.Frame{Track: media.AudioTrack, Duration: uint32(format.CalculateDuration(1)), IsKeyframe: true, Data: writer.finish()}
}
