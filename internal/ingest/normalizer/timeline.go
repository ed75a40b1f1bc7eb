package normalizer

import "vaselka/internal/media"

const (
	// maxJitter is how far a timestamp may be from the expected one without being a jump.
	maxJitter = 200 * millisecond
	// maxVideoLead is how far a timestamp may be ahead of the elapsed time without being a jump.
	maxVideoLead = 1500 * millisecond
	// maxCatchUpDuration is how long a track's timestamps may stay behind its output before its clock is taken to
	// have paused. Together with holdDelay and one part, it is within the packager's loss timeout.
	maxCatchUpDuration = 600 * millisecond
	// A track that is further behind or ahead of the video has another time origin. The lag exceeds the longest MP4
	// fragment, and the lead the lookahead of a video encoder.
	maxTrackLag  = 1500 * millisecond
	maxTrackLead = 2500 * millisecond
)

// timeline is the time axis that all tracks are mapped to. It is the first video track's, without its jumps.
type timeline struct {
	hasStarted bool
	// shift is that of the video track that jumped last. Tracks that jump alike adopt it, and so stay synchronized.
	shift int64
	// videoTime is the newest time of any video track.
	videoTime int64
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

// liveEdge returns the time that a video frame would have if it arrived now without queueing.
func (n *Normalizer) liveEdge() int64 {
	if !n.clock.hasStarted {
		return n.timeline.videoTime
	}
	return max(n.clock.liveEdge(), n.timeline.videoTime)
}

// isNearVideo reports whether a frame that arrives now can have the given time, if it shares the video's origin.
func (n *Normalizer) isNearVideo(mappedTime int64) bool {
	return mappedTime >= n.timeline.videoTime-maxTrackLag && mappedTime <= n.liveEdge()+maxTrackLead
}

func (n *Normalizer) mapVideoTime(track *videoTrack, frame *media.Frame) {
	line := &n.timeline
	if !line.hasStarted {
		line.hasStarted, line.shift = true, -frame.DecodeTime
	}
	ownTime, sharedTime := frame.DecodeTime+track.shift, frame.DecodeTime+line.shift
	expectedTime := max(track.latestTime+min(track.interval, maxFrameDuration), track.endTime)
	switch {
	case !track.hasStarted:
		if track.shift = line.shift; !n.isNearVideo(sharedTime) {
			track.shift = line.videoTime - frame.DecodeTime
		}
	case track.shift != line.shift && abs(sharedTime-expectedTime) <= maxJitter:
		track.shift = line.shift
	case ownTime < track.endTime && track.isBehind && n.clock.now-track.behindSince > maxCatchUpDuration:
		line.shift = max(expectedTime, n.liveEdge()) - frame.DecodeTime
		track.shift = line.shift
	case ownTime < track.latestTime-maxJitter, ownTime > max(n.liveEdge(), expectedTime, n.audio.latestTime)+maxVideoLead:
		if track.shift == line.shift || !n.isNearVideo(sharedTime) {
			// Time that passed without a frame is kept, and the jitter of arrivals is not.
			line.shift = max(expectedTime, track.latestTime+n.clock.now-track.arrivalTime-maxJitter) - frame.DecodeTime
		}
		track.shift = line.shift
	}
	track.apply(frame)
	line.videoTime = max(line.videoTime, frame.DecodeTime)
}

// updateAudioShift chooses the shift of an audio frame with the given timestamp.
func (n *Normalizer) updateAudioShift(timestamp int64) {
	track, line := &n.audio, &n.timeline
	ownTime, sharedTime := timestamp+track.shift, timestamp+line.shift
	expectedTime := line.videoTime
	if track.hasStarted && n.isNearVideo(track.latestTime) {
		expectedTime = track.latestTime + track.format.frameDuration()
	}
	switch {
	case !track.hasStarted && n.isNearVideo(sharedTime),
		abs(sharedTime-expectedTime) <= maxJitter && n.isNearVideo(sharedTime),
		abs(sharedTime-line.videoTime) <= maxTrackLag/3 && abs(ownTime-sharedTime) >= maxTrackLag:
		track.shift = line.shift
	case !track.hasStarted || ownTime < track.latestTime-maxJitter || !n.isNearVideo(ownTime):
		track.shift = expectedTime - timestamp
	}
}
