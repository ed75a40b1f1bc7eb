package classifier

import (
	"slices"

	"vaselka/internal/media"
)

const (
	// MaxJitter is how far a timestamp may be from the expected one without being a jump.
	MaxJitter = 200 * millisecond
	// MinPictureInterval separates any two presentation times. It exceeds the tolerance within which the packager aligns rungs.
	MinPictureInterval = 3 * millisecond
	// maxVideoLead is how far a timestamp may be ahead of the elapsed time without being a jump.
	maxVideoLead = 1500 * millisecond
	// maxCatchUpDuration is how long a video track's timestamps may stay behind its audio without gaining,
	// before they are shifted. It keeps the part that waits for them within the packager's loss timeout.
	maxCatchUpDuration = 600 * millisecond
	// A track that is further behind or ahead of the video has another time origin. The lag exceeds the longest MP4
	// fragment, and the lead the lookahead of a video encoder.
	maxTrackLag  = 1500 * millisecond
	maxTrackLead = 2500 * millisecond
	// minForwardJump is so far above MaxJitter that a step back of the same size is a jump too.
	minForwardJump = 300 * millisecond
	// settlingDuration is the time in which the backlog of a handshake arrives.
	settlingDuration = 3000 * millisecond
	// maxDecodeLag exceeds the number of pictures by which decode times follow a jump of the presentation times.
	maxDecodeLag = 6
	// catchUpSpeed is the rate at which pictures play whose time has already been output.
	catchUpSpeed = 4
)

// timeline is the time axis that all tracks are mapped to. It is the first video track's, without its jumps.
type timeline struct {
	hasStarted bool
	// shift is that of the video track that jumped last. Tracks that jump alike adopt it, and so stay synchronized.
	shift int64
	// videoTime is the newest decode time of any video track, and arrivalTime that of the newest picture.
	videoTime, arrivalTime int64
	// revokedDuration is the sum of the pauses that were stalls. It is added to all output, so that no time is output twice.
	revokedDuration int64
}

// timeMapping maps one track's timestamps to the timeline.
type timeMapping struct {
	hasStarted bool
	shift      int64
	// latestTime is the mapped time of the newest frame.
	latestTime int64
}

// videoMapping maps a track's pictures in the order of presentation, as if they had arrived in that order.
type videoMapping struct {
	timeMapping
	// latest is the arrival of the picture of latestTime, and batchDuration that of the MP4 fragment that it ended.
	latest        arrival
	batchDuration int64
	// outputTime is the highest presentation time of a picture or pause. groupStartTime is that of the picture before the newest group.
	outputTime, groupStartTime int64
	// decodeTime is that of the newest frame that was output.
	decodeTime int64
	// reorderDelay is how far presentation times are ahead of decode times.
	reorderDelay       int64
	previousShift      int64
	picturesSinceShift int
	// isRepeated reports that the newest picture's timestamp did not advance.
	isRepeated bool
	// isLatestEarly is the isEarly of the picture of latestTime.
	isLatestEarly bool
}

// calculateLiveEdge returns the decode time that a video frame would have if it arrived now without queueing.
func (c *Classifier) calculateLiveEdge() int64 {
	if !c.clock.HasStarted() {
		return c.timeline.videoTime
	}
	return max(c.now-media.DurationToTicks(c.clock.CalculateDueTime(0).Sub(c.startTime)), c.timeline.videoTime)
}

// calculateDueTime returns the highest decode time that can have been due at an earlier arrival.
func (c *Classifier) calculateDueTime(arrived arrival) int64 {
	if !c.clock.HasStarted() {
		return c.timeline.videoTime
	}
	return c.calculateLiveEdge() - (c.now - arrived.arrivalTime)
}

// isNearVideo reports whether a frame that arrives now can have the given decode time, if it shares the video's origin.
func (c *Classifier) isNearVideo(mappedTime int64) bool {
	return mappedTime >= c.timeline.videoTime-maxTrackLag && mappedTime <= c.calculateLiveEdge()+maxTrackLead
}

// isPictureEarly reports a step from previousTime to presentationTime that neither elapsed time nor audio accounted for at the
// given arrival. Before settlingDuration, the live edge may be that of a backlog.
func (c *Classifier) isPictureEarly(t *videoTrack, early *picture, arrived arrival, previousTime, presentationTime int64) bool {
	dueTime := max(c.calculateDueTime(arrived)+t.reorderDelay, previousTime)
	if presentationTime > max(dueTime, previousTime+min(t.frameInterval, maxVideoLead), c.audio.latestTime)+maxVideoLead {
		return true
	}
	audioDuration := arrived.audioDuration + arrived.readDuration - t.displayed.audioDuration
	return arrived.arrivalTime > max(settlingDuration, t.displayed.arrivalTime) && c.audio.hasStarted && t.frameInterval <= MaxJitter &&
		presentationTime > max(dueTime, previousTime+max(audioDuration, t.frameInterval))+minForwardJump &&
		!early.FollowsLoss && (!early.IsKeyframe || !c.hasEncoderSkipped(t, early, presentationTime))
}

