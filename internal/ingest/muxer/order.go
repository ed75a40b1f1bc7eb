package muxer

import "slices"

// presentationOrder holds a track's newest pictures, to keep the host's order among them while late ones get new times.
type presentationOrder []presentedPicture

// presentedPicture has the presentation time that the host gave a picture, and the one with which it was output.
type presentedPicture struct{ sourceTime, outputTime int64 }

// addPicture returns the earliest time from outputTime on that follows the pictures with a lower sourceTime, and whether
// that time also precedes those with a higher one.
func (o *presentationOrder) addPicture(sourceTime, outputTime int64) (_ int64, isInOrder bool) {
	for _, other := range *o {
		if other.sourceTime < sourceTime {
			outputTime = max(outputTime, other.outputTime+min(sourceTime-other.sourceTime, millisecond))
		}
	}
	isInOrder = !slices.ContainsFunc(*o, func(other presentedPicture) bool {
		return other.sourceTime > sourceTime && other.outputTime <= outputTime
	})
	*o = append(slices.Delete(*o, 0, max(len(*o)-maxReorderCount, 0)), presentedPicture{sourceTime, outputTime})
	return outputTime, isInOrder
}
