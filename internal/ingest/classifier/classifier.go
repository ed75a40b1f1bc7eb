// Package classifier is the first stage after a demultiplexer. It turns a host's stream into pictures, pauses, losses and
// format changes, and decides their times and dates. The transcoder, the muxer and the packager only carry those decisions.
// It accepts every codec, and has no I/O and no clock. See journal/classifier.md.
//
//	picture   one frame for each picture, and only the pictures that a decoder can use
//	group     complete reorder groups
//	timeline  presentation times without jumps
//	pause     the intervals in which the picture does not change, and the pictures that arrive too late for their time
//	audio     audio on the video's timeline
package classifier

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
)

const (
	// TickInterval is the interval at which Tick is called while no frame arrives.
	TickInterval    = 50 * time.Millisecond
	millisecond     = media.Timescale / 1000
	maxKeyframeWait = 15_000 * millisecond
	// A stream may have maxFrameRate frames a second, and maxFrameBurst at once. That covers the largest ladder with a message
	// for each slice. A limit on bytes cannot bound their cost, because an MP4 sample needs none.
	maxFrameRate, maxFrameBurst = 5000, 50_000
	// maxPendingSize bounds the pictures of all tracks that wait for their group.
	maxPendingSize = 32 << 20
)

// Output holds frames, and the format that the stream had declared for them.
//
// The frames have times on one timeline, without wraps or jumps, and their own copy of their data. A video frame is a whole picture
// or a pause, and has its date in CaptureTime. Each video track starts with a keyframe, and resumes after a loss with one that has
// FollowsLoss. Its decode times increase, and its presentation times follow the pictures' order counts. It has no pause during
// a loss, and audio stops while all video is lost.
type Output struct {
	Format media.Format
	Frames []media.Frame
}

// Classifier classifies one connection's stream. The zero value is ready for use. It is not safe for concurrent use.
type Classifier struct {
	// IsRealTime reports a transport whose audio never waits for video, and never overtakes a picture that is on its way.
	// Audio without video is then a pause at once, and a silence of both is always a stall.
	IsRealTime bool
	// HasLookahead reports an encoder that keeps pictures until it has captured later ones. B-frames imply it.
	HasLookahead bool
	// DeclaredDelay is the source delay of a stream without a plausible clock.
	DeclaredDelay time.Duration

	format       media.Format
	video        []*videoTrack
	audio        audioTrack
	timeline     timeline
	clock        media.CaptureClock
	frameLimiter *rate.Limiter
	// frames holds the next Output's, without their dates.
	frames  []media.Frame
	outputs []Output

	// now is the current time, and arrivalTime that of the newest read. Both are in ticks since startTime.
	startTime        time.Time
	now, arrivalTime int64
	hasKeyframe      bool
	// skippedDuration is the media time before the first keyframe, and skippedTimestamp the newest timestamp in it.
	skippedDuration, skippedTimestamp int64
	// lossTime is the arrival time of the newest frame of a track that waited for a keyframe after a loss.
	lossTime  int64
	lossCount int
}

// Add takes the frames of one read, and the format that the stream has declared up to them. A video frame's Duration may
// be 0, its data may have start codes or hold only a part of a picture, and its IsKeyframe is ignored. A frame without
// data can report a loss. now must come from a clock that never steps. An error means that the stream cannot be published.
func (c *Classifier) Add(declared *media.Format, frames []media.Frame, now time.Time) error {
	if c.startTime.IsZero() {
		c.startTime, c.frameLimiter = now, rate.NewLimiter(maxFrameRate, maxFrameBurst)
	}
	if !c.frameLimiter.AllowN(now, len(frames)) {
		return fmt.Errorf("the stream's frame rate is too high: its tracks together exceed %d frames/s", maxFrameRate)
	}
	c.now = media.DurationToTicks(now.Sub(c.startTime))
	if err := c.declareFormat(declared); err != nil {
		return err
	}
	audioFrames, pendingSize := c.selectAudio(frames), 0
	for _, track := range c.video[:len(declared.Video)] {
		c.addVideo(track, frames)
		c.releasePictures(track, false)
		pendingSize += track.measurePendingSize()
	}
	c.arrivalTime = c.now
	c.addAudio(audioFrames)
	if c.Tick(now); pendingSize > maxPendingSize {
		return fmt.Errorf("the stream's bitrate is too high: its incomplete pictures and reorder groups have %d bytes, limit %d", pendingSize, maxPendingSize)
	}
	return c.checkKeyframeWait(frames)
}

// Tick outputs what has become due without a frame.
func (c *Classifier) Tick(now time.Time) {
	if !c.hasKeyframe {
		return
	}
	c.now = media.DurationToTicks(now.Sub(c.startTime))
	for _, track := range c.video[:len(c.format.Video)] {
		c.releasePictures(track, false)
		c.detectPause(track)
	}
	c.addAudio(nil)
	c.completeOutput()
}