// findEarlyPicture returns the index of the first picture that follows a step of the timestamps, or -1.
func (c *Classifier) findEarlyPicture(t *videoTrack, sorted []*picture) int {
	previousTime := t.latestTime
	return slices.IndexFunc(sorted, func(next *picture) bool {
		isEarly := c.isPictureEarly(t, next, next.arrival, previousTime, next.hostTime+t.shift-t.measureMissing(sorted, next))
		previousTime = next.hostTime + t.shift
		return isEarly
	})
}

// measureMissing returns the duration of the B-frames before last that have not arrived, if it is its group's last picture.
func (t *videoTrack) measureMissing(sorted []*picture, last *picture) int64 {
	if last != sorted[len(sorted)-1] {
		return 0
	}
	missingCount, _ := t.countMissing(t.pending[:len(sorted)])
	return min(missingCount, maxGroupLength) * t.frameInterval
}

// hasJumped reports whether pictures have continued to arrive after a step of the timestamps. A recording instead sends up to a
// few pictures from after a pause before it, and then waits until they are no longer early.
func (c *Classifier) hasJumped(t *videoTrack, groupLength int) bool {
	for index := range t.pending[:len(t.pending)-1] {
		next := &t.pending[index]
		if c.isPictureEarly(t, next, t.pending[index+1].arrival, t.latestTime+int64(index)*t.frameInterval, next.DecodeTime+t.shift+t.reorderDelay) {
			return true
		}
	}
	return len(t.pending) > groupLength+maxDecodeLag
}

// isAwaitingPauseEnd reports a group that arrived before a pause of over maxVideoLead, and is not yet due. Audio within maxVideoLead
// of it must not release it: the track would then output nothing until it is due, which can exceed the packager's loss timeout.
func (c *Classifier) isAwaitingPauseEnd(t *videoTrack, sorted []*picture) bool {
	first := sorted[0]
	mappedTime := first.hostTime + t.shift - t.measureMissing(sorted, first)
	return first.isEarly && c.isSilent(t) && mappedTime > max(t.latestTime+maxVideoLead, c.calculateLiveEdge()+t.reorderDelay+minPauseStep)
}

// mapGroup sets the presentation times of the pending pictures of a group. It reports false if later pictures must decide them.
func (c *Classifier) mapGroup(t *videoTrack, sorted []*picture, isFinal bool) bool {
	if !t.hasStarted {
		c.startMapping(t, &t.pending[0])
	}
	earlyIndex := c.findEarlyPicture(t, sorted)
	if earlyIndex < 0 && !isFinal && c.isAwaitingPauseEnd(t, sorted) {
		return false
	}
	isDue := earlyIndex < 0 || sorted[earlyIndex].hostTime+t.shift-t.measureMissing(sorted, sorted[earlyIndex]) <= c.calculateLiveEdge()+t.reorderDelay+minPauseStep
	removesJumps := !isDue && (isFinal || c.hasJumped(t, len(sorted)))
	if !isDue && !removesJumps {
		for index := range t.pending {
			t.pending[index].isEarly = true
		}
		// The pictures before a recording's pause must not wait for its end.
		if earlyIndex == 0 || !c.isSilent(t) {
			return false
		}
	}
	if !isFinal && c.isLatenessUndecided(t, sorted[0]) {
		return false
	}
	if first := &t.pending[0]; first.IsKeyframe && first.CompositionOffset > 0 && t.reorderDelay == 0 && !t.hasReordering {
		t.reorderDelay = min(int64(first.CompositionOffset), maxVideoLead) // The encoder has turned B-frames on.
	}
	t.groupStartTime, t.groupPauseTime = t.outputTime, t.pauseTime
	for index, shift := 0, t.shift; index < len(sorted); index++ {
		// After a jump back within the group, its first picture in decode order follows a jump forward.
		c.mapPicture(t, sorted[index], t.pending[index].arrival, t.measureMissing(sorted, sorted[index]), removesJumps || t.shift != shift)
	}
	return true
}

func (c *Classifier) startMapping(t *videoTrack, first *picture) {
	line := &c.timeline
	if !line.hasStarted {
		line.hasStarted, line.shift = true, -first.DecodeTime
	}
	if t.shift = line.shift; !c.isNearVideo(first.DecodeTime + line.shift) {
		t.shift = line.videoTime - first.DecodeTime
	}
	startTime := first.DecodeTime + t.shift
	t.hasStarted, t.previousShift, t.reorderDelay = true, t.shift, min(max(int64(first.CompositionOffset), 0), maxVideoLead)
	t.latest, t.latestTime, t.decodeTime = first.arrival, startTime+min(int64(first.CompositionOffset), t.reorderDelay)-MinPictureInterval, startTime-1
	t.outputTime, t.pauseTime = t.latestTime, noPauseTime
	t.displayed, t.onTime = progress{startTime, first.arrival}, progress{startTime, first.arrival}
}

