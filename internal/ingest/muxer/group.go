package muxer

import (
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// pictureGroup withholds a picture until the B-frames that are presented before it have arrived. Once it is output, late
// B-frames could only follow it, and lost ones would leave a hole before their mark.
//
// Picture order counts show which B-frames are missing. Timestamps cannot, because the frame rate may vary.
type pictureGroup struct {
	// pictures is the incomplete group, in decode order. duration is its decode time without pauses.
	pictures []picture
	duration int64
	// The group has the order counts above startOrder, up to endOrder. All counts are relative to the newest IDR picture.
	startOrder, endOrder int

	// reference is the newest reference picture, whose count is referenceOrder.
	reference      avc.Slice
	referenceOrder int
	// decodeTime is that of the newest picture, and interval the time since the one before.
	decodeTime, interval int64

	hasReordering, hasOddOrders bool
	// hasUnusedOrders reports that the stream has continued after an incomplete group, so that one proves no loss.
	hasUnusedOrders bool
}

// addPicture returns the pictures that no longer wait, in decode order.
func (g *pictureGroup) addPicture(added picture) (complete []picture) {
	added.Data = slices.Clip(added.Data) // appendSlices must not write into the input.
	order, interval := g.referenceOrder+added.slice.MeasureOrderDistance(&g.reference), max(added.DecodeTime-g.decodeTime, 0)
	if g.reference.SPS == nil {
		interval = maxHoldDuration // The first picture has no interval, so the second one alone gives the frame rate.
	}
	if added.IsKeyframe {
		complete, order, g.startOrder, g.endOrder = g.takePictures(), 0, 0, 0
	} else if order > g.endOrder {
		g.hasUnusedOrders = g.hasUnusedOrders || len(g.pictures) > 0
		complete, g.startOrder, g.endOrder = g.takePictures(), g.endOrder, order
	}
	if added.slice.IsReference() {
		g.reference, g.referenceOrder = added.slice, order
	}
	added.isReordered = order < g.endOrder
	g.hasReordering = g.hasReordering || added.isReordered || added.slice.SPS.DeclaresReordering()
	g.hasOddOrders = g.hasOddOrders || order%2 != 0

	expectedCount := g.endOrder - g.startOrder
	if !g.hasOddOrders {
		expectedCount /= 2
	}
	// One long interval is a pause, and two are a low frame rate.
	startsGroup := g.hasReordering && !added.isReordered && media.TicksToDuration(int64(expectedCount)*min(interval, g.interval)) <= media.MaxGroupDuration
	mayWait := startsGroup || len(g.pictures) > 0
	g.decodeTime, g.interval = added.DecodeTime, interval
	g.pictures, g.duration = append(g.pictures, added), g.duration+min(interval, maxFrameDuration)
	if mayWait && len(g.pictures) < min(expectedCount, maxReorderCount+1) {
		return complete
	}
	return append(complete, g.takePictures()...)
}

// isIncomplete reports whether B-frames are lost if the group ends here.
func (g *pictureGroup) isIncomplete() bool { return len(g.pictures) > 0 && !g.hasUnusedOrders }

// takePictures removes and returns the withheld pictures.
func (g *pictureGroup) takePictures() []picture {
	pictures := g.pictures
	g.pictures, g.duration = nil, 0
	return pictures
}