// Flush outputs what remains at the end of the stream, except for an incomplete reorder group.
func (c *Classifier) Flush() {
	for _, track := range c.video[:len(c.format.Video)] {
		c.releasePictures(track, true)
	}
	c.addAudio(nil)
	c.completeOutput()
}

// TakeOutputs returns the outputs that were produced since the previous call.
func (c *Classifier) TakeOutputs() []Output {
	outputs := c.outputs
	c.outputs = nil
	return outputs
}

// HasStarted reports whether the first keyframe has been added.
func (c *Classifier) HasStarted() bool { return c.hasKeyframe }

// QueueDelay returns the time for which the newest picture was queued before it arrived.
func (c *Classifier) QueueDelay() time.Duration { return c.clock.QueueDelay() }

// ArrivalTime returns that of the newest frames.
func (c *Classifier) ArrivalTime() time.Time { return c.convertToTime(c.arrivalTime) }

// CountLosses returns the number of losses of video, and the last time at which video awaited a keyframe.
func (c *Classifier) CountLosses() (count int, lossTime time.Time) {
	return c.lossCount, c.convertToTime(c.lossTime)
}

// SelectSourceDelay returns the source delay without queueing: the one that the encoder's clock measures, or else DeclaredDelay.
func (c *Classifier) SelectSourceDelay() media.SourceDelay {
	return c.clock.SelectSourceDelay(media.SourceDelay{Duration: c.DeclaredDelay})
}

func (c *Classifier) convertToTime(ticks int64) time.Time {
	return c.startTime.Add(media.TicksToDuration(ticks))
}

// declareFormat first outputs the pictures that depend on the previous format.
func (c *Classifier) declareFormat(declared *media.Format) (err error) {
	if reflect.DeepEqual(declared, &c.format) {
		return nil
	} else if len(declared.Video) > media.MaxRungCount {
		return fmt.Errorf("the stream has %d video tracks, limit %d", len(declared.Video), media.MaxRungCount)
	}
	for index := range max(len(c.format.Video), len(declared.Video)) {
		if index == len(c.video) {
			c.video = append(c.video, &videoTrack{index: index})
		}
		if track := c.video[index]; index >= len(declared.Video) {
			c.releasePictures(track, true)
		} else if index >= len(c.format.Video) || !hasSameCoding(&c.format.Video[index], &declared.Video[index]) {
			c.releasePictures(track, true)
			track.declareCoding(&declared.Video[index])
		}
	}
	c.completeOutput()
	switch audio := &c.audio; {
	case declared.AudioCodec != media.AudioAAC:
		audio.format = nil
	case declared.HasAudio() && (audio.format == nil || !bytes.Equal(audio.format.Config, declared.AudioConfig)):
		audio.pending = nil
		audio.format, err = aac.ParseFormat(declared.AudioConfig)
	}
	c.format = *declared
	c.format.Video = slices.Clone(declared.Video)
	return err
}

func hasSameCoding(a, b *media.VideoTrack) bool {
	return a.Codec == b.Codec && a.Display == b.Display && bytes.Equal(a.SPS, b.SPS) && bytes.Equal(a.PPS, b.PPS)
}

// completeOutput dates the video frames last, because the newest picture of a read shows best when the read was due.
func (c *Classifier) completeOutput() {
	if len(c.frames) == 0 {
		return
	}
	sourceDelay := c.SelectSourceDelay().Duration
	for index := range c.frames {
		frame := &c.frames[index]
		if frame.Track != media.AudioTrack {
			frame.CaptureTime = c.clock.CalculateDueTime(frame.DecodeTime).Add(-sourceDelay)
		}
		frame.DecodeTime += c.timeline.revokedDuration
	}
	c.outputs, c.frames = append(c.outputs, Output{c.format, c.frames}), nil
}

// checkKeyframeWait limits the media time and the elapsed time before the first keyframe.
func (c *Classifier) checkKeyframeWait(frames []media.Frame) error {
	if c.hasKeyframe {
		return nil
	}
	for index := range frames {
		if interval := frames[index].DecodeTime - c.skippedTimestamp; abs(interval) <= maxTrackLead {
			c.skippedDuration += interval
		}
		c.skippedTimestamp = frames[index].DecodeTime
	}
	if max(c.skippedDuration, c.now) <= maxKeyframeWait {
		return nil
	}
	return fmt.Errorf("the first %v of the stream have no video keyframe", media.TicksToDuration(maxKeyframeWait))
}

// abs saturates, because the difference of two timestamps may be any value.
func abs(value int64) int64 { return max(value, -max(value, -math.MaxInt64)) }
