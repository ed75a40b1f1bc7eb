package media

import (
	"bytes"
	"math"
	"time"

	"vaselka/internal/media/codec"
)

// These positional encodings are part of the public native protocol, and of stored data before version 3. They cannot change.

// DecodeDelay reads a number of microseconds, and limits it to the range from 0 to one hour.
func DecodeDelay(decoder *codec.Decoder) time.Duration {
	return time.Duration(min(max(decoder.Int(), 0), time.Hour.Microseconds())) * time.Microsecond
}

// Encode appends the position's fields to encoder.
func (p Position) Encode(encoder *codec.Encoder) {
	encoder.Uint(p.Sequence)
	encoder.Count(p.Part)
}

// DecodePosition reads a position.
func DecodePosition(decoder *codec.Decoder) Position {
	return Position{Sequence: decoder.Uint(), Part: decoder.Count(math.MaxInt16)}
}

// EncodeRung appends a rung's fields to encoder.
func EncodeRung(encoder *codec.Encoder, rung Rung) {
	encoder.Text(rung.Name)
	encoder.Count(rung.Width)
	encoder.Count(rung.Height)
	encoder.Count(rung.Bitrate)
	encoder.Text(rung.Codecs)
}

// DecodeRung reads a rung.
func DecodeRung(decoder *codec.Decoder) Rung {
	return Rung{
		Name:    decoder.Text(),
		Width:   decoder.Count(math.MaxUint16),
		Height:  decoder.Count(math.MaxUint16),
		Bitrate: decoder.Count(math.MaxInt32),
		Codecs:  decoder.Text(),
	}
}

// EncodeCue appends a cue's fields to encoder.
func EncodeCue(encoder *codec.Encoder, cue Cue) {
	encoder.Text(cue.ID)
	encoder.Int(cue.StartDate.UnixMicro())
	codec.EncodeList(encoder, cue.Attributes, func(encoder *codec.Encoder, attribute CueAttribute) {
		encoder.Text(attribute.Name)
		encoder.Text(attribute.Value)
	})
}

// DecodeCue reads a cue.
func DecodeCue(decoder *codec.Decoder) Cue {
	return Cue{
		ID:        decoder.Text(),
		StartDate: time.UnixMicro(decoder.Int()).UTC(),
		Attributes: codec.DecodeList(decoder, func(decoder *codec.Decoder) CueAttribute {
			return CueAttribute{Name: decoder.Text(), Value: decoder.Text()}
		}),
	}
}

// Encode appends the format's fields to encoder.
func (f *Format) Encode(encoder *codec.Encoder) {
	codec.EncodeList(encoder, f.Video, func(encoder *codec.Encoder, track VideoTrack) {
		EncodeRung(encoder, track.Rung)
		encoder.Bytes(track.SPS)
		encoder.Bytes(track.PPS)
	})
	encoder.Bytes(f.AudioConfig)
	encoder.Int(int64(f.KeyframeInterval))
}

// DecodeFormat reads a format. The result does not alias the decoder's input.
func DecodeFormat(decoder *codec.Decoder) Format {
	return Format{
		Video: codec.DecodeList(decoder, func(decoder *codec.Decoder) VideoTrack {
			return VideoTrack{Rung: DecodeRung(decoder), SPS: decodeOwnedBytes(decoder), PPS: decodeOwnedBytes(decoder)}
		}),
		AudioConfig:      decodeOwnedBytes(decoder),
		KeyframeInterval: time.Duration(decoder.Int()),
	}
}

// EncodeDisplays appends the Display of each video track. It has a later position in a hello than the result of Encode.
func (f *Format) EncodeDisplays(encoder *codec.Encoder) {
	for index := range f.Video {
		encoder.Count(f.Video[index].QuarterTurnCount)
		encoder.Uint(math.Float64bits(f.Video[index].PixelAspectRatio))
	}
}

// DecodeDisplays reads the result of EncodeDisplays, unless decoder is at its end.
func (f *Format) DecodeDisplays(decoder *codec.Decoder) {
	if !decoder.HasMore() {
		return
	}
	for index := range f.Video {
		count, ratio := decoder.Count(3), math.Float64frombits(decoder.Uint())
		if !isValidPixelAspectRatio(ratio) {
			decoder.Fail("video track %d has the pixel aspect ratio %g, expected 0 or 1/%d to %[3]d", index, ratio, MaxPixelAspectRatio)
		}
		f.Video[index].Display = Display{QuarterTurnCount: count, PixelAspectRatio: ratio}
	}
}

func decodeOwnedBytes(decoder *codec.Decoder) []byte { return bytes.Clone(decoder.Bytes()) }
