package player

import (
	"slices"
	"time"
)

// collectCues keeps the starts and early ends that playlist adds to the previous one. Playback can trail a playlist's
// window, so they are copied.
func (p *Player) collectCues(playlist *Playlist) {
	var known []Cue
	if p.playlist != nil {
		known = p.playlist.Cues
	}
	for _, cue := range playlist.Cues {
		if slices.ContainsFunc(known, cue.HasSameState) {
			continue
		}
		started := cue.WithoutEnd()
		if !slices.ContainsFunc(known, started.HasSameState) {
			p.pendingCues = append(p.pendingCues, started)
		}
		if cue.EndReason != "" {
			p.pendingCues = append(p.pendingCues, cue)
		}
	}
}

// reportCues reports the starts and early ends that playback has reached, and sets the timer for the next one. It
// omits the start of a revision that is over by then.
func (p *Player) reportCues(now time.Duration) {
	if len(p.pendingCues) == 0 || p.playhead.rate == 0 {
		return
	}
	date := time.Unix(0, int64(p.playhead.part.Date+p.playheadOffset(now)))
	remaining := p.pendingCues[:0]
	for index, cue := range p.pendingCues {
		isEnd := cue.EndReason != ""
		delay := cue.StartDate.Sub(date)
		if isEnd {
			delay = cue.EndDate.Sub(date)
		}
		isReachedEnd := func(later Cue) bool { return cue.HasSameState(later.WithoutEnd()) && !later.IsActiveAt(date) }
		switch {
		case delay > 0:
			p.wakeAt(now + time.Duration(float64(delay)/p.playhead.rate) + time.Microsecond)
			remaining = append(remaining, cue)
		case isEnd, cue.IsActiveAt(date) && !slices.ContainsFunc(p.pendingCues[index+1:], isReachedEnd):
			p.driver.ReportCue(cue)
		}
	}
	p.pendingCues = remaining
}