// mapPicture takes the next picture in the order of presentation, with the arrival of the next one in decode order.
// missingDuration is that of the B-frames that will be inserted before it.
func (c *Classifier) mapPicture(t *videoTrack, next *picture, arrived arrival, missingDuration int64, removesJumps bool) {
	line, shift := &c.timeline, t.shift
	hostTime := next.hostTime - missingDuration
	ownTime, sharedTime := hostTime+t.shift, hostTime+line.shift
	expectedTime, liveTime := t.latestTime+min(t.frameInterval, MaxJitter), t.onTime.advance(arrived)+t.reorderDelay
	isRepeated := ownTime < t.latestTime+millisecond && missingDuration == 0
	switch {
	case isRepeated && t.isRepeated && ownTime >= t.latestTime-MaxJitter && !t.isLate(ownTime):
		// The timestamps stand still, so only arrivals show the time. The track returns to the shared shift if they catch up.
		t.shift = t.latestTime + min(max(arrived.arrivalTime-t.latest.arrivalTime, MinPictureInterval), MaxJitter) - hostTime
	case t.shift != line.shift && !isRepeated && sharedTime >= t.latestTime-MaxJitter &&
		(min(abs(sharedTime-expectedTime), abs(sharedTime-liveTime)) <= MaxJitter || sharedTime <= expectedTime+minForwardJump && ownTime > expectedTime+minForwardJump):
		t.shift = line.shift
	case ownTime < t.latestTime-MaxJitter-missingDuration, isRepeated && t.isLate(ownTime), removesJumps && c.isPictureEarly(t, next, next.arrival, t.latestTime, ownTime):
		if t.shift == line.shift || !c.isNearVideo(sharedTime-t.reorderDelay) {
			// Time that passed without a frame is kept, and the jitter of arrivals is not.
			resumeTime := t.latestTime + arrived.arrivalTime - t.latest.arrivalTime - MaxJitter - t.batchDuration
			// latestTime already includes an early picture's wait. In a ladder this limit can misalign the rungs.
			if t.isLatestEarly && len(c.video) == 1 {
				resumeTime = min(resumeTime, c.calculateDueTime(arrived)+t.reorderDelay)
			}
			line.shift = max(expectedTime, t.pauseTime, resumeTime) - hostTime
		}
		t.shift = line.shift
	default:
		next.FollowsLoss = next.FollowsLoss || next.IsKeyframe && c.hasEncoderSkipped(t, next, ownTime)
	}
	if resumeTime, isStuck := c.checkProgress(t, next.hostTime+t.shift, arrived); isStuck {
		t.shift, line.shift = resumeTime-hostTime, resumeTime-hostTime
	}
	if t.isRepeated = isRepeated; t.shift != shift {
		t.previousShift, t.picturesSinceShift = shift, 0
	}
	mappedTime := next.hostTime + t.shift
	if next.presentationTime, next.IsLate = mappedTime, t.isLate(mappedTime); next.IsLate {
		t.isPromptPause = false
	} else {
		// A lookahead's pictures keep their pace, because the pause that has delayed them follows them, and absorbs the delay.
		interval := min(max(mappedTime-t.latestTime, 0), t.frameInterval, MaxJitter)
		if !c.hasLookahead(t) || c.now >= t.lookaheadEndTime || t.outputTime == t.pauseTime {
			interval /= catchUpSpeed
		}
		pacedTime := min(t.outputTime+interval, mappedTime-missingDuration+MaxOverlap)
		t.outputTime = max(mappedTime, max(pacedTime, t.outputTime+MinPictureInterval)+missingDuration/catchUpSpeed)
		next.presentationTime = t.outputTime
	}
	if t.batchDuration = min(t.batchDuration+t.frameInterval, maxTrackLag); arrived.arrivalTime != t.latest.arrivalTime || next.Duration == 0 {
		t.batchDuration = 0
	}
	if t.latestTime, t.latest, t.isLatestEarly = mappedTime, arrived, next.isEarly; mappedTime > t.pauseTime {
		t.pauseTime = noPauseTime
	}
}

// hasEncoderSkipped reports whether audio is missing too in a long interval before a keyframe. That is no still scene: the
// encoder has discarded its send queue.
func (c *Classifier) hasEncoderSkipped(t *videoTrack, keyframe *picture, presentationTime int64) bool {
	startTime, endTime := t.latestTime-t.reorderDelay, presentationTime-t.reorderDelay
	if min(endTime, c.audio.holeEndTime)-max(startTime, c.audio.holeStartTime) > maxCatchUpDuration {
		return true
	}
	hadAudio := c.audio.hasStarted && abs(c.audio.latestTime-startTime) <= MaxJitter
	return hadAudio && endTime-startTime > maxCatchUpDuration && keyframe.DecodeTime+t.shift-t.decodeTime > maxCatchUpDuration &&
		keyframe.arrivalTime > t.latest.arrivalTime && keyframe.audioDuration-t.latest.audioDuration <= MaxJitter
}
