package muxer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

const (
	// TickInterval is the interval at which Tick is called, and the duration of a skip picture.
	TickInterval = media.PartTarget / 2
	skipDuration = int64(TickInterval/time.Millisecond) * millisecond
	// A frame fits in a part, and is longer than the tolerance within which the packager aligns rungs.
	maxFrameDuration = 2 * skipDuration
	minFrameDuration = 3 * millisecond
	// holdDelay is how overdue a frame is when skip pictures start.
	holdDelay = 200 * millisecond
	// A silence of up to maxStallDuration may be an uplink stall, which must lose nothing. It is held only for maxFrameDuration,
	// which completes a part and so postpones the packager's first gap. Pictures may be maxHoldOverlap late without a mark.
	maxStallDuration = 1400 * millisecond
	maxHoldOverlap   = 300 * millisecond
	// maxHoldDuration bounds the skip pictures that one event inserts. A longer interval is a loss.
	maxHoldDuration = 10_000 * millisecond
	// A composition offset above maxReorderDuration spans a pause. H.264 reorders at most maxReorderCount pictures.
	maxReorderDuration = 1000 * millisecond
	maxReorderCount    = 16
	// maxJumpLead is the number of pictures by which a jump of presentation times precedes that of decode times, with a pyramid of B-frames.
	maxJumpLead = 2
	// maxStopDuration is how long other tracks continue without one before that leaves the session.
	maxStopDuration = 4000 * millisecond
	// catchUpSpeed is the rate at which frames play whose time has already been output.
	catchUpSpeed = 4
)

// videoTrack makes the frames of one track contiguous. Its times are on the timeline, unless they are arrival times.
type videoTrack struct {
	assembler assembler
	history   avc.History
	order     presentationOrder
	queue     queue

	// pending is the newest picture while its duration is unknown. Its Data is nil otherwise.
	pending picture
	// groupStart is the newest picture, with its original times, if all B-frames that are presented before it are outstanding.
	// It is withheld in a pause, and pending otherwise.
	groupStart *orderedPicture
	// repeatable holds the pictures since the newest reference. repeatCount counts their repetitions.
	repeatable  []picture
	repeatCount int
	// isOnlyRung reports that a session has started, and has no other track whose keyframes must have the same decode times.
	isOnlyRung bool
	// hasOmission reports an omitted picture that no other has followed yet, and lacksReference an omitted reference since the newest keyframe.
	hasOmission, lacksReference bool
	// isMarkDue reports that the next keyframe that is output must mark an omission in any track.
	isMarkDue bool
	// endTime is where the newest queued frame ends.
	endTime    int64
	hasPicture bool
	// isHolding reports that the newest queued frame is a skip picture.
	isHolding bool
	// maxStep bounds the next decode interval of a pause. WebKit takes an interval of over twice the longest one so far for a
	// discontinuity, and then drops every frame up to a keyframe.
	maxStep int64
	// deferred holds the pictures from one that is decoded before a pause and presented after it.
	deferred []picture
	// isUndeclared reports that the stream's format no longer has the track. motionDuration is the Muxer's at the newest picture.
	isUndeclared   bool
	motionDuration int64
	// isLost reports a loss that no picture has followed yet.
	isLost bool
	// Times from catchUpSource on are compressed so that they start at catchUpTarget.
	catchUpSource, catchUpTarget int64
	// otherRungs is empty unless the track is a rung of a host's own ladder. decodeShift is that of its rung.
	otherRungs  []*videoTrack
	decodeShift int64
	timings     []pictureTiming

	// These describe the newest picture: its time, the interval before it, its arrival time, the audio received by then,
	// and the duration of the batch that it ended.
	latestTime, interval, arrivalTime, audioDuration, batchDuration int64
	// fillDuration is how far endTime advanced at once for the pictures that ended a pause or a loss, at the arrival time fillArrivalTime.
	fillDuration, fillArrivalTime int64
	// audioWait is the longest time since the newest picture in which no audio arrived.
	audioWait int64
	// sparseTime is the end of the newest interval that exceeded maxFrameDuration. For sparseInterval of it, no audio arrived either.
	sparseInterval, sparseTime int64

	// receivedTime is the time of the newest picture, decodable or not. Before the first keyframe, keyframeTime is that of
	// the first picture.
	receivedTime, keyframeTime int64
	hasReceived                bool

	presentationTime     int64
	minCompositionOffset int32
	hasReordering        bool
}

