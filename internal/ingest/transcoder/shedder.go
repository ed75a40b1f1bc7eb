package transcoder

import (
	"math"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// A backlog that lasts staleAge, and has waited as long for ffmpeg, is skipped: encoding resumes one part behind the newest
	// picture, and at least keyframeInterval later, so with a keyframe. slowStaleAge applies to a backlog that cannot drain,
	// because ffmpeg has been slower than real time in minSlowCount consecutive periods of the video.
	staleAge     = 1400 * time.Millisecond
	slowStaleAge = 1100 * time.Millisecond
	speedPeriod  = 250 * time.Millisecond
	minSlowCount = 3
	// maxHeldCount is the number of pictures that a healthy process may hold, for however long.
	maxHeldCount = 16
	// openSkipEnd is the skipEndTime of a skip that is in progress.
	openSkipEnd = math.MaxInt64
)

// shedder chooses the pictures that one process encodes. The others are only decoded, which costs about a fifth. A process
// that lacks CPU thus stays live, and each of its skips is a marked loss. It has no I/O and no clock.
type shedder struct {
	// pendingTimes are those of the pictures that the process was given to encode, and has not output.
	pendingTimes []int64
	// The current period started at periodStart, with the picture of periodPictureTime.
	periodStart       time.Time
	periodPictureTime int64
	slowCount         int
}

// isFull reports that the process has enough input for its next output. Further pictures wait outside its pipe, where they
// can still be skipped.
func (s *shedder) isFull(input *history) bool {
	s.pendingTimes = slices.DeleteFunc(s.pendingTimes, func(pending int64) bool { return pending <= input.videoOutputTime })
	return len(s.pendingTimes) > maxHeldCount
}

func (s *shedder) shouldEncode(input *history, picture *inputFrame, now time.Time) bool {
	if picture.time <= input.videoOutputTime || picture.isDamaged {
		return false
	}
	age := media.TicksToDuration(input.decodeTime - picture.time*ticksPerMillisecond)
	switch isSkipping := input.skipEndTime == openSkipEnd; {
	case isSkipping && (age > media.PartTarget || picture.sourceTime-input.skipStartTime < keyframeInterval*ticksPerMillisecond):
		return false
	case isSkipping:
		input.skipEndTime = picture.sourceTime
	case min(age, now.Sub(picture.arrivalTime)) > s.selectStaleAge():
		input.skipStartTime, input.skipEndTime = picture.sourceTime, openSkipEnd
		return false
	}
	s.pendingTimes = append(s.pendingTimes, picture.time)
	if duration := time.Duration(picture.time-s.periodPictureTime) * time.Millisecond; duration >= speedPeriod {
		if s.slowCount++; s.periodStart.IsZero() || now.Sub(s.periodStart) < duration*5/4 {
			s.slowCount = 0
		}
		s.periodStart, s.periodPictureTime = now, picture.time
	}
	return true
}

func (s *shedder) selectStaleAge() time.Duration {
	if s.slowCount >= minSlowCount {
		return slowStaleAge
	}
	return staleAge
}
