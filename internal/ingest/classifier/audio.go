package classifier

import (
	"bytes"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
)

const (
	// The mean of the audio's lead resists outliers after about 2 s, and follows about the last 90 s.
	minLeadSampleCount, maxLeadSampleCount = 100, 4096
	// maxPendingFrameCount bounds the audio that waits for the first video keyframe. It covers maxTrackLead.
	maxPendingFrameCount = 256
	// maxAudioFrameSize is above that of every codec.
	maxAudioFrameSize = 128 << 10
)

type audioTrack struct {
	timeMapping
	// format is nil unless the stream declares AAC.
	format *aac.Format
	// pending holds frames with the host's timestamps. readTime is the arrival time of the newest.
	pending  []media.Frame
	readTime int64
	// receivedDuration is that of all frames before the current read, whatever their timestamps, and readDuration that of its own.
	receivedDuration, readDuration int64
	// originShift is what the first frame needed beyond the video's shift. It is 0 if both tracks have one time origin.
	originShift int64
	// meanLead is how far the audio has been ahead of the video on arrival, over leadSampleCount frames.
	meanLead, leadSampleCount int64
	// arrivalTime is that of the newest frame that was mapped. lateSince is that of the first one after it that was too late, or 0.
	arrivalTime, lateSince int64
	// The newest hole in the mapped times lasted from holeStartTime to holeEndTime.
	holeStartTime, holeEndTime int64
	// hasOmission reports that the newest frame was not output.
	hasOmission bool
}

// measureAudio returns the duration of a frame, if it is usable audio.
func (c *Classifier) measureAudio(frame *media.Frame) (duration int64, isUsable bool) {
	if duration = int64(frame.Duration); c.audio.format != nil {
		duration = c.audio.format.CalculateDuration(1)
	}
	return duration, frame.Track == media.AudioTrack && c.format.HasAudio() && len(frame.Data) > 0 && len(frame.Data) <= maxAudioFrameSize
}

// selectAudio returns copies of the usable audio frames of a read.
func (c *Classifier) selectAudio(frames []media.Frame) (selected []media.Frame) {
	for _, frame := range frames {
		if duration, isUsable := c.measureAudio(&frame); isUsable {
			frame.FollowsLoss, frame.CaptureTime, frame.Duration, frame.Data = false, time.Time{}, uint32(duration), bytes.Clone(frame.Data)
			selected, c.audio.readDuration = append(selected, frame), c.audio.readDuration+duration
		}
	}
	return selected
}

// addAudio takes the audio frames of a read. Those that are early wait for the next read, and follow a jump only if they are
// then still early: ffmpeg sends the first frame after a hole in a recording at once, and waits after it.
func (c *Classifier) addAudio(frames []media.Frame) {
	track := &c.audio
	mayWait := len(track.pending) == 0 || len(frames) == 0
	if len(frames) > 0 {
		for _, video := range c.video {
			video.audioWait = max(video.audioWait, c.now-max(track.readTime, video.received.arrivalTime))
		}
		track.pending, track.readTime = append(track.pending, frames...), c.now
	}
	if len(track.pending) > maxPendingFrameCount && !c.timeline.hasStarted {
		track.pending = slices.Delete(track.pending, 0, len(track.pending)-maxPendingFrameCount)
	} else if len(track.pending) > 0 && c.timeline.hasStarted && (!mayWait || !c.isAudioEarly(track.pending[0].DecodeTime+track.shift)) {
		c.outputAudio()
	}
	track.receivedDuration, track.readDuration = track.receivedDuration+track.readDuration, 0
}

