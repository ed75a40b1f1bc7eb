package player

// HasPendingCues reports whether a cue may have set the wake time.
func (p *Player) HasPendingCues() bool { return len(p.current.pendingCues) > 0 }
