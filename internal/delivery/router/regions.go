package router

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

// roundTripResolution keeps the order of equally distant regions the same at all routers.
const roundTripResolution = 10 * time.Millisecond

// regionLoad sums the monitored edges of one region.
type regionLoad struct {
	name string
	// roundTrip is that to the nearest edge, or the maximum if none reports.
	roundTrip                  time.Duration
	viewerCount, spareCapacity int
}

// sumRegions returns the regions of edges, the nearest first. It returns none for a router without a region.
func sumRegions(ownRegion string, edges []edgeLoad) (regions []regionLoad) {
	if ownRegion == "" {
		return nil
	}
	for _, edge := range edges {
		index := slices.IndexFunc(regions, func(region regionLoad) bool { return region.name == edge.node.Region })
		if index < 0 {
			index, regions = len(regions), append(regions, regionLoad{name: edge.node.Region, roundTrip: math.MaxInt64})
		}
		if region := &regions[index]; edge.isUsable() {
			region.roundTrip = min(region.roundTrip, edge.load.RoundTrip.Round(roundTripResolution))
			region.viewerCount, region.spareCapacity = region.viewerCount+edge.load.ViewerCount, region.spareCapacity+edge.spareCapacity()
		}
	}
	slices.SortFunc(regions, func(a, b regionLoad) int {
		return cmp.Or(cmp.Compare(a.roundTrip, b.roundTrip), cmp.Compare(a.name, b.name))
	})
	return regions
}

// isRegionCutOff reports that at least two other regions have edges, and that none of those reports. One silent region may have failed itself.
func isRegionCutOff(ownRegion string, edges []edgeLoad) bool {
	var firstName string
	hasSecondRegion := false
	for _, edge := range edges {
		switch name := edge.node.Region; {
		case ownRegion == "" || name == ownRegion || name == "":
		case edge.isReporting:
			return false
		default:
			firstName = cmp.Or(firstName, name)
			hasSecondRegion = hasSecondRegion || name != firstName
		}
	}
	return hasSecondRegion
}

// drawFailoverRegion returns the region that takes a viewer if lostRegion fails. The nearest one takes all
// viewers for which it has the capacity, and the next ones the rest.
func (f *fleet) drawFailoverRegion(lostRegion string, random *rand.Rand) (name string) {
	isFound := false
	viewerCount, spareCapacity := 0, 0
	for _, region := range f.regions {
		if region.name == lostRegion {
			viewerCount = region.viewerCount
		} else if spareCapacity += region.spareCapacity; !isFound {
			name, isFound = region.name, true
		}
	}
	rank := int(random.Float64() * float64(min(viewerCount, spareCapacity)))
	for _, region := range f.regions {
		if region.name != lostRegion {
			if rank -= region.spareCapacity; rank < 0 {
				return region.name
			}
		}
	}
	return name
}

// selectRemoteEdge returns an edge outside a region for one viewer, or nil. It gets no request until that region fails.
func (s *edgeSet) selectRemoteEdge(lostRegion string, random *rand.Rand) *edgeLoad {
	if len(s.fleet.regions) < 2 {
		return nil
	}
	region := s.fleet.drawFailoverRegion(lostRegion, random)
	edges, isListed := s.remoteEdgesByRegion[region]
	if !isListed {
		if edges = s.listRemoteEdges(region); s.remoteEdgesByRegion == nil {
			s.remoteEdgesByRegion = map[string][]*edgeLoad{}
		}
		s.remoteEdgesByRegion[region] = edges
	}
	if len(edges) == 0 {
		return nil
	}
	first, second := edges[random.IntN(len(edges))], edges[random.IntN(len(edges))]
	if second.spareShare() > first.spareShare() {
		return second
	}
	return first
}

// listRemoteEdges returns the start of the order that the region's own routers use, with the capacity for the channel's audience here.
func (s *edgeSet) listRemoteEdges(region string) (edges []*edgeLoad) {
	var order, silent []*edgeLoad
	for _, subscriber := range s.subscribers {
		if subscriber.edge.node.Region == region && !subscriber.IsStale {
			order = append(order, subscriber.edge)
		}
	}
	neededCapacity := 0
	for _, member := range s.members {
		neededCapacity += member.countViewers(s.channel)
	}
	isEnough := func(edge *edgeLoad) bool {
		edges, neededCapacity = append(edges, edge), neededCapacity-edge.spareCapacity()
		return len(edges) >= s.size && neededCapacity <= 0
	}
	if slices.ContainsFunc(order, isEnough) {
		return edges
	}
	for index := range s.fleet.rankingsByRegion[region]().IterateInterleaved(s.channel) {
		switch edge := &s.fleet.edges[index]; {
		case edge.node.IsDraining || slices.Contains(order, edge):
		case !edge.isReporting:
			silent = append(silent, edge)
		case isEnough(edge):
			return edges
		}
	}
	if len(edges) == 0 {
		return silent[:min(len(silent), 1)]
	}
	return edges
}

// addRemoteEdge appends an edge of another region if the viewer's primary and backup share theirs.
func (s *edgeSet) addRemoteEdge(edges []*edgeLoad, random *rand.Rand) []*edgeLoad {
	if len(edges) == pathwayCount && edges[0].node.Region == edges[1].node.Region {
		if remote := s.selectRemoteEdge(edges[0].node.Region, random); remote != nil {
			return append(edges, remote)
		}
	}
	return edges
}

// selectFailoverEdges returns up to count of the edges of each region but ownRegion, in the order of ranked.
func selectFailoverEdges(ownRegion string, ranked []topology.Node, count int) (selected []topology.Node) {
	countByRegion := map[string]int{}
	for _, edge := range ranked {
		if countByRegion[edge.Region]++; ownRegion != "" && edge.Region != ownRegion && countByRegion[edge.Region] <= count {
			selected = append(selected, edge)
		}
	}
	return selected
}

// isUnreachableFromWriter reports that an edge is in a region that is cut off, and has not shown that it can confirm the channel there.
func (f *fleet) isUnreachableFromWriter(edge *edgeLoad, channel string) bool {
	if !f.isCutOff || edge.node.Region != f.region {
		return false
	}
	entry, isSubscribed := edge.load.FindChannel(channel)
	return !isSubscribed || entry.IsStale
}

// findNearestOtherRegion returns "" if no other region has spare capacity.
func (f *fleet) findNearestOtherRegion() string {
	for _, region := range f.regions {
		if region.name != f.region && region.spareCapacity > 0 {
			return region.name
		}
	}
	return ""
}
