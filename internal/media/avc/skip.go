package avc

import (
	"encoding/binary"
	"slices"
)

const (
	// historyLength covers the largest decoded picture buffer, and as many pictures that are not references.
	historyLength = 32
	// maxMacroblockCount is that of a picture of level 6.2.
	maxMacroblockCount = 139_264
	// With this quantizer and cabac_init_idc, the context of mb_skip_flag starts in state 44 (table 9-13).
	skipQuantizer = 51
	cabacInitID   = 2
)

// leastProbableRanges is rangeTabLPS (table 9-44) for the states 44 to 62.
var leastProbableRanges = [...][4]int{
	{14, 18, 21, 24}, {14, 17, 20, 23}, {13, 16, 19, 22}, {12, 15, 18, 21}, {12, 14, 17, 20}, {11, 14, 16, 19},
	{11, 13, 15, 18}, {10, 12, 15, 17}, {10, 12, 14, 16}, {9, 11, 13, 15}, {9, 11, 12, 14}, {8, 10, 12, 14},
	{8, 9, 11, 13}, {7, 9, 11, 12}, {7, 9, 10, 12}, {7, 8, 10, 11}, {6, 8, 9, 11}, {6, 7, 9, 10}, {6, 7, 8, 9},
}

type timedPicture struct {
	Slice
	presentationTime int64
}

// History holds the newest pictures of a stream since its last IDR picture, in decode order.
type History struct{ pictures []timedPicture }

// Add appends a picture, given its first slice.
func (h *History) Add(slice Slice, presentationTime int64) {
	if slice.IsIDR {
		h.pictures = h.pictures[:0]
	} else if len(h.pictures) == historyLength {
		h.pictures = slices.Delete(h.pictures, 0, 1)
	}
	h.pictures = append(h.pictures, timedPicture{slice, presentationTime})
}

// BuildSkipPicture returns an access unit that keeps the picture of presentationTime on screen: a P picture whose
// macroblocks are all skipped. It is not a reference, so the stream's own pictures decode as they would without it.
// The result is nil for an empty history, and for coding tools that no browser supports. See journal/normalizer.md.
func (h *History) BuildSkipPicture(presentationTime int64) []byte {
	if len(h.pictures) == 0 {
		return nil
	}
	displayed := h.pictures[0]
	var references []timedPicture
	for _, picture := range slices.Backward(h.pictures) {
		if picture.presentationTime <= presentationTime && picture.presentationTime > displayed.presentationTime {
			displayed = picture
		}
		if picture.isReference && len(references) < max(int(picture.SPS.MaxNumRefFrames), 1) {
			references = append(references, picture)
		}
	}
	if len(references) == 0 {
		return nil
	}
	// Only a reference can be copied. The one that is presented next replaces a displayed picture that is not one.
	source := references[0]
	for _, candidate := range references {
		if candidate.presentationTime >= displayed.presentationTime &&
			(candidate.presentationTime < source.presentationTime || source.presentationTime < displayed.presentationTime) {
			source = candidate
		}
	}
	skipped := h.pictures[len(h.pictures)-1].Slice
	// Frames have even order counts, so an odd one lies between two of them.
	skipped.frameNumber, skipped.orderCount = references[0].frameNumber+1, displayed.orderCount|1
	if displayed.presentationTime > presentationTime {
		// With B-frames, the IDR picture after a pause is decoded before it, and has removed the earlier references.
		skipped.orderCount = (displayed.orderCount&^1 - 1) & (1<<skipped.SPS.orderCountBitCount() - 1)
	}
	return skipped.encodeAsSkipped(source.frameNumber)
}

