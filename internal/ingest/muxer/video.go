package muxer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

const (
	// skipDuration is that of a skip picture. Their boundaries are multiples of it in presentation time, and so equal on all rungs.
	skipDuration = int64(media.PartTarget/time.Millisecond) / 2 * millisecond
	// A frame fits in a part.
	maxFrameDuration, minFrameDuration = 2 * skipDuration, classifier.MinPictureInterval
	// maxFillDuration bounds the skip pictures between two frames. A longer interval is a loss.
	maxFillDuration = 10_000 * millisecond
	// Viewers can join only at a keyframe, so a pause needs a repair after maxJoinableDuration. It becomes a loss after
	// maxStillDuration, when its keyframe has left the playlist.
	maxJoinableDuration, maxStillDuration = 3000 * millisecond, 15_000 * millisecond
	// maxGroupDuration keeps the wait for a reorder group within the packager's loss timeout.
	maxGroupDuration = 1300 * millisecond
	// maxReorderDelay bounds the time by which decode times precede presentation times.
	maxReorderDelay = 600 * millisecond
	// MaxReorderedInterval is the longest interval between pictures at which WebKit starts video with B-frames.
	MaxReorderedInterval = 170 * millisecond

	unjoinableCause   = "the video pauses, and viewers can join only at a keyframe"
	lateCause         = "pictures arrive after a pause has taken their time, as they do from an encoder with a lookahead"
	unrepeatableCause = "the video pauses at a picture that cannot be repeated"
)

// videoTrack makes the frames of one track contiguous. It gives the pictures of each reorder group consecutive decode times, and
// adds skip pictures only between groups.
type videoTrack struct {
	assembler assembler
	skips     avc.SkipPictureBuilder
	queue     queue
	// keyframeFormat has the format of the newest keyframe, and no frame.
	keyframeFormat queuedFrame
	placeholder    placeholder

	// waiting holds the pictures whose group is incomplete or is not yet due.
	waiting []picture
	// pending is the newest picture while its duration is unknown. Its Data is nil otherwise.
	pending picture
	// endTime is where the newest queued frame ends. presentationTime is the highest one so far, and pictureTime that of the host's pictures.
	endTime, presentationTime, pictureTime int64
	// reorderDelay is how far decode times precede presentation times. minOffset is the host's lowest composition offset, or 0.
	reorderDelay, minOffset int64
	// interval is the shortest one between the pictures of the newest group and their predecessors.
	interval   int64
	hasPicture bool
	// isLost reports a loss that no picture has followed yet, and isPaused that the newest queued frame is a skip picture.
	isLost, isPaused bool
	// hasLatePictures reports that pictures were dropped in a pause. The loss starts where that pause ends.
	hasLatePictures bool
	// maxStep bounds the next decode interval of a pause. WebKit takes an interval of over twice the longest one so far for a
	// discontinuity, and then drops every frame up to a keyframe.
	maxStep int64
	// repairCause says why the track needs a transcoder, until the Muxer takes it. lossCause is that of the newest loss.
	repairCause, lossCause string

	// hasOtherRungs reports a rung of a ladder, whose keyframes need the same decode times on all rungs.
	hasOtherRungs bool
	// isUndeclared reports that the stream's format no longer has the track. motionDuration is the Muxer's at the newest picture.
	isUndeclared   bool
	motionDuration int64
	// batchDuration is that of the most pictures that have recently arrived together.
	batchDuration int64

	// receivedTime is the decode time of the newest frame, decodable or not. Before the first keyframe, keyframeTime is that of
	// the first picture.
	receivedTime, keyframeTime int64
	hasReceived                bool
}

func (p *picture) getPresentationTime() int64 { return p.DecodeTime + int64(p.CompositionOffset) }

