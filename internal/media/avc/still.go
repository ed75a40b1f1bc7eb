package avc

import "bytes"

// maxRepeatedSize bounds the bitrate of a still that repeats a picture ten times a second to 5 Mbit/s.
const maxRepeatedSize = 64 << 10

// SkipPictureBuilder builds the access units that keep a picture on screen between two reorder groups.
type SkipPictureBuilder struct {
	// displayed is the picture that is presented last. Its data is kept only if it is no reference.
	displayed     Slice
	displayedData []byte
	// frameNumber is that of the newest reference.
	frameNumber int
	// usedSetIDs marks the IDs of the stream's own PPS. pictureCount counts the pictures that were built.
	usedSetIDs   [256]bool
	pictureCount int
}

// AddPicture takes the stream's next picture in decode order, given its first slice.
func (b *SkipPictureBuilder) AddPicture(slice Slice, data []byte, isPresentedLast bool) {
	if b.usedSetIDs[slice.PPS.id] = true; slice.isReference {
		b.frameNumber, b.displayedData = slice.frameNumber, nil
	}
	if isPresentedLast {
		if b.displayed, b.displayedData = slice, nil; !slice.isReference && len(data) <= maxRepeatedSize {
			b.displayedData = data
		}
	}
}

// HasSPS reports whether the newest pictures use sps.
func (b *SkipPictureBuilder) HasSPS(sps *SPS) bool {
	return b.displayed.SPS != nil && bytes.Equal(b.displayed.SPS.Unit, sps.Unit)
}

// BuildPicture returns an access unit that shows the last picture again, and changes nothing in a decoder: a P picture whose
// macroblocks are all skipped, or a copy of a picture that is no reference. The result is nil if there is no such unit.
func (b *SkipPictureBuilder) BuildPicture(sets *ParameterSets) []byte {
	if b.pictureCount++; b.displayedData != nil {
		return sets.RepeatPicture(b.displayedData, &b.displayed, b.pictureCount)
	} else if !b.displayed.isReference {
		return nil
	}
	// Consecutive skip pictures have no other field than the PPS ID that may differ, and a decoder takes slices without a
	// difference for one picture (section 7.4.1.2.4).
	id := generatedPictureSetID + b.pictureCount%2
	for id < len(b.usedSetIDs) && b.usedSetIDs[id] {
		id += 2
	}
	if id >= len(b.usedSetIDs) {
		return nil
	}
	// Frames have even order counts, so an odd one lies between two of them.
	skipped := Slice{SPS: b.displayed.SPS, frameNumber: b.frameNumber + 1, orderCount: b.displayed.orderCount | 1}
	return skipped.encodeAsSkipped(skipped.frameNumber-b.displayed.frameNumber, id)
}