// recordFrame notes a frame before it is assembled. After a loss, the assembler waits for an IDR picture.
func (t *videoTrack) recordFrame(frame *media.Frame) {
	if frame.CaptureTime.IsZero() {
		return
	}
	if t.receivedTime = frame.DecodeTime; !t.hasReceived {
		t.hasReceived, t.keyframeTime = true, frame.DecodeTime
	}
	t.removeJump(frame)
	if frame.FollowsLoss && t.hasPicture {
		t.withholdGroupStart()
		t.completePicture(t.interval)
		t.isLost, t.assembler.activeSPS, t.deferred = true, nil, nil
	}
}

// takeDuePictures returns the pictures to add, now that another has arrived. A recording with B-frames sends the first
// pictures after a pause before that pause. Browsers stall on them, so they wait as they would in a live encoder.
//
// A live encoder sends the last pictures before a pause after it. They wait too if the picture was held beyond
// confirmedTime. The uplink had stalled instead if they are more than an encoder keeps, or if no pause follows them.
func (t *videoTrack) takeDuePictures(arrived picture, confirmedTime int64) []picture {
	arrived.Data = slices.Clip(arrived.Data) // appendSlices must not write into the input.
	pictures := append(t.deferred, arrived)  //nolint:gocritic // The result replaces t.deferred, or empties it.
	first := &pictures[0]
	// At a low frame rate, waiting causes gaps unless audio lets the picture be held.
	mayAwaitJump := len(pictures) <= maxJumpLead && t.audioWait < maxStallDuration
	isEarly := first.DecodeTime+int64(first.CompositionOffset)-arrived.DecodeTime > maxReorderDuration &&
		t.hasPicture && (first.DecodeTime-t.latestTime <= maxFrameDuration || mayAwaitJump && t.isPresentedAfterJump(first))
	isEarly = isEarly || t.hasPicture && slices.ContainsFunc(pictures, func(p picture) bool {
		return p.DecodeTime+int64(p.CompositionOffset)-max(arrived.DecodeTime, t.endTime) > maxHoldDuration
	})
	measureOverlap := func(late *picture) int64 {
		return t.endTime - max(late.DecodeTime+int64(late.CompositionOffset), confirmedTime)
	}
	startsLate := t.isHolding && measureOverlap(first) > maxHoldOverlap
	isLate := startsLate && measureOverlap(&arrived) > holdDelay
	if t.deferred = nil; (isEarly || isLate) && len(pictures) <= maxReorderCount {
		t.deferred, pictures = pictures, nil
	} else if isLate || startsLate && !endsWithPause(pictures) {
		return t.revokeHold(pictures)
	}
	return pictures
}

// endsWithPause reports whether the last of two or more pictures is presented after the others by more than they last together.
func endsWithPause(pictures []picture) bool {
	getTime := func(index int) int64 { return pictures[index].DecodeTime + int64(pictures[index].CompositionOffset) }
	last := len(pictures) - 1
	return getTime(last)-getTime(last-1) > max(getTime(last-1)-getTime(0), maxFrameDuration)
}

// revokeHold marks a loss where skip pictures took the time of the given pictures, and returns those from a keyframe on.
// They keep their own times, and so their dates.
func (t *videoTrack) revokeHold(pictures []picture) []picture {
	t.isLost, t.isHolding, t.endTime = true, false, pictures[0].DecodeTime
	if index := slices.IndexFunc(pictures, func(p picture) bool { return p.IsKeyframe }); index >= 0 {
		return pictures[index:]
	}
	t.assembler.activeSPS = nil
	return nil
}

