package admission

import "time"

const (
	// A connection may make the edge receive upstreamGain times the media that one viewer plays, and as many times the
	// media that is sent to it. A player needs two rungs around a switch, and a cache any number.
	upstreamGain = 2
	// maxUpstreamDebt lets a player that has just joined step through every rung.
	maxUpstreamDebt = 3 * playerTimeout
)

// ReserveUpstream reports whether the connection may make the edge receive a further duration of one rung.
func (v *Viewer) ReserveUpstream(duration, now time.Duration) bool {
	if v.upstreamDebtEnd-now > maxUpstreamDebt {
		return false
	}
	v.upstreamDebtEnd = max(v.upstreamDebtEnd, now) + duration/upstreamGain
	return true
}
