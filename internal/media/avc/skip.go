package avc

import "slices"

const (
	// historyLength covers the largest decoded picture buffer, and as many pictures that are not references.
	historyLength = 32
	// maxMacroblockCount is that of a picture of level 6.2.
	maxMacroblockCount = 139_264
)

type timedPicture struct {
	Slice
	presentationTime int64
}

// History holds the newest pictures of a stream since its last IDR picture, in decode order.
type History struct {
	// MayRenumber allows RenumberPicture to change the stream's own bytes, which lets skip pictures have distinct order counts.
	MayRenumber bool

	// previousPictures is the value of pictures before the newest Add.
	pictures, previousPictures []timedPicture
	// skipPictureSetID is the PPS ID of the newest skip picture.
	skipPictureSetID int
	// replacementCount counts the skip pictures that are references.
	replacementCount int
	hasBSlices       bool
}

// Add appends a picture, given its first slice.
func (h *History) Add(slice Slice, presentationTime int64) {
	h.previousPictures = append(h.previousPictures[:0], h.pictures...)
	if h.hasBSlices = h.hasBSlices || slice.isBSlice; slice.IsIDR {
		h.pictures, h.replacementCount = h.pictures[:0], 0
	} else if len(h.pictures) == historyLength {
		h.pictures = slices.Delete(h.pictures, 0, 1)
	}
	if slice.isReference {
		h.markReferences(&slice)
	}
	h.pictures = append(h.pictures, timedPicture{slice, presentationTime})
}

// RemoveNewest undoes the newest Add, unless that was of an IDR picture.
func (h *History) RemoveNewest() { h.pictures = append(h.pictures[:0], h.previousPictures...) }

// HasBSlices reports whether the stream has ever had one.
func (h *History) HasBSlices() bool { return h.hasBSlices }

// BuildSkipPicture returns an access unit that keeps the picture of presentationTime on screen: a P picture whose
// macroblocks are all skipped. After RenumberPicture, the stream's own pictures decode as they would without it.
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
		if picture.isReference {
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
		skipped.orderCount = displayed.orderCount&^1 - 1
	}
	if skipped.isReference = h.canReplaceReference(skipped.SPS); skipped.isReference {
		skipped.orderCount = h.pictures[len(h.pictures)-1].orderCount + 2
	}
	distance := skipped.frameNumber - source.frameNumber
	skipped.frameNumber, skipped.orderCount = skipped.frameNumber+h.replacementCount, skipped.orderCount+2*h.replacementCount
	data := skipped.encodeAsSkipped(distance, h.selectPictureSetID())
	if skipped.isReference && data != nil {
		h.replacementCount++
	}
	return data
}

// selectPictureSetID returns a PPS ID that neither the stream nor the previous skip picture uses. Unless they are
// references, consecutive skip pictures have no other field that may differ, and a decoder takes slices without a difference
// for one picture (section 7.4.1.2.4).
func (h *History) selectPictureSetID() int {
	id := generatedPictureSetID
	for id == h.skipPictureSetID || slices.ContainsFunc(h.pictures, func(picture timedPicture) bool { return picture.PPS.id == id }) {
		id++
	}
	h.skipPictureSetID = id
	return id
}

// encodeAsSkipped copies the reference whose frame number is sourceDistance lower.
func (s *Slice) encodeAsSkipped(sourceDistance, pictureSetID int) []byte {
	const nonReferenceSliceHeader, referenceFlag, sliceTypeP, subtractFromPictureNumber, endOfModifications = 0x01, 0x40, 5, 0, 3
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
	if s.isReference {
		writer.Buffer[0] |= referenceFlag
		writer.WriteBits(0, 1) // adaptive_ref_pic_marking_mode_flag
	}
	writer.WriteSigned(0)                 // slice_qp_delta
	writer.WriteUnsigned(macroblockCount) // mb_skip_run
	return AppendUnits(nil, buildPPS(pictureSetID, sps), writer.Finish())
}
