package bitstream

import (
	"cmp"
	"encoding/binary"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// PictureFormat is what a stream declares about its decoded pictures.
type PictureFormat struct {
	Width, Height int
	// PixelAspectRatio is the width of a pixel divided by its height.
	PixelAspectRatio float64
	IsInterlaced     bool
	ColorDescription
}

// ColorDescription holds codes of ITU-T H.273. A stream that declares none has the zero value, or the codes for "unspecified".
type ColorDescription struct {
	Primaries, Transfer, Matrix uint8
	IsFullRange                 bool
}

// The transfer characteristics of HDR video, and the primaries of wide color gamuts.
const (
	TransferPQ      = 16
	TransferHLG     = 18
	PrimariesBT2020 = 9
	PrimariesP3     = 12
)

// matrixBT601 is the only matrix of VP8.
const matrixBT601 = 5

// ParsePictureFormat returns the format that data declares, if it is a VP8 keyframe or an SPS unit.
func ParsePictureFormat(codec media.VideoCodec, data []byte) (format PictureFormat, isFound bool) {
	var avcSet h264.SPS
	var hevcSet h265.SPS
	switch format.PixelAspectRatio = 1; {
	case len(data) == 0:
	case codec == media.VideoVP8:
		format.Width, format.Height, isFound = parseVP8KeyframeSize(data)
		format.Matrix = matrixBT601
	case codec == media.VideoH265 && readHEVCUnitType(data) == h265.NALUType_SPS_NUT && hevcSet.Unmarshal(data) == nil:
		format.Width, format.Height, isFound = hevcSet.Width(), hevcSet.Height(), true
		if vui := hevcSet.VUI; vui != nil {
			format.PixelAspectRatio = decodeAspectRatio(vui.AspectRatioIdc, vui.SarWidth, vui.SarHeight)
			format.ColorDescription = ColorDescription{vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients, vui.VideoFullRangeFlag}
		}
	case codec == media.VideoH264 && avc.UnitType(data) == h264.NALUTypeSPS && avcSet.Unmarshal(data) == nil:
		format.Width, format.Height, format.IsInterlaced, isFound = avcSet.Width(), avcSet.Height(), !avcSet.FrameMbsOnlyFlag, true
		if vui := avcSet.VUI; vui != nil {
			format.PixelAspectRatio = decodeAspectRatio(vui.AspectRatioIdc, vui.SarWidth, vui.SarHeight)
			format.ColorDescription = ColorDescription{vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients, vui.VideoFullRangeFlag}
		}
	}
	return format, isFound
}

// decodeAspectRatio implements table E-1, which H.264 and H.265 share.
func decodeAspectRatio(code uint8, width, height uint16) float64 {
	ratios := [...]float64{1, 1, 12. / 11, 10. / 11, 16. / 11, 40. / 33, 24. / 11, 20. / 11, 32. / 11, 80. / 33, 18. / 11, 15. / 11, 64. / 33, 160. / 99, 4. / 3, 3. / 2, 2}
	if int(code) < len(ratios) {
		return ratios[code]
	} else if width == 0 || height == 0 {
		return 1
	}
	return float64(width) / float64(height)
}

// parseVP8KeyframeSize reads the uncompressed data chunk of RFC 6386 section 9.1.
func parseVP8KeyframeSize(frame []byte) (width, height int, isKeyframe bool) {
	const headerSize, interframeFlag, startCode, sizeMask = 10, 1, "\x9d\x01\x2a", 1<<14 - 1
	if len(frame) < headerSize || frame[0]&interframeFlag != 0 || string(frame[3:6]) != startCode {
		return 0, 0, false
	}
	return int(binary.LittleEndian.Uint16(frame[6:]) & sizeMask), int(binary.LittleEndian.Uint16(frame[8:]) & sizeMask), true
}

// ParseRotation returns the counterclockwise quarter turns that a NAL unit asks for, if it is SEI with a display
// orientation message.
func ParseRotation(codec media.VideoCodec, unit []byte) (quarterTurnCount int, isFound bool) {
	const orientationType, cancelFlag, quarterTurn = 47, 0x80, 1 << 14
	message := findSEIMessage(codec, unit, orientationType)
	if len(message) < 3 || message[0]&cancelFlag != 0 {
		return 0, false
	}
	// The angle follows three flags.
	angle := int(binary.BigEndian.Uint16(message) << 3)
	return (angle + quarterTurn/2) / quarterTurn % 4, true
}

// ResolveDisplay prefers what the SEI of keyframeUnits declares to what the container does, and that to the parameter sets' format.
func ResolveDisplay(codec media.VideoCodec, keyframeUnits [][]byte, container media.Display, format PictureFormat) media.Display {
	display := media.Display{QuarterTurnCount: container.QuarterTurnCount, PixelAspectRatio: cmp.Or(container.PixelAspectRatio, format.PixelAspectRatio)}
	for _, unit := range keyframeUnits {
		if quarterTurnCount, isFound := ParseRotation(codec, unit); isFound {
			display.QuarterTurnCount = quarterTurnCount
		}
	}
	return display
}

// ParsePreferredTransfer returns the transfer characteristics that replace those of the SPS, if a NAL unit is SEI that
// declares them, or else 0. Broadcast encoders declare HLG in this way.
func ParsePreferredTransfer(codec media.VideoCodec, unit []byte) uint8 {
	const alternativeTransferType = 147
	if message := findSEIMessage(codec, unit, alternativeTransferType); len(message) > 0 {
		return message[0]
	}
	return 0
}

func findSEIMessage(codec media.VideoCodec, unit []byte, messageType int) (message []byte) {
	if codec == media.VideoH264 && avc.UnitType(unit) == h264.NALUTypeSEI {
		message, _ = avc.FindSEIMessage(unit[1:], messageType)
	} else if codec == media.VideoH265 && len(unit) > 2 && readHEVCUnitType(unit) == h265.NALUType_PREFIX_SEI_NUT {
		message, _ = avc.FindSEIMessage(unit[2:], messageType)
	}
	return message
}
