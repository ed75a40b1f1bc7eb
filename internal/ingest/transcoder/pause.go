package transcoder

import (
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
)

const (
	// Video has paused when audio has continued for flushDelay without a picture. stillDelay applies instead if pictures are
	// often that far apart, and reorderTimeout if the B-frames before the newest one are outstanding, because those are then lost.
	// Fillers that need a new process afterwards wait for stillDelay if canRestartEarly, and otherwise for reorderTimeout.
	flushDelay     = 200 * time.Millisecond
	stillDelay     = 1200 * time.Millisecond
	reorderTimeout = 4 * time.Second
	// A new process decodes maxEarlyReplayMegapixels well within staleAge. That is 2 s of 1080p.
	maxEarlyReplayMegapixels = 130
	// For silentPauseWindow after a pause, the muxer takes a silence of both tracks for another. It then gets fillers too.
	silentPauseWindow = 10 * time.Second
	// A pause gets at most maxFillerCount fillers, whose times are fillerInterval apart.
	maxFillerCount = 24
	fillerInterval = 34
	// fillerSpan is the time that the fillers need between two pictures, so that both the first one and the next picture are keyframes.
	fillerSpan = 2*keyframeInterval + maxFillerCount*fillerInterval
)

// pause is the state of the interval since the newest picture arrived.
//
// ffmpeg holds its newest pictures until others follow. In a pause it therefore gets fillers, which repeat the host's last
// picture and leave the decoder as it is. The first one becomes a keyframe, the still, with which viewers can join.
type pause struct {
	// startTime is the arrival time of the first audio after the newest picture, or zero.
	startTime time.Time
	// last is the picture that the fillers repeat.
	last        inputFrame
	fillerCount int
	// isExact reports that fillers equal the last picture, which they do not if that is no reference.
	isExact, isFlushed bool
	// still has a frame for each rung, once it is known.
	still []media.Frame
}

func (p *pause) isFiller(outputTime int64) bool {
	offset := outputTime - p.last.time - keyframeInterval
	return offset >= 0 && offset < int64(p.fillerCount)*fillerInterval
}

// buildFiller returns the picture that ffmpeg is to get after the given audio frame, or nil.
func (h *history) buildFiller(audio *inputFrame) *inputFrame {
	p := &h.pause
	if p.startTime.IsZero() {
		p.startTime = audio.arrivalTime
	}
	if p.isFlushed || p.fillerCount == maxFillerCount || !h.hasKeyframe || p.fillerCount == 0 && !h.detectPause(audio) {
		return nil
	}
	filler := &inputFrame{isFiller: true, time: p.last.time + keyframeInterval + int64(p.fillerCount)*fillerInterval}
	if filler.data = h.pictures.buildSkipPicture(p.last.sourceTime); filler.data == nil {
		p.isFlushed = true
		return nil
	}
	p.fillerCount, h.fillerTime = p.fillerCount+1, audio.arrivalTime
	return filler
}

// recordBatch takes the frames of one read, such as an MP4 fragment.
func (h *history) recordBatch(frames []media.Frame) {
	var videoDuration, audioDuration int64
	for index := range frames {
		if frames[index].Track == media.AudioTrack {
			audioDuration += int64(frames[index].Duration)
		} else {
			videoDuration += int64(frames[index].Duration)
		}
	}
	if len(frames) > 0 {
		h.batchDuration = max(videoDuration, audioDuration)
	}
}

// buildSilenceFiller returns the filler for a time since the newest picture in which no frame has arrived, or nil.
// isFinal reports that no later one will be needed.
func (h *history) buildSilenceFiller(now time.Time) (filler *inputFrame, isFinal bool) {
	if h.pauseEndTime == 0 || media.TicksToDuration(h.decodeTime-h.pauseEndTime) > silentPauseWindow {
		return nil, true
	}
	newest := &h.recentPictures[len(h.recentPictures)-1]
	elapsed := now.Sub(newest.arrivalTime) - min(media.TicksToDuration(h.batchDuration), stillDelay)
	if h.pause.startTime.IsZero() {
		h.pause.startTime = newest.arrivalTime
	}
	filler = h.buildFiller(&inputFrame{arrivalTime: now, sourceTime: h.decodeTime - h.videoShift + h.reorderDelay + media.DurationToTicks(elapsed)})
	return filler, h.pause.isFlushed || elapsed > 2*reorderTimeout
}

