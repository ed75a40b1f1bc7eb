package classifier

import (
	"cmp"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
)

// A reorder group is a picture that is presented after all earlier ones in decode order, with the B-frames that follow it and
// are presented before it. Video that is cut within one lacks pictures before its last.

const (
	// maxGroupLength exceeds the B-frames that any encoder sends in a row.
	maxGroupLength = 64
	// A group that is expected to take over maxGroupWait is output picture by picture, because its wait would cause gaps.
	maxGroupWait = 600 * millisecond
	// resetDistance separates the order counts before a reset from those of the leading pictures after it.
	resetDistance = 1 << 20
)

// grouping finds the ends of a track's reorder groups.
type grouping struct {
	// pending holds pictures in decode order. The first outputCount of them are output, and their group is incomplete.
	pending     []picture
	outputCount int
	// groupPauseTime is the end of the newest pause that an incomplete group has had before its B-frames.
	groupPauseTime int64
	// groupLength is that of the newest group that was output.
	groupLength int64
	// orderOffset is added to the stream's order counts. maxCount and maxHostTime describe the newest group's first picture.
	orderOffset, maxCount, maxHostTime int64
	// closedCount is the highest order count of a group that has been output. entryCount is that of the keyframe that started decoding.
	closedCount, entryCount int64
	// countStep is the difference of order count between consecutive pictures, or 0 while it is unknown.
	countStep      int64
	keyframeOffset int32
	hasReordering  bool
	// hasHoles reports an encoder that omits pictures. isIrregular reports that a group has continued after it seemed complete.
	hasHoles, isIrregular bool
}

// orderPicture gives a picture its order count, and reports whether it can still be presented in order.
func (c *Classifier) orderPicture(t *videoTrack, added *picture) (isInOrder bool) {
	order := &added.order
	// Most encoders that allow leading pictures send none. Those that do present the keyframe later after its decode time.
	added.expectsLeadingPictures = order.AllowsLeadingPictures && t.isDecodable && t.hasReordering && int64(added.CompositionOffset) > t.reorderDelay+t.frameInterval/2
	if added.IsKeyframe {
		t.keyframeOffset = added.CompositionOffset
	}
	added.isSequential = order.Kind == bitstream.OrderSequential || !t.hasReordering && abs(int64(added.CompositionOffset-t.keyframeOffset)) <= millisecond
	if order.Kind == bitstream.OrderUnknown {
		order.Count = added.hostTime
	}
	isBeforeOutput := order.Count+t.orderOffset <= max(t.closedCount, t.entryCount)
	// An encoder may reset its counts at any picture, which its timestamps show.
	if order.IsReset = order.IsReset || !t.isDecodable || order.Kind == bitstream.OrderSequential ||
		order.Kind == bitstream.OrderUnknown && (added.isSequential || added.IsKeyframe && isBeforeOutput) ||
		isBeforeOutput && added.hostTime > t.maxHostTime; order.IsReset {
		t.orderOffset = t.maxCount + resetDistance - order.Count
	}
	switch order.Count += t.orderOffset; {
	case !t.isDecodable:
		t.entryCount = order.Count
	case order.Count < t.entryCount && t.maxCount == t.entryCount:
		t.hasReordering = true
		return false // A leading picture may refer to pictures from before the keyframe.
	case order.Count <= t.closedCount:
		t.hasReordering, t.isIrregular = true, true
		c.recordLoss(t)
		return false
	}
	if t.hasReordering = t.hasReordering || order.Count < t.maxCount; order.Count > t.maxCount {
		t.maxCount, t.maxHostTime = order.Count, added.hostTime
	}
	return true
}

// alignGroup applies a jump back of the timestamps to the earlier pictures of its group, so that it lies between two groups.
func (t *videoTrack) alignGroup(added *picture) {
	jump := added.DecodeTime - t.received.decodeTime - t.frameInterval
	if jump >= -MaxJitter-t.frameInterval || added.order.Count == t.maxCount || t.outputCount > 0 {
		return
	}
	for index := range slices.Backward(t.pending) {
		earlier := &t.pending[index]
		if earlier.DecodeTime, earlier.hostTime = earlier.DecodeTime+jump, earlier.hostTime+jump; earlier.order.Count == t.maxCount {
			t.maxHostTime = earlier.hostTime
			return
		}
	}
}

// countMissing returns the number of B-frames that the order counts leave room for in a group, if they tell it.
func (t *videoTrack) countMissing(group []picture) (count int64, isKnown bool) {
	switch first := &group[0]; {
	case first.isSequential:
		return 0, true
	case first.order.IsReset:
		return 0, !t.isIrregular && !first.expectsLeadingPictures
	case t.countStep == 0 || first.order.Kind != bitstream.OrderCounted:
		return 0, false
	default:
		return max((first.order.Count-t.closedCount)/t.countStep-int64(len(group)), 0), !t.isIrregular
	}
}

