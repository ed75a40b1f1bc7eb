package media

import (
	"time"

	"vaselka/internal/codec"
)

// GetLadder returns the rungs of the video tracks.
func (f *Format) GetLadder() Ladder {
	ladder := make(Ladder, len(f.Video))
	for index := range f.Video {
		ladder[index] = f.Video[index].Rung
	}
	return ladder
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
