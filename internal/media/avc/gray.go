package avc

import (
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// generatedPictureSetID is the lowest ID of a PPS that a generated picture brings. Encoders number theirs from 0.
	generatedPictureSetID = 31
	// referenceUnitFlags is nal_ref_idc 3.
	referenceUnitFlags = 0x60
)

// grayMacroblocks has, by chroma_format_idc, a macroblock of Intra 16x16 with DC prediction, no change of quantizer and no coefficient.
// Only subsampled chroma has a prediction mode, and each plane of 4:4:4 has a block of DC coefficients.
var grayMacroblocks = [...]struct {
	code     uint64
	bitCount int
}{{0b00100_1_1, 7}, {0b00100_1_1_1, 8}, {0b00100_1_1_1, 8}, {0b00100_1_111, 9}}

// BuildGrayPicture returns a mid-gray IDR access unit for the given SPS.
// Consecutive pictures need different values of pictureID.
func BuildGrayPicture(spsUnit []byte, pictureID int) ([]byte, error) {
	sps := new(SPS)
	if err := sps.Unmarshal(spsUnit); err != nil {
		return nil, err
	}
	macroblockCount := (int(sps.PicWidthInMbsMinus1) + 1) * (int(sps.PicHeightInMapUnitsMinus1) + 1)
	if !sps.FrameMbsOnlyFlag {
		macroblockCount *= 2 // A map unit has one macroblock of each field.
	}
	if sps.SeparateColourPlaneFlag || int(sps.ChromaFormatIdc) >= len(grayMacroblocks) || macroblockCount < 1 || macroblockCount > maxMacroblockCount ||
		max(sps.frameNumberBitCount(), sps.orderCountBitCount()) > maxCounterBitCount {
		return nil, errors.New("the H.264 SPS has separate color planes, or a value out of range")
	}
	return AppendUnits(nil, buildPPS(generatedPictureSetID, sps), buildGraySlice(sps, pictureID, macroblockCount)), nil
}

// buildPPS returns a CAVLC PPS, which every profile allows.
func buildPPS(id int, sps *SPS) []byte {
	writer := &BitWriter{Buffer: []byte{referenceUnitFlags | byte(h264.NALUTypePPS)}}
	writer.WriteUnsigned(id, int(sps.ID))
	writer.WriteBits(0, 2)        // CAVLC, and no order count for a bottom field
	writer.WriteUnsigned(0, 0, 0) // one slice group, and one reference per list
	writer.WriteBits(0, 3)        // no weighted prediction
	writer.WriteUnsigned(0, 0, 0) // default quantizers
	writer.WriteBits(0, 3)        // no deblocking control, constrained prediction or redundant pictures
	return writer.Finish()
}

func buildGraySlice(sps *SPS, pictureID, macroblockCount int) []byte {
	const sliceTypeI = 7
	writer := &BitWriter{Buffer: []byte{referenceUnitFlags | byte(h264.NALUTypeIDR)}}
	writer.WriteUnsigned(0, sliceTypeI, generatedPictureSetID)
	writer.WriteBits(0, sps.frameNumberBitCount())
	if !sps.FrameMbsOnlyFlag {
		writer.WriteBits(0, 1) // field_pic_flag
	}
	writer.WriteUnsigned(pictureID)
	if sps.PicOrderCntType == 0 {
		writer.WriteBits(0, sps.orderCountBitCount())
	} else if sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag {
		writer.WriteSigned(0) // delta_pic_order_cnt[0]
	}
	writer.WriteBits(0, 2) // no_output_of_prior_pics_flag, long_term_reference_flag
	writer.WriteSigned(0)  // slice_qp_delta
	if macroblock := grayMacroblocks[sps.ChromaFormatIdc]; sps.MbAdaptiveFrameFieldFlag {
		for range macroblockCount / 2 { // Each pair starts with mb_field_decoding_flag.
			writer.WriteBits(macroblock.code<<macroblock.bitCount|macroblock.code, 1+2*macroblock.bitCount)
		}
	} else {
		writer.WriteRepeated(macroblock.code, macroblock.bitCount, macroblockCount)
	}
	return writer.Finish()
}
