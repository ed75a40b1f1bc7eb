package player

import (
	"slices"
	"time"
)

// collectCues keeps the starts and early ends that playlist adds to the previous one. Playback can trail a playlist's
// window, so they are copied.
func (s *session) collectCues(playlist *Playlist) {
	var known []Cue
	if s.playlist != nil {
		known = s.playlist.Cues
	}
	for _, cue := range playlist.Cues {
		if slices.ContainsFunc(known, cue.HasSameState) {
			continue
		}
		started := cue.WithoutEnd()
		if !slices.ContainsFunc(known, started.HasSameState) {
			s.pendingCues = append(s.pendingCues, started)
		}
		if cue.EndReason != "" {
			s.pendingCues = append(s.pendingCues, cue)
		}
	}
}

// reportCues reports the starts and early ends that playback has reached, and sets the timer for the next one. It
// omits the start of a revision that is over by then.
func (s *session) reportCues(now time.Duration) {
	if len(s.pendingCues) == 0 || s.playhead.rate == 0 {
		return
	}
	date := time.Unix(0, int64(s.playhead.part.Date+s.playheadOffset(now)))
	remaining := s.pendingCues[:0]
	for index, cue := range s.pendingCues {
		isEnd := cue.EndReason != ""
		delay := cue.StartDate.Sub(date)
		if isEnd {
			delay = cue.EndDate.Sub(date)
		}
		isReachedEnd := func(later Cue) bool { return cue.HasSameState(later.WithoutEnd()) && !later.IsActiveAt(date) }
		switch {
		case delay > 0:
			s.wakeAt(now + time.Duration(float64(delay)/s.playhead.rate) + time.Microsecond)
			remaining = append(remaining, cue)
		case isEnd, cue.IsActiveAt(date) && !slices.ContainsFunc(s.pendingCues[index+1:], isReachedEnd):
			s.driver.ReportCue(cue)
		}
	}
	s.pendingCues = remaining
}
