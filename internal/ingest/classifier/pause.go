package classifier

import (
	"slices"

	"vaselka/internal/media"
)

// Video that is overdue while audio continues has paused, or is late. A pause that has been output cannot be taken back, so it is
// provisional at first, unless the track has shown that its pictures are on time after a pause.

const (
	// A pause ends pauseDelay before the time that is due, and grows in steps of at least minPauseStep.
	pauseDelay, minPauseStep = 200 * millisecond, 40 * millisecond
	// MaxOverlap is how far into a pause a picture's time may be for it to be presented after that pause.
	MaxOverlap = 300 * millisecond
	// A provisional pause lasts provisionalDuration from the next picture's time, which makes no picture late. It completes a part, and so postpones the
	// packager's first gap. It starts after provisionalDelay, less the time by which a batch or group may have delayed the last part.
	provisionalDelay, provisionalDuration = 1150 * millisecond, 190 * millisecond
	// Video may be maxPictureDelay behind its audio, and an uplink may stall for maxStallDuration, without a loss.
	maxPictureDelay, maxStallDuration = 1250 * millisecond, 1400 * millisecond
	// For silentPauseMemory after a pause without audio, a silence of up to its length counts as another.
	silentPauseMemory = 10_000 * millisecond
	// Video that stays less than minShiftedLag behind its audio keeps its timestamps. Gaining minGain on it is catching up.
	minShiftedLag, minGain = 800 * millisecond, 100 * millisecond
	// maxRungLag is how far a track may be behind the others before it has stopped. It exceeds maxGroupWait.
	maxRungLag  = 700 * millisecond
	noPauseTime = -4 * media.MaxDecodeTime
)

// progress is a picture's decode time, and its arrival.
type progress struct {
	decodeTime int64
	arrival
}

// advance returns the decode time that a track has reached at a later arrival, by the audio that has continued meanwhile.
func (p *progress) advance(later arrival) int64 {
	return p.decodeTime + min(later.audioDuration-p.audioDuration, later.arrivalTime-p.arrivalTime)
}

type pauseState struct {
	// displayed is the newest picture that was not late, and onTime the newest that kept up with the audio.
	displayed, onTime progress
	// pauseTime is the presentation time at which the newest pause ends, or noPauseTime once pictures have passed it.
	pauseTime int64
	// lookaheadEndTime is the arrival time by which the pictures from before that pause have left any encoder.
	lookaheadEndTime int64
	// isPauseAssumed reports that it has lasted longer than its audio.
	isPauseAssumed bool
	// isPromptPause reports that the pictures after the track's earlier pauses were on time.
	isPromptPause bool
	// isBehind reports that the pictures since the arrival time behindSince have not gained on their lag of behindLag.
	isBehind               bool
	behindSince, behindLag int64

	// The remaining fields describe the pictures in the order of their arrival. frameInterval is the median of intervals.
	frameInterval int64
	intervals     []int64
	received      progress
	// audioWait is the longest time since the newest picture in which no audio arrived.
	audioWait int64
	// silentDuration is that of the newest pause without audio, which ended at the arrival time silentEndTime.
	silentDuration, silentEndTime int64
}

// measureIntervals takes each picture as it arrives.
func (c *Classifier) measureIntervals(t *videoTrack, added *picture) {
	const intervalCount = 5
	interval, elapsed := added.DecodeTime-t.received.decodeTime, c.now-t.received.arrivalTime
	if added.isAdvancing = interval > 0; t.isDecodable && interval >= MinPictureInterval && interval < 2*silentPauseMemory {
		t.intervals = append(t.intervals[max(len(t.intervals)+1-intervalCount, 0):], interval)
		t.frameInterval = slices.Sorted(slices.Values(t.intervals))[(len(t.intervals)-1)/2]
		// An encoder with a lookahead is silent at other times than its timestamps show.
		if interval = max(interval, int64(added.Duration)); interval > MaxJitter && elapsed > interval/2 {
			t.isPromptPause = true
			t.silentDuration, t.silentEndTime = min(interval, max(t.audioWait, c.now-c.audio.readTime), silentPauseMemory), c.now
		}
	}
	t.received, t.audioWait = progress{added.DecodeTime, added.arrival}, 0
}

