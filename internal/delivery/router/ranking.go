package router

import (
	"iter"
	"math/rand/v2"
	"slices"
)

// penalty is a set of reasons not to send a viewer to an edge. Each outweighs all that precede it, and among edges
// with equal penalties the set's order decides.
type penalty uint8

const (
	// penaltyNoRoom is for an edge that does not carry the channel, and lacks the capacity or the memory to add it.
	penaltyNoRoom penalty = 1 << iota
	// penaltySameZone is for a backup in its primary's zone.
	penaltySameZone
	// penaltyRemote is for another location, while the viewer's own has spare capacity.
	penaltyRemote
	// penaltyFarRegion is for a region that is neither the router's nor the nearest other one with spare capacity.
	penaltyFarRegion
	// penaltyOtherRegion is for another region, while the router's own has spare capacity.
	penaltyOtherRegion
	// penaltyStale is for an edge that cannot confirm the channel, through a fault of its own, and for one that the set does not admit.
	penaltyStale
	// penaltySilent is for an edge without a report. It can still be a backup, because a player keeps its list, and
	// the edge may only be unknown to a router that has just started.
	penaltySilent
	// penaltyDraining excludes an edge.
	penaltyDraining
)

// backupDrawCount finds a member in another zone, if a third of the weight is there, with a probability of 96%.
const backupDrawCount = 8

func (s *edgeSet) computePenalty(edge *edgeLoad) (sum penalty) {
	add := func(reason penalty, applies bool) {
		if applies {
			sum |= reason
		}
	}
	entry, isSubscribed := edge.load.FindChannel(s.channel)
	add(penaltyNoRoom, !isSubscribed && (edge.spareCapacity() == 0 || edge.load.IsMemoryFull))
	add(penaltyRemote, !s.isOverflowing && !isInLocation(edge.node, s.location))
	add(penaltyOtherRegion, s.fleet.hasSpareCapacityInRegion && !s.fleet.isNear(edge.node, s.location))
	add(penaltyFarRegion, s.fleet.nearestOtherRegion != "" && edge.node.Region != s.fleet.nearestOtherRegion && !s.fleet.isNear(edge.node, s.location))
	add(penaltyStale, s.fleet.isUnreachableFromWriter(edge, s.channel))
	// During a slow takeover no edge can confirm the channel, and another subscription would outlast it by minutes.
	add(penaltyStale, entry.IsStale && (s.isConfirmed || !edge.reachesWriter))
	add(penaltyStale, !isSubscribed && !s.admission.includes(edge))
	add(penaltySilent, !edge.isReporting)
	add(penaltyDraining, edge.node.IsDraining)
	return sum
}

// selectCandidates sets candidates to the first edges that have the lowest penalty, and returns their viewers of the
// channel.
func (s *edgeSet) selectCandidates() (viewerCount int) {
	s.isOverflowing = !s.fleet.hasSpareCapacity[s.location]
	s.isConfirmed = slices.ContainsFunc(s.subscribers, func(other subscriber) bool { return !other.IsStale })
	s.admission = s.selectAdmission()

	var candidates []*edgeLoad
	lowest := penaltySilent - 1
	consider := func(edge *edgeLoad, edgeViewerCount int) {
		edgePenalty := s.computePenalty(edge)
		if edgePenalty < lowest {
			lowest, candidates, viewerCount = edgePenalty, nil, 0
		}
		if edgePenalty == lowest {
			candidates, viewerCount = append(candidates, edge), viewerCount+edgeViewerCount
		}
	}
	for _, subscriber := range s.subscribers {
		consider(subscriber.edge, subscriber.ViewerCount)
	}
	// The limit lets a set double in each refreshInterval.
	limit := len(candidates) + 2*max(s.size, balancingSetSize)
	for edge := range s.fleet.iterateEdges(s.channel, s.location) {
		if _, isSubscribed := edge.load.FindChannel(s.channel); !isSubscribed {
			consider(edge, 0)
		}
		if s.isUnbeatable(lowest) && len(candidates) >= limit || s.admission.isEmpty() && lowest < penaltyStale {
			break
		}
	}
	s.candidates = interleaveZones(candidates[:min(len(candidates), limit)])
	return viewerCount
}

// isUnbeatable reports that no edge which does not carry the channel can have a lower penalty.
func (s *edgeSet) isUnbeatable(lowest penalty) bool {
	return lowest == 0 || s.admission.isEmpty() && lowest <= penaltyStale
}

func (s *edgeSet) iterateSubscribers(yield func(*edgeLoad) bool) {
	for _, subscriber := range s.subscribers {
		if !yield(subscriber.edge) {
			return
		}
	}
}

// selectBackup returns the other edge with the lowest penalty, or nil. Among equals it prefers a member, drawn by
// weight, and then the edge that the set would gain next, so that all viewers fail over to the same one.
func (s *edgeSet) selectBackup(primary *edgeLoad, random *rand.Rand) (backup *edgeLoad) {
	var drawn [backupDrawCount]*edgeLoad
	for index := range drawn {
		drawn[index] = s.drawMember(random)
	}
	lowest := penaltyDraining
	consider := func(edges iter.Seq[*edgeLoad]) {
		for edge := range edges {
			edgePenalty := s.computePenalty(edge)
			if edge.node.Zone == primary.node.Zone && edge.node.Region == primary.node.Region && s.fleet.zoneCount > 1 {
				edgePenalty |= penaltySameZone
			}
			if edge != primary && edgePenalty < lowest {
				lowest, backup = edgePenalty, edge
			}
			if lowest == 0 {
				return
			}
		}
	}
	for _, edges := range []iter.Seq[*edgeLoad]{slices.Values(drawn[:]), slices.Values(s.candidates), s.iterateSubscribers} {
		if lowest != 0 {
			consider(edges)
		}
	}
	if !s.isUnbeatable(lowest) {
		consider(s.fleet.iterateEdges(s.channel, s.location))
	}
	return backup
}
