package transcoder

import (
	"bytes"
	"cmp"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

const (
	startCode = "\x00\x00\x00\x01"
	// hevcEndOfSequence makes an H.265 decoder start anew at a keyframe of an open GOP.
	hevcEndOfSequence = "\x48\x01"
	// maxPrefixSize bounds the parameter sets, and the NAL units that wait for a slice.
	maxPrefixSize = 64 << 10
)

// isReference reports whether any unit of an H.264 picture has a nal_ref_idc above 0.
func isReference(picture []byte) bool {
	return slices.ContainsFunc(bytes.Split(picture, []byte(startCode)), func(unit []byte) bool { return len(unit) > 0 && unit[0]&0x60 != 0 })
}

// pictureAssembler turns the messages of a video track into pictures with start codes. Each keyframe gets the current
// parameter sets, so that a new decoder can start there.
type pictureAssembler struct {
	declared      media.VideoTrack
	parameterSets []byte
	// prefix holds NAL units that arrived without a slice.
	prefix []byte
	// declaredFormat is that of the newest parameter sets, and source that of the newest keyframe.
	declaredFormat bitstream.PictureFormat
	source         sourceFormat
	// recoveryCount is that of the newest keyframe's recovery point, or 0.
	recoveryCount   int
	isRecoveryPoint bool
	// These describe an H.264 stream.
	sets   avc.ParameterSets
	slices avc.History

	hevcHistory bitstream.HEVCHistory
}

// assemble returns nil for a message without a slice. isContinuation reports that the message holds further slices of
// the previous picture.
func (a *pictureAssembler) assemble(declared *media.VideoTrack, frame *media.Frame) (data []byte, isKeyframe, isContinuation bool) {
	if declared.Codec == media.VideoVP8 {
		a.declared = *declared
		if format, isKeyframe := bitstream.ParsePictureFormat(declared.Codec, frame.Data); isKeyframe {
			a.source = sourceFormat{PictureFormat: format}
		}
		return frame.Data, frame.IsKeyframe, false
	}
	units := avc.SplitUnits(frame.Data, avc.LengthSize)
	if len(declared.SPS) > 0 && len(declared.PPS) > 0 && (!bytes.Equal(declared.SPS, a.declared.SPS) || !bytes.Equal(declared.PPS, a.declared.PPS)) {
		units = slices.Insert(units, 0, declared.SPS, declared.PPS)
	}
	a.declared, data, a.prefix = *declared, a.prefix, nil
	hasSets := false
	for _, unit := range units {
		data = append(append(data, startCode...), unit...)
		if declared.Codec == media.VideoH265 {
			a.hevcHistory.AddUnit(unit)
		}
		kind := bitstream.ClassifyUnit(declared.Codec, unit)
		if kind == bitstream.UnitFirstSet && !hasSets {
			a.parameterSets, hasSets = nil, true
		}
		if (kind == bitstream.UnitFirstSet || kind == bitstream.UnitParameterSet) && len(a.parameterSets)+len(unit) < maxPrefixSize {
			a.parameterSets = append(append(a.parameterSets, startCode...), unit...)
			if format, isFound := bitstream.ParsePictureFormat(declared.Codec, unit); isFound {
				a.declaredFormat = format
			}
			if declared.Codec == media.VideoH264 {
				_ = a.sets.Add(unit) // Only skip pictures need it.
			}
		}
	}
	content := bitstream.InspectFrame(declared.Codec, frame.Data)
	if !content.HasSlice {
		if len(data) < maxPrefixSize {
			a.prefix = data
		}
		return nil, false, false
	}
	if isKeyframe = frame.IsKeyframe && a.declaredFormat != (bitstream.PictureFormat{}); isKeyframe {
		a.source = describeSource(a.declaredFormat, declared, data)
		a.recoveryCount, a.isRecoveryPoint = findRecoveryPoint(declared.Codec, data)
		data = slices.Concat(a.parameterSets, data)
		if frame.FollowsLoss && declared.Codec == media.VideoH265 {
			data = slices.Concat([]byte(startCode+hevcEndOfSequence), data)
		}
	}
	if declared.Codec == media.VideoH264 && content.StartsPicture {
		index := slices.IndexFunc(units, func(unit []byte) bool { return bitstream.ClassifyUnit(declared.Codec, unit) >= bitstream.UnitSlice })
		if slice, err := a.sets.ParseSlice(units[index]); err == nil {
			a.slices.Add(slice, frame.DecodeTime+int64(frame.CompositionOffset))
		}
	}
	return data, isKeyframe, !content.StartsPicture
}

func findRecoveryPoint(codec media.VideoCodec, keyframe []byte) (frameCount int, isFound bool) {
	for _, unit := range avc.SplitAtStartCodes(keyframe) {
		if kind := bitstream.ClassifyUnit(codec, unit); kind == bitstream.UnitKeyframeSlice {
			return 0, false
		} else if kind == bitstream.UnitRecoveryPoint && !isFound {
			frameCount, isFound = avc.ParseRecoveryPoint(unit)
		}
	}
	return frameCount, isFound
}

// buildSkipPicture returns a picture that repeats the one of presentationTime and is no reference, or nil.
func (a *pictureAssembler) buildSkipPicture(presentationTime int64) (data []byte) {
	if a.declared.Codec == media.VideoVP8 && a.source.validate() == nil {
		return bitstream.BuildVP8SkipFrame(a.source.Width, a.source.Height)
	}
	picture := a.slices.BuildSkipPicture(presentationTime)
	if a.declared.Codec == media.VideoH265 {
		picture = a.hevcHistory.BuildSkipPicture()
	}
	for _, unit := range avc.SplitUnits(picture, avc.LengthSize) {
		data = append(append(data, startCode...), unit...)
	}
	return data
}

// describeSource prefers what a keyframe's SEI declares to what its container does, and that to its parameter sets.
func describeSource(format bitstream.PictureFormat, container *media.VideoTrack, keyframe []byte) sourceFormat {
	units := avc.SplitAtStartCodes(keyframe)
	display := bitstream.ResolveDisplay(container.Codec, units, container.Display, format)
	source := sourceFormat{format, display.QuarterTurnCount}
	source.PixelAspectRatio = display.PixelAspectRatio
	for _, unit := range units {
		source.Transfer = cmp.Or(bitstream.ParsePreferredTransfer(container.Codec, unit), source.Transfer)
	}
	return source
}
