package packager

import (
	"time"

	"vaselka/internal/media"
)

const (
	// partTarget is media.PartTarget in ticks, and minPartDuration the 85% of it that HLS requires of a part that
	// is not the last of its segment.
	partTarget      = media.Timescale * uint32(media.PartTarget/time.Millisecond) / 1000
	minPartDuration = int64(partTarget) * 85 / 100
	// maxSegmentExcess keeps a segment's duration from rounding to more than the target duration.
	maxSegmentExcess = 300 * time.Millisecond
	// maxRoundedExcess is the most by which a segment that waits for its keyframe exceeds the target duration.
	maxRoundedExcess = 490 * media.Timescale / 1000
	// After a segment of an unexpected length, the next irregularSegmentCount end only when their next frame is known.
	irregularSegmentCount = 8
	// A segment of at least minPaddedDuration is listed as a second, unless it lacks a whole frame. Chromium's own client loads
	// a shorter one again if the next is late.
	minPaddedDuration = media.Timescale * 95 / 100
)

// segment is the state of the segment in progress. Its times are the encoder's decode times.
type segment struct {
	startTime int64
	// isIndependent reports that the segment starts with a keyframe.
	isIndependent bool
	// listedExcess is how far the listed durations of the segment's parts are ahead of their frames.
	listedExcess int64
	// uncertainCount is the number of segments, from this one on, whose end is not predicted.
	uncertainCount int
}

// cutRule decides where parts and segments end. See journal/part-boundaries.md.
type cutRule struct {
	// segmentDuration is the length at which a segment ends without waiting to see the next keyframe.
	segmentDuration int64
	// minSegmentDuration is the length up to which a segment continues through a keyframe.
	minSegmentDuration int64
	// maxSegmentDuration is the length up to which a segment waits for its keyframe, or 0 if segments do not follow keyframes.
	maxSegmentDuration int64
}

// cut is the end of one part.
type cut struct {
	// frameCount is the number of the leader's frames in the part. It is at least 1, so every part consumes input.
	frameCount int
	endTime    int64
	// listedDuration is the part's duration in playlists. It differs from that of its frames by less than a frame,
	// and only in a padded segment or at frame rates such as 24 and 29.97, where no number of frames lasts 85% to 100% of the part target.
	listedDuration int64
	endsSegment    bool
}

func newCutRule(targetDuration int, keyframeInterval time.Duration) cutRule {
	duration := time.Duration(targetDuration) * time.Second
	rule := cutRule{segmentDuration: media.DurationToTicks(duration), minSegmentDuration: media.DurationToTicks(duration / 2)}
	if keyframeInterval > duration/2 && keyframeInterval <= duration+maxSegmentExcess {
		rule.segmentDuration = media.DurationToTicks(keyframeInterval)
		rule.maxSegmentDuration = media.DurationToTicks(duration) + maxRoundedExcess
	}
	return rule
}

// startsSegment reports whether a frame ends the segment ahead of its expected length. This realigns segments with
// keyframes after a scene cut or a missing keyframe.
func (r cutRule) startsSegment(current segment, frame *media.Frame) bool {
	return frame.IsKeyframe && (!current.isIndependent || frame.DecodeTime-current.startTime > r.minSegmentDuration)
}

// startNextSegment returns the segment that follows previous at startTime.
func (r cutRule) startNextSegment(previous segment, startTime int64, first *media.Frame) segment {
	next, length := segment{startTime: startTime, isIndependent: first.IsKeyframe, uncertainCount: max(previous.uncertainCount-1, 0)}, startTime-previous.startTime
	if !previous.isIndependent {
		length += r.segmentDuration // The keyframe was predicted that much earlier.
	}
	if excess := abs(length - r.segmentDuration); first.IsKeyframe && excess > alignmentTolerance && excess <= maxRoundedExcess {
		next.uncertainCount = irregularSegmentCount
	}
	return next
}

// predictEnd reports whether a segment ends with frame without a look at the next one, or else whether the next may be its keyframe.
func (r cutRule) predictEnd(current segment, frame *media.Frame) (endsSegment, awaitsKeyframe bool) {
	excess := getEndTime(frame) - current.startTime - r.segmentDuration
	if r.maxSegmentDuration == 0 || !current.isIndependent {
		return excess >= -int64(frame.Duration/2), false
	}
	if current.uncertainCount == 0 {
		return abs(excess) <= alignmentTolerance, excess >= -int64(frame.Duration/2)
	}
	return false, excess >= -int64(frame.Duration)*3/2
}

// findCut returns the end of the part that starts at startTime with the given frames, which are not empty. It
// predicts whether the next frame will fit, so that a part is complete with its last frame. isFinal means that no
// more frames will arrive.
func (r cutRule) findCut(current segment, startTime int64, frames []media.Frame, isFinal bool) (_ cut, isFound bool) {
	listedStart := startTime + current.listedExcess
	limit := listedStart + int64(partTarget)
	// Timestamps that count milliseconds alternate between two durations, and only the shorter one is safe.
	shortestDuration := int64(partTarget)
	for index := range frames {
		frame := &frames[index]
		endTime, hasNext := getEndTime(frame), index+1 < len(frames)
		shortestDuration = min(shortestDuration, int64(frame.Duration))
		endsSegment, awaitsKeyframe := r.predictEnd(current, frame)
		switch {
		case endsSegment, !hasNext && isFinal, hasNext && r.startsSegment(current, &frames[index+1]),
			hasNext && awaitsKeyframe && getEndTime(&frames[index+1])-current.startTime > r.maxSegmentDuration:
			listedEnd := endTime
			if length := endTime - current.startTime; length >= minPaddedDuration && media.Timescale-length < int64(frame.Duration)-alignmentTolerance {
				listedEnd = max(endTime, current.startTime+media.Timescale)
			}
			if listedEnd > max(limit, endTime) && index > 0 {
				// The last frame becomes a part of its own, which has room for the padding.
				return cut{index, frame.DecodeTime, min(max(frame.DecodeTime-listedStart, minPartDuration), int64(partTarget)), false}, true
			}
			return cut{index + 1, endTime, min(max(listedEnd-listedStart, 1), int64(partTarget)), true}, true
		case !hasNext && awaitsKeyframe:
		case endTime+shortestDuration > limit, hasNext && getEndTime(&frames[index+1]) > limit:
			return cut{index + 1, endTime, min(max(endTime-listedStart, minPartDuration), int64(partTarget)), false}, true
		}
	}
	return cut{}, false
}
