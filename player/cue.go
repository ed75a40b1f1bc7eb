package player

import (
	"slices"
	"time"
)

// collectCues keeps the cues that playlist adds to the previous one. Playback can trail a playlist's window, so
// they are copied.
func (p *Player) collectCues(playlist *Playlist) {
	for _, cue := range playlist.Cues {
		hasSameID := func(known Cue) bool { return known.ID == cue.ID }
		if p.playlist == nil || !slices.ContainsFunc(p.playlist.Cues, hasSameID) {
			p.pendingCues = append(p.pendingCues, cue)
		}
	}
}

// reportCues reports the cues that playback has reached, and sets the timer for the next one.
func (p *Player) reportCues(now time.Duration) {
	if len(p.pendingCues) == 0 || p.playhead.rate == 0 {
		return
	}
	date := p.playhead.part.Date + p.playheadOffset(now)
	p.pendingCues = slices.DeleteFunc(p.pendingCues, func(cue Cue) bool {
		remaining := time.Duration(cue.StartDate.UnixNano()) - date
		if remaining <= 0 {
			p.driver.ReportCue(cue)
			return true
		}
		p.wakeAt(now + time.Duration(float64(remaining)/p.playhead.rate) + time.Microsecond)
		return false
	})
}