// outputAudio drops the audio beside lost video, because a part can hold audio only beside pictures.
func (c *Classifier) outputAudio() {
	track, newest := &c.audio, &c.audio.pending[len(c.audio.pending)-1]
	if !track.hasStarted && !c.isNearVideo(newest.DecodeTime+c.timeline.shift) {
		// Audio may have continued since the newest picture.
		lead := min(c.now-c.timeline.arrivalTime, int64(len(track.pending)-1)*int64(newest.Duration))
		if picture := c.video[0].latest; picture.audioDuration > 0 {
			lead = track.receivedDuration + track.readDuration - picture.audioDuration // The tracks are interleaved.
		}
		track.originShift = c.timeline.videoTime + lead - newest.DecodeTime - c.timeline.shift
	}
	hasVideo := slices.ContainsFunc(c.video, func(video *videoTrack) bool { return video.isDecodable })
	for _, frame := range track.pending {
		if !track.hasStarted {
			track.shift = c.timeline.shift + track.originShift
		}
		if !track.hasStarted && !c.isNearVideo(frame.DecodeTime+track.shift) || track.hasStarted && c.isAudioLate(frame.DecodeTime) {
			track.hasOmission = track.hasStarted
			continue
		} else if track.hasStarted {
			c.updateAudioShift(&frame)
		}
		frame.DecodeTime, frame.FollowsLoss = frame.DecodeTime+track.shift, track.hasOmission
		if track.hasOmission = !hasVideo; hasVideo {
			c.frames = append(c.frames, frame)
		}
		track.hasStarted, track.latestTime = true, frame.DecodeTime
		track.arrivalTime, track.lateSince = c.now, 0
	}
	track.pending = slices.Delete(track.pending, 0, len(track.pending))
}

// hasRecentPicture reports that the video's time shows where audio that arrives now belongs.
func (c *Classifier) hasRecentPicture() bool {
	return c.now-c.timeline.arrivalTime <= MaxJitter && !slices.ContainsFunc(c.video, func(video *videoTrack) bool { return video.isBehind && video.isDecodable })
}

// isAudioLate reports a frame that is too far behind the video to be played, and that may be part of a backlog which catches
// up. Shifting it would play it with the pictures of another time.
func (c *Classifier) isAudioLate(timestamp int64) bool {
	track, minTime := &c.audio, c.timeline.videoTime-maxTrackLag
	if ownTime := timestamp + track.shift; ownTime >= minTime || ownTime < track.latestTime-MaxJitter || !c.hasRecentPicture() {
		return false
	}
	if track.lateSince == 0 {
		track.lateSince = c.now
	}
	return c.now-track.lateSince <= maxCatchUpDuration
}

// isAudioEarly reports a step of the timestamps that elapsed time does not account for.
func (c *Classifier) isAudioEarly(mappedTime int64) bool {
	track := &c.audio
	return c.now > settlingDuration && track.hasStarted &&
		mappedTime > max(c.calculateLiveEdge()+track.meanLead, track.latestTime+max(c.now-track.arrivalTime, track.readDuration))+minForwardJump
}

// updateAudioShift chooses the shift of an audio frame. A shift of its own only bridges a disturbance: the track returns to
// the video's shift as soon as that puts it nearer to its usual distance from the video.
func (c *Classifier) updateAudioShift(frame *media.Frame) {
	track, line, timestamp := &c.audio, &c.timeline, frame.DecodeTime
	usualTime, hasRecentPicture := line.videoTime+track.meanLead, c.hasRecentPicture()
	expectedTime := usualTime
	if c.isNearVideo(track.latestTime) {
		expectedTime = track.latestTime + int64(frame.Duration)
	}
	if ownTime := timestamp + track.shift; ownTime < track.latestTime-MaxJitter || !c.isNearVideo(ownTime) || c.isAudioEarly(ownTime) {
		track.shift = expectedTime - timestamp
	}
	for _, originShift := range []int64{track.originShift, 0} {
		sharedTime := timestamp + line.shift + originShift
		isContinuous := abs(sharedTime-expectedTime) <= MaxJitter && c.isNearVideo(sharedTime)
		if isContinuous || hasRecentPicture && abs(sharedTime-usualTime) < min(abs(timestamp+track.shift-usualTime), maxTrackLag/3) {
			track.shift, track.originShift = line.shift+originShift, originShift
		}
	}
	mappedTime := timestamp + track.shift
	if mappedTime-track.latestTime > maxCatchUpDuration {
		track.holeStartTime, track.holeEndTime = track.latestTime, mappedTime
	}
	if hasRecentPicture && track.shift == line.shift+track.originShift {
		track.leadSampleCount = min(track.leadSampleCount+1, maxLeadSampleCount)
		deviation := mappedTime - usualTime
		if track.leadSampleCount > minLeadSampleCount {
			deviation = min(max(deviation, -MaxJitter), MaxJitter)
		}
		track.meanLead = min(max(track.meanLead+deviation/track.leadSampleCount, MaxJitter-maxTrackLag), maxTrackLead-MaxJitter)
	}
}
