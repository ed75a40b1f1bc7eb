package media

import (
	"cmp"
	"fmt"
)

// Ladder returns the rungs of the video tracks.
func (f *Format) Ladder() Ladder {
	ladder := make(Ladder, len(f.Video))
	for index := range f.Video {
		ladder[index] = f.Video[index].Rung
	}
	return ladder
}

// HasAudio reports whether the format has an audio track.
func (f *Format) HasAudio() bool { return f.AudioCodec != AudioAAC || len(f.AudioConfig) > 0 }

// CheckCodecs returns an error if the format has a codec that must be transcoded.
func (f *Format) CheckCodecs() error {
	for index := range f.Video {
		if name := f.Video[index].Codec; name != VideoH264 {
			return NewCodecError(string(name))
		}
	}
	if f.AudioCodec != AudioAAC {
		return NewCodecError(string(f.AudioCodec))
	} else if IsAACMain(f.AudioConfig) {
		return NewCodecError("AAC Main")
	}
	return nil
}

// IsAACMain reports whether an AudioSpecificConfig has object type 1, which ffmpeg decodes and browsers do not.
func IsAACMain(config []byte) bool { return len(config) > 0 && config[0]>>3 == 1 }

// codecNames maps the MP4 and Enhanced RTMP tags of codecs that hosts often choose to their common names.
var codecNames = map[string]string{
	"hvc1": "H.265", "hev1": "H.265", "av01": "AV1", "vp08": "VP8", "vp09": "VP9", "mp4v": "MPEG-4 Visual",
	"Opus": "Opus", "ac-3": "AC-3", "ec-3": "E-AC-3", "fLaC": "FLAC", ".mp3": "MP3", "mp4a.6b": "MP3", "mp4a.69": "MP3",
}

// NewCodecError returns the error for an input whose codec has the given tag or name.
func NewCodecError(tag string) error {
	return fmt.Errorf("codec %q is not supported; use H.264 video and AAC audio", cmp.Or(codecNames[tag], tag))
}
