package admission

import "time"

const (
	// A connection may make the edge receive one rung, and upstreamGain times the duration of the media that is sent to
	// it. That covers a viewer who keeps swiping to channels that nobody else watches, and a cache of any size.
	upstreamGain = 12
	// maxUpstreamDebt lets a player that has just joined try three rungs at once.
	maxUpstreamDebt = 3 * PlayerTimeout
)

// ReserveUpstream reports whether the connection may make the edge receive a further duration of one rung. While closed
// connections have left much debt, it gets only half of maxUpstreamDebt, which pays for one new rung.
func (v *Viewer) ReserveUpstream(duration, now time.Duration) bool {
	if v.isCache {
		return true
	}
	debt := max(v.upstreamDebtEnd-now, 0)
	if debt > maxUpstreamDebt || v.worker.unpaidDebtEnd-now > maxUpstreamDebt && debt+duration > maxUpstreamDebt/2 {
		return false
	}
	v.upstreamDebtEnd = now + debt + duration
	return true
}

// transferUpstreamDebt leaves the debt of a closed connection to its worker, which pays it as time passes.
func (v *Viewer) transferUpstreamDebt() {
	if now := v.worker.updatedAt; v.upstreamDebtEnd > now {
		v.worker.unpaidDebtEnd = min(max(v.worker.unpaidDebtEnd, now)+v.upstreamDebtEnd-now, now+2*maxUpstreamDebt)
	}
}
