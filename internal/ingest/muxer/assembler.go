package muxer

import (
	"bytes"
	"cmp"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

// maxPrefixSize bounds the NAL units that wait for a slice.
const maxPrefixSize = 64 << 10

// picture is a frame with the header of its first slice.
type picture struct {
	media.Frame
	slice avc.Slice
	// display is set only for a keyframe.
	display media.Display
}

// assembler turns the messages of one video track into access units. It treats declared parameter sets as if they had
// been sent in band, so the format of a keyframe is always the one that its slices refer to.
type assembler struct {
	declared media.VideoTrack
	sets     avc.ParameterSets
	// prefix holds NAL units that arrived without a slice, such as SEI in a message of its own.
	prefix []byte
	// activeSPS is that of the newest IDR picture, or nil.
	activeSPS []byte
	// hasRecoveryPoint reports a recovery point since the newest IDR picture.
	hasRecoveryPoint bool
	// firstError explains a track that never yields a picture.
	firstError error
}

func (a *assembler) declare(declared *media.VideoTrack) {
	isChanged := !bytes.Equal(declared.SPS, a.declared.SPS) || !bytes.Equal(declared.PPS, a.declared.PPS)
	if a.declared = *declared; !isChanged || len(declared.SPS) == 0 || len(declared.PPS) == 0 {
		return
	}
	a.firstError = cmp.Or(a.firstError, a.sets.Add(declared.SPS), a.sets.Add(declared.PPS))
	if a.activeSPS != nil {
		a.addPrefix(declared.SPS, declared.PPS)
	}
}

func (a *assembler) addPrefix(units ...[]byte) {
	if a.prefix = avc.AppendUnits(a.prefix, units...); len(a.prefix) > maxPrefixSize {
		a.prefix = nil
	}
}

// assemble returns the message as a picture, if it has a slice that a decoder can use.
func (a *assembler) assemble(frame media.Frame) (_ picture, isComplete bool) {
	units := avc.SplitUnits(frame.Data, avc.LengthSize)
	var slice avc.Slice
	var sliceError error
	hasSlice := false
	for _, unit := range units {
		switch avc.UnitType(unit) {
		case h264.NALUTypeSPS, h264.NALUTypePPS:
			a.firstError = cmp.Or(a.firstError, a.sets.Add(unit))
		case h264.NALUTypeSEI:
			a.hasRecoveryPoint = a.hasRecoveryPoint || avc.HasRecoveryPoint(unit)
		case h264.NALUTypeIDR, h264.NALUTypeNonIDR:
			if !hasSlice {
				slice, sliceError = a.sets.ParseSlice(unit)
				hasSlice, a.firstError = true, cmp.Or(a.firstError, sliceError)
			}
		}
	}
	if !hasSlice {
		a.addPrefix(units...)
		return picture{}, false
	}
	if frame.IsKeyframe = slice.IsIDR && slice.StartsPicture; frame.IsKeyframe {
		a.activeSPS, a.hasRecoveryPoint = slice.SPS.Unit, false
	}
	if sliceError != nil || !bytes.Equal(slice.SPS.Unit, a.activeSPS) {
		return picture{}, false
	}
	if a.prefix != nil || !isWellFormed(frame.Data) {
		frame.Data, a.prefix = avc.AppendUnits(a.prefix, units...), nil
	}
	assembled := picture{Frame: frame, slice: slice}
	if frame.IsKeyframe {
		assembled.display = describeDisplay(a.declared.Display, &assembled)
	}
	return assembled, true
}

// describeDisplay adds what keyframe declares to the container's display, because browsers read only the init section.
func describeDisplay(display media.Display, keyframe *picture) media.Display {
	format, _ := bitstream.ParsePictureFormat(media.VideoH264, keyframe.slice.SPS.Unit)
	display = bitstream.ResolveDisplay(media.VideoH264, avc.SplitUnits(keyframe.Data, avc.LengthSize), display, format)
	display.PixelAspectRatio = min(max(display.PixelAspectRatio, 1./media.MaxPixelAspectRatio), media.MaxPixelAspectRatio)
	if display.PixelAspectRatio == 1 && format.PixelAspectRatio == 1 {
		display.PixelAspectRatio = 0
	}
	return display
}

// isWellFormed reports whether data is valid in a media.Frame as it is, so that it needs no copy.
func isWellFormed(data []byte) bool {
	isValid := true
	for isValid && len(data) > 0 {
		_, data, isValid = media.CutNALUnit(data)
	}
	return isValid
}
