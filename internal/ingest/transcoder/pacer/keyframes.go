package pacer

import "vaselka/internal/media"

// KeyframeSchedule selects the keyframes among the frames that are encoded: one each second, and the first after a loss, which
// starts a new second. Its fields are exported because it moves between nodes with the encoder.
type KeyframeSchedule struct {
	// SecondStartTime is the time of the newest keyframe that started a second, and EndTime the end of the newest frame.
	SecondStartTime, EndTime int64
	HasStarted               bool
}

// AddFrame reports whether a frame is a keyframe. isForced asks for one, as for the first frame of an encoder. The packager
// starts a segment at such a keyframe only in the second half of a second, so only then does it start a new second.
func (s *KeyframeSchedule) AddFrame(startTime, duration int64, followsLoss, isForced bool) (isKeyframe bool) {
	elapsed := startTime - s.SecondStartTime
	startsSecond := !s.HasStarted || followsLoss || startTime != s.EndTime || elapsed >= media.Timescale-duration/2 ||
		isForced && elapsed > media.Timescale/2
	if startsSecond {
		s.SecondStartTime = startTime
	}
	s.EndTime, s.HasStarted = startTime+duration, true
	return startsSecond || isForced
}
