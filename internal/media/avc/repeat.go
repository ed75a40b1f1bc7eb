package avc

import "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

// aliasFactor makes the code of a PPS ID one byte longer, so that the data of a CABAC slice keeps its alignment.
const aliasFactor = 16

// RepeatPicture returns an access unit that decodes to the same samples as picture, which is no reference, until the next
// reference is decoded. Its slices use copies of their parameter sets, because consecutive pictures must differ in a header field
// (section 7.4.1.2.4). Consecutive calls therefore need consecutive values of repeatIndex. The result is nil if no PPS ID is free.
func (p *ParameterSets) RepeatPicture(picture []byte, first *Slice, repeatIndex int) []byte {
	alias := (first.PPS.id+1)*aliasFactor + aliasFactor/2 + repeatIndex%2 // The offset avoids the IDs of skip pictures.
	if alias >= len(p.pictures) || p.pictures[alias] != nil {
		return nil
	}
	data := AppendUnits(nil, replaceUnsigned(first.PPS.Unit, 0, alias))
	for _, unit := range SplitUnits(picture, LengthSize) {
		if UnitType(unit) != h264.NALUTypeNonIDR {
			continue
		}
		if slice, err := p.ParseSlice(unit); err != nil || slice.PPS.id != first.PPS.id || slice.isReference || slice.isField {
			return nil
		}
		data = AppendUnits(data, replaceUnsigned(unit, 2, alias)) // It follows first_mb_in_slice and slice_type.
	}
	return data
}

// replaceUnsigned returns unit with another value for one of the Exp-Golomb codes that it starts with. The codes' lengths must differ by whole bytes.
func replaceUnsigned(unit []byte, codeIndex, value int) []byte {
	reader := bitReader{data: h264.EmulationPreventionRemove(unit[1:])}
	writer := BitWriter{Buffer: append(make([]byte, 0, len(unit)+2), unit[0])}
	for range codeIndex {
		writer.WriteUnsigned(reader.readUnsigned())
	}
	reader.readUnsigned()
	writer.WriteUnsigned(value)
	bitCount := -reader.position & 7
	writer.WriteBits(uint64(reader.readBits(bitCount)), bitCount)
	return writer.finishWith(reader.data[min(reader.position/8, len(reader.data)):])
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