func (t *videoTrack) addPicture(added picture, now int64) {
	if !t.hasPicture {
		t.hasPicture, t.endTime, t.latestTime, t.keyframeTime = true, added.DecodeTime, added.DecodeTime, added.DecodeTime
	}
	if offset := int64(added.CompositionOffset); max(offset-max(t.endTime-added.DecodeTime, 0), -offset) > maxHoldDuration {
		// The timestamps jumped between this picture's decode time and its presentation.
		added.CompositionOffset = 0
	}
	t.recordPicture(&added.Frame, now)
	withheld := t.takeWithheldPicture(&added)
	if t.isLost {
		t.order.pictures, t.hasOmission = nil, false
	}
	orderCount := t.order.unwrapCount(&added.slice)
	if excess := int64(added.Duration) - t.interval; excess > 0 && excess < maxHoldDuration && t.order.isTooEarly(orderCount, added.DecodeTime+int64(added.CompositionOffset)) {
		// ffmpeg's MP4 muxer moves a fragment's first picture to the start of a pause before it, and adds the pause to its duration.
		added.CompositionOffset += int32(excess)
	}
	if added.IsKeyframe && t.isOnlyRung && t.history.HasBSlices() {
		t.delayKeyframe(&added)
	}

	earliestTime := t.endTime
	if t.pending.Data != nil {
		earliestTime += minFrameDuration
	}
	if added.CompositionOffset > maxReorderDuration {
		// The picture is presented after a pause, so only its decode time has been output.
		shift := min(max(earliestTime-added.DecodeTime, 0), int64(added.CompositionOffset))
		added.DecodeTime, added.CompositionOffset = added.DecodeTime+shift, added.CompositionOffset-int32(shift)
	}
	// A late picture can follow a pause that skip pictures have already filled. Compressing that would output it again.
	if lead := t.compressTime(added.DecodeTime) - earliestTime; added.DecodeTime >= earliestTime || lead < 0 || lead > maxFrameDuration {
		t.catchUpSource, t.catchUpTarget = added.DecodeTime, max(added.DecodeTime, earliestTime)
	}
	if sharedTime, isFound := t.findSharedTime(added.DecodeTime, t.compressTime(added.DecodeTime)); isFound && sharedTime != t.compressTime(added.DecodeTime) {
		t.catchUpSource, t.catchUpTarget = added.DecodeTime, sharedTime
	}
	if withheld != nil {
		t.restorePicture(withheld)
		earliestTime += minFrameDuration
	}
	startTime := max(t.compressTime(added.DecodeTime), earliestTime)
	presentationTime := t.compressTime(added.DecodeTime + int64(added.CompositionOffset))
	endTime := t.compressTime(added.DecodeTime + int64(added.Duration))
	minOffset := t.calculateMinOffset(orderCount)
	if minOffset > int64(t.minCompositionOffset) || startTime > t.compressTime(added.DecodeTime) {
		presentationTime = max(presentationTime, startTime+minOffset)
	}
	if _, isInOrder := t.order.findTime(orderCount, presentationTime); !isInOrder {
		// A B-frame whose timestamps are too late gets the earliest ones, if those still precede the picture that follows it.
		if _, isInOrder := t.order.findTime(orderCount, earliestTime+minOffset); isInOrder {
			startTime, presentationTime, added.Duration = earliestTime, earliestTime+minOffset, 0
		}
	}

	t.recordTiming(added.DecodeTime, max(startTime, added.DecodeTime))
	t.completePicture(startTime - t.endTime)
	// A declared duration that was slightly short moves this decode time instead of adding a skip picture.
	if t.isHolding || t.isLost || startTime-t.endTime >= skipDuration {
		t.fillDuration, t.fillArrivalTime = t.measureRecentFill(now)+startTime-t.endTime, now
		t.holdPicture(startTime)
		t.endTime = startTime
	}
	frameInterval := t.compressTime(added.DecodeTime+t.interval) - t.compressTime(added.DecodeTime)
	startsGroup := t.history.HasBSlices() && !added.IsKeyframe && t.order.isGroupStart(presentedPicture{orderCount: orderCount, presentationTime: presentationTime}, frameInterval)
	// A recording sends a picture from after a pause before it. Its B-frames are not late, and withholding it stalls WebKit.
	startsGroup = startsGroup && presentationTime-startTime <= (t.order.countMissingBefore(orderCount)+maxJumpLead)*frameInterval+maxFrameDuration
	if t.setPending(added, orderCount, presentationTime); startsGroup && t.pending.Data != nil {
		t.groupStart = &orderedPicture{added, orderCount}
	}
	// A longer declared duration may span a jump, so only the next timestamp confirms it.
	if added.Duration > 0 && endTime-t.endTime <= maxFrameDuration {
		t.completePicture(endTime - t.endTime)
	}
}

