package transcoder

import (
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
)

// Times that ffmpeg sees are in milliseconds.
const (
	ticksPerMillisecond = media.Timescale / 1000
	// maxInterval bounds the intervals and composition offsets that ffmpeg sees. It is also the first time of each track,
	// which keeps all times positive.
	maxInterval = 10_000
	// ffmpeg encodes a keyframe after any interval of keyframeInterval.
	keyframeInterval = 1000
	// A stream is sparse from when its mean frame interval exceeds sparseInterval until that is under half of it.
	sparseInterval = 150
	// decodeOnlyFlag is set in the time of a picture that ffmpeg is not to encode.
	decodeOnlyFlag = 1
	// maxRoundingError is that of a presentation time of RTMP, which is the sum of two rounded numbers.
	maxRoundingError = 2
	// audioTolerance is above the rounding of times, and below the shortest AAC frame.
	audioTolerance = 5
	// audioPreroll is the audio that a new encoder gets again, so that its first new frame continues the old one's last.
	audioPreroll = 200
	// The limits of a history cover a keyframe interval of 60 s, at 60 frames/s and 4 Mbit/s.
	maxHistoryFrameCount = 8192
	maxHistorySize       = 32 << 20
)

// inputFormat holds what ffmpeg cannot change while it runs.
type inputFormat struct {
	videoCodec media.VideoCodec
	audio      audioFormat
	// isSparse reports a frame rate so low that ffmpeg must not hold a frame until the next.
	isSparse bool
	// hasSplitPictures reports that a picture can span messages, so that only the next one shows that it is complete.
	hasSplitPictures bool
}

// audioFormat is the zero value for a stream without audio.
type audioFormat struct {
	codec  media.AudioCodec
	config string
	// channelCount is 0 if config holds it.
	sampleRate, channelCount int
}

type inputFrame struct {
	isAudio, isKeyframe, isReference, isFiller bool
	// isDamaged reports a picture that is only to be decoded because it refers to or is presented after a lost one, or audio
	// beside such pictures.
	isDamaged bool
	// needsNewDecoder reports a recovery point after a loss. An H.264 decoder may output it before older pictures that it holds.
	needsNewDecoder bool
	// time is the presentation time that ffmpeg sees, and sourceTime the normalizer's, in ticks.
	time, sourceTime         int64
	arrivalTime, captureTime time.Time
	// lossCount counts the losses before a picture.
	lossCount int
	data      []byte
}

// history holds the frames that a new ffmpeg process needs to continue the output of the previous one.
//
// It gives ffmpeg times that always increase, and restores the timestamps, dates and loss marks of the input in the output.
type history struct {
	format   inputFormat
	pictures pictureAssembler
	frames   []inputFrame
	size     int
	recovery recovery
	pause    pause
	// batchDuration is the declared duration of the newest read's frames, in ticks. The next read is due that much later.
	batchDuration int64
	// fillerTime is when the newest filler was built.
	fillerTime time.Time
	// recentPictures holds the newest maxHeldCount pictures, without their data.
	recentPictures []inputFrame
	// reorderDelay is the composition offset of the first picture, in ticks.
	reorderDelay int64
	// keyframeSourceTime is that of the newest output keyframe, and flushedSourceTime that of the last picture before the newest fillers.
	keyframeSourceTime, flushedSourceTime int64
	// audioSourceTime is that of the newest audio, and audioLead how far it was ahead of the newest picture when that arrived.
	audioSourceTime, audioLead int64

	// incomplete is the newest picture of a stream with split pictures.
	incomplete  inputFrame
	hasKeyframe bool
	// decodeTime is that of the newest picture, in ticks: its timestamp plus videoShift.
	decodeTime, videoShift int64
	// decodeInterval is the one before the newest picture.
	decodeInterval, meanInterval int64
	// pauseEndTime is the decodeTime of the newest picture after a pause, or 0.
	pauseEndTime int64
	// sourceChangeTime is when the pictures' format last changed.
	sourceChangeTime int64
	// audioDuration is that of all audio frames so far, in ticks. AAC needs audioFrameCount, because a tick does not divide
	// its frames at every sample rate.
	audioDuration, audioFrameCount int64
	aacFormat                      *aac.Format
	// lossCount counts the input's losses, and outputLossCount those before the newest output picture.
	lossCount, outputLossCount int
	// hasDiscardedPicture reports that a picture after the newest output was removed from the frames.
	hasDiscardedPicture bool
	// The pictures with source times from skipStartTime to skipEndTime were too old to encode.
	skipStartTime, skipEndTime int64
	// These are the times of the newest output.
	videoOutputTime, audioOutputTime, outputSourceTime int64
	outputArrivalTime                                  time.Time
	// omittedDuration is the part of the interval before the newest output picture whose pictures ffmpeg did not output.
	omittedDuration int64
}

