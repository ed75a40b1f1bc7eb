package router

import (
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
	// minSetSize gives every channel a primary and a backup that already carry it.
	minSetSize = 2
)

// edgeSet holds the edges to which one channel's viewers in one location are sent. It is a prefix of the channel's
// order of edges, so that a small channel is pulled by few edges, and all routers agree on which.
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

	members []*edgeLoad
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
	candidates := s.listCandidates()
	if neededSize := s.countNeededEdges(candidates, edges.routerCount); neededSize >= s.size || now.Sub(s.sizeNeededAt) > shrinkDelay {
		s.size, s.sizeNeededAt = neededSize, now
	}
	s.members = candidates[:min(s.size, len(candidates))]
	s.cumulativeWeights = s.cumulativeWeights[:0]
	total := 0.0
	for _, edge := range s.members {
		// The constant keeps the draw defined when every member is full. Such an edge refuses the viewer itself.
		total += float64(edge.getSpareCapacity()) + 1e-3
		s.cumulativeWeights = append(s.cumulativeWeights, total)
	}
	s.resizedAt = now
}

// listCandidates returns the usable edges in order. Other locations count only when this one has no spare capacity,
// and edges that cannot confirm the channel only when none can.
func (s *edgeSet) listCandidates() []*edgeLoad {
	candidates := slices.DeleteFunc(slices.Clone(s.local), func(edge *edgeLoad) bool { return !edge.isUsable() })
	if !slices.ContainsFunc(candidates, func(edge *edgeLoad) bool { return edge.getSpareCapacity() > 0 }) {
		candidates = slices.DeleteFunc(append(candidates, s.remote...), func(edge *edgeLoad) bool { return !edge.isUsable() })
	}
	if slices.ContainsFunc(candidates, func(edge *edgeLoad) bool { return !s.isStale(edge) }) {
		return slices.DeleteFunc(candidates, s.isStale)
	}
	return candidates
}

func (s *edgeSet) isStale(edge *edgeLoad) bool { return edge.report.Channels[s.channel].IsStale }

// countNeededEdges returns the length of the shortest prefix of candidates that can carry the expected viewers.
func (s *edgeSet) countNeededEdges(candidates []*edgeLoad, routerCount int) int {
	demand := s.recentJoinCount / joinRateTimeConstant.Seconds() * float64(routerCount) * joinHorizon.Seconds()
	for _, edge := range candidates {
		demand += float64(edge.report.Channels[s.channel].ViewerCount)
	}
	capacity := 0
	for index, edge := range candidates {
		capacity += edge.getSpareCapacity() + edge.report.Channels[s.channel].ViewerCount
		if index+1 >= minSetSize && float64(capacity) >= headroomFactor*demand {
			return index + 1
		}
	}
	return len(candidates)
}

// drawEdges returns a primary and, if another edge exists, a backup, both weighted by spare capacity.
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
		if index := slices.IndexFunc(s.local, isAcceptable); index >= 0 {
			return []*edgeLoad{primary, s.local[index]}
		}
	}
	if index := slices.IndexFunc(s.remote, isOther); index >= 0 {
		return []*edgeLoad{primary, s.remote[index]}
	}
	return []*edgeLoad{primary}
}

func (s *edgeSet) drawMember(random *rand.Rand) *edgeLoad {
	index, _ := slices.BinarySearch(s.cumulativeWeights, random.Float64()*s.cumulativeWeights[len(s.members)-1])
	return s.members[index]
}
