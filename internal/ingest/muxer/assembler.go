package muxer

import (
	"bytes"
	"cmp"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

// picture is a frame with the header of its first slice.
type picture struct {
	media.Frame
	slice avc.Slice
	// display is set only for a keyframe.
	display media.Display
}

// assembler reads the headers of one video track. It treats declared parameter sets as if they had
// been sent in band, so the format of a keyframe is always the one that its slices refer to.
type assembler struct {
	declared media.VideoTrack
	sets     avc.ParameterSets
	// prefix holds the parameter sets that were declared since the newest picture.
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
		a.prefix = avc.AppendUnits(nil, declared.SPS, declared.PPS)
	}
}

// assemble returns a frame with its header, if a decoder that has started at an IDR picture can use it.
func (a *assembler) assemble(frame media.Frame) (_ picture, isDecodable bool) {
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
		return picture{}, false
	}
	if frame.IsKeyframe = slice.IsIDR; frame.IsKeyframe {
		a.activeSPS, a.hasRecoveryPoint = slice.SPS.Unit, false
	}
	if sliceError != nil || !bytes.Equal(slice.SPS.Unit, a.activeSPS) {
		return picture{}, false
	}
	if a.prefix != nil {
		frame.Data, a.prefix = append(a.prefix, frame.Data...), nil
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
