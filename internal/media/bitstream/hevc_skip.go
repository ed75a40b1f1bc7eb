package bitstream

import (
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

const (
	maxHEVCReferenceCount = 15
	// skipPictureSetID is the highest PPS ID. Encoders number theirs from 0.
	skipPictureSetID = 63
)

// HEVCHistory describes the newest picture of an H.265 stream.
type HEVCHistory struct {
	sps h265.SPS
	pps h265.PPS
	// distances holds the differences of order count to the picture itself and to its references. It is nil if they are unknown.
	distances             []int
	orderCount, skipCount int
	// lastOrderCount is that of the picture which is presented last.
	lastOrderCount int
}

// HasReordering reports that a decoder cannot continue the stream after skip pictures. It holds some of those back in place
// of the stream's own, under order counts that the next pictures have too.
func (h *HEVCHistory) HasReordering() bool {
	count := len(h.sps.MaxNumReorderPics)
	return count > 0 && h.sps.MaxNumReorderPics[count-1] > 0
}

// NeedsNewDecoder reports that skip pictures leave a decoder unusable, because of reordering or because they keep no long-term references.
func (h *HEVCHistory) NeedsNewDecoder() bool {
	return h.HasReordering() || h.sps.LongTermRefPicsPresentFlag
}

// AddUnit takes the stream's next NAL unit, which is not empty.
func (h *HEVCHistory) AddUnit(unit []byte) {
	switch unitType := readHEVCUnitType(unit); {
	case unitType == h265.NALUType_SPS_NUT:
		if h.sps.Unmarshal(unit) != nil {
			h.sps = h265.SPS{}
		}
		h.distances = nil
	case unitType == h265.NALUType_PPS_NUT:
		_ = h.pps.Unmarshal(unit) // A decoder cannot use a malformed one either.
	case ClassifyUnit(media.VideoH265, unit) >= UnitSlice && startsPicture(media.VideoH265, unit):
		if h.distances = h.parseSliceHeader(unit); h.distances != nil && h.NeedsNewDecoder() {
			mask := 1<<(h.sps.Log2MaxPicOrderCntLsbMinus4+4) - 1
			if unitType >= h265.NALUType_BLA_W_LP || (h.orderCount-h.lastOrderCount)&mask <= mask/2 {
				h.lastOrderCount = h.orderCount
			}
			h.distances, h.skipCount = h.distances[:1], 0
		}
	}
}

// parseSliceHeader reads up to the short-term reference picture set (ITU-T H.265 section 7.3.6.1).
func (h *HEVCHistory) parseSliceHeader(unit []byte) (distances []int) {
	const maxHeaderSize, maxOrderCountExponent = 64, 12
	sps, unitType := &h.sps, readHEVCUnitType(unit)
	if len(sps.MaxNumReorderPics) == 0 || sps.SeparateColourPlaneFlag || sps.Log2MaxPicOrderCntLsbMinus4 > maxOrderCountExponent {
		return nil
	}
	data, position, hasFailed := h264.EmulationPreventionRemove(unit[2:min(len(unit), maxHeaderSize)]), 1, false
	readBits := func(bitCount int) int {
		value, err := bits.ReadBits(data, &position, bitCount)
		hasFailed = hasFailed || err != nil
		return int(value)
	}
	readUnsigned := func() int {
		value, err := bits.ReadGolombUnsigned(data, &position)
		hasFailed = hasFailed || err != nil
		return int(value)
	}
	if unitType >= h265.NALUType_BLA_W_LP {
		readBits(1) // no_output_of_prior_pics_flag
	}
	readUnsigned() // slice_pic_parameter_set_id
	for range h.pps.NumExtraSliceHeaderBits {
		readBits(1)
	}
	if readUnsigned(); h.pps.OutputFlagPresentFlag { // slice_type
		readBits(1)
	}
	if distances, h.orderCount = []int{0}, 0; unitType == h265.NALUType_IDR_W_RADL || unitType == h265.NALUType_IDR_N_LP {
		return distances
	}
	h.orderCount = readBits(int(sps.Log2MaxPicOrderCntLsbMinus4) + 4)
	switch sets := sps.ShortTermRefPicSets; {
	case readBits(1) == 1: // short_term_ref_pic_set_sps_flag
		index := 0
		for count := 1; count < len(sets); count *= 2 {
			index = 2*index + readBits(1)
		}
		if index >= len(sets) {
			return nil
		}
		for _, delta := range sets[index].DeltaPocS0 {
			distances = append(distances, -int(delta))
		}
	case len(sets) > 0 && readBits(1) == 1: // inter_ref_pic_set_prediction_flag
		return nil
	default:
		count, _ := readUnsigned(), readUnsigned()
		for index := range min(count, maxHEVCReferenceCount) {
			distances = append(distances, distances[index]+readUnsigned()+1)
			readBits(1) // used_by_curr_pic_s0_flag
		}
	}
	if hasFailed || len(distances) > maxHEVCReferenceCount {
		return nil
	}
	return distances
}

// BuildSkipPicture returns an access unit that shows the newest picture again and keeps all references, or nil. It is only
// for ffmpeg's decoder, which needs no end of the slice. With NeedsNewDecoder, it shows and keeps only the picture that is presented last.
func (h *HEVCHistory) BuildSkipPicture() []byte {
	const sliceTypeP, oneMergeCandidate, quantizerDelta = 1, 4, 25
	if h.distances == nil {
		return nil
	}
	// The order count must differ from those of the previous skip picture and of the stream's next picture.
	h.skipCount++
	sps, orderCount, offset := &h.sps, h.orderCount, 5+2*(h.skipCount%2)
	if h.NeedsNewDecoder() {
		orderCount, offset = h.lastOrderCount, h.skipCount
	}
	writer := &avc.BitWriter{Buffer: []byte{byte(h265.NALUType_TRAIL_N) << 1, 1}}
	writeZeroFlags := func(arePresent ...bool) {
		for _, isPresent := range arePresent {
			if isPresent {
				writer.WriteBits(0, 1)
			}
		}
	}
	writer.WriteBits(1, 1) // first_slice_segment_in_pic_flag
	writer.WriteUnsigned(skipPictureSetID, sliceTypeP)
	bitCount := int(sps.Log2MaxPicOrderCntLsbMinus4) + 4
	writer.WriteBits(uint64(orderCount+offset)&(1<<bitCount-1), bitCount)
	writeZeroFlags(true, len(sps.ShortTermRefPicSets) > 0) // The reference picture set is explicit.
	writer.WriteUnsigned(len(h.distances), 0, offset-1)
	writer.WriteBits(1, 1)
	for index, distance := range h.distances[1:] {
		writer.WriteUnsigned(max(distance-h.distances[index]-1, 0) & 0x7fff)
		writer.WriteBits(0, 1)
	}
	if sps.LongTermRefPicsPresentFlag {
		writer.WriteUnsigned(0) // num_long_term_pics. h265.SPS refuses sets that would need num_long_term_sps.
	}
	// There is no temporal prediction, no sample adaptive offset, and no override of the number of references.
	writeZeroFlags(sps.TemporalMvpEnabledFlag, sps.SampleAdaptiveOffsetEnabledFlag, sps.SampleAdaptiveOffsetEnabledFlag && sps.ChromaFormatIdc != 0, true)
	writer.WriteUnsigned(oneMergeCandidate)
	writer.WriteSigned(quantizerDelta)
	writer.Finish()
	// At quantizer 51, "skipped" and "not split" are the most probable symbols of every context, which zero bits select.
	const wordCount = 256
	writer.WriteRepeated(0, 8, 4*wordCount)
	return avc.AppendUnits(nil, h.buildPPS(), writer.Finish())
}

// buildPPS returns a PPS without any coding tool (section 7.3.2.3.1).
func (h *HEVCHistory) buildPPS() []byte {
	writer := &avc.BitWriter{Buffer: []byte{byte(h265.NALUType_PPS_NUT) << 1, 1}}
	writer.WriteUnsigned(skipPictureSetID, int(h.sps.ID))
	writer.WriteBits(0, 7)
	writer.WriteUnsigned(0, 0, 0) // one reference per list, and quantizer 26
	writer.WriteBits(0, 3)
	writer.WriteUnsigned(0, 0) // chroma quantizer offsets
	writer.WriteBits(0, 10)
	writer.WriteUnsigned(0) // log2_parallel_merge_level_minus2
	writer.WriteBits(0, 2)
	return writer.Finish()
}
