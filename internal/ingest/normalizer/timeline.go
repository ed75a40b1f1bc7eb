package normalizer

import (
	"math"

	"vaselka/internal/media"
)

const (
	// MaxJitter is how far a timestamp may be from the expected one without being a jump.
	MaxJitter = 200 * millisecond
	// maxVideoLead is how far a timestamp may be ahead of the elapsed time without being a jump.
	maxVideoLead = 1500 * millisecond
	// maxCatchUpDuration is how long a video track's timestamps may stand still, or stay behind its audio after a pause,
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
	// unknownTime is the DecodeTime of a frame that starts no picture.
	unknownTime = math.MinInt64
)

// timeline is the time axis that all tracks are mapped to. It is the first video track's, without its jumps.
type timeline struct {
	hasStarted bool
	// shift is that of the video track that jumped last. Tracks that jump alike adopt it, and so stay synchronized.
	shift int64
	// videoTime is the newest time of any video track, and arrivalTime that of the newest picture.
	videoTime, arrivalTime int64
}

// timeMapping maps one track's timestamps to the timeline.
type timeMapping struct {
	hasStarted bool
	shift      int64
	// latestTime is the mapped time of the newest frame.
	latestTime int64
}

func (m *timeMapping) apply(frame *media.Frame) {
	frame.DecodeTime += m.shift
	m.hasStarted, m.latestTime = true, frame.DecodeTime
}

// videoMapping adds what tells a jump of a video track's timestamps from a pause of its pictures.
type videoMapping struct {
	timeMapping
	// These describe the newest picture: the interval before it, its arrival time, the audio received by then, and the
	// duration of the read that it ended.
	interval, arrivalTime, audioDuration, batchDuration int64
	// minTime is the time that the track has reached, by its own pictures or by the audio that continued without them.
	minTime int64
	// groupEndTime is the presentation time of the newest picture that was not reordered.
	groupEndTime int64
	// isBehind reports that every picture since the arrival time behindSince has had a time below minTime.
	// catchUpTime is the time that the first of them should have had.
	isBehind                 bool
	behindSince, catchUpTime int64
	// isShiftDue reports that another track that was behind has been shifted forward since this one's newest picture.
	isShiftDue bool
}

// calculateLiveEdge returns the time that a video frame would have if it arrived now without queueing.
func (n *Normalizer) calculateLiveEdge() int64 {
	if !n.clock.HasStarted() {
		return n.timeline.videoTime
	}
	return max(n.now-media.DurationToTicks(n.clock.CalculateDueTime(0).Sub(n.startTime)), n.timeline.videoTime)
}

// isNearVideo reports whether a frame that arrives now can have the given time, if it shares the video's origin.
func (n *Normalizer) isNearVideo(mappedTime int64) bool {
	return mappedTime >= n.timeline.videoTime-maxTrackLag && mappedTime <= n.calculateLiveEdge()+maxTrackLead
}

// isPictureEarly reports a step of the timestamps that neither elapsed time nor audio accounts for. Before settlingDuration,
// the live edge may be that of a backlog.
func (n *Normalizer) isPictureEarly(track *videoMapping, mappedTime int64) bool {
	audioDuration := n.audio.receivedDuration + n.audio.readDuration - track.audioDuration
	return n.now > settlingDuration && track.hasStarted && n.audio.hasStarted && n.now > track.arrivalTime && track.interval <= MaxJitter &&
		mappedTime > max(n.calculateLiveEdge(), track.latestTime+max(audioDuration, track.interval))+minForwardJump
}

