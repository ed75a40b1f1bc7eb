package bitstream

import (
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"vaselka/internal/media/avc"
)

// bitCopier copies the fields of a NAL unit, and records whether any was malformed.
type bitCopier struct {
	data      []byte
	position  int
	writer    avc.BitWriter
	hasFailed bool
}

func (c *bitCopier) copyBits(bitCount int) (value int) {
	for range bitCount {
		bit, err := bits.ReadBits(c.data, &c.position, 1)
		c.writer.WriteBits(bit, 1)
		value, c.hasFailed = value<<1|int(bit), c.hasFailed || err != nil
	}
	return value
}

func (c *bitCopier) readUnsigned() int {
	value, err := bits.ReadGolombUnsigned(c.data, &c.position)
	c.hasFailed = c.hasFailed || err != nil
	return int(value & 0xffffff)
}

func (c *bitCopier) copyUnsigned(count int) (lastValue int) {
	for range count {
		lastValue = c.readUnsigned()
		c.writer.WriteUnsigned(lastValue)
	}
	return lastValue
}

// RemoveHEVCReordering sets sps_max_num_reorder_pics to 0 if unit is a valid H.265 SPS (ITU-T H.265 section 7.3.2.2), and
// returns any other unit as it is. A decoder then outputs each picture as soon as it is decoded, with the same samples.
func RemoveHEVCReordering(unit []byte) []byte {
	const headerSize, profileBitCount, levelBitCount, separablePlanesFormat = 2, 88, 8, 3
	if len(unit) <= headerSize || readHEVCUnitType(unit) != h265.NALUType_SPS_NUT {
		return unit
	}
	c := bitCopier{data: h264.EmulationPreventionRemove(unit[headerSize:]), writer: avc.BitWriter{Buffer: []byte{unit[0], unit[1]}}}
	c.copyBits(4) // sps_video_parameter_set_id
	subLayerCount, subLayerBitCount := c.copyBits(3), 0
	c.copyBits(1 + profileBitCount + levelBitCount)
	for range subLayerCount {
		subLayerBitCount += profileBitCount*c.copyBits(1) + levelBitCount*c.copyBits(1)
	}
	if subLayerCount > 0 {
		c.copyBits(2*(8-subLayerCount) + subLayerBitCount)
	}
	if c.copyUnsigned(2) == separablePlanesFormat { // sps_seq_parameter_set_id and chroma_format_idc
		c.copyBits(1)
	}
	c.copyUnsigned(2)                 // the picture size
	c.copyUnsigned(4 * c.copyBits(1)) // the conformance window
	c.copyUnsigned(3)                 // the bit depths and log2_max_pic_order_cnt_lsb_minus4
	for range 1 + subLayerCount*c.copyBits(1) {
		c.copyUnsigned(1) // sps_max_dec_pic_buffering_minus1
		c.readUnsigned()
		c.writer.WriteUnsigned(0)
		c.copyUnsigned(1) // sps_max_latency_increase_plus1
	}
	stopPosition := 8*len(c.data) - 1
	for stopPosition > 0 && c.data[stopPosition/8]>>(7-stopPosition%8)&1 == 0 {
		stopPosition--
	}
	if c.hasFailed || stopPosition < c.position {
		return unit
	}
	c.copyBits(stopPosition - c.position)
	return c.writer.Finish()
}

// ForbidsReordering reports whether unit is an H.264 SPS that declares max_num_reorder_frames as 0.
func ForbidsReordering(unit []byte) bool {
	var set h264.SPS
	return set.Unmarshal(unit) == nil && set.VUI != nil && set.VUI.BitstreamRestriction != nil && set.VUI.BitstreamRestriction.MaxNumReorderFrames == 0
}
