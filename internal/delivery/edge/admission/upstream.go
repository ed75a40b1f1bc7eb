package admission

import "time"

const (
	// A connection may make the edge receive one rung, and upstreamGain times the duration of the media that is sent to
	// it. That covers a viewer who keeps swiping to channels that nobody else watches, and a cache of any size.
	upstreamGain = 12
	// maxUpstreamDebt lets a player that has just joined try three rungs at once.
	maxUpstreamDebt = 3 * playerTimeout
)

// ReserveUpstream reports whether the connection may make the edge receive a further duration of one rung.
func (v *Viewer) ReserveUpstream(duration, now time.Duration) bool {
	if v.upstreamDebtEnd-now > maxUpstreamDebt {
		return false
	}
	v.upstreamDebtEnd = max(v.upstreamDebtEnd, now) + duration
	return true
}
