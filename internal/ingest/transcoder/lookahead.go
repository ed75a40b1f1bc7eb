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
type lookaheadQueue struct {
	frames []declaredFrame
	size   int
	// forwardShift is the part of the normalizer's shift that a jump may take back.
	forwardShift int64
	// These describe the newest picture.
	decodeTime, interval int64
	arrivalTime          time.Time
}

// declaredFrame is a frame with the format that its stream had declared up to it.
type declaredFrame struct {
	media.Frame
	declared media.Format
}

// takeDueFrames returns the frames that no longer wait, now that frame has arrived.
func (q *lookaheadQueue) takeDueFrames(frame declaredFrame, now time.Time) []declaredFrame {
	if frame.Track != 0 {
		if now.Sub(q.arrivalTime) > stillDelay {
			return append(q.takeFrames(), frame)
		}
		return []declaredFrame{frame}
	}
	if !frame.CaptureTime.IsZero() {
		q.decodeTime, q.interval, q.arrivalTime = frame.DecodeTime, frame.DecodeTime-q.decodeTime, now
	}
	for index := range q.frames {
		if waiting := &q.frames[index]; frame.ShiftChange < 0 && q.isPresentedAfter(waiting, -int64(frame.ShiftChange)/2) {
			waiting.CompositionOffset += frame.ShiftChange
		}
	}
	q.forwardShift = max(q.forwardShift+int64(frame.ShiftChange), 0)
	q.frames, q.size = append(q.frames, frame), q.size+len(frame.Data)
	isEarly := func(waiting declaredFrame) bool {
		return q.isPresentedAfter(&waiting, max(maxOffsetPictureCount*q.interval, media.DurationToTicks(flushDelay)))
	}
	if media.TicksToDuration(q.forwardShift) > flushDelay && len(q.frames) < maxWithheldCount && q.size < media.MaxFrameSize && slices.ContainsFunc(q.frames, isEarly) {
		q.frames[len(q.frames)-1].declared.Video = slices.Clone(frame.declared.Video)
		return nil
	}
	return q.takeFrames()
}

func (q *lookaheadQueue) takeFrames() []declaredFrame {
	frames := q.frames
	q.frames, q.size = nil, 0
	return frames
}

// isPresentedAfter reports whether frame starts a picture that is presented over offset ticks after the newest decode time.
func (q *lookaheadQueue) isPresentedAfter(frame *declaredFrame, offset int64) bool {
	return !frame.CaptureTime.IsZero() && frame.DecodeTime+int64(frame.CompositionOffset)-q.decodeTime > offset
}
