// Package media defines the values that flow through the pipeline: frames from an encoder, and the records of a
// channel log.
package media

import "time"

// Timescale is the number of media timestamp ticks per second, for video and audio.
const Timescale = 90000

// AudioTrack is the Frame.Track value of audio, which is multiplexed into every rung.
const AudioTrack = -1

// VideoTrack describes the H.264 stream of one rung.
type VideoTrack struct {
	Rung Rung
	// SPS and PPS are NAL units without a start code or length prefix.
	SPS []byte
	PPS []byte
	// IsHEVC marks a host's H.265 track, whose parameter sets are in band. Only the transcoder accepts one.
	IsHEVC bool
}

// Format describes the tracks of one encoder session.
type Format struct {
	// Video lists one track per rung, in ascending order of bitrate.
	Video []VideoTrack
	// AudioConfig is the AAC AudioSpecificConfig, or nil for a session without audio.
	AudioConfig []byte
	// KeyframeInterval is the interval that the encoder declares, or 0 if it is unknown.
	KeyframeInterval time.Duration
}

// Frame is one encoded picture of one rung, or one AAC frame.
type Frame struct {
	// Track is an index into Format.Video, or AudioTrack.
	Track int
	// DecodeTime, CompositionOffset and Duration are in Timescale ticks. DecodeTime has an origin that the encoder
	// chooses for each session.
	DecodeTime        int64
	CompositionOffset int32
	Duration          uint32
	IsKeyframe        bool
	// CaptureTime is read from the encoder's wall clock, which may be wrong. It is zero if the protocol has none.
	CaptureTime time.Time
	// Data holds NAL units with 4-byte length prefixes, or one raw AAC frame.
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