// addFrame takes a picture or a pause.
func (t *videoTrack) addFrame(frame media.Frame) {
	if t.receivedTime = frame.DecodeTime; !t.hasReceived {
		t.hasReceived, t.keyframeTime = true, frame.DecodeTime
	}
	if frame.IsPause {
		t.queueGroups(false)
		t.addPause(frame.DecodeTime + int64(frame.CompositionOffset) - t.reorderDelay)
		return
	}
	if frame.FollowsLoss {
		t.queueGroups(true)
		t.recordLoss("")
	}
	if frame.IsLate {
		wasLost := t.isLost
		t.recordLoss(lateCause)
		t.isLost, t.hasLatePictures = wasLost, true
		return
	} else if t.hasLatePictures {
		t.recordLoss(lateCause)
	}
	if added, isDecodable := t.assembler.assemble(frame); isDecodable {
		t.waiting = append(t.waiting, added)
		t.queueGroups(false)
	} else if len(t.waiting) == 0 {
		t.advancePlaceholder(frame.DecodeTime + min(int64(frame.CompositionOffset)-t.reorderDelay, 0))
	}
}

// recordLoss drops pictures up to an IDR picture. repairCause is empty unless a transcoder could have avoided the loss.
func (t *videoTrack) recordLoss(repairCause string) {
	t.completePicture(t.interval)
	t.repairCause, t.lossCause = cmp.Or(repairCause, t.repairCause), repairCause
	t.isLost, t.hasLatePictures, t.assembler.activeSPS, t.waiting = t.hasPicture, false, nil, nil
	if repairCause == "" {
		t.placeholder.pictures = [2][]byte{} // The classifier has dropped the audio too.
	}
}

// queueGroups queues the complete groups that are due. A recording sends the first pictures after a pause before that pause, and
// they are due when its decode times have passed it.
func (t *videoTrack) queueGroups(isFinal bool) {
	for len(t.waiting) > 0 {
		length := 1
		for length < len(t.waiting) && t.waiting[length-1].ContinuesGroup && t.waiting[length].getPresentationTime() < t.waiting[0].getPresentationTime() {
			length++
		}
		group, times := t.waiting[:length], make([]int64, length)
		for index := range group {
			times[index] = group[index].getPresentationTime()
		}
		slices.Sort(times)
		isComplete := length < len(t.waiting) || !group[length-1].ContinuesGroup
		switch duration := times[length-1] - times[0]; {
		case duration > maxGroupDuration:
			t.dropGroup(length, fmt.Sprintf("a group of B-frames lasts %v, limit %v", formatTicks(duration), formatTicks(maxGroupDuration)))
		case !isComplete, !isFinal && t.hasPicture && !t.isLost && times[0]-t.reorderDelay > t.receivedTime+maxFrameDuration:
			return
		case t.hasPicture && !t.isLost && times[0] < t.presentationTime-classifier.MaxOverlap:
			t.dropGroup(length, "the video pauses within a group of B-frames")
		default:
			if t.fillInterval(&group[0], times[0]) {
				t.queueGroup(group, times)
				t.waiting = slices.Delete(t.waiting, 0, length)
			} else {
				t.dropGroup(0, unrepeatableCause)
			}
		}
	}
}

// dropGroup keeps only the waiting pictures from the next IDR picture on.
func (t *videoTrack) dropGroup(length int, repairCause string) {
	remaining, activeSPS := t.waiting[length:], t.assembler.activeSPS
	t.recordLoss(repairCause)
	if index := slices.IndexFunc(remaining, func(next picture) bool { return next.IsKeyframe }); index >= 0 {
		t.waiting, t.assembler.activeSPS = remaining[index:], activeSPS
	}
}