// lacksFirstBFrames reports counts that are unevenly spaced, or wider than any encoder's, while their step is unknown.
func (t *videoTrack) lacksFirstBFrames(group []picture) bool {
	const maxCountStep = 2
	if first := &group[0]; t.countStep != 0 || first.isSequential || first.order.IsReset || first.order.Kind != bitstream.OrderCounted {
		return false
	}
	step := int64(maxCountStep)
	for index := range group {
		step = min(step, maxCountStep-(group[index].order.Count-t.closedCount)%maxCountStep)
	}
	return group[0].order.Count-t.closedCount > step*int64(len(group))
}

// findGroup returns the pending pictures of the oldest group, and whether no further one can belong to it.
func (t *videoTrack) findGroup() (group []picture, isClosed bool) {
	length := 1
	for length < min(len(t.pending), maxGroupLength) && t.pending[length].order.Count <= t.pending[0].order.Count {
		length++
	}
	missingCount, isKnown := t.countMissing(t.pending[:length])
	return t.pending[:length], length < len(t.pending) || isKnown && missingCount == 0
}

// releasePictures outputs the groups that are complete and due. With isFinal no further picture can follow the pending ones.
func (c *Classifier) releasePictures(t *videoTrack, isFinal bool) {
	for len(t.pending) > 0 {
		group, isClosed := t.findGroup()
		missingCount, _ := t.countMissing(group)
		isLast := len(group) == len(t.pending)
		switch {
		case isLast && !isFinal && c.mayPictureContinue(t):
			return
		case (isLast && isFinal || !isLast && !t.hasHoles && t.pending[len(group)].order.IsReset) && (missingCount > 0 || t.lacksFirstBFrames(group)):
			// The B-frames are lost, or the encoder has discarded them.
			c.dropPictures(t, len(group))
		case !isClosed && !isFinal:
			isSlow := (int64(len(group))+missingCount)*t.frameInterval > maxGroupWait
			if len(group) > t.outputCount && (isSlow || c.isPauseStartingIn(t, &group[0])) {
				c.outputPictures(t, group, false, false)
			}
			return
		default:
			if !c.outputPictures(t, group, true, isFinal) {
				return
			}
			t.hasHoles = t.hasHoles || missingCount > 0
		}
	}
}

// dropPictures removes the first count pending pictures, and those up to the next keyframe, which then follows a loss.
func (c *Classifier) dropPictures(t *videoTrack, count int) {
	for count < len(t.pending) && !t.pending[count].IsKeyframe {
		count++
	}
	if t.pending, t.outputCount = slices.Delete(t.pending, 0, count), 0; len(t.pending) > 0 {
		t.pending[0].FollowsLoss = true
	} else {
		t.isDecodable, t.isDropping = false, true
	}
}

// outputPictures outputs the rest of a group's pending pictures. It reports false if they must wait for their times.
func (c *Classifier) outputPictures(t *videoTrack, group []picture, isClosed, isFinal bool) bool {
	sorted := make([]*picture, len(group))
	for index := range group {
		sorted[index] = &group[index]
	}
	slices.SortStableFunc(sorted, func(a, b *picture) int { return cmp.Compare(a.order.Count, b.order.Count) })
	if c.correctFragmentTimes(t, sorted); t.outputCount == 0 {
		if c.revokePause(t, sorted[0]) {
			return true
		} else if !c.mapGroup(t, sorted, isFinal) {
			return false
		}
	} else {
		t.insertPictures(group, sorted)
	}
	for index := t.outputCount; index < len(group); index++ {
		c.outputPicture(t, &group[index], !isClosed || index < len(group)-1)
	}
	if t.outputCount = len(group); isClosed {
		for _, next := range sorted {
			if step := next.order.Count - t.closedCount; step > 0 && step < resetDistance/2 {
				t.countStep = min(cmp.Or(t.countStep, step), step)
			}
			t.closedCount = next.order.Count
		}
		t.pending, t.outputCount, t.groupLength = slices.Delete(t.pending, 0, len(group)), 0, int64(len(group))
	}
	return true
}

