package transcoder

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

const (
	startCode = "\x00\x00\x00\x01"
	// hevcEndOfSequence makes an H.265 decoder start anew at a keyframe of an open GOP.
	hevcEndOfSequence = "\x48\x01"
	// maxParameterSetsSize bounds the parameter sets that each keyframe repeats.
	maxParameterSetsSize = 64 << 10
)

// picture is one encoded picture of the host.
type picture struct {
	// id counts the pictures in decode order. A new decoder must start at the picture of keyframeID to decode this one.
	id, keyframeID   int64
	presentationTime int64
	arrivalTime      time.Time
	source           *sourceFormat
	// data has start codes, unless it is VP8. captions holds its caption triplets.
	data, captions          []byte
	isKeyframe, isReference bool
	// recoveryCount is the number of reference pictures after a keyframe that complete its intra refresh.
	recoveryCount int
	// needsReset reports a recovery point of H.264 with B-frames. videoPlan clears it unless the picture follows a loss.
	needsReset bool
	// lacksReference reports that the stream omits a reference picture just before this one.
	lacksReference bool
	// isOmitted reports that no frame shows the picture.
	isOmitted bool
}

// pictureAssembler prepares the frames of a video track for ffmpeg. Each keyframe gets the current parameter sets, so that a
// new decoder can start there.
type pictureAssembler struct {
	declared      media.VideoTrack
	parameterSets []byte
	// declaredFormat is that of the newest parameter sets, and source that of the newest keyframe or nil.
	declaredFormat sourceFormat
	source         *sourceFormat
	// These describe an H.264 stream.
	sets       avc.ParameterSets
	references avc.ReferenceCounter
	// These describe an H.265 stream. hasLoss reports a loss or a missing reference since its newest keyframe.
	hevcReferences bitstream.HEVCReferenceTracker
	hasLoss        bool
}

// assemble returns a picture without IDs and times. Its source is nil before the first keyframe with parameter sets.
func (a *pictureAssembler) assemble(declared *media.VideoTrack, frame *media.Frame) *picture {
	if declared.Codec != a.declared.Codec {
		*a = pictureAssembler{}
	}
	assembled := &picture{data: frame.Data, isReference: true}
	if declared.Codec != media.VideoVP8 {
		a.assembleUnits(declared, frame, assembled)
	} else if format, isKeyframe := bitstream.ParsePictureFormat(declared.Codec, frame.Data); isKeyframe {
		a.source, assembled.isKeyframe = &sourceFormat{PictureFormat: format, Codec: declared.Codec}, true
	}
	a.declared, assembled.source = *declared, a.source
	return assembled
}

func (a *pictureAssembler) assembleUnits(declared *media.VideoTrack, frame *media.Frame, assembled *picture) {
	codec, units := declared.Codec, avc.SplitUnits(frame.Data, avc.LengthSize)
	if len(declared.SPS) > 0 && len(declared.PPS) > 0 && (!bytes.Equal(declared.SPS, a.declared.SPS) || !bytes.Equal(declared.PPS, a.declared.PPS)) {
		units = slices.Insert(units, 0, declared.SPS, declared.PPS)
	}
	data, hasSets, hasSlice, isIDR := make([]byte, 0, len(frame.Data)), false, false, false
	for _, unit := range units {
		switch kind := bitstream.ClassifyUnit(codec, unit); {
		case kind == bitstream.UnitFirstSet || kind == bitstream.UnitParameterSet:
			if kind == bitstream.UnitFirstSet && !hasSets {
				a.parameterSets, hasSets = nil, true
			}
			unit = a.addParameterSet(codec, unit)
		case kind < bitstream.UnitSlice:
			assembled.captions = bitstream.AppendCaptions(assembled.captions, codec, unit)
		case codec == media.VideoH264 && !hasSlice:
			if slice, err := a.sets.ParseSlice(unit); err == nil {
				assembled.isReference, assembled.lacksReference = slice.IsReference(), !a.references.AddPicture(&slice) && !frame.FollowsLoss
			}
			hasSlice, isIDR = true, kind == bitstream.UnitKeyframeSlice
		case !hasSlice:
			if hasSlice, a.hasLoss = true, a.hasLoss || frame.FollowsLoss; a.hasLoss {
				a.hevcReferences.Reset()
			}
			assembled.lacksReference = !a.hevcReferences.AddPicture(unit)
			a.hasLoss = a.hasLoss || assembled.lacksReference
		}
		data = append(append(data, startCode...), unit...)
	}
	if assembled.data = data; frame.IsKeyframe && a.declaredFormat != (sourceFormat{}) {
		if a.source == nil || frame.FollowsLoss {
			a.references = avc.ReferenceCounter{} // The classifier removes the leading pictures of an open GOP here.
		}
		a.source, assembled.needsReset = describeSource(a.declaredFormat, declared, units), codec == media.VideoH264 && !isIDR && !a.declaredFormat.ForbidsReordering
		assembled.isKeyframe, assembled.recoveryCount, assembled.data = true, findRecoveryCount(codec, units), slices.Concat(a.parameterSets, data)
		if a.hasLoss {
			assembled.data, a.hasLoss = slices.Concat([]byte(startCode+hevcEndOfSequence), assembled.data), false
		}
	}
}

// addParameterSet returns unit as the decoder is to get it.
func (a *pictureAssembler) addParameterSet(codec media.VideoCodec, unit []byte) []byte {
	if len(a.parameterSets)+len(unit) >= maxParameterSetsSize {
		return unit
	}
	if format, isFound := bitstream.ParsePictureFormat(codec, unit); isFound {
		a.declaredFormat = sourceFormat{PictureFormat: format, Codec: codec, ForbidsReordering: codec == media.VideoH264 && bitstream.ForbidsReordering(unit)}
	}
	if codec == media.VideoH265 {
		a.hevcReferences.AddParameterSet(unit)
		unit = bitstream.RemoveHEVCReordering(unit)
	} else {
		_ = a.sets.Add(unit) // The decoder rejects the pictures of a malformed one.
	}
	a.parameterSets = append(append(a.parameterSets, startCode...), unit...)
	return unit
}

func findRecoveryCount(codec media.VideoCodec, keyframeUnits [][]byte) (referenceCount int) {
	for _, unit := range keyframeUnits {
		if kind := bitstream.ClassifyUnit(codec, unit); kind == bitstream.UnitKeyframeSlice {
			return 0
		} else if kind == bitstream.UnitRecoveryPoint {
			referenceCount, _ = avc.ParseRecoveryPoint(unit)
		}
	}
	return referenceCount
}

// describeSource prefers what a keyframe's SEI declares to what its container does, and that to its parameter sets.
func describeSource(source sourceFormat, container *media.VideoTrack, keyframeUnits [][]byte) *sourceFormat {
	display := bitstream.ResolveDisplay(container.Codec, keyframeUnits, container.Display, source.PictureFormat)
	source.QuarterTurnCount, source.PixelAspectRatio = display.QuarterTurnCount, display.PixelAspectRatio
	for _, unit := range keyframeUnits {
		source.Transfer = cmp.Or(bitstream.ParsePreferredTransfer(container.Codec, unit), source.Transfer)
	}
	return &source
}
