// Package bitstream finds pictures, keyframes and picture formats in every video codec that a host may send.
package bitstream

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// UnitKind classifies a NAL unit of H.264 or H.265.
type UnitKind int

// UnitFirstSet starts a group of parameter sets: it is an SPS of H.264, or a VPS of H.265.
const (
	UnitOther UnitKind = iota
	UnitFirstSet
	UnitParameterSet
	UnitRecoveryPoint
	UnitSlice
	UnitKeyframeSlice
)

// Content describes the data of one media.Frame, as a host sent it.
type Content struct {
	HasSlice bool
	// StartsPicture is false for further slices of the previous picture.
	StartsPicture bool
	// IsRandomAccess reports a keyframe or a recovery point. Without a slice, it applies to the next picture.
	IsRandomAccess bool
}

// InspectFrame describes data, which may be any bytes.
func InspectFrame(codec media.VideoCodec, data []byte) (content Content) {
	if codec == media.VideoVP8 {
		_, isKeyframe := ParsePictureFormat(codec, data)
		return Content{HasSlice: len(data) > 0, StartsPicture: len(data) > 0, IsRandomAccess: isKeyframe}
	}
	for _, unit := range avc.SplitUnits(data, avc.LengthSize) {
		kind := ClassifyUnit(codec, unit)
		if kind >= UnitSlice && !content.HasSlice {
			content.HasSlice, content.StartsPicture = true, startsPicture(codec, unit)
		}
		content.IsRandomAccess = content.IsRandomAccess || kind == UnitKeyframeSlice || kind == UnitRecoveryPoint
	}
	return content
}

// ClassifyUnit returns the kind of a NAL unit, which is not empty.
func ClassifyUnit(codec media.VideoCodec, unit []byte) UnitKind {
	if codec == media.VideoH265 {
		switch unitType := readHEVCUnitType(unit); {
		case unitType < h265.NALUType_BLA_W_LP:
			return UnitSlice
		case unitType <= h265.NALUType_CRA_NUT:
			return UnitKeyframeSlice
		case unitType == h265.NALUType_VPS_NUT:
			return UnitFirstSet
		case unitType == h265.NALUType_SPS_NUT || unitType == h265.NALUType_PPS_NUT:
			return UnitParameterSet
		}
		return UnitOther
	}
	switch unitType := avc.UnitType(unit); {
	case unitType == h264.NALUTypeNonIDR:
		return UnitSlice
	case unitType == h264.NALUTypeIDR:
		return UnitKeyframeSlice
	case unitType == h264.NALUTypeSPS:
		return UnitFirstSet
	case unitType == h264.NALUTypePPS:
		return UnitParameterSet
	case unitType == h264.NALUTypeSEI && avc.HasRecoveryPoint(unit):
		return UnitRecoveryPoint
	}
	return UnitOther
}

func readHEVCUnitType(unit []byte) h265.NALUType { return h265.NALUType(unit[0] >> 1 & 0x3f) }

// StartsPicture reports whether a NAL unit, which is not empty, is the first slice of a picture.
func StartsPicture(codec media.VideoCodec, unit []byte) bool {
	return ClassifyUnit(codec, unit) >= UnitSlice && startsPicture(codec, unit)
}

// startsPicture reads the first bit of a slice header, which in both codecs is set only in a picture's first slice.
func startsPicture(codec media.VideoCodec, slice []byte) bool {
	headerSize := 1
	if codec == media.VideoH265 {
		headerSize = 2
	}
	return len(slice) > headerSize && slice[headerSize]&0x80 != 0
}