func (s *Slice) encodeAsSkipped(sourceFrameNumber int) []byte {
	const nonReferenceSliceHeader = 0x01
	macroblockCount := (int(s.SPS.PicWidthInMbsMinus1) + 1) * (int(s.SPS.PicHeightInMapUnitsMinus1) + 1)
	if !s.SPS.FrameMbsOnlyFlag {
		macroblockCount *= 2
	}
	if s.PPS.hasSliceGroups || s.SPS.SeparateColourPlaneFlag || macroblockCount < 1 || macroblockCount > maxMacroblockCount {
		return nil
	}
	writer := &BitWriter{Buffer: append(make([]byte, LengthSize, 64), nonReferenceSliceHeader)}
	s.writeSkipHeader(writer, sourceFrameNumber)
	if s.PPS.isCABAC {
		writeSkipFlags(writer, macroblockCount, s.SPS.MbAdaptiveFrameFieldFlag)
	} else {
		writer.WriteUnsigned(macroblockCount) // mb_skip_run
	}
	data := writer.Finish()
	binary.BigEndian.PutUint32(data, uint32(len(data)-LengthSize))
	return data
}

func (s *Slice) writeSkipHeader(writer *BitWriter, sourceFrameNumber int) {
	const sliceTypeP, subtractFromPictureNumber, endOfModifications = 5, 0, 3
	sps, pps := s.SPS, s.PPS
	writeZeroIf := func(isPresent bool) {
		if isPresent {
			writer.WriteUnsigned(0)
		}
	}
	frameNumberMask := 1<<sps.frameNumberBitCount() - 1
	writer.WriteUnsigned(0, sliceTypeP, pps.id)
	writer.WriteBits(uint64(s.frameNumber&frameNumberMask), sps.frameNumberBitCount())
	if !sps.FrameMbsOnlyFlag {
		writer.WriteBits(0, 1) // field_pic_flag
	}
	if sps.PicOrderCntType == 0 {
		writer.WriteBits(uint64(s.orderCount), sps.orderCountBitCount())
		writeZeroIf(pps.hasBottomFieldOrder)
	} else if sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag {
		writer.WriteSigned(0) // delta_pic_order_cnt[0]
		writeZeroIf(pps.hasBottomFieldOrder)
	}
	writeZeroIf(pps.hasRedundantCount)
	writer.WriteBits(0b111, 3) // One active reference, and a modification of the list that selects it.
	writer.WriteUnsigned(subtractFromPictureNumber, (s.frameNumber-sourceFrameNumber-1)&frameNumberMask, endOfModifications)
	if pps.hasWeightedPrediction {
		writer.WriteUnsigned(0) // luma_log2_weight_denom
		writeZeroIf(sps.ChromaFormatIdc != 0)
		writer.WriteBits(0, 1+min(int(sps.ChromaFormatIdc), 1)) // luma_weight_l0_flag, chroma_weight_l0_flag
	}
	if pps.isCABAC {
		writer.WriteUnsigned(cabacInitID)
	}
	writer.WriteSigned(skipQuantizer - pps.initialQuantizer)
	if pps.hasDeblockingControl {
		writer.WriteUnsigned(1) // disable_deblocking_filter_idc
	}
}

// writeSkipFlags is the arithmetic coder of section 9.3.4 for a slice of skipped macroblocks. Every symbol but the last
// end_of_slice_flag is the more probable one, so the lower bound of the interval stays 0 and each shift writes a 0.
func writeSkipFlags(writer *BitWriter, macroblockCount int, hasMacroblockPairs bool) {
	alignmentBitCount := (8 - writer.pendingBitCount) % 8
	writer.WriteBits(1<<alignmentBitCount-1, alignmentBitCount)
	const endOfSliceRange = 2
	codeRange := 510
	narrowRange := func(amount int) {
		if codeRange -= amount; codeRange < 256 {
			codeRange *= 2
			writer.WriteBits(0, 1)
		}
	}
	for index := range macroblockCount {
		if index > 0 && (!hasMacroblockPairs || index%2 == 0) {
			narrowRange(endOfSliceRange)
		}
		narrowRange(leastProbableRanges[min(index, len(leastProbableRanges)-1)][codeRange>>6&3])
	}
	// The ninth bit of the final offset is the stop bit, which Finish writes.
	writer.WriteBits(uint64(codeRange-endOfSliceRange)>>1, 8)
}
