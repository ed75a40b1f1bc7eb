package router

import "slices"

// An edge that does not carry a channel never reports it as stale. If that counted in its favor without a limit, the retries
// of a channel that no edge can serve would spread it over all edges. See journal/overload-order.md.

const (
	// maxStaleEdgeCount is the number of stale subscribers from which the fault may be the channel's. It is one for each of three zones.
	maxStaleEdgeCount = 3
	// minTrialRank is the least length of the prefix of a channel's order in which edges without any channel are tried.
	minTrialRank = 2 * maxStaleEdgeCount
)

// admission names the edges that may do better than a channel's stale subscribers, among those that do not carry it.
type admission struct {
	// isLimited is false if every edge may.
	isLimited bool
	// includesConnected admits the edges that reach a writer. Such an edge either confirms the channel, or shows that the fault is the channel's.
	includesConnected bool
	// idleEdges have no channel, and so cannot show whether they reach a writer.
	idleEdges []*edgeLoad
}

func (a *admission) includes(edge *edgeLoad) bool {
	return !a.isLimited || a.includesConnected && edge.reachesWriter || slices.Contains(a.idleEdges, edge)
}

func (a *admission) isEmpty() bool {
	return a.isLimited && !a.includesConnected && len(a.idleEdges) == 0
}

func (s *edgeSet) selectAdmission() admission {
	staleCount, viewerCount, spareCapacity, isChannelAtFault := 0, 0, 0, false
	for _, subscriber := range s.subscribers {
		if viewerCount += subscriber.ViewerCount; subscriber.IsStale {
			staleCount, isChannelAtFault = staleCount+1, isChannelAtFault || subscriber.edge.reachesWriter
		} else {
			spareCapacity += subscriber.edge.spareCapacity()
		}
	}
	switch {
	case staleCount < maxStaleEdgeCount || 2*staleCount <= len(s.subscribers) || s.isConfirmed && spareCapacity == 0 || s.fleet.isCutOff:
		return admission{}
	case isChannelAtFault:
		return admission{isLimited: true}
	}
	// The stale subscribers reach no writer, so they may all be cut off.
	return admission{isLimited: true, includesConnected: !s.fleet.isOutageWidespread, idleEdges: s.listIdleEdges(minTrialRank + viewerCount/minViewersPerEdge)}
}

// listIdleEdges returns the edges without a channel among the first count of the viewer's location, of its region, and of the other regions.
// All routers thus try the same few.
func (s *edgeSet) listIdleEdges(count int) (idle []*edgeLoad) {
	for _, ranking := range s.fleet.rankingsByLocation[s.location]() {
		remainingCount := count
		for index := range ranking.IterateInterleaved(s.channel) {
			edge := &s.fleet.edges[index]
			if !edge.isUsable() {
				continue
			}
			if len(edge.load.Channels) == 0 {
				idle = append(idle, edge)
			}
			if remainingCount--; remainingCount == 0 {
				break
			}
		}
	}
	return idle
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
