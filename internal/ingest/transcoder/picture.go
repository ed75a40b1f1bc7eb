package transcoder

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

const (
	startCode = "\x00\x00\x00\x01"
	// maxPrefixSize bounds the parameter sets, and the NAL units that wait for a slice.
	maxPrefixSize = 64 << 10
)

type unitKind int

const (
	unitOther unitKind = iota
	// unitFirstSet starts a group of parameter sets: it is an SPS of H.264, or a VPS of H.265.
	unitFirstSet
	unitParameterSet
	unitRecoveryPoint
	unitSlice
	unitKeyframeSlice
)

func classifyUnit(unit []byte, isHEVC bool) unitKind {
	if isHEVC {
		switch unitType := readHEVCUnitType(unit); {
		case unitType < h265.NALUType_BLA_W_LP:
			return unitSlice
		case unitType <= h265.NALUType_CRA_NUT:
			return unitKeyframeSlice
		case unitType == h265.NALUType_VPS_NUT:
			return unitFirstSet
		case unitType == h265.NALUType_SPS_NUT || unitType == h265.NALUType_PPS_NUT:
			return unitParameterSet
		}
		return unitOther
	}
	switch unitType := avc.UnitType(unit); {
	case unitType == h264.NALUTypeNonIDR:
		return unitSlice
	case unitType == h264.NALUTypeIDR:
		return unitKeyframeSlice
	case unitType == h264.NALUTypeSPS:
		return unitFirstSet
	case unitType == h264.NALUTypePPS:
		return unitParameterSet
	case unitType == h264.NALUTypeSEI && avc.HasRecoveryPoint(unit):
		return unitRecoveryPoint
	}
	return unitOther
}

func readHEVCUnitType(unit []byte) h265.NALUType { return h265.NALUType(unit[0] >> 1 & 0x3f) }

// startsPicture reads the first bit of a slice header, which in both codecs is set only in a picture's first slice.
func startsPicture(slice []byte, isHEVC bool) bool {
	headerSize := 1
	if isHEVC {
		headerSize = 2
	}
	return len(slice) > headerSize && slice[headerSize]&0x80 != 0
}

// isReference reports whether any unit of an H.264 picture has a nal_ref_idc above 0.
func isReference(picture []byte) bool {
	return slices.ContainsFunc(bytes.Split(picture, []byte(startCode)), func(unit []byte) bool { return len(unit) > 0 && unit[0]&0x60 != 0 })
}

// parsePictureSize returns the size that a unit declares, if it is an SPS.
func parsePictureSize(unit []byte, isHEVC bool) (_ pictureSize, isValid bool) {
	var sps interface {
		Unmarshal([]byte) error
		Width() int
		Height() int
	}
	switch {
	case isHEVC && readHEVCUnitType(unit) == h265.NALUType_SPS_NUT:
		sps = new(h265.SPS)
	case !isHEVC && avc.UnitType(unit) == h264.NALUTypeSPS:
		sps = new(h264.SPS)
	}
	if sps == nil || sps.Unmarshal(unit) != nil {
		return pictureSize{}, false
	}
	return pictureSize{sps.Width(), sps.Height()}, true
}

// pictureAssembler turns the messages of a video track into pictures with start codes. Each keyframe gets the current
// parameter sets, so that a new decoder can start there.
type pictureAssembler struct {
	declared      media.VideoTrack
	parameterSets []byte
	// prefix holds NAL units that arrived without a slice.
	prefix     []byte
	isKeyframe bool
	size       pictureSize
}

// assemble returns nil for a message without a slice. A recovery point counts as a keyframe. isContinuation
// reports that the message holds further slices of the previous picture.
func (a *pictureAssembler) assemble(declared *media.VideoTrack, frame *media.Frame) (data []byte, isKeyframe, isContinuation bool) {
	units := avc.SplitUnits(frame.Data, avc.LengthSize)
	if len(declared.SPS) > 0 && len(declared.PPS) > 0 && (!bytes.Equal(declared.SPS, a.declared.SPS) || !bytes.Equal(declared.PPS, a.declared.PPS)) {
		units = slices.Insert(units, 0, declared.SPS, declared.PPS)
	}
	a.declared, data, a.prefix = *declared, a.prefix, nil
	hasSlice, hasSets := false, false
	for _, unit := range units {
		data = append(append(data, startCode...), unit...)
		kind := classifyUnit(unit, declared.Codec == media.VideoH265)
		if kind >= unitSlice && !hasSlice {
			hasSlice, isContinuation = true, !startsPicture(unit, declared.Codec == media.VideoH265)
		}
		a.isKeyframe = a.isKeyframe || kind == unitKeyframeSlice || kind == unitRecoveryPoint
		if kind == unitFirstSet && !hasSets {
			a.parameterSets, hasSets = nil, true
		}
		if (kind == unitFirstSet || kind == unitParameterSet) && len(a.parameterSets)+len(unit) < maxPrefixSize {
			a.parameterSets = append(append(a.parameterSets, startCode...), unit...)
			if size, isValid := parsePictureSize(unit, declared.Codec == media.VideoH265); isValid {
				a.size = size
			}
		}
	}
	if !hasSlice {
		if len(data) < maxPrefixSize {
			a.prefix = data
		}
		return nil, false, false
	}
	if isKeyframe, a.isKeyframe = a.isKeyframe && !isContinuation && a.size != (pictureSize{}), false; isKeyframe {
		data = slices.Concat(a.parameterSets, data)
	}
	return data, isKeyframe, isContinuation
}
