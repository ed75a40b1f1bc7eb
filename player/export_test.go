package player

import "time"

// ListCurrentCues returns Status.Cues with the expired revisions, which the port leaves to its caller to omit.
func (p *Player) ListCurrentCues(now time.Duration) []Cue {
	if p.current.playlist == nil || !p.current.isPlaylistCurrent(now) {
		return nil
	}
	return p.current.knownCues
}

// HasPendingCues reports whether a cue may have set the wake time.
func (p *Player) HasPendingCues() bool { return len(p.current.pendingCues) > 0 }