func (n *Normalizer) mapVideoTime(track *videoMapping, frame *media.Frame, followsLoss bool) {
	line := &n.timeline
	if !line.hasStarted {
		line.hasStarted, line.shift = true, -frame.DecodeTime
	}
	ownTime, sharedTime := frame.DecodeTime+track.shift, frame.DecodeTime+line.shift
	if track.hasStarted {
		pauseDuration := min(n.audio.receivedDuration-track.audioDuration, n.now-track.arrivalTime)
		track.minTime = max(track.minTime, track.latestTime+pauseDuration-MaxJitter-track.batchDuration)
	}
	expectedTime := max(track.latestTime+min(track.interval, MaxJitter), track.minTime)
	// A forward shift within a group would present its remaining B-frames after the picture that follows them.
	isReordered := ownTime > track.latestTime && ownTime+int64(frame.CompositionOffset) < track.groupEndTime
	jumpsBack := ownTime < track.latestTime-MaxJitter
	switch {
	case !track.hasStarted:
		if track.shift = line.shift; !n.isNearVideo(sharedTime) {
			track.shift = line.videoTime - frame.DecodeTime
		}
	case track.shift != line.shift && abs(sharedTime-expectedTime) <= MaxJitter, track.isShiftDue && abs(ownTime-track.latestTime) <= MaxJitter:
		track.shift = line.shift
	case ownTime < track.minTime && track.isBehind && n.now-track.behindSince > maxCatchUpDuration && !isReordered:
		line.shift = max(expectedTime, track.catchUpTime+n.now-track.behindSince) - frame.DecodeTime
		for index := range n.video {
			other := &n.video[index]
			other.isShiftDue = other.isBehind && other.shift == track.shift
		}
		track.shift = line.shift
	case jumpsBack, ownTime > max(n.calculateLiveEdge(), expectedTime, n.audio.latestTime)+maxVideoLead,
		!followsLoss && n.isPictureEarly(track, ownTime) && (!frame.IsKeyframe || !n.hasEncoderSkipped(track, ownTime)):
		if track.shift == line.shift || !n.isNearVideo(sharedTime) {
			// Time that passed without a frame is kept, and the jitter of arrivals is not.
			line.shift = max(expectedTime, track.latestTime+n.now-track.arrivalTime-MaxJitter) - frame.DecodeTime
		}
		track.shift = line.shift
	}
	frame.FollowsLoss = frame.FollowsLoss || frame.IsKeyframe && frame.DecodeTime+track.shift == ownTime && n.hasEncoderSkipped(track, ownTime)
	if change := frame.DecodeTime + track.shift - ownTime; track.hasStarted && !jumpsBack && abs(change) <= math.MaxInt32 {
		frame.ShiftChange = int32(change)
	}
	track.recordPicture(frame.DecodeTime+track.shift, n.now, n.audio.receivedDuration)
	if track.apply(frame); !isReordered {
		track.groupEndTime = frame.DecodeTime + min(int64(frame.CompositionOffset), maxCatchUpDuration)
	}
	line.videoTime, line.arrivalTime = max(line.videoTime, frame.DecodeTime), n.now
}

// hasEncoderSkipped reports whether audio is missing too in a long interval before a picture. That is no still scene: the
// encoder has discarded its send queue.
func (n *Normalizer) hasEncoderSkipped(track *videoMapping, mappedTime int64) bool {
	if track.hasStarted && min(mappedTime, n.audio.holeEndTime)-max(track.latestTime, n.audio.holeStartTime) > maxCatchUpDuration {
		return true
	}
	interval := mappedTime - track.latestTime
	hadAudio := track.hasStarted && n.audio.hasStarted && abs(n.audio.latestTime-track.latestTime) <= MaxJitter
	// The audio of the current read has not been counted yet.
	return hadAudio && interval > maxCatchUpDuration && n.now > track.arrivalTime && n.audio.receivedDuration-track.audioDuration <= MaxJitter
}

func (m *videoMapping) recordPicture(mappedTime, now, audioDuration int64) {
	if m.hasStarted {
		m.interval = max(mappedTime-m.latestTime, 0)
	} else {
		m.minTime = mappedTime
	}
	if !m.isBehind {
		m.behindSince, m.catchUpTime = now, min(m.latestTime+now-m.arrivalTime, m.minTime+MaxJitter)
	}
	m.isBehind, m.minTime = mappedTime < m.minTime, max(m.minTime, mappedTime+1)
	m.arrivalTime, m.audioDuration, m.isShiftDue = now, audioDuration, false
}