// declare discards the frames of a track whose format has changed.
func (h *history) declare(declared *media.Format) (err error) {
	if len(declared.Video) > 0 && declared.Video[0].Codec != h.format.videoCodec {
		h.format.videoCodec, h.pictures = declared.Video[0].Codec, pictureAssembler{}
		h.discardPictures()
	}
	if !declared.HasAudio() {
		return nil
	}
	audio := audioFormat{declared.AudioCodec, string(declared.AudioConfig), declared.AudioSampleRate, declared.AudioChannelCount}
	if audio.codec == media.AudioAAC {
		if h.aacFormat, err = aac.ParseFormat(declared.AudioConfig); err != nil {
			return err
		}
		audio.sampleRate = h.aacFormat.SampleRate
	}
	if audio == h.format.audio {
		return nil
	}
	h.format.audio, h.audioDuration, h.audioFrameCount, h.audioOutputTime = audio, 0, 0, 0
	h.removeFrames(func(_ int, frame *inputFrame) bool { return frame.isAudio })
	return nil
}

// add returns the frame as ffmpeg is to get it, or nil if it gets nothing.
func (h *history) add(declared *media.Format, frame *media.Frame, now time.Time) *inputFrame {
	added := inputFrame{sourceTime: frame.DecodeTime, arrivalTime: now}
	switch frame.Track {
	case media.AudioTrack:
		added.isAudio, added.isDamaged, added.data = true, h.recovery.isPending(), frame.Data
		added.time, h.audioSourceTime = maxInterval+h.audioDuration/ticksPerMillisecond, added.sourceTime
		h.audioDuration, h.audioFrameCount = h.audioDuration+int64(frame.Duration), h.audioFrameCount+1
		if h.format.audio.codec == media.AudioAAC {
			h.audioDuration = h.aacFormat.CalculateDuration(h.audioFrameCount)
		}
	case 0:
		var isContinuation bool
		previousSource := h.pictures.source
		added.data, added.isKeyframe, isContinuation = h.pictures.assemble(&declared.Video[0], frame)
		if h.hasKeyframe = h.hasKeyframe || added.isKeyframe; added.data == nil || !h.hasKeyframe {
			return nil
		}
		if h.pictures.source != previousSource {
			h.sourceChangeTime = h.decodeTime / ticksPerMillisecond
		}
		if isContinuation {
			h.appendSlices(added.data)
			return nil
		}
		if h.mapVideoTime(frame, &added); h.format.hasSplitPictures {
			if added, h.incomplete = h.incomplete, added; added.data == nil {
				return nil
			}
		}
	default:
		return nil
	}
	h.frames, h.size = append(h.frames, added), h.size+len(added.data)
	if len(h.frames) > maxHistoryFrameCount || h.size > maxHistorySize {
		h.evictFrames()
	}
	return &added
}

// evictFrames frees an eighth of each limit. It removes frames that a new process would need only if the others are too few.
func (h *history) evictFrames() {
	h.removeFrames(func(_ int, frame *inputFrame) bool { return h.isObsoleteAudio(frame) })
	excessCount := len(h.frames) - maxHistoryFrameCount*7/8
	h.removeFrames(func(index int, _ *inputFrame) bool { return index < excessCount || h.size > maxHistorySize*7/8 })
}

func (h *history) isObsoleteAudio(frame *inputFrame) bool {
	return frame.isAudio && frame.time < h.audioOutputTime-audioPreroll
}

// canReplay reports whether a new process can decode the newest picture, from at most maxCount pictures.
func (h *history) canReplay(maxCount int) bool {
	for index := len(h.frames) - 1; index >= 0 && maxCount > 0; index-- {
		if frame := &h.frames[index]; frame.isKeyframe {
			return true
		} else if !frame.isAudio {
			maxCount--
		}
	}
	return false
}

// appendSlices completes the newest picture. The first call takes that back from the frames, and changes the format.
func (h *history) appendSlices(data []byte) {
	for index := len(h.frames) - 1; index >= 0 && !h.format.hasSplitPictures; index-- {
		if !h.frames[index].isAudio {
			h.incomplete, h.format.hasSplitPictures = h.frames[index], true
			h.frames, h.size = slices.Delete(h.frames, index, index+1), h.size-len(h.incomplete.data)
		}
	}
	if h.incomplete.data != nil && len(h.incomplete.data) < media.MaxFrameSize {
		h.incomplete.data = append(h.incomplete.data, data...)
	}
}

