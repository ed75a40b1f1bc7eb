// Package media defines the values that flow through the pipeline: frames from an encoder, and the records of a
// channel log.
package media

import "time"

// Timescale is the number of media timestamp ticks per second, for video and audio.
const Timescale = 90000

// AudioTrack is the Frame.Track value of audio, which is multiplexed into every rung.
const AudioTrack = -1

// VideoCodec names the codec of a video track. Origins accept only H.264; an ingest node transcodes the others.
type VideoCodec string

// The parameter sets of H.265 are in band, and VP8 has none.
const (
	VideoH264 VideoCodec = ""
	VideoH265 VideoCodec = "H.265"
	VideoVP8  VideoCodec = "VP8"
)

// AudioCodec names the codec of an audio track. Origins accept only AAC; an ingest node transcodes the others.
type AudioCodec string

// Frames of every codec but AAC must declare their Duration.
const (
	AudioAAC   AudioCodec = ""
	AudioOpus  AudioCodec = "Opus"
	AudioMP2   AudioCodec = "MP2"
	AudioMP3   AudioCodec = "MP3"
	AudioAC3   AudioCodec = "AC-3"
	AudioEAC3  AudioCodec = "E-AC-3"
	AudioALaw  AudioCodec = "G.711 A-law"
	AudioMuLaw AudioCodec = "G.711 mu-law"
	// AudioPCM has signed 16-bit little-endian samples.
	AudioPCM AudioCodec = "PCM"
)

// VideoTrack describes the video stream of one rung.
type VideoTrack struct {
	Rung Rung
	// SPS and PPS are NAL units without a start code or length prefix.
	SPS   []byte
	PPS   []byte
	Codec VideoCodec
	// The transcoder applies Display. The init section of a track that passes through declares it.
	Display
}

// Format describes the tracks of one encoder session.
type Format struct {
	// Video lists one track per rung, in ascending order of bitrate.
	Video []VideoTrack
	// AudioConfig is the codec's private data. For AAC it is the AudioSpecificConfig, or nil for a session without audio.
	AudioConfig []byte
	AudioCodec  AudioCodec
	// AudioSampleRate and AudioChannelCount are set for every codec but AAC.
	AudioSampleRate, AudioChannelCount int
	// KeyframeInterval is the interval that the encoder declares, or 0 if it is unknown.
	KeyframeInterval time.Duration
}

// Frame is one encoded picture of one rung, or one audio frame.
type Frame struct {
	// Track is an index into Format.Video, or AudioTrack.
	Track int
	// DecodeTime, CompositionOffset and Duration are in Timescale ticks. DecodeTime has an origin that the encoder
	// chooses for each session.
	DecodeTime        int64
	CompositionOffset int32
	Duration          uint32
	IsKeyframe        bool
	// FollowsLoss reports that media of this track was lost since the previous frame.
	FollowsLoss bool
	// The classifier of an ingest node sets the next three fields, which are never encoded.
	// ContinuesGroup reports that a later picture in decode order may be presented before this or an earlier one.
	ContinuesGroup bool
	// IsPause reports a video frame without Data: the track's picture does not change up to DecodeTime.
	IsPause bool
	// IsLate reports a picture whose time a pause has already covered. It may be decoded, but not presented.
	IsLate bool
	// IsSubstitute reports a transcoder's frame whose keyframe has other parameter sets than its track. They start no new format.
	// It is never encoded.
	IsSubstitute bool
	// CaptureTime is the wall-clock time of DecodeTime. A demultiplexer or native encoder sets it from the encoder's clock,
	// which may be wrong, or leaves it zero. The first node that receives a video frame replaces it with the frame's date.
	CaptureTime time.Time
	// Data holds NAL units with 4-byte length prefixes, or one raw frame of another codec.
	Data []byte
}

// TicksToDuration converts Timescale ticks to a duration.
func TicksToDuration(ticks int64) time.Duration {
	return time.Duration(ticks/Timescale)*time.Second + time.Duration(ticks%Timescale)*time.Second/Timescale
}

// DurationToTicks converts a duration to the nearest number of Timescale ticks.
func DurationToTicks(duration time.Duration) int64 {
	const tickCountPer100Microseconds = Timescale / 10000
	const unit = 100 * time.Microsecond
	return int64((duration * tickCountPer100Microseconds).Round(unit) / unit)
}
