package avc

import "bytes"

const (
	// maxRepeatedSize bounds the bitrate of a still that repeats a picture ten times a second to 5 Mbit/s.
	maxRepeatedSize = 64 << 10
	// maxMacroblockCount is that of a picture of level 6.2.
	maxMacroblockCount = 139_264
)

// SkipPictureBuilder builds the access units that keep a picture on screen between two reorder groups. See journal/normalizer.md.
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
	} else if !b.displayed.isReference || b.displayed.resetsFrameNumber {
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

// encodeAsSkipped copies the reference whose frame number is sourceDistance lower.
func (s *Slice) encodeAsSkipped(sourceDistance, pictureSetID int) []byte {
	const nonReferenceSliceHeader, sliceTypeP, subtractFromPictureNumber, endOfModifications = 0x01, 5, 0, 3
	sps := s.SPS
	macroblockCount := (int(sps.PicWidthInMbsMinus1) + 1) * (int(sps.PicHeightInMapUnitsMinus1) + 1)
	if !sps.FrameMbsOnlyFlag {
		macroblockCount *= 2
	}
	if sps.SeparateColourPlaneFlag || macroblockCount < 1 || macroblockCount > maxMacroblockCount {
		return nil
	}
	writer, frameNumberMask := &BitWriter{Buffer: []byte{nonReferenceSliceHeader}}, 1<<sps.frameNumberBitCount()-1
	writer.WriteUnsigned(0, sliceTypeP, pictureSetID)
	writer.WriteBits(uint64(s.frameNumber&frameNumberMask), sps.frameNumberBitCount())
	if !sps.FrameMbsOnlyFlag {
		writer.WriteBits(0, 1) // field_pic_flag
	}
	if sps.PicOrderCntType == 0 {
		writer.WriteBits(uint64(s.orderCount&(1<<sps.orderCountBitCount()-1)), sps.orderCountBitCount())
	} else if sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag {
		writer.WriteSigned(0) // delta_pic_order_cnt[0]
	}
	writer.WriteBits(0b111, 3) // One active reference, and a modification of the list that selects it.
	writer.WriteUnsigned(subtractFromPictureNumber, (sourceDistance-1)&frameNumberMask, endOfModifications)
	writer.WriteSigned(0)                 // slice_qp_delta
	writer.WriteUnsigned(macroblockCount) // mb_skip_run
	return AppendUnits(nil, buildPPS(pictureSetID, sps), writer.Finish())
}