func (h *history) mapVideoTime(frame *media.Frame, added *inputFrame) {
	const limit, sparseTicks = maxInterval * ticksPerMillisecond, sparseInterval * ticksPerMillisecond
	isFirst := h.decodeTime == 0
	followsPause := !isFirst && !frame.FollowsLoss && media.TicksToDuration(frame.DecodeTime+h.videoShift-h.decodeTime) > flushDelay
	switch interval := frame.DecodeTime + h.videoShift - h.decodeTime; {
	case isFirst:
		h.videoShift, h.reorderDelay = limit-frame.DecodeTime, int64(frame.CompositionOffset)
	case frame.FollowsLoss:
		h.lossCount++
		h.videoShift = h.discardIncompleteGroup() + keyframeInterval*ticksPerMillisecond - frame.DecodeTime
	case interval > limit && h.pause.fillerCount > 0:
		h.videoShift = h.decodeTime + limit - frame.DecodeTime
	case interval < 2*ticksPerMillisecond || interval > limit:
		h.videoShift = h.decodeTime + media.DurationToTicks(nominalFrameDuration) - frame.DecodeTime
	}
	if !frame.FollowsLoss {
		h.meanInterval += (min(frame.DecodeTime+h.videoShift-max(h.decodeTime, limit), 3*sparseTicks) - h.meanInterval) / 8
	}
	h.format.isSparse = h.meanInterval > sparseTicks || h.format.isSparse && h.meanInterval > sparseTicks/2
	if offset := int64(frame.CompositionOffset); max(offset, -offset) < limit {
		added.sourceTime += offset
	}
	if h.pause.fillerCount > 0 {
		// ffmpeg has output every picture up to the pause's last one, and must continue with a keyframe.
		h.flushedSourceTime = h.pause.last.sourceTime
		h.videoShift = max(h.videoShift, (h.pause.last.time+fillerSpan)*ticksPerMillisecond-min(added.sourceTime, frame.DecodeTime+h.reorderDelay))
	}
	h.decodeTime, h.decodeInterval, h.pause = frame.DecodeTime+h.videoShift, frame.DecodeTime+h.videoShift-h.decodeTime, pause{}
	if followsPause {
		h.pauseEndTime = h.decodeTime
	}
	h.audioLead = max(h.audioSourceTime-max(added.sourceTime, frame.DecodeTime+h.reorderDelay), 0)
	added.time = (added.sourceTime + h.videoShift) / ticksPerMillisecond &^ decodeOnlyFlag
	added.isReference = h.format.videoCodec != media.VideoH264 || isReference(added.data)
	added.needsNewDecoder = frame.FollowsLoss && h.pictures.isRecoveryPoint && h.pictures.slices.HasBSlices()
	added.isDamaged = h.recovery.isDamaged(added, isFirst || frame.FollowsLoss, h.pictures.recoveryCount)
	if added.sourceTime < h.flushedSourceTime && h.flushedSourceTime > 0 {
		added.isDamaged = true
		h.lossCount++
	}
	added.captureTime, added.lossCount = frame.CaptureTime.Add(media.TicksToDuration(added.sourceTime-frame.DecodeTime)), h.lossCount
	h.recentPictures = append(h.recentPictures[max(len(h.recentPictures)-maxHeldCount+1, 0):], *added)
	h.recentPictures[len(h.recentPictures)-1].data = nil
}

func (h *history) removeFrames(isRemoved func(index int, frame *inputFrame) bool) {
	index := -1
	h.frames = slices.DeleteFunc(h.frames, func(frame inputFrame) bool {
		if index++; !isRemoved(index, &frame) {
			return false
		}
		h.size -= len(frame.data)
		h.hasDiscardedPicture = h.hasDiscardedPicture || !frame.isAudio && frame.time > h.videoOutputTime
		return true
	})
}

// resolveVideo returns the input of a picture that ffmpeg has output, or nil. Its arrival time is when every picture up to
// it in presentation order had arrived, because no decoder could have output it sooner. followsLoss reports that the
// host's transport or this transcoder has lost pictures since the previous output.
func (h *history) resolveVideo(outputTime int64) (source *inputFrame, followsLoss bool) {
	omittedEnd := h.videoOutputTime
	for frame := range h.listWaitingPictures {
		if frame.time > outputTime {
			continue
		}
		if frame.arrivalTime.After(h.outputArrivalTime) {
			h.outputArrivalTime = frame.arrivalTime
		}
		if frame.time < outputTime {
			omittedEnd = max(omittedEnd, frame.time)
		} else if source == nil {
			source = new(*frame)
		}
	}
	if source == nil {
		return nil, false
	}
	// Halving a high frame rate is no loss.
	if h.omittedDuration = omittedEnd - h.videoOutputTime; h.omittedDuration < minFrameInterval || h.videoOutputTime == 0 {
		h.omittedDuration = 0
	}
	followsLoss = h.omittedDuration > 0 || h.hasDiscardedPicture || source.lossCount != h.outputLossCount
	source.arrivalTime, h.hasDiscardedPicture, h.outputLossCount = h.outputArrivalTime, false, source.lossCount
	source.sourceTime = h.removeRoundingError(source.sourceTime)
	if h.videoOutputTime = outputTime; source.isKeyframe {
		h.trim()
	}
	return source, followsLoss
}

