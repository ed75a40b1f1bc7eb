package muxer

import (
	"slices"

	"vaselka/internal/media"
)

// Video can pause within a group of B-frames. The rest of the group then arrives after skip pictures have taken its time, and
// must not be presented after the picture that follows it. See journal/bugs/media-72-late-b-frames-are-reordered.md.

// maxPresentationSpeed is the rate at which pictures play that must follow one with a later time. It leaves time for their B-frames.
const maxPresentationSpeed = 32

// presentationOrder holds the pictures of a track's newest two groups, to keep the host's order among them while late ones get new times.
type presentationOrder []presentedPicture

// presentedPicture has the presentation time that the host gave a picture, and the one with which it was output.
type presentedPicture struct{ sourceTime, outputTime int64 }

// findTime returns the earliest time from outputTime on that follows the pictures with a lower sourceTime, and whether that
// time also precedes those with a higher one.
func (o *presentationOrder) findTime(sourceTime, outputTime int64) (_ int64, isInOrder bool) {
	for _, other := range *o {
		if other.sourceTime < sourceTime {
			outputTime = max(outputTime, other.outputTime+(sourceTime-other.sourceTime)/maxPresentationSpeed)
		}
	}
	return outputTime, !slices.ContainsFunc(*o, func(other presentedPicture) bool {
		return other.sourceTime > sourceTime && other.outputTime <= outputTime
	})
}

func (o *presentationOrder) addPicture(sourceTime, outputTime int64) {
	*o = append(slices.Delete(*o, 0, max(len(*o)-2*maxReorderCount, 0)), presentedPicture{sourceTime, outputTime})
}

// applyShiftChange keeps the source times of pictures comparable across next.ShiftChange. Pictures that are decoded before a jump
// of the timestamps can be presented after it, so it removes the jump from their times too.
func (t *videoTrack) applyShiftChange(next *media.Frame) {
	change := int64(next.ShiftChange)
	if change >= 0 {
		t.forwardShift += change
		return
	}
	removeJump := func(sourceTime *int64) (followsJump bool) {
		if followsJump = *sourceTime+t.forwardShift+change > next.DecodeTime+int64(t.minCompositionOffset)-minFrameDuration; followsJump {
			*sourceTime += change
		}
		return followsJump
	}
	for index := range t.deferred {
		if removeJump(&t.deferred[index].sourceTime) {
			t.deferred[index].CompositionOffset += next.ShiftChange
		}
	}
	// The others keep their output times, and later pictures catch up after them.
	removeJump(&t.pending.sourceTime)
	for index := range t.order {
		removeJump(&t.order[index].sourceTime)
	}
}

// setPending gives a picture the next decode time. It omits one that cannot be presented in order, or that may refer to an
// omitted one. Skip pictures then take its time, and the next keyframe marks the loss.
func (t *videoTrack) setPending(added picture, presentationTime int64) {
	presentationTime, isInOrder := t.order.findTime(added.sourceTime, presentationTime)
	if t.lacksReference = t.lacksReference && !added.IsKeyframe; t.lacksReference || !isInOrder && added.slice.IsBSlice() {
		t.lacksReference, t.hasOmission, t.isHolding = t.lacksReference || added.slice.IsReference(), true, true
		return
	}
	added.DecodeTime, added.CompositionOffset = t.endTime, int32(presentationTime-t.endTime)
	added.FollowsLoss = t.isLost
	t.pending, t.isHolding, t.isLost = added, false, false
}
