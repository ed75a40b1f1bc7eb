package normalizer

import (
	"errors"
	"fmt"

	"vaselka/internal/media"
)

const (
	// A probe lasts from a keyframe to the next, within these limits of media time.
	minProbeDuration = 900 * millisecond
	maxProbeDuration = 2500 * millisecond
	maxKeyframeWait  = 15_000 * millisecond
)

// probe holds what streams do not reliably declare. Later sessions reuse it, so a change of format delays nothing.
type probe struct {
	// waitedDuration is the media time before the first keyframe, and latestTime the newest timestamp in it.
	waitedDuration int64
	latestTime     int64
	hasFrame       bool

	// A source that declares its keyframe interval also declares true bitrates, with audio, and needs no measurement.
	declaredInterval int64
	keyframeInterval int64
	audioBitrate     int
	videoBitrates    [media.MaxRungCount]int
}

// checkKeyframeWait limits the media time before the first keyframe.
func (n *Normalizer) checkKeyframeWait(frames []media.Frame) error {
	for index := range frames {
		if interval := frames[index].DecodeTime - n.probe.latestTime; n.probe.hasFrame && abs(interval) <= maxHoldDuration {
			n.probe.waitedDuration += interval
		}
		n.probe.latestTime, n.probe.hasFrame = frames[index].DecodeTime, true
	}
	if max(n.probe.waitedDuration, n.clock.now) <= maxKeyframeWait {
		return nil
	}
	return n.explainMissingKeyframe(fmt.Sprintf("the first %v of the stream have no video keyframe", media.TicksToDuration(maxKeyframeWait)))
}

func (n *Normalizer) explainMissingKeyframe(message string) error {
	for _, track := range n.video {
		if track.assembler.hasRecoveryPoint {
			return ErrUnjoinable
		} else if cause := track.assembler.firstError; cause != nil {
			return fmt.Errorf("%s: %w", message, cause)
		}
	}
	return errors.New(message)
}

// completeProbe measures the queued frames, if they span a keyframe interval of some track.
func (n *Normalizer) completeProbe() (isComplete bool) {
	for _, track := range n.video {
		if len(track.queue.frames) == 0 {
			continue
		}
		startTime := track.queue.frames[0].DecodeTime
		if n.probe.declaredInterval > 0 && track.endTime-startTime >= maxFrameDuration {
			n.probe.keyframeInterval = n.probe.declaredInterval
			return true
		}
		if track.keyframeTime-startTime < minProbeDuration && track.endTime-startTime < maxProbeDuration {
			continue
		}
		n.probe.keyframeInterval = min(track.endTime-startTime, maxProbeDuration)
		for _, frame := range track.queue.frames {
			if elapsed := frame.DecodeTime - startTime; frame.IsKeyframe && elapsed >= minProbeDuration {
				n.probe.keyframeInterval = min(n.probe.keyframeInterval, elapsed)
			}
		}
		duration := max(n.probe.keyframeInterval, minProbeDuration)
		n.probe.audioBitrate = n.audio.queue.measureBitrate(duration)
		for index, measured := range n.video {
			n.probe.videoBitrates[index] = measured.queue.measureBitrate(duration)
		}
		return true
	}
	return false
}

// measureBitrate returns the bitrate of the frames in the given duration from the first one.
func (q *queue) measureBitrate(duration int64) int {
	var size, measuredDuration int64
	for _, frame := range q.frames {
		if frame.DecodeTime-q.frames[0].DecodeTime < duration {
			size, measuredDuration = size+int64(len(frame.Data)), measuredDuration+int64(frame.Duration)
		}
	}
	return int(size * 8 * media.Timescale / max(measuredDuration, minProbeDuration))
}