// fillInterval continues the track up to the group that starts with first. It reports false if a skip picture cannot be built.
func (t *videoTrack) fillInterval(first *picture, presentationTime int64) bool {
	if t.isLost {
		t.fillLoss(presentationTime - t.reorderDelay)
	}
	if !t.hasPicture || first.IsKeyframe && !t.skips.HasSPS(first.slice.SPS) {
		// A lower delay would move this keyframe's decode time away from those of the other rungs.
		t.reorderDelay = min(max(presentationTime-first.DecodeTime, t.reorderDelay), maxReorderDelay)
	}
	startTime := presentationTime - t.reorderDelay
	if !t.hasPicture {
		t.endTime, t.presentationTime, t.pictureTime, t.interval = startTime, presentationTime-1, presentationTime, cmp.Or(t.reorderDelay/2, skipDuration)
	}
	t.completePicture(startTime - t.endTime)
	// A short interval after a frame that is already queued moves the next decode time instead of adding a skip picture.
	if remaining := startTime - t.endTime; t.isLost || remaining > maxFillDuration {
		t.endTime = max(startTime, t.endTime)
	} else if t.isPaused || remaining >= skipDuration || t.hasOtherRungs && first.IsKeyframe {
		return t.queueSkipPictures(startTime)
	}
	return true
}

// queueGroup takes a group in decode order, and its sorted presentation times.
func (t *videoTrack) queueGroup(group []picture, times []int64) {
	if t.arrangeGroup(group, times); group[0].IsKeyframe {
		t.keyframeTime, t.keyframeFormat = t.endTime, queuedFrame{sps: group[0].slice.SPS, pps: group[0].slice.PPS, display: group[0].display}
	}
	group[0].FollowsLoss, t.hasPicture, t.isLost, t.isPaused = t.isLost, true, false, false
	decodeTimes := t.calculateDecodeTimes(group, times)
	for index, next := range group {
		presentationTime := next.getPresentationTime()
		if len(group) == 1 {
			presentationTime = max(presentationTime, t.endTime+t.minOffset, t.presentationTime+1)
		}
		t.skips.AddPicture(next.slice, next.Data, presentationTime > t.presentationTime)
		t.presentationTime = max(t.presentationTime, presentationTime)
		next.DecodeTime, next.CompositionOffset, next.ContinuesGroup = t.endTime, int32(presentationTime-t.endTime), index < len(group)-1
		switch t.pending = next; {
		case next.ContinuesGroup:
			t.completePicture(min(decodeTimes[index+1]-t.endTime, maxFrameDuration))
		case t.reorderDelay > 0 || len(group) > 1:
			// Waiting for the next group would delay this one, and a stall would then leave it incomplete.
			t.completePicture(min(times[index]-t.reorderDelay+t.interval-t.endTime, maxFrameDuration))
		case next.Duration > 0 && int64(next.Duration) <= maxFrameDuration:
			// A longer declared duration may span a jump, so only the next timestamp confirms it.
			t.completePicture(times[0] + int64(next.Duration) - t.endTime)
		}
	}
	t.pictureTime = t.presentationTime
}

// arrangeGroup moves the pauses within a group to its end, where a skip picture can show the last picture. The pictures after such a
// pause are presented early, and so look older.
func (t *videoTrack) arrangeGroup(group []picture, times []int64) {
	hostTimes, interval := slices.Clone(times), maxFrameDuration
	for index, previousTime := range slices.Concat([]int64{t.pictureTime}, times[:len(times)-1]) {
		if times[index] > previousTime {
			interval = min(interval, times[index]-previousTime)
		}
	}
	if len(group) > 1 || interval < maxFrameDuration {
		t.interval = interval
	}
	if len(group) > 2 && interval > MaxReorderedInterval {
		t.repairCause = "the video has B-frames at under 6 frames/s"
	}
	if len(group) > 1 {
		times[0] = max(times[0], t.presentationTime+1)
	}
	for index := 1; index < len(times); index++ {
		if hostTimes[index]-hostTimes[index-1] > maxFrameDuration {
			times[index] = times[index-1] + interval
		} else {
			times[index] = max(min(times[index], times[index-1]+hostTimes[index]-hostTimes[index-1]), times[index-1]+minFrameDuration)
		}
	}
	for index := range group {
		next := &group[index]
		t.minOffset = max(min(t.minOffset, int64(next.CompositionOffset)), -maxReorderDelay)
		rank, _ := slices.BinarySearch(hostTimes, next.getPresentationTime())
		next.CompositionOffset = int32(times[rank] - next.DecodeTime)
	}
}

