package transcoder

import (
	"time"

	"vaselka/internal/media"
)

const (
	// A backlog that lasts staleAge, and has waited as long, is skipped up to one part before its end. slowStaleAge applies to
	// one that cannot drain, because encoding has been slower than real time in minSlowCount consecutive periods of the video.
	staleAge     = 1400 * time.Millisecond
	slowStaleAge = 1100 * time.Millisecond
	speedPeriod  = 250 * time.Millisecond
	minSlowCount = 3
)

// shedder chooses the frames that a pipeline encodes. The others are only decoded, which costs about a fifth. A pipeline
// that lacks CPU thus stays live, and each of its skips is a marked loss. It has no I/O and no clock.
type shedder struct {
	isSkipping bool
	// The current period started at periodStart, with the frame of periodFrameTime.
	periodStart     time.Time
	periodFrameTime int64
	slowCount       int
}

// shouldEncode takes each frame when the encoder could take it, with the start time of the newest frame that waits.
func (s *shedder) shouldEncode(frame *frameCommand, newestTime int64, now time.Time) bool {
	maxAge, backlog := staleAge, media.TicksToDuration(newestTime-frame.StartTime)
	if s.slowCount >= minSlowCount {
		maxAge = slowStaleAge
	}
	if s.isSkipping = s.isSkipping && backlog > media.PartTarget || min(backlog, now.Sub(frame.planTime)) > maxAge; s.isSkipping {
		return false
	}
	if duration := media.TicksToDuration(frame.StartTime - s.periodFrameTime); duration >= speedPeriod || s.periodStart.IsZero() {
		if s.slowCount++; s.periodStart.IsZero() || now.Sub(s.periodStart) < duration*5/4 {
			s.slowCount = 0
		}
		s.periodStart, s.periodFrameTime = now, frame.StartTime
	}
	return true
}
