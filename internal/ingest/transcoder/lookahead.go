package transcoder

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// maxWithheldCount covers a group of B-frames with a message for each slice.
	maxWithheldCount = 256
	// maxOffsetPictureCount exceeds the composition offset of a picture with 16 B-frames, in decode intervals.
	maxOffsetPictureCount = 20
)

// lookaheadQueue withholds the first pictures after the pause of a live encoder. Those from before the pause leave the encoder
// after it, so the normalizer shifts the track forward, and back when its decode times jump over the pause. With B-frames, the
// presentation times jump a few pictures earlier. They would include the pause twice, and ffmpeg would drop the pictures after them.
// A forward step of the encoder's clock has the same effect.
type lookaheadQueue struct {
	frames []declaredFrame
	size   int
	// forwardShift is the part of the normalizer's shift that a jump may take back.
	forwardShift int64
	// maxOffset is the highest composition offset that reordering explains. readInterval is the recent maximum between arrivals.
	maxOffset    int64
	readInterval time.Duration
	// These describe the newest picture.
	decodeTime, interval int64
	arrivalTime          time.Time
}

// declaredFrame is a frame with the format that its stream had declared up to it.
type declaredFrame struct {
	media.Frame
	declared media.Format
	// interval is the decode interval before the frame's picture.
	interval int64
}

// takeDueFrames returns the frames that no longer wait, now that frame has arrived.
func (q *lookaheadQueue) takeDueFrames(frame declaredFrame, now time.Time) []declaredFrame {
	if frame.Track != 0 {
		return append(q.takeExpiredFrames(now), frame)
	}
	if !frame.CaptureTime.IsZero() {
		q.readInterval = max(q.readInterval*7/8, min(now.Sub(q.arrivalTime), stillDelay))
		q.decodeTime, q.interval, q.arrivalTime = frame.DecodeTime, frame.DecodeTime-q.decodeTime, now
	}
	for index := range q.frames {
		if waiting := &q.frames[index]; frame.ShiftChange < 0 && q.isPresentedAfter(waiting, -int64(frame.ShiftChange)/2) {
			waiting.CompositionOffset += frame.ShiftChange
		}
	}
	q.forwardShift, frame.interval = max(q.forwardShift+int64(frame.ShiftChange), 0), q.interval
	q.frames, q.size = append(q.frames, frame), q.size+len(frame.Data)
	isEarly := func(waiting declaredFrame) bool {
		threshold := q.maxOffset + media.DurationToTicks(flushDelay) + 2*max(q.interval, 0)
		// The decode times jump up to a whole group later, which can last longer than the jump.
		mayAwaitJump := q.decodeTime-waiting.DecodeTime <= q.maxOffset && int64(waiting.CompositionOffset) > threshold
		return q.isPresentedAfter(&waiting, threshold) || mayAwaitJump && q.isPresentedAfter(&waiting, 0)
	}
	if q.maxOffset > 0 && len(q.frames) < maxWithheldCount && q.size < media.MaxFrameSize && slices.ContainsFunc(q.frames, isEarly) {
		q.frames[len(q.frames)-1].declared.Video = slices.Clone(frame.declared.Video)
		return nil
	}
	return q.takeFrames()
}

// takeExpiredFrames returns the frames if pictures have stopped arriving. The jump is then a pause of a recording.
func (q *lookaheadQueue) takeExpiredFrames(now time.Time) []declaredFrame {
	timeout := min(2*q.readInterval+flushDelay/4, stillDelay)
	if media.TicksToDuration(q.forwardShift) > flushDelay {
		timeout = stillDelay
	}
	if now.Sub(q.arrivalTime) <= timeout {
		return nil
	}
	return q.takeFrames()
}

func (q *lookaheadQueue) takeFrames() []declaredFrame {
	for index := range q.frames {
		if offset := int64(q.frames[index].CompositionOffset); offset < maxOffsetPictureCount*q.frames[index].interval {
			q.maxOffset = max(q.maxOffset, offset)
		}
	}
	frames := q.frames
	q.frames, q.size = nil, 0
	return frames
}

// isPresentedAfter reports whether frame starts a picture that is presented over offset ticks after the newest decode time.
func (q *lookaheadQueue) isPresentedAfter(frame *declaredFrame, offset int64) bool {
	return !frame.CaptureTime.IsZero() && frame.DecodeTime+int64(frame.CompositionOffset)-q.decodeTime > offset
}