// measureRecentFill returns the part of endTime that is no lead over other rungs, whose pictures for the same time are about to arrive.
func (t *videoTrack) measureRecentFill(now int64) int64 {
	if now-t.fillArrivalTime > maxRungSkew {
		return 0
	}
	return t.fillDuration
}

func (t *videoTrack) recordPicture(frame *media.Frame, now int64) {
	t.interval, t.latestTime, t.arrivalTime = max(frame.DecodeTime-t.latestTime, minFrameDuration), frame.DecodeTime, now
	if interval := max(t.interval, int64(frame.Duration)); interval > maxFrameDuration && !t.isLost {
		t.sparseInterval, t.sparseTime = min(interval, t.audioWait, maxHoldDuration), frame.DecodeTime
	}
	t.audioWait = 0
	presentationTime := frame.DecodeTime + int64(frame.CompositionOffset)
	if frame.IsKeyframe {
		t.keyframeTime = frame.DecodeTime
	} else if presentationTime < t.presentationTime && t.interval > minFrameDuration {
		t.hasReordering = true
	}
	t.presentationTime, t.minCompositionOffset = presentationTime, min(t.minCompositionOffset, frame.CompositionOffset)
}

// compressTime is increasing, so it keeps the order of decode times and of presentation times.
func (t *videoTrack) compressTime(frameTime int64) int64 {
	elapsed := frameTime - t.catchUpSource
	return max(frameTime, t.catchUpTarget+min(elapsed, elapsed/catchUpSpeed))
}

// appendSlices adds further slices of the pending picture, which arrived as a message of their own.
func (t *videoTrack) appendSlices(data []byte) {
	if count := len(t.deferred); count > 0 {
		t.deferred[count-1].Data = append(t.deferred[count-1].Data, data...)
	} else if t.pending.Data != nil {
		t.pending.Data = append(t.pending.Data, data...)
	}
}

// completePicture queues the pending picture, if there is one.
func (t *videoTrack) completePicture(duration int64) {
	if t.pending.Data == nil {
		return
	}
	if duration > maxFrameDuration {
		duration = t.selectHoldStep()
	}
	t.pending.Duration = uint32(max(duration, minFrameDuration))
	t.maxStep, t.pending.Data = 2*int64(t.pending.Duration), t.history.RenumberPicture(t.pending.Data)
	t.queueFrame(queuedFrame{Frame: t.pending.Frame, sps: t.pending.slice.SPS, pps: t.pending.slice.PPS, display: t.pending.display})
	t.recordRepeatable(&t.pending)
	t.endTime, t.pending, t.groupStart = t.endTime+int64(t.pending.Duration), picture{}, nil
}

func (t *videoTrack) queueFrame(frame queuedFrame) {
	frame.followsOmission, t.hasOmission = t.hasOmission, false
	t.queue.push(frame)
}

func (t *videoTrack) selectHoldStep() int64 {
	return min(cmp.Or(t.maxStep, skipDuration), skipDuration)
}

