package router

// An edge that does not carry a channel never reports it as stale. If that counted in its favor without a limit, the retries
// of a channel that no edge can serve would spread it over all edges. See journal/overload-order.md.

// maxStaleEdgeCount is the number of stale subscribers from which the fault may be the channel's. It is one for each of three zones.
const maxStaleEdgeCount = 3

// admission names the edges that may do better than a channel's stale subscribers, among those that do not carry it.
type admission uint8

const (
	admitAll admission = iota
	// admitConnected admits the edges that reach a writer. The stale subscribers reach none, so they may all be cut off. An admitted
	// edge either confirms the channel, or shows that the fault is the channel's.
	admitConnected
	admitNone
)

func (a admission) includes(edge *edgeLoad) bool {
	return a == admitAll || a == admitConnected && edge.reachesWriter
}

func (s *edgeSet) selectAdmission() admission {
	staleCount, spareCapacity, isChannelAtFault := 0, 0, s.fleet.isOutageWidespread
	for _, subscriber := range s.subscribers {
		if subscriber.IsStale {
			staleCount, isChannelAtFault = staleCount+1, isChannelAtFault || subscriber.edge.reachesWriter
		} else {
			spareCapacity += subscriber.edge.spareCapacity()
		}
	}
	switch {
	case staleCount < maxStaleEdgeCount || 2*staleCount <= len(s.subscribers) || s.isConfirmed && spareCapacity == 0:
		return admitAll
	case isChannelAtFault:
		return admitNone
	}
	return admitConnected
}

// isOutageWidespread reports that over three quarters of the edges that carry a channel reach no writer. The other edges must not
// inherit all of their channels.
func isOutageWidespread(edges []edgeLoad) bool {
	activeCount, connectedCount := 0, 0
	for _, edge := range edges {
		if len(edge.load.Channels) > 0 {
			activeCount++
		}
		if edge.reachesWriter {
			connectedCount++
		}
	}
	return 4*connectedCount < activeCount
}