// detectPause reports whether the video has paused, and then sets the pause's last picture.
func (h *history) detectPause(audio *inputFrame) bool {
	elapsed := audio.arrivalTime.Sub(h.pause.startTime)
	if elapsed < flushDelay || h.format.hasSplitPictures {
		return false
	}
	// A recording with B-frames sends the first pictures after a pause before it.
	var last, next inputFrame
	for _, picture := range h.recentPictures {
		if picture.sourceTime <= audio.sourceTime && picture.time > last.time {
			last = picture
		} else if picture.sourceTime > audio.sourceTime && (next.time == 0 || picture.time < next.time) {
			next = picture
		}
	}
	delay, needsRestart := max(flushDelay, 3*media.TicksToDuration(h.meanInterval)), h.pictures.hevcHistory.NeedsNewDecoder()
	if needsRestart && (next.time > 0 || !h.canReplay(maxOptionalReplayCount)) {
		return false
	}
	awaitsBFrames := next.time == 0 && last.time*ticksPerMillisecond > h.decodeTime+h.reorderDelay+h.estimateFrameInterval()/2
	if needsRestart && !h.canRestartEarly(audio.arrivalTime) || awaitsBFrames {
		delay = reorderTimeout
	} else if h.format.isSparse || needsRestart {
		delay = stillDelay
	}
	h.pause.last, h.pause.isExact = last, next.time == 0 && last.isReference
	return last.time > 0 && !last.isDamaged && min(elapsed, media.TicksToDuration(audio.sourceTime-last.sourceTime)) >= delay &&
		(next.time == 0 || next.time-last.time > fillerSpan)
}

// estimateFrameInterval returns meanInterval, limited to the median interval of recentPictures. A pause raises the mean of
// the next pictures to over twice their interval.
func (h *history) estimateFrameInterval() int64 {
	var times, intervals []int64
	for index := range h.recentPictures {
		times = append(times, h.recentPictures[index].sourceTime)
	}
	slices.Sort(times)
	for index := 1; index < len(times); index++ {
		intervals = append(intervals, times[index]-times[index-1])
	}
	if slices.Sort(intervals); len(intervals) == 0 {
		return h.meanInterval
	}
	return min(h.meanInterval, intervals[len(intervals)/2])
}

// canRestartEarly reports whether a new process after a short pause would lose no picture, and stay within startRate.
func (h *history) canRestartEarly(now time.Time) bool {
	maxCount := min(maxEarlyReplayMegapixels/h.pictures.source.codedSize().megapixels(), maxOptionalReplayCount)
	return !h.format.isSparse && now.Sub(h.fillerTime).Seconds() >= 1/startRate && h.canReplay(int(maxCount))
}

// takeStill returns the still as the picture that would have arrived with the audio of audioTime, if a keyframe is due.
func (h *history) takeStill(audioTime int64) []media.Frame {
	p, sourceTime := &h.pause, audioTime-h.audioLead
	if p.still == nil || sourceTime < max(h.keyframeSourceTime+media.Timescale, p.last.sourceTime+media.DurationToTicks(flushDelay)) {
		return nil
	}
	// A still that is due just now keeps the segments' rhythm.
	h.keyframeSourceTime = max(h.keyframeSourceTime+media.Timescale, sourceTime-media.DurationToTicks(nominalFrameDuration))
	frames := slices.Clone(p.still)
	for index := range frames {
		frames[index].DecodeTime = h.keyframeSourceTime
		frames[index].CaptureTime = p.last.captureTime.Add(media.TicksToDuration(h.keyframeSourceTime - p.last.sourceTime))
	}
	return frames
}

// resolveFiller takes an output picture that has no input.
func (h *history) resolveFiller(outputTime int64, frames []media.Frame) {
	if p := &h.pause; p.isFiller(outputTime) && !p.isFlushed {
		if p.isFlushed = true; p.isExact && areKeyframes(frames) && p.last.time-h.videoOutputTime < minFrameInterval {
			p.still = frames
		}
	}
}

func areKeyframes(frames []media.Frame) bool {
	return !slices.ContainsFunc(frames, func(frame media.Frame) bool {
		return !bitstream.InspectFrame(media.VideoH264, frame.Data).IsRandomAccess
	})
}