// correctFragmentTimes undoes what ffmpeg's MP4 muxer does after a pause: it moves a fragment's first picture to the start of that
// pause, and adds the pause to its duration. That shows where the picture precedes an earlier one, or a pause that was output.
func (c *Classifier) correctFragmentTimes(t *videoTrack, sorted []*picture) {
	previousTime := t.latestTime - t.shift
	if t.outputCount > 0 {
		previousTime = t.groupStartTime - t.shift
	}
	for index, moved := range sorted {
		previousTime = max(previousTime, t.pauseTime-MaxOverlap-t.shift)
		if excess := int64(moved.Duration) - t.frameInterval; t.hasStarted && moved.Data != nil && moved.isAdvancing && excess > 0 && moved.hostTime <= previousTime+millisecond &&
			moved.hostTime+excess > previousTime && moved.DecodeTime+excess+t.shift <= c.calculateLiveEdge()+maxVideoLead {
			moved.DecodeTime, moved.Duration, moved.hostTime = moved.DecodeTime+excess, uint32(t.frameInterval), moved.hostTime+excess
			if index+1 < len(sorted) && sorted[index+1].hostTime > previousTime {
				moved.hostTime = min(moved.hostTime, max(sorted[index+1].hostTime-t.frameInterval, (previousTime+sorted[index+1].hostTime)/2))
			}
		}
		previousTime = moved.hostTime
	}
}

// insertPictures gives the B-frames of a group whose first picture is output their times, between those of their neighbours.
func (t *videoTrack) insertPictures(group []picture, sorted []*picture) {
	isOutput := func(other *picture) bool { return other.Data == nil }
	t.groupPauseTime = max(t.groupPauseTime, t.pauseTime)
	previousTime, previousCount := t.groupStartTime, t.closedCount
	for index, inserted := range sorted {
		if nextIndex := slices.IndexFunc(sorted[index:], isOutput); nextIndex != 0 {
			next := &group[0]
			if nextIndex > 0 {
				next = sorted[index+nextIndex]
			}
			ownTime := inserted.hostTime + t.shift
			if inserted.presentationTime, inserted.IsLate = ownTime, ownTime < t.groupPauseTime-MaxOverlap; inserted.IsLate {
				continue
			}
			previousTime = max(previousTime, min(t.groupPauseTime, next.presentationTime-1))
			step := (next.presentationTime - previousTime) / min(max(next.order.Count-previousCount, 2), maxGroupLength)
			if ownTime >= next.presentationTime {
				inserted.presentationTime = previousTime + step
			} else if ownTime <= previousTime {
				inserted.presentationTime = previousTime + min(step, MaxJitter/catchUpSpeed)
			}
			inserted.IsLate = inserted.presentationTime <= t.groupPauseTime
		}
		previousTime, previousCount = inserted.presentationTime, inserted.order.Count
	}
}

// outputPicture keeps the host's decode time where that fits.
func (c *Classifier) outputPicture(t *videoTrack, output *picture, continuesGroup bool) {
	frame := output.Frame
	// Decode times follow a jump of the presentation times a few pictures later.
	ownTime, earlierTime := frame.DecodeTime+t.shift, frame.DecodeTime+t.previousShift
	if abs(earlierTime-t.decodeTime) < abs(ownTime-t.decodeTime) && t.hasReordering && t.picturesSinceShift <= maxGroupLength/2 {
		ownTime = earlierTime
	}
	if ownTime > max(t.outputTime, t.decodeTime)+MaxJitter {
		ownTime = t.outputTime - t.reorderDelay
	}
	c.observePicture(t, ownTime, output)
	frame.DecodeTime, frame.ContinuesGroup = max(ownTime, t.decodeTime+1), continuesGroup
	frame.CompositionOffset = int32(output.presentationTime - frame.DecodeTime)
	if t.decodeTime, t.picturesSinceShift, output.Data = frame.DecodeTime, t.picturesSinceShift+1, nil; !frame.IsLate {
		t.displayed = progress{min(ownTime, c.calculateDueTime(output.arrival)), output.arrival}
	}
	if !continuesGroup && t.outputTime >= frame.DecodeTime && frame.DecodeTime == ownTime {
		t.reorderDelay = min(t.reorderDelay, max(t.latestTime-ownTime, 0))
	}
	c.frames = append(c.frames, frame)
}

// observePicture shows the clock the first track, which has the encoder's capture times, or another while that one is absent.
func (c *Classifier) observePicture(t *videoTrack, decodeTime int64, observed *picture) {
	line := &c.timeline
	if !c.clock.HasStarted() || !observed.isEarly && (t.index == 0 || decodeTime > c.clock.Timestamp()+media.Timescale) {
		c.clock.Observe(decodeTime, observed.CaptureTime, c.convertToTime(observed.arrivalTime))
	}
	if observed.isEarly {
		decodeTime = min(decodeTime, c.calculateLiveEdge())
	}
	line.videoTime, line.arrivalTime = max(line.videoTime, decodeTime), max(line.arrivalTime, observed.arrivalTime)
}