// calculateDecodeTimes spaces a group's decode times as its presentation times are, and earlier where a picture would be decoded too late.
func (t *videoTrack) calculateDecodeTimes(group []picture, times []int64) []int64 {
	decodeTimes := make([]int64, len(group))
	for index := range slices.Backward(group) {
		decodeTimes[index] = min(times[index]-t.reorderDelay, group[index].getPresentationTime()-t.minOffset)
		if index+1 < len(group) {
			decodeTimes[index] = min(decodeTimes[index], decodeTimes[index+1]-minFrameDuration)
		}
	}
	return decodeTimes
}

// completePicture queues the pending picture, if there is one.
func (t *videoTrack) completePicture(duration int64) {
	if t.pending.Data == nil {
		return
	}
	if duration > maxFrameDuration {
		duration = t.measureSkipStep()
	}
	t.pending.Duration = uint32(max(duration, minFrameDuration))
	t.queue.push(queuedFrame{Frame: t.pending.Frame, sps: t.pending.slice.SPS, pps: t.pending.slice.PPS, display: t.pending.display})
	t.endTime, t.maxStep, t.pending = t.endTime+int64(t.pending.Duration), 2*int64(t.pending.Duration), picture{}
}

// measureGridStep returns the duration up to the next boundary of skip pictures that is not too near.
func (t *videoTrack) measureGridStep() int64 {
	return skipDuration - measureGridOffset(t.endTime+t.reorderDelay+minFrameDuration) + minFrameDuration
}

// measureSkipStep returns the result of measureGridStep, or a part of it.
func (t *videoTrack) measureSkipStep() int64 {
	step := t.measureGridStep()
	if limit := max(cmp.Or(t.maxStep, step), 2*minFrameDuration); step > limit {
		return min(limit, step-minFrameDuration)
	}
	return step
}

// addPause queues skip pictures up to the boundary that is nearest to decodeTime.
func (t *videoTrack) addPause(decodeTime int64) {
	if t.isLost {
		t.repairCause = cmp.Or(t.lossCause, t.repairCause)
		t.advancePlaceholder(decodeTime)
		return
	}
	decodeTime += skipDuration/2 - measureGridOffset(decodeTime+t.reorderDelay+skipDuration/2)
	if !t.hasPicture || decodeTime-t.endTime < minFrameDuration {
		return
	}
	if duration := decodeTime + t.reorderDelay - t.pictureTime; duration > maxStillDuration {
		t.recordLoss(unjoinableCause)
		return
	} else if duration > maxJoinableDuration {
		t.repairCause = unjoinableCause
	}
	t.completePicture(min(t.measureSkipStep(), decodeTime-t.endTime))
	if !t.queueSkipPictures(decodeTime) {
		t.recordLoss(unrepeatableCause)
	}
}

// queueSkipPictures reports false if it cannot build one.
func (t *videoTrack) queueSkipPictures(endTime int64) bool {
	for endTime-t.endTime >= minFrameDuration {
		duration := t.measureSkipStep()
		if endTime-t.endTime < duration+minFrameDuration {
			duration = endTime - t.endTime
		}
		t.presentationTime = max(t.endTime+t.reorderDelay, t.presentationTime+1)
		frame := media.Frame{DecodeTime: t.endTime, Duration: uint32(duration), CompositionOffset: int32(t.presentationTime - t.endTime)}
		if frame.Data = t.skips.BuildPicture(&t.assembler.sets); frame.Data == nil {
			return false
		}
		t.queue.push(queuedFrame{Frame: frame})
		t.endTime, t.maxStep, t.isPaused = t.endTime+duration, max(t.maxStep, 2*duration), true
	}
	return true
}

// measureGridOffset returns the time since the previous boundary of skip pictures.
func measureGridOffset(presentationTime int64) int64 {
	return (presentationTime%skipDuration + skipDuration) % skipDuration
}

func formatTicks(ticks int64) time.Duration {
	return media.TicksToDuration(ticks).Round(time.Millisecond)
}