// calculatePauseEnd returns the decode time up to which the track's picture does not change.
func (c *Classifier) calculatePauseEnd(t *videoTrack) int64 {
	elapsed := c.now - t.displayed.arrivalTime
	confirmed := min(c.audio.receivedDuration-t.displayed.audioDuration, elapsed, max(c.audio.readTime-t.displayed.arrivalTime+MaxJitter, 0))
	isOverdue := confirmed > maxPictureDelay && (c.now-t.received.arrivalTime > maxPictureDelay || t.isPauseCertain())
	duration, isCertain := confirmed, isOverdue || c.IsRealTime || t.isPromptPause && !t.mayReorder()
	if t.displayed.arrivalTime-t.silentEndTime < silentPauseMemory && t.silentDuration > MaxJitter && (!c.IsRealTime || !c.audio.hasStarted) {
		duration, isCertain = min(confirmed+t.silentDuration, elapsed), elapsed-confirmed > maxStallDuration+min(t.frameInterval, MaxJitter)/2 || isCertain && elapsed-confirmed <= MaxJitter
	}
	if duration -= pauseDelay + t.batchDuration; !isCertain && elapsed < provisionalDelay-max(2*t.batchDuration, min(t.frameInterval*t.groupLength, maxGroupWait)) {
		duration = 0
	} else if !isCertain {
		duration = min(duration, min(t.frameInterval, MaxJitter)+provisionalDuration)
	}
	return t.displayed.decodeTime + duration
}

// canPause is false while video is lost, and for a track that others continue without: its gaps make players change to a rung that moves.
func (c *Classifier) canPause(t *videoTrack) bool {
	return t.hasStarted && t.isDecodable && (len(t.pending) == t.outputCount || !t.pending[t.outputCount].FollowsLoss) &&
		c.timeline.videoTime-max(t.latestTime-t.reorderDelay, t.displayed.decodeTime) <= max(maxRungLag, 2*t.frameInterval)
}

// isPauseStartingIn reports a pause before the last picture of an incomplete group, as a recording has. The group's earlier pictures
// have arrived in time, and must precede that pause.
func (c *Classifier) isPauseStartingIn(t *videoTrack, last *picture) bool {
	decodeTime := c.calculatePauseEnd(t)
	return decodeTime-t.decodeTime >= minPauseStep && !t.isPauseCertain() && c.canPause(t) && last.hostTime+t.shift-t.reorderDelay > decodeTime+MaxJitter
}

// isPauseCertain reports that the newest frame is a pause which is longer than a provisional one.
func (t *videoTrack) isPauseCertain() bool {
	return t.decodeTime > t.displayed.decodeTime+MaxOverlap+t.frameInterval
}

func (c *Classifier) detectPause(t *videoTrack) {
	decodeTime := c.calculatePauseEnd(t)
	if decodeTime-t.decodeTime < minPauseStep || !c.canPause(t) {
		return
	}
	if len(t.pending) > t.outputCount && (t.pending[0].isEarly && !c.isSilent(t) || c.isLatenessUndecided(t, &t.pending[0])) {
		return
	}
	pause := media.Frame{Track: t.index, DecodeTime: decodeTime, IsPause: true}
	if t.outputCount == 0 {
		// Outstanding B-frames may be presented at any time from their decode times on.
		pause.CompositionOffset = int32(t.reorderDelay)
	}
	t.lookaheadEndTime = c.now + maxTrackLead
	t.isPauseAssumed = decodeTime-t.displayed.decodeTime > c.audio.receivedDuration-t.displayed.audioDuration+MaxOverlap
	t.decodeTime, t.pauseTime = decodeTime, max(t.pauseTime, decodeTime+int64(pause.CompositionOffset))
	t.outputTime, c.frames = max(t.outputTime, t.pauseTime), append(c.frames, pause)
}

