package muxer

import (
	"math"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// Video can pause within a group of B-frames. The rest of the group then arrives after skip pictures have taken its time, and
// must not be presented after the picture that follows it. See journal/bugs/media-72-late-b-frames-are-reordered.md.

// Pictures are at least ticksPerOrderCount apart for each of up to maxOrderDistance counts, which leaves time for their B-frames.
const ticksPerOrderCount, maxOrderDistance = millisecond / 6, 4 * maxReorderCount

// presentationOrder keeps the host's order among pictures that get new times. Order counts give that order, because timestamps may jitter.
type presentationOrder struct {
	// pictures holds the track's newest two groups.
	pictures []presentedPicture
	// reference is the newest reference picture, whose count is referenceCount.
	reference                avc.Slice
	referenceCount, maxCount int64
}

// presentedPicture has a picture's presentation times in the output and in the input.
type presentedPicture struct{ orderCount, presentationTime, inputTime int64 }

// unwrapCount takes the first slice of each picture, and returns an order count that rises across wraps and IDR pictures.
func (o *presentationOrder) unwrapCount(slice *avc.Slice) int64 {
	count := o.referenceCount + int64(slice.MeasureOrderDistance(&o.reference))
	if slice.IsIDR {
		count = o.maxCount + 1
	} else if count <= o.maxCount && !slice.IsBSlice() {
		o.pictures, o.maxCount = o.pictures[:0], count // The encoder has reset its counts, or does not send them.
	}
	if o.maxCount = max(o.maxCount, count); slice.IsReference() {
		o.reference, o.referenceCount = *slice, count
	}
	return count
}

// findTime returns the earliest time from minTime on that follows the pictures with a lower orderCount, and whether that time
// also precedes those with a higher one.
func (o *presentationOrder) findTime(orderCount, minTime int64) (_ int64, isInOrder bool) {
	var maxTime int64 = math.MaxInt64
	for _, other := range o.pictures {
		distance := min(max(orderCount-other.orderCount, -maxOrderDistance), maxOrderDistance)
		if limit := other.presentationTime + distance*ticksPerOrderCount; distance > 0 {
			minTime = max(minTime, limit)
		} else if distance < 0 {
			maxTime = min(maxTime, limit)
		}
	}
	return minTime, minTime <= maxTime
}

func (o *presentationOrder) isTooEarly(orderCount, inputTime int64) bool {
	return slices.ContainsFunc(o.pictures, func(other presentedPicture) bool {
		return other.orderCount < orderCount && other.inputTime >= inputTime
	})
}

func (o *presentationOrder) addPicture(added presentedPicture) {
	o.pictures = append(slices.Delete(o.pictures, 0, max(len(o.pictures)-2*maxReorderCount, 0)), added)
}

// countMissingBefore returns the number of B-frames that can be outstanding before a picture with orderCount.
func (o *presentationOrder) countMissingBefore(orderCount int64) int64 {
	missingCount := int64(min(len(o.pictures), maxReorderCount))
	for _, other := range o.pictures {
		if other.orderCount < orderCount {
			missingCount = min(missingCount, (orderCount-other.orderCount-1)/2)
		}
	}
	return missingCount
}

// calculateMinOffset returns the lowest composition offset that leaves time to decode the B-frames before a picture with orderCount.
func (t *videoTrack) calculateMinOffset(orderCount int64) int64 {
	missingCount := t.order.countMissingBefore(orderCount)
	if missingCount == 0 || !t.history.HasBSlices() {
		return int64(t.minCompositionOffset)
	}
	return int64(t.minCompositionOffset) + (missingCount+2)*minFrameDuration
}

// isPresentedAfterJump reports whether next is presented far later than its order count explains, and than the output has reached.
func (t *videoTrack) isPresentedAfterJump(next *picture) bool {
	frameCount := int64(maxJumpLead)
	if !next.IsKeyframe {
		frameCount += int64(max(next.slice.MeasureOrderDistance(&t.order.reference)/2, 0))
	}
	return next.DecodeTime+int64(next.CompositionOffset)-max(next.DecodeTime, t.endTime) > maxReorderDuration+frameCount*(next.DecodeTime-t.latestTime)
}

// removeJump corrects the deferred pictures that are decoded before a jump of the timestamps and presented after it, if the
// normalizer has removed one before next.
func (t *videoTrack) removeJump(next *media.Frame) {
	minTime := next.DecodeTime + int64(t.minCompositionOffset) - minFrameDuration
	for index := range t.deferred {
		waiting := &t.deferred[index]
		if next.ShiftChange < 0 && waiting.DecodeTime+int64(waiting.CompositionOffset)+int64(next.ShiftChange) > minTime {
			waiting.CompositionOffset += next.ShiftChange
		}
	}
}

// setPending gives a picture the next decode time. It omits one that cannot be presented in order, or that may refer to an
// omitted one. Skip pictures then take its time, and the next keyframe marks the loss.
func (t *videoTrack) setPending(added picture, orderCount, presentationTime int64) {
	presentationTime, isInOrder := t.order.findTime(orderCount, presentationTime)
	if t.lacksReference = t.lacksReference && !added.IsKeyframe; t.lacksReference || !isInOrder {
		t.lacksReference, t.hasOmission, t.isHolding = t.lacksReference || added.slice.IsReference(), true, true
		return
	}
	t.order.addPicture(presentedPicture{orderCount, presentationTime, added.DecodeTime + int64(added.CompositionOffset)})
	t.history.Add(added.slice, presentationTime)
	added.DecodeTime, added.CompositionOffset = t.endTime, int32(presentationTime-t.endTime)
	added.FollowsLoss = t.isLost
	t.pending, t.isHolding, t.isLost = added, false, false
}

type orderedPicture struct {
	picture
	orderCount int64
}

// isGroupStart reports whether both the order count and the time of next leave room for B-frames after all other pictures.
func (o *presentationOrder) isGroupStart(next presentedPicture, frameInterval int64) bool {
	const orderCountsPerFrame = 2
	return len(o.pictures) > 0 && !slices.ContainsFunc(o.pictures, func(other presentedPicture) bool {
		return next.orderCount-other.orderCount <= orderCountsPerFrame || next.presentationTime-other.presentationTime <= frameInterval*3/2
	})
}

// withholdGroupStart takes back a pending picture whose B-frames are all outstanding. After a pause they can then still be
// presented before it, and a loss leaves no hole before its mark.
func (t *videoTrack) withholdGroupStart() {
	if t.groupStart == nil || t.pending.Data == nil {
		return
	}
	t.groupStart.Data, t.pending = t.pending.Data, picture{}
	t.order.pictures = t.order.pictures[:len(t.order.pictures)-1]
	t.history.RemoveNewest()
}

// takeWithheldPicture returns the picture that must be decoded before next, or nil. A keyframe shows that its B-frames are lost.
func (t *videoTrack) takeWithheldPicture(next *picture) *orderedPicture {
	withheld := t.groupStart
	if t.groupStart = nil; withheld == nil || t.pending.Data != nil || t.isLost {
		return nil
	} else if next.IsKeyframe {
		t.hasOmission = true
		return nil
	}
	return withheld
}

// restorePicture makes a withheld picture pending again, after the skip pictures.
func (t *videoTrack) restorePicture(withheld *orderedPicture) {
	presentationTime := t.compressTime(withheld.DecodeTime + int64(withheld.CompositionOffset))
	t.setPending(withheld.picture, withheld.orderCount, max(presentationTime, t.endTime+t.calculateMinOffset(withheld.orderCount)))
}