// removeRoundingError gives a source of about 30 frames/s equal intervals. Six of OBS's can add up to 201 ms, which do not
// fit in a part, so that their segment would need a sixth part.
func (h *history) removeRoundingError(sourceTime int64) int64 {
	h.outputSourceTime += media.DurationToTicks(nominalFrameDuration)
	if difference := sourceTime - h.outputSourceTime; max(difference, -difference) > maxRoundingError*ticksPerMillisecond {
		h.outputSourceTime = sourceTime
	}
	return h.outputSourceTime
}

// skipTo makes the keyframe at keyframeTime the next picture to output.
func (h *history) skipTo(keyframeTime int64) {
	h.hasDiscardedPicture = h.hasDiscardedPicture || slices.ContainsFunc(h.frames, func(frame inputFrame) bool {
		return !frame.isAudio && !frame.isDamaged && frame.time >= h.videoOutputTime+minFrameInterval && frame.time < keyframeTime
	})
	h.videoOutputTime = max(h.videoOutputTime, keyframeTime-1)
}

// discardPictures drops all video up to the next keyframe.
func (h *history) discardPictures() {
	h.removeFrames(func(_ int, frame *inputFrame) bool { return !frame.isAudio })
	h.hasKeyframe, h.hasDiscardedPicture, h.incomplete = false, h.videoOutputTime > 0, inputFrame{}
}

func (h *history) countPictures() (count int) {
	for index := range h.frames {
		if !h.frames[index].isAudio {
			count++
		}
	}
	return count
}

// resolveAudio returns the host's timestamp of an audio frame that ffmpeg has output, unless it repeats an earlier one
// or its pictures were skipped. The muxer would take audio without them for a still scene.
func (h *history) resolveAudio(outputTime int64) (sourceTime int64, isNew bool) {
	if outputTime <= h.audioOutputTime+audioTolerance {
		return 0, false
	}
	for _, frame := range slices.Backward(h.frames) {
		if frame.isAudio && frame.time <= outputTime+audioTolerance {
			h.audioOutputTime = outputTime
			sourceTime = frame.sourceTime + (outputTime-frame.time)*ticksPerMillisecond
			isSkipped := sourceTime >= h.skipStartTime && sourceTime < h.skipEndTime || h.hasDiscardedPicture && !h.hasKeyframe || frame.isDamaged
			return sourceTime, !isSkipped
		}
	}
	return 0, false
}

// hasOvertakenVideo reports whether ffmpeg has output audio long before pictures of that time which the host has sent. The
// muxer would take that audio for a still scene.
func (h *history) hasOvertakenVideo(sourceTime int64) bool {
	return h.videoOutputTime > 0 && sourceTime > h.outputSourceTime+media.DurationToTicks(media.PartTarget) && sourceTime < h.decodeTime-h.videoShift
}

// trim removes the frames that a new process does not need. Its video starts at the newest keyframe up to the next picture
// to output.
func (h *history) trim() {
	startIndex := len(h.frames)
	for index, frame := range h.frames {
		if frame.isKeyframe && (frame.time <= h.videoOutputTime+1 || startIndex == len(h.frames)) {
			startIndex = index
		}
	}
	h.removeFrames(func(index int, frame *inputFrame) bool {
		return h.isObsoleteAudio(frame) || !frame.isAudio && index < startIndex
	})
}

// listWaitingPictures iterates over the pictures after the newest output, from the last that arrived to the first.
func (h *history) listWaitingPictures(yield func(*inputFrame) bool) {
	// No picture is presented after more than maxHeldCount that are decoded later.
	for index, outputCount := len(h.frames)-1, 0; index >= 0 && outputCount <= 2*maxHeldCount; index-- {
		switch frame := &h.frames[index]; {
		case frame.isAudio || frame.isDamaged:
		case frame.time <= h.videoOutputTime:
			outputCount++
		case !yield(frame):
			return
		}
	}
}

// isBacklogTooLarge reports that the history may be unable to hold the waiting pictures, or that many have waited in vain.
func (h *history) isBacklogTooLarge(now time.Time) bool {
	const maxWait = 4 * progressTimeout
	var count, overdueCount, size int
	for frame := range h.listWaitingPictures {
		if count, size = count+1, size+len(frame.data); now.Sub(frame.arrivalTime) > maxWait {
			overdueCount++
		}
	}
	return overdueCount > maxHeldCount || count > maxHistoryFrameCount/4 || size > maxHistorySize/2
}
