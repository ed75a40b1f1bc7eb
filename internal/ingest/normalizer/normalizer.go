// Package normalizer turns what a demultiplexer reads from a host into sessions that the packager stores without
// loss. It is the only code that knows how encoders misbehave, and has no I/O and no clock.
//
// A frame passes these stages, each in its own file:
//
//	assembler  one access unit per frame, with the parameter sets that it uses
//	timeline   one time origin for all tracks, without wraps or jumps
//	clock      the frame's true age
//	video      frames that each start where the previous one ended, and fit in a part
//	audio      times that follow the count of samples
//	probe      bitrates and the keyframe interval, before the first session
//	output     interleaved tracks, and a new session for each change of format
package normalizer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"vaselka/internal/media"
)

const (
	millisecond = media.Timescale / 1000
	// The queues hold at most a probe. These limits end a stream that is oversized, or whose timestamps do not advance.
	maxQueuedSize       = 32 << 20
	maxQueuedFrameCount = 20_000
	// maxRecoveryDuration is how long a stream may have recovery points in place of IDR pictures.
	maxRecoveryDuration = 10_000 * millisecond
)

// ErrUnjoinable is the error for a stream that a viewer can decode only from its start.
var ErrUnjoinable = errors.New("the video has had recovery points but no IDR picture for 10 s, so viewers cannot join it; " +
	"turn off the encoder's open GOP or intra refresh")

// Output is a batch of frames, in the order in which the packager expects them.
type Output struct {
	// Format is set, instead of the other fields, where a new session starts.
	Format *media.Format
	Frames []media.Frame
	// LiveTime is when the frames would have arrived without queueing. It follows their timestamps.
	LiveTime time.Time
}

// Normalizer normalizes one connection's stream. It is not safe for concurrent use.
type Normalizer struct {
	video    []*videoTrack
	audio    audioTrack
	timeline timeline
	clock    clock
	probe    probe
	// session is nil until the probe is complete.
	session *session
	outputs []Output
}

// New returns a Normalizer without tracks.
func New() *Normalizer { return &Normalizer{} }

// Add takes the frames of one read, and the format that the stream has declared up to them. A Duration of 0 is unknown.
// Video may have start codes, and parameter sets that differ from the declared ones; IsKeyframe is ignored. An error
// means that the stream cannot be published.
func (n *Normalizer) Add(declared media.Format, frames []media.Frame, now time.Time) error {
	if len(declared.Video) > media.MaxRungCount {
		return fmt.Errorf("the stream has %d video tracks, limit %d", len(declared.Video), media.MaxRungCount)
	}
	for index := range declared.Video {
		if index == len(n.video) {
			n.video = append(n.video, &videoTrack{})
		}
		n.video[index].assembler.declare(&declared.Video[index])
	}
	if err := n.audio.declare(declared.AudioConfig); err != nil {
		return err
	}
	n.probe.declaredInterval = media.DurationToTicks(declared.KeyframeInterval)
	n.clock.advance(now)
	for index, track := range n.video {
		if err := n.addVideo(track, index, frames); err != nil {
			return err
		}
	}
	for _, frame := range frames {
		if frame.Track == media.AudioTrack {
			n.addAudio(frame)
		}
	}
	if !n.timeline.hasStarted {
		return cmp.Or(n.checkQueueLimits(), n.checkKeyframeWait(frames))
	}
	return n.Tick(now)
}

// addVideo adds the frames of one track.
func (n *Normalizer) addVideo(track *videoTrack, trackIndex int, frames []media.Frame) error {
	var firstTime int64
	hasPicture := false
	for index := range frames {
		if frames[index].Track != trackIndex {
			continue
		}
		picture, isComplete := track.assembler.assemble(frames[index])
		switch {
		case !isComplete:
		case !picture.slice.StartsPicture:
			track.appendSlices(picture.Data)
		default:
			n.mapVideoTime(track, &picture.Frame)
			if !hasPicture {
				firstTime, hasPicture = picture.DecodeTime, true
			}
			track.addPicture(picture, n.clock.now)
		}
		if err := n.checkQueueLimits(); err != nil {
			return err
		}
	}
	if hasPicture {
		track.batchDuration = track.latestTime - firstTime
		track.audioDuration = n.audio.receivedDuration
		n.clock.observe(track.compressTime(track.latestTime))
	}
	if track.assembler.hasRecoveryPoint && track.latestTime-track.keyframeTime > maxRecoveryDuration {
		return ErrUnjoinable
	}
	return nil
}

// Tick holds the picture of video that has paused. Call it every TickInterval.
func (n *Normalizer) Tick(now time.Time) error {
	n.clock.advance(now)
	n.holdPictures()
	return cmp.Or(n.releaseFrames(false), n.checkQueueLimits())
}

// Flush releases every frame, at the end of the stream.
func (n *Normalizer) Flush() error {
	if n.session == nil {
		return n.explainMissingKeyframe("the stream ended before its second video keyframe")
	}
	for _, track := range n.video {
		track.completePicture(track.interval)
		if n.audio.hasStarted && n.audio.nextTime()-n.audio.format.frameDuration() >= track.endTime && !n.isStopped(track) {
			track.holdPicture(n.audio.nextTime())
		}
	}
	return n.releaseFrames(true)
}

// TakeOutputs returns the batches that were produced since the previous call.
func (n *Normalizer) TakeOutputs() []Output {
	outputs := n.outputs
	n.outputs = nil
	return outputs
}

func (n *Normalizer) checkQueueLimits() error {
	size, frameCount := n.audio.queue.size+n.audio.early.size, len(n.audio.queue.frames)
	var duration int64
	for _, track := range n.video {
		size, frameCount = size+track.queue.size+len(track.pending.Data), frameCount+len(track.queue.frames)
		if len(track.queue.frames) > 0 {
			duration = max(duration, track.endTime-track.queue.frames[0].DecodeTime)
		}
	}
	if size <= maxQueuedSize && frameCount <= maxQueuedFrameCount {
		return nil
	}
	return fmt.Errorf("the stream's bitrate or frame rate is too high: %v of video has %d bytes in %d frames, limits %d and %d",
		media.TicksToDuration(duration).Round(time.Millisecond), size, frameCount, maxQueuedSize, maxQueuedFrameCount)
}

// abs saturates, because the difference of two timestamps may be any value.
func abs(value int64) int64 { return max(value, -max(value, -math.MaxInt64)) }
