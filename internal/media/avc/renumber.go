package avc

import "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

// canReplaceReference reports whether a skip picture can take the place of the stream's only reference. The copy has the
// same samples, and only B slices use more of a reference than that.
func (h *History) canReplaceReference(sps *SPS) bool {
	return h.MayRenumber && sps.MaxNumRefFrames == 1 && sps.FrameMbsOnlyFlag && sps.PicOrderCntType != 1 && !h.hasBSlices
}

// RenumberPicture takes the access unit of the newest picture, and advances its frame number and order count past the skip
// pictures that have replaced a reference. It returns data itself if there are none since the last IDR picture.
func (h *History) RenumberPicture(data []byte) (renumbered []byte) {
	if h.replacementCount == 0 {
		return data
	}
	for _, unit := range SplitUnits(data, LengthSize) {
		if UnitType(unit) == h264.NALUTypeNonIDR {
			unit = renumberSlice(unit, h.pictures[0].SPS, h.replacementCount)
		}
		renumbered = AppendUnits(renumbered, unit)
	}
	return renumbered
}

// renumberSlice changes only fields of a fixed size, so the slice's data keeps its alignment.
func renumberSlice(unit []byte, sps *SPS, frameCount int) []byte {
	reader := bitReader{data: h264.EmulationPreventionRemove(unit[1:])}
	for range 3 {
		reader.readUnsigned() // first_mb_in_slice, slice_type and pic_parameter_set_id
	}
	reader.addToField(sps.frameNumberBitCount(), frameCount)
	if sps.PicOrderCntType == 0 {
		reader.addToField(sps.orderCountBitCount(), 2*frameCount)
	}
	writer := BitWriter{Buffer: append(make([]byte, 0, len(unit)+1), unit[0])}
	return writer.finishWith(reader.data)
}

// finishWith writes the rest of a unit, which includes its trailing bits, and returns Buffer.
func (w *BitWriter) finishWith(data []byte) []byte {
	for _, value := range data {
		w.WriteBits(uint64(value), 8)
	}
	if w.zeroByteCount == 2 {
		return append(w.Buffer, 3) // The unit ends with a cabac_zero_word (section 7.4.1).
	}
	return w.Buffer
}

// addToField reads a field, and overwrites it with the low bits of its sum with amount.
func (r *bitReader) addToField(bitCount, amount int) {
	value := r.readBits(bitCount)
	for index := 0; index < bitCount && !r.hasFailed; index++ {
		position := r.position - 1 - index
		r.data[position/8] ^= byte((value^(value+amount))>>index&1) << (7 - position%8)
	}
}
