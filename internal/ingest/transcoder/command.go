package transcoder

import (
	"context"
	"time"

	"vaselka/internal/ingest/transcoder/pacer"
	"vaselka/internal/media"
)

// runner runs a job's pipeline, on this node or another. It returns when the closing of commands has ended the pipeline and
// every result is handled, or at a failure. It may call handleResult concurrently, and the end of ctx kills the pipeline.
type runner func(ctx context.Context, commands <-chan *command, handleResult func(*result)) error

// command has exactly one of its first four fields. Its fields are exported because it is sent to other nodes as JSON.
type command struct {
	Picture  *pictureCommand  `json:",omitempty"`
	Frame    *frameCommand    `json:",omitempty"`
	Audio    *audioCommand    `json:",omitempty"`
	Audience *audienceCommand `json:",omitempty"`
	data     []byte
}

// audienceCommand precedes a pipeline's first frame, and changes its encoding from the next keyframe.
type audienceCommand struct {
	media.Audience
	// InitialRungs, in the first one, are encoded until the next segment, whatever the audience.
	InitialRungs media.RungSet
}

// pictureCommand decodes its command's data.
type pictureCommand struct {
	ID, PresentationTime int64
	IsKeyframe           bool
	// IsHeld asks to hold the decoded picture until a frame has a later one. Otherwise it serves only as a reference.
	IsHeld bool
	// NeedsReset asks to discard the references of H.264 first.
	NeedsReset bool `json:",omitempty"`
}

// frameCommand encodes a held picture on every rung.
type frameCommand struct {
	Index, PictureID, StartTime, Duration int64
	FollowsLoss                           bool
	// FollowsSilence asks for a keyframe, without which video cannot continue after the writer's gaps.
	FollowsSilence bool `json:",omitempty"`
	// Age is the time for which the frame has waited already. The pipeline derives planTime from it.
	Age      time.Duration
	planTime time.Time
	// Keyframes is set in a pipeline's first frame, and continues the schedule of the previous pipeline.
	Keyframes *pacer.KeyframeSchedule `json:",omitempty"`
}

// audioCommand encodes its command's data.
type audioCommand struct {
	Position int64
	// Format is set in a pipeline's first audio, and where it changes.
	Format *audioFormat `json:",omitempty"`
}

type resultKind int

// Each frame has one of the first four results, unless the pipeline fails first. Only those of resultEncoded are in order.
const (
	// resultEncoded has a payload for each rung, which is empty unless the rung is encoded.
	resultEncoded resultKind = iota
	// resultUndecodable reports that the decoder has passed the frame's picture without an output.
	resultUndecodable
	// resultSkipped reports that the frame waited too long, and resultOmitted that the encoder gave no usable output for it.
	resultSkipped
	resultOmitted
	// resultAudio has an AAC frame, resultAudioConfig the configuration of the next ones, and resultThumbnail a JPEG image.
	resultAudio
	resultAudioConfig
	resultThumbnail
)

// result is an output of a pipeline. Its fields are exported because it is sent to other nodes as JSON.
type result struct {
	Kind resultKind
	// Index is that of a frame, or the low 31 bits of the position of audio.
	Index int64
	// Tracks is set in the first encoded frame of each encoder, and is parallel to its payloads.
	Tracks []media.VideoTrack `json:",omitempty"`
	// WithheldRungs are requested, but not encoded for lack of CPU time.
	WithheldRungs media.RungSet `json:",omitempty"`
	// Keyframes is the schedule after an encoded frame.
	Keyframes pacer.KeyframeSchedule `json:",omitzero"`
	payloads  [][]byte
}