// isSilent reports that the track's pictures have stopped arriving.
func (c *Classifier) isSilent(t *videoTrack) bool {
	return c.now-t.received.arrivalTime > pauseDelay+2*t.frameInterval
}

func (t *videoTrack) isLate(presentationTime int64) bool {
	return presentationTime < t.pauseTime-MaxOverlap
}

// isResumedLate reports whether next continues the track's timestamps at a time that a pause has covered.
func (t *videoTrack) isResumedLate(next *picture) bool {
	mappedTime := next.hostTime + t.shift
	return t.hasStarted && t.isLate(mappedTime) && mappedTime > t.latestTime
}

// revokePause reports whether next shows that a silence was a stall, and not the pause that was output. All video is then lost up to a
// keyframe, which has its true date.
func (c *Classifier) revokePause(t *videoTrack, next *picture) bool {
	if !t.isPauseAssumed || !t.isResumedLate(next) {
		return false
	}
	c.completeOutput()
	overlap := t.pauseTime - (next.hostTime + t.shift) + MinPictureInterval
	c.timeline.revokedDuration += overlap
	for _, track := range c.video {
		track.pauseTime, track.outputTime, track.decodeTime = track.pauseTime-overlap, track.outputTime-overlap, track.decodeTime-overlap
		track.silentDuration, track.isPauseAssumed = 0, false
		c.dropPictures(track, track.outputCount)
	}
	return true
}

func (c *Classifier) hasLookahead(t *videoTrack) bool { return c.HasLookahead || t.mayReorder() }

func (t *videoTrack) mayReorder() bool { return t.hasReordering || t.reorderDelay > 0 }

// isLatenessUndecided reports whether a late picture must wait for later ones. They show whether the video catches up, or whether its
// timestamps stood still in the pause. An encoder's lookahead lasts too long for that wait.
func (c *Classifier) isLatenessUndecided(t *videoTrack, first *picture) bool {
	if !t.isResumedLate(first) || t.isBehind && t.isLate(t.latestTime) || c.hasLookahead(t) {
		return false
	}
	newest := &t.pending[len(t.pending)-1]
	if newest.hostTime-first.hostTime-(newest.arrivalTime-first.arrivalTime) >= minGain {
		return false
	} else if c.now-first.arrivalTime <= maxCatchUpDuration {
		return true
	}
	t.isBehind, t.behindSince, t.behindLag = true, first.arrivalTime-maxCatchUpDuration, 0
	return false
}

// checkProgress takes each picture's mapped time. It returns another if the track's timestamps have stood still.
func (c *Classifier) checkProgress(t *videoTrack, mappedTime int64, arrived arrival) (resumeTime int64, isStuck bool) {
	liveTime := t.onTime.advance(arrived) + t.reorderDelay
	lag, timeout := liveTime-mappedTime, int64(maxCatchUpDuration)
	if c.hasLookahead(t) {
		timeout += maxTrackLead
	}
	if lag > MaxJitter+t.batchDuration || t.isLate(mappedTime) {
		// A lookahead is as long after each pause.
		if !t.isBehind || lag <= t.behindLag-minGain || c.hasLookahead(t) && arrived.arrivalTime-t.latest.arrivalTime > maxPictureDelay {
			t.isBehind, t.behindSince, t.behindLag = true, arrived.arrivalTime, lag
		}
		if arrived.arrivalTime-t.behindSince < timeout {
			return 0, false
		}
		if isStuck = lag > minShiftedLag || t.isLate(mappedTime); isStuck {
			// The audio measures the pause better than arrivals do, unless it comes in bursts.
			audioTime := t.onTime.decodeTime + t.reorderDelay + arrived.audioDuration - t.onTime.audioDuration
			mappedTime = max(min(audioTime, liveTime+minShiftedLag), t.outputTime)
		}
	}
	t.isBehind, t.onTime = false, progress{min(mappedTime-t.reorderDelay, c.calculateDueTime(arrived)+MaxJitter), arrived}
	return mappedTime, isStuck
}
