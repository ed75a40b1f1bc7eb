package packager

import (
	"fmt"
	"math"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
)

const (
	// maxRungSkew is how far a rung may fall behind another before it is marked absent. It is measured in media
	// time, so a stalled uplink, which delays all rungs alike, marks none. The part that waits is about this late,
	// which a blocking playlist request outlasts.
	maxRungSkew = 300 * media.Timescale / 1000
	// The queues are bounded so that any part, with its fragments' headers, fits in a record.
	maxQueuedSize       = media.MaxPayloadSize - 2<<20
	maxQueuedFrameCount = 4096
)

// session is the state of one encoder session. Its times are the encoder's decode times.
type session struct {
	id, encoderID uint64
	streamKeyID   string
	format        media.Format
	initID        uint64
	// renditions and initSections are parallel to ladder, which may have more rungs than format.
	ladder       media.Ladder
	renditions   []rendition
	initSections [][]byte
	// initTracks has the tracks of format, with the parameter sets of the current segment.
	initTracks           []media.VideoTrack
	measuredSegmentCount int

	rungs []track
	audio track
	// nextEntry follows the highest entry number seen, and nextMarkEntry that of a cue mark.
	nextEntry     uint64
	nextMarkEntry uint64
	// Video frames that are received, and neither packaged nor queued, were dropped.
	receivedVideoCount int
	packagedVideoCount int

	// hasStarted reports that the session has had an anchor, so that cutTime is meaningful.
	hasStarted bool
	// cutTime is where the next part starts. During a loss it is the end of the interval that gaps have marked.
	cutTime int64
	// isAtAnchor reports that the next part is the first one after an anchor.
	isAtAnchor bool
	// audioStartTime is the lowest decode time that the next audio frame may have.
	audioStartTime int64
	// isAudioStopped reports that parts carry silentFrame in place of the encoder's audio.
	isAudioStopped bool
	silentFrame    media.Frame
	// hasRecentAudio reports that the encoder's audio has been packaged since the newest anchor or loss of audio.
	hasRecentAudio, hasUnmarkedAudioLoss bool

	frameDates
	// captureTime is that of the newest video frame, on this node's clock.
	captureTime time.Time
	// batchDate is that of the newest video frame in an ingest node's batch, the only one that has the declared delay.
	batchDate time.Time
	// These are the arrival times of the newest video frame, and of the newest keyframe.
	lastArrivalTime, keyframeArrivalTime time.Time
}

func newSession(id uint64, format media.Format, ladder media.Ladder, renditions []rendition) *session {
	s := &session{id: id, encoderID: id, format: format, ladder: ladder, renditions: renditions, rungs: make([]track, len(format.Video))}
	s.silentFrame = aac.BuildSilentFrame(format.AudioConfig)
	return s
}

func (s *session) getTrack(index int) *track {
	if index == media.AudioTrack {
		return &s.audio
	}
	return &s.rungs[index]
}

// addFrame queues a frame that the session has not seen before.
func (s *session) addFrame(entry uint64, frame media.Frame) {
	destination := s.getTrack(frame.Track)
	s.nextEntry, destination.nextEntry = max(s.nextEntry, entry+1), entry+1
	if frame.Track == media.AudioTrack {
		destination.addAudio(entry, frame)
	} else {
		s.receivedVideoCount++
		destination.addVideo(entry, frame)
	}
}

func (s *session) countDroppedFrames() int {
	count := s.receivedVideoCount - s.packagedVideoCount
	for index := range s.rungs {
		count -= len(s.rungs[index].frames)
	}
	return count
}

func (s *session) checkLimits(broadcast *limits) error {
	partSize := 0
	size, frameCount := s.audio.size*len(s.ladder), len(s.audio.frames)
	for index := range s.rungs {
		size, frameCount = size+s.rungs[index].size*s.countCopies(index), frameCount+len(s.rungs[index].frames)
		if s.rungs[index].isPresent {
			partSize += s.rungs[index].size * s.countCopies(index)
		}
	}
	if size > maxQueuedSize || frameCount > maxQueuedFrameCount {
		return fmt.Errorf("%w: %d bytes in %d frames are queued, limits %d and %d",
			ErrBufferFull, size, frameCount, maxQueuedSize, maxQueuedFrameCount)
	}
	return broadcast.checkPartSize(partSize)
}

// nextEntryNumber returns the number of the first entry that is neither packaged nor dropped.
func (s *session) nextEntryNumber() uint64 {
	nextEntry := s.audio.nextEntryNumber(s.nextEntry)
	for index := range s.rungs {
		nextEntry = min(nextEntry, s.rungs[index].nextEntryNumber(s.nextEntry))
	}
	return nextEntry
}

// findLeader returns the lowest present rung, whose frames decide where parts end, or nil.
func (s *session) findLeader() *track {
	for index := range s.rungs {
		if s.rungs[index].isPresent {
			return &s.rungs[index]
		}
	}
	return nil
}

func (s *session) isAnchored() bool { return s.findLeader() != nil }

// presentRange returns the times up to which the slowest and the fastest present rung have delivered frames.
func (s *session) presentRange() (slowest, fastest int64) {
	slowest, fastest = math.MaxInt64, math.MinInt64
	for index := range s.rungs {
		if rung := &s.rungs[index]; rung.isPresent {
			slowest, fastest = min(slowest, rung.endTime), max(fastest, rung.endTime)
		}
	}
	return slowest, fastest
}

func (s *session) markStalledRungs() {
	_, fastest := s.presentRange()
	for index := range s.rungs {
		if rung := &s.rungs[index]; rung.isPresent && fastest-rung.endTime > maxRungSkew {
			rung.markAbsent()
		}
	}
}

// admitRungs makes each absent rung present that has a keyframe at cutTime, and reports whether no other one may still
// deliver such a keyframe. At an anchor any may, and otherwise one whose frames have almost reached cutTime.
func (s *session) admitRungs() (isComplete bool) {
	isComplete = true
	for index := range s.rungs {
		rung := &s.rungs[index]
		rung.needsGap = rung.needsGap && !s.isAtAnchor
		rung.isPresent = rung.isPresent || !rung.needsGap && rung.startsAt(s.cutTime)
		isApproaching := rung.arrivedTime < s.cutTime-alignmentTolerance && s.cutTime-rung.arrivedTime <= maxRungSkew
		isComplete = isComplete && (rung.isPresent || (!s.isAtAnchor && !isApproaching))
	}
	return isComplete
}

func (s *session) dropGroupTails() {
	for index := range s.rungs {
		s.rungs[index].groupTail = nil
	}
}

func (s *session) dropQueuedVideo() {
	for index := range s.rungs {
		s.rungs[index].markAbsent()
	}
}
