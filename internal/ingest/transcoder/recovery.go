package transcoder

import (
	"math"
	"slices"
)

// recovery finds the pictures after a loss that refer to lost ones although a keyframe precedes them: the leading pictures
// of an open GOP, and those of an intra refresh that is not complete.
type recovery struct {
	// remainingCount is the number of reference pictures until the decoder has recovered.
	remainingCount int
	// intactTime is the time of the first intact picture, or math.MaxInt64 until that arrives.
	intactTime int64
}

func (r *recovery) isPending() bool { return r.intactTime == math.MaxInt64 }

// isDamaged takes each picture in decode order. recoveryCount is that of a keyframe's recovery point, or 0.
func (r *recovery) isDamaged(picture *inputFrame, followsLoss bool, recoveryCount int) bool {
	if followsLoss || picture.isKeyframe && r.isPending() && recoveryCount < r.remainingCount {
		r.remainingCount, r.intactTime = recoveryCount, math.MaxInt64
	}
	if r.isPending() && r.remainingCount == 0 {
		r.intactTime = picture.time
	} else if r.isPending() && isReference(picture.data) {
		r.remainingCount--
	}
	return picture.time < r.intactTime
}

// discardIncompleteGroup is called at a loss. It keeps the pictures that are presented after lost B-frames from being output,
// because they would precede the loss's mark. It returns the decode time that the picture presented last has without reordering.
func (h *history) discardIncompleteGroup() (endTime int64) {
	times := make([]int64, len(h.recentPictures))
	for index := range times {
		times[index] = h.recentPictures[index].time * ticksPerMillisecond
	}
	slices.Sort(times)
	for index := 1; index < len(times); index++ {
		if times[index] < h.decodeTime-h.decodeInterval/2 || times[index]-times[index-1] <= h.decodeInterval*3/2 {
			continue
		}
		for position := range h.frames {
			frame := &h.frames[position]
			frame.isDamaged = frame.isDamaged || !frame.isAudio && frame.time*ticksPerMillisecond >= times[index]
		}
		break
	}
	return max(h.decodeTime, slices.Max(append(times, 0))-h.reorderDelay)
}
