package router

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// joinHorizon is how far ahead of the load reports a set is sized. Reports lag a flash crowd by about a second.
	joinHorizon = 2 * time.Second
	// joinRateTimeConstant is the decay time of the join rate estimate.
	joinRateTimeConstant = 500 * time.Millisecond
	// shrinkDelay is how long a set must be too large before it shrinks. Each regrowth makes an edge load a window.
	shrinkDelay = 30 * time.Second
	// headroomFactor is the set's capacity over its demand. At 1.5, two zones of three can carry the channel.
	headroomFactor = 1.5
	// minViewersPerEdge is the audience that justifies a subscription which capacity does not require. At 3 Mbit/s per
	// viewer, the subscription's 10.2 Mbit/s is under 2% of the egress. journal/routing.md compares other values.
	minViewersPerEdge = 250
	// balancingSetSize is the size that a set reaches with any spare capacity, if its audience justifies it. Such
	// channels even out the load of the small ones, and their backups already hold the window.
	balancingSetSize = 3
	// minReliefViewerCount is the least product of a channel's viewers and the difference in spare share for which
	// its set gains a less loaded edge. The largest channels therefore move first.
	minReliefViewerCount = 100
)

// edgeSet holds the edges to which one channel's viewers in one location are sent. It is a prefix of an order that
// all routers compute alike: the edges that subscribe to the channel, by descending viewer count, and then the
// channel's rendezvous order. A small channel is therefore pulled by one edge, and stays there when edges are added.
type edgeSet struct {
	channel, location string
	fleetVersion      int
	local, remote     []*edgeLoad

	// recentJoinCount decays with joinRateTimeConstant.
	recentJoinCount float64
	lastJoinAt      time.Time
	size            int
	// sizeNeededAt is the last time at which demand required the current size.
	sizeNeededAt time.Time

	// candidates is the start of the order, and members its prefix of length size and at most one relief edge.
	candidates, members []*edgeLoad
	// cumulativeWeights[i] is the sum of the weights of members[:i+1].
	cumulativeWeights []float64
	resizedAt         time.Time
}

func (s *edgeSet) recordJoin(now time.Time) {
	s.recentJoinCount = s.recentJoinCount*math.Exp(-now.Sub(s.lastJoinAt).Seconds()/joinRateTimeConstant.Seconds()) + 1
	s.lastJoinAt = now
}

// resize recomputes the members and their weights.
func (s *edgeSet) resize(now time.Time, edges *fleet) {
	if s.fleetVersion != edges.version {
		s.local, s.remote = edges.rankEdges(s.channel, s.location)
		s.fleetVersion = edges.version
	}
	viewerCount := s.selectCandidates(edges.subscribersByChannel[s.channel])
	if neededSize := s.countNeededEdges(viewerCount, edges.routerCount); neededSize >= s.size || now.Sub(s.sizeNeededAt) > shrinkDelay {
		s.size, s.sizeNeededAt = neededSize, now
	}
	s.members = slices.Clip(s.candidates[:min(s.size, len(s.candidates))])
	if relief := s.selectReliefEdge(viewerCount); relief != nil {
		s.members = append(s.members, relief)
	}
	s.cumulativeWeights = s.cumulativeWeights[:0]
	total := 0.0
	for _, edge := range s.members {
		// Spare capacity alone corrects too little of the imbalance that small channels cause.
		// The constant keeps the draw defined when every member is full. Such an edge refuses the viewer itself.
		total += float64(edge.spareCapacity())*edge.spareShare()*edge.spareShare() + 1e-3
		s.cumulativeWeights = append(s.cumulativeWeights, total)
	}
	s.resizedAt = now
}

// selectCandidates sets candidates, and returns their viewers of the channel. Other locations count only when this
// one has no spare capacity. Edges that cannot confirm the channel count when the fault is probably its writer's or no
// other is usable, and full edges that do not subscribe only when no edge has spare capacity.
func (s *edgeSet) selectCandidates(subscribers []subscriber) (viewerCount int) {
	isOverflowing := !slices.ContainsFunc(s.local, (*edgeLoad).hasSpareCapacity)
	slices.SortStableFunc(subscribers, func(a, b subscriber) int { return cmp.Compare(b.viewerCount, a.viewerCount) })
	// During a slow takeover no edge can confirm the channel, and another subscription would outlast it by minutes.
	isConfirmed := slices.ContainsFunc(subscribers, func(other subscriber) bool { return !other.isStale })
	var candidates []*edgeLoad
	for _, subscriber := range subscribers {
		isHealthy := !subscriber.isStale || !isConfirmed && subscriber.edge.hasCurrentChannel
		if isHealthy && (isOverflowing || subscriber.edge.isInLocation(s.location)) {
			candidates, viewerCount = append(candidates, subscriber.edge), viewerCount+subscriber.viewerCount
		}
	}
	order := s.local
	if isOverflowing {
		order = slices.Concat(s.local, s.remote)
	}
	// The limit lets a set double in each refreshInterval.
	limit := len(candidates) + 2*max(s.size, balancingSetSize)
	candidates = appendMatchingEdges(candidates, order, limit, func(edge *edgeLoad) bool {
		_, isSubscribed := edge.report.Channels[s.channel]
		return !isSubscribed && edge.hasSpareCapacity()
	})
	if len(candidates) == 0 {
		candidates = appendMatchingEdges(nil, order, limit, func(edge *edgeLoad) bool { return edge.isUsable() && !s.isStale(edge) })
	}
	if len(candidates) == 0 {
		candidates = appendMatchingEdges(nil, order, limit, (*edgeLoad).isUsable)
	}
	s.candidates = interleaveZones(candidates)
	return viewerCount
}

