package transcoder

import (
	"math"
	"slices"
)

// maxRecoveryPointCount covers the intra refreshes that can overlap.
const maxRecoveryPointCount = 16

// recoveryPoint is a keyframe. The leading pictures of an open GOP, and those of an intra refresh that is not complete,
// follow it and still refer to pictures before it.
type recoveryPoint struct {
	id int64
	// remainingCount is the number of reference pictures until a decoder that starts here has recovered.
	remainingCount int
	// intactTime is the presentation time of that decoder's first intact picture, or math.MaxInt64 until that arrives.
	intactTime int64
}

// recoveryPoints holds the newest keyframes since the last loss, in decode order.
type recoveryPoints []recoveryPoint

// addPicture takes each picture in decode order, and sets its keyframeID. It returns false if no keyframe gives it intact.
func (r *recoveryPoints) addPicture(added *picture) (isIntact bool) {
	if added.isKeyframe {
		*r = append(slices.Delete(*r, 0, max(len(*r)-maxRecoveryPointCount+1, 0)), recoveryPoint{added.id, added.recoveryCount, math.MaxInt64})
	}
	for index := range *r {
		point := &(*r)[index]
		if point.intactTime == math.MaxInt64 && point.remainingCount == 0 {
			point.intactTime = added.presentationTime
		} else if point.remainingCount > 0 && added.isReference {
			point.remainingCount--
		}
		if point.intactTime <= added.presentationTime {
			added.keyframeID, isIntact = point.id, true
		}
	}
	return isIntact
}
