package media

import "time"

// Source names the encoder of a broadcast's newest part. Its zero value means that this is unknown.
type Source struct {
	EncoderID uint64 `json:"encoder_id,string"`
	// FirstSequence is the media sequence number at which the encoder replaced the previous one.
	FirstSequence uint64 `json:"first_sequence"`
	// Clock is set only in the log state, for a successor that finds no record. Each record has a newer one.
	Clock DateClock `json:"clock,omitzero"`
}

// DateClock bounds how far the clock of a broadcast's dates is ahead of the wall clock of the origin WriterName. Its zero
// value means that this is unknown.
type DateClock struct {
	WriterName string        `json:"writer"`
	MinOffset  time.Duration `json:"min_offset_nanoseconds"`
	MaxOffset  time.Duration `json:"max_offset_nanoseconds"`
	// BootID names the writer's process, whose monotonic clock read 0 at ZeroTimeMilliseconds on that wall clock. Both are 0 if they are unknown.
	BootID               uint64 `json:"boot_id,omitempty,string"`
	ZeroTimeMilliseconds int64  `json:"zero_time_milliseconds,omitempty"`
	// MinSkew and MaxSkew are the extremes of how far that wall clock was ahead of the other origins', and of 0.
	MinSkew time.Duration `json:"min_skew_nanoseconds,omitempty"`
	MaxSkew time.Duration `json:"max_skew_nanoseconds,omitempty"`
}

// Supersedes reports whether the source has replaced an encoder whose newest part has committedSequence, or 0 if it has none.
func (s Source) Supersedes(encoderID, committedSequence uint64) bool {
	return encoderID != s.EncoderID && committedSequence != 0 && committedSequence < s.FirstSequence
}
