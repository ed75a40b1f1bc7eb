package muxer

// pictureGroup describes a track's newest pictures while they are presented after B-frames that have not arrived. They are
// not output yet: if those are lost, they would follow a hole that precedes the loss's mark.
type pictureGroup struct {
	// count includes the pending picture. It is 0 if no B-frames are outstanding.
	count int
	// The pictures before the group are presented up to startTime, and all up to endTime.
	startTime, endTime int64
}

// recordGroup follows recordPicture. A group waits for at most maxFrameDuration, which keeps its rung within maxRungSkew.
func (t *videoTrack) recordGroup(isKeyframe bool) {
	g := &t.group
	if g.count++; isKeyframe || t.presentationTime > g.endTime {
		g.endTime = t.presentationTime
	}
	duration := int64(g.count) * t.interval
	if hasHole := g.endTime-g.startTime > duration+t.interval/2; !hasHole || !t.hasReordering || isKeyframe || duration > maxFrameDuration {
		g.count, g.startTime = 0, g.endTime
	}
}

// countWithheldFrames returns the number of frames at the end of the queue that belong to an incomplete group.
func (t *videoTrack) countWithheldFrames() int {
	if t.pending.Data != nil {
		return max(t.group.count-1, 0)
	}
	return t.group.count
}

// findReleasableEndTime returns where the frames before an incomplete group end.
func (t *videoTrack) findReleasableEndTime() int64 {
	if count := min(t.countWithheldFrames(), len(t.queue.frames)); count > 0 {
		return t.queue.frames[len(t.queue.frames)-count].DecodeTime
	}
	return t.endTime
}

// discardGroup is called at a loss, and at the end of the stream.
func (t *videoTrack) discardGroup() {
	if t.group.count == 0 {
		return
	}
	for range min(t.countWithheldFrames(), len(t.queue.frames)) {
		t.endTime = t.queue.popNewest().DecodeTime
	}
	t.pending, t.group.count, t.isLost = picture{}, 0, true
}