// holdPicture queues skip pictures up to endTime, unless the pictures of that time were lost.
func (t *videoTrack) holdPicture(endTime int64) {
	if t.isLost || endTime-t.endTime > maxHoldDuration {
		return
	}
	for t.endTime < endTime {
		frame := media.Frame{DecodeTime: t.endTime, Duration: uint32(t.selectHoldStep()), CompositionOffset: t.minCompositionOffset}
		if t.hasReordering {
			frame.CompositionOffset += millisecond // A picture that is already decoded may be presented at this very time.
		}
		remaining := endTime - t.endTime
		if len(t.otherRungs) > 0 {
			// A skip picture that spans a whole part of another rung would leave its own rung's part empty.
			remaining = (remaining-minFrameDuration)%skipDuration + minFrameDuration
		}
		if remaining < max(min(t.maxStep, maxFrameDuration), int64(frame.Duration)+minFrameDuration) {
			frame.Duration = uint32(remaining)
		}
		if frame.Data = t.buildHeldPicture(frame.DecodeTime + int64(frame.CompositionOffset)); frame.Data == nil {
			return
		}
		t.queueFrame(queuedFrame{Frame: frame})
		t.maxStep = max(t.maxStep, 2*int64(frame.Duration))
		t.endTime, t.isHolding = t.endTime+int64(frame.Duration), true
	}
}

// holdPictures continues video that has paused. A pause differs from a stalled uplink, which must become a gap, in that
// audio continues, or in that a recent pause was as silent.
func (m *Muxer) holdPictures() {
	// A burst's pictures may follow its audio, and skip pictures would take the time of their B-frames.
	awaitsBurst := m.now-m.audioBurstTime < skipDuration && slices.ContainsFunc(m.video, func(track *videoTrack) bool { return track.history.HasBSlices() })
	for _, track := range m.video {
		if !track.hasPicture || awaitsBurst && !track.isHolding {
			continue
		}
		rungs := track.listSynchronizedRungs()
		var startTime, endTime int64 = math.MinInt64, math.MaxInt64
		for _, held := range rungs {
			startTime, endTime = max(startTime, held.endTime-held.decodeShift), min(endTime, m.calculateHoldEnd(held)-held.decodeShift)
		}
		if endTime-startTime < skipDuration {
			continue
		}
		for _, held := range rungs {
			held.withholdGroupStart()
			held.completePicture(held.selectHoldStep())
			startTime = max(startTime, held.endTime-held.decodeShift)
		}
		for _, held := range rungs {
			held.holdPicture(endTime - (endTime-startTime)%skipDuration + held.decodeShift)
		}
	}
}

// calculateHoldEnd returns the time up to which the track is known to have paused.
func (m *Muxer) calculateHoldEnd(track *videoTrack) int64 {
	var pauseDuration int64
	if !m.isStopped(track) {
		pauseDuration = m.measurePause(track)
	}
	elapsed, delay := m.now-track.arrivalTime, holdDelay+track.batchDuration
	if track.latestTime-track.sparseTime < maxHoldDuration && (!m.HasIndependentAudio || !m.audio.hasStarted) {
		if elapsed-pauseDuration > maxStallDuration {
			pauseDuration += track.sparseInterval
		} else {
			pauseDuration = min(pauseDuration+track.sparseInterval, max(pauseDuration, delay+maxFrameDuration))
		}
	}
	return track.compressTime(track.latestTime) + min(pauseDuration, elapsed) - delay
}

// measurePause returns the duration of the audio that has arrived since the track's newest picture. The transcoder may output
// the audio of a host's batch after all of its pictures, so only the audio beyond them counts.
func (m *Muxer) measurePause(track *videoTrack) int64 {
	duration := m.audio.receivedDuration - track.audioDuration
	if m.isTranscoded() && m.audio.hasStarted {
		return max(min(duration, m.audio.nextTime()-track.latestTime), 0)
	}
	return duration
}

// isStopped reports whether other rungs continue without the track. It is then not held, because its gaps make players
// change to a rung that moves.
func (m *Muxer) isStopped(track *videoTrack) bool {
	return m.videoTime-track.compressTime(track.latestTime) > maxFrameDuration && !track.isSynchronized()
}

// hasEnded reports whether a new session must omit the track, so that the packager gives its rung the nearest other one.
func (m *Muxer) hasEnded(track *videoTrack) bool {
	return track.queue.peek() == nil && (track.isUndeclared || m.motionDuration-track.motionDuration > maxStopDuration)
}
