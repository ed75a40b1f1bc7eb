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

// BuildGrayPicture returns a mid-gray IDR access unit for the given SPS.
// Consecutive pictures need different values of pictureID.
func BuildGrayPicture(spsUnit []byte, pictureID int) ([]byte, error) {
	sps := new(SPS)
	if err := sps.Unmarshal(spsUnit); err != nil {
		return nil, err
	}
	macroblockCount := (int(sps.PicWidthInMbsMinus1) + 1) * (int(sps.PicHeightInMapUnitsMinus1) + 1)
	if !sps.FrameMbsOnlyFlag || sps.ChromaFormatIdc != 1 || macroblockCount < 1 || macroblockCount > maxMacroblockCount ||
		max(sps.frameNumberBitCount(), sps.orderCountBitCount()) > maxCounterBitCount {
		return nil, errors.New("the H.264 SPS is not that of progressive 4:2:0 video")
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
	// The macroblock is Intra 16x16 with DC prediction, no change of quantizer and no coefficient.
	const sliceTypeI, macroblockCode, macroblockBitCount = 7, 0b00100_1_1_1, 8
	writer := &BitWriter{Buffer: []byte{referenceUnitFlags | byte(h264.NALUTypeIDR)}}
	writer.WriteUnsigned(0, sliceTypeI, generatedPictureSetID)
	writer.WriteBits(0, sps.frameNumberBitCount())
	writer.WriteUnsigned(pictureID)
	if sps.PicOrderCntType == 0 {
		writer.WriteBits(0, sps.orderCountBitCount())
	} else if sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag {
		writer.WriteSigned(0) // delta_pic_order_cnt[0]
	}
	writer.WriteBits(0, 2) // no_output_of_prior_pics_flag, long_term_reference_flag
	writer.WriteSigned(0)  // slice_qp_delta
	writer.WriteRepeated(macroblockCode, macroblockBitCount, macroblockCount)
	return writer.Finish()
}