// appendMatchingEdges appends the edges of order that match, until the result has limit elements.
func appendMatchingEdges(result, order []*edgeLoad, limit int, isMatch func(*edgeLoad) bool) []*edgeLoad {
	for _, edge := range order {
		if len(result) == limit {
			break
		}
		if isMatch(edge) {
			result = append(result, edge)
		}
	}
	return result
}

func (s *edgeSet) isStale(edge *edgeLoad) bool { return edge.report.Channels[s.channel].IsStale }

// countNeededEdges returns the length of the shortest prefix of candidates that has spare capacity for the expected
// joins, and that has headroom and balancingSetSize edges as far as the audience justifies more subscriptions.
func (s *edgeSet) countNeededEdges(viewerCount, routerCount int) int {
	joinCount := s.recentJoinCount / joinRateTimeConstant.Seconds() * float64(routerCount) * joinHorizon.Seconds()
	demand := float64(viewerCount) + joinCount
	spareCapacity, memberViewerCount := 0, 0
	for index, edge := range s.candidates {
		size := index + 1
		spareCapacity += edge.spareCapacity()
		memberViewerCount += edge.report.Channels[s.channel].ViewerCount
		hasHeadroom := size >= balancingSetSize && float64(spareCapacity+memberViewerCount) >= headroomFactor*demand
		isGrowthJustified := demand >= float64((size+1)*minViewersPerEdge)
		if float64(spareCapacity) >= headroomFactor*joinCount && (hasHeadroom || !isGrowthJustified) {
			return size
		}
	}
	return len(s.candidates)
}

// selectReliefEdge returns a further member that is much less loaded than the others, or nil. Only large channels
// have one, so an empty edge takes load with few subscriptions.
func (s *edgeSet) selectReliefEdge(viewerCount int) *edgeLoad {
	others := s.candidates[len(s.members):]
	if len(others) == 0 || viewerCount < minViewersPerEdge {
		return nil
	}
	compareSpareShares := func(a, b *edgeLoad) int { return cmp.Compare(a.spareShare(), b.spareShare()) }
	relief := slices.MaxFunc(others[:min(len(others), balancingSetSize-1)], compareSpareShares)
	difference := relief.spareShare() - slices.MaxFunc(s.members, compareSpareShares).spareShare()
	if difference*float64(viewerCount) < minReliefViewerCount {
		return nil
	}
	return relief
}

// drawEdges returns a primary and, if another edge exists, a backup. Both are members, weighted by spare capacity. If
// no member suits as the backup, it is the edge that the set would gain next, so all viewers fail over to one edge.
func (s *edgeSet) drawEdges(random *rand.Rand) []*edgeLoad {
	if len(s.members) == 0 {
		return nil
	}
	primary := s.drawMember(random)
	isOther := func(edge *edgeLoad) bool { return edge.isUsable() && edge != primary }
	isCurrent := func(edge *edgeLoad) bool { return isOther(edge) && (!s.isStale(edge) || s.isStale(primary)) }
	isInOtherZone := func(edge *edgeLoad) bool { return isCurrent(edge) && edge.node.Zone != primary.node.Zone }
	const drawCount = 8
	for _, isAcceptable := range []func(*edgeLoad) bool{isInOtherZone, isCurrent, isOther} {
		for range drawCount {
			if backup := s.drawMember(random); isAcceptable(backup) {
				return []*edgeLoad{primary, backup}
			}
		}
		for _, order := range [][]*edgeLoad{s.candidates, s.local} {
			if index := slices.IndexFunc(order, isAcceptable); index >= 0 {
				return []*edgeLoad{primary, order[index]}
			}
		}
	}
	if index := slices.IndexFunc(s.remote, isOther); index >= 0 {
		return []*edgeLoad{primary, s.remote[index]}
	}
	// A player keeps its list, and an edge without a report may only be unknown to a router that has just started.
	for _, edge := range slices.Concat(s.local, s.remote) {
		if edge != primary && !edge.node.IsDraining {
			return []*edgeLoad{primary, edge}
		}
	}
	return []*edgeLoad{primary}
}

func (s *edgeSet) drawMember(random *rand.Rand) *edgeLoad {
	index, _ := slices.BinarySearch(s.cumulativeWeights, random.Float64()*s.cumulativeWeights[len(s.members)-1])
	return s.members[index]
}
