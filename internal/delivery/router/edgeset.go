package router

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"vaselka/internal/cluster/status"
)

const (
	// joinHorizon is how far ahead of the load reports a set is sized. Reports lag a flash crowd by about a second.
	joinHorizon = 2 * time.Second
	// shrinkDelay is how long a set must be too large before it shrinks. Each regrowth makes an edge load a window.
	shrinkDelay = 30 * time.Second
	// headroomFactor is the set's capacity over its demand. At 1.5, two zones of three can carry the channel.
	headroomFactor = 1.5
	// minViewersPerEdge is the audience that justifies a subscription which capacity does not require. At 3 Mbit/s per
	// viewer, at most 10.2 Mbit/s for the subscription is under 2% of the egress. journal/routing.md compares other values.
	minViewersPerEdge = 250
	// balancingSetSize is the size that a set reaches with any spare capacity, if its audience justifies it. Such
	// channels even out the load of the small ones, and their backups already hold the window.
	balancingSetSize = 3
	// minRebalancingGain is the least product of a channel's viewers and the difference in spare share for which
	// its set gains a less loaded edge. The largest channels therefore move first.
	minRebalancingGain = 100
)

// edgeSet holds the edges to which one channel's viewers in one location are sent. It is a prefix of an order that
// all routers compute alike: the edges that subscribe to the channel, by descending viewer count, and then the
// channel's rendezvous order. A small channel is therefore pulled by one edge, and stays there when edges are added.
type edgeSet struct {
	channel, location string
	selection

	// recentJoinCount estimates the joins since the last load report. It decays with status.ReportInterval.
	recentJoinCount float64
	lastJoinAt      time.Time
	size            int
	// sizeNeededAt is the last time at which demand required the current size.
	sizeNeededAt time.Time
	// firstEdgeName is the edge on which a viewer has stayed while the channel had no subscriber.
	firstEdgeName string
}

// selection is the part of an edgeSet that is computed again from each fleet.
type selection struct {
	fleet *fleet
	// isOverflowing reports that the location has no spare capacity, and isConfirmed that some edge confirms the channel.
	isOverflowing, isConfirmed bool
	// subscribers caches fleet.listSubscribers, and admission is the result of selectAdmission.
	subscribers []subscriber
	admission   admission
	// candidates is the start of the order, and members its prefix of length size and at most one underloaded edge.
	candidates, members []*edgeLoad
	// cumulativeWeights[i] is the sum of the weights of members[:i+1].
	cumulativeWeights []float64
	// remoteEdgesByRegion caches listRemoteEdges.
	remoteEdgesByRegion map[string][]*edgeLoad
}

func (s *edgeSet) recordJoin(now time.Time) {
	s.recentJoinCount = s.recentJoinCount*math.Exp(-now.Sub(s.lastJoinAt).Seconds()/status.ReportInterval.Seconds()) + 1
	s.lastJoinAt = now
}

// resize recomputes the members and their weights.
func (s *edgeSet) resize(now time.Time, edges *fleet) {
	s.fleet, s.subscribers, s.remoteEdgesByRegion = edges, edges.listSubscribers(s.channel), nil
	viewerCount := s.selectCandidates()
	if neededSize := s.countNeededEdges(viewerCount, edges.routerCount); neededSize >= s.size || now.Sub(s.sizeNeededAt) > shrinkDelay {
		s.size, s.sizeNeededAt = neededSize, now
	}
	s.members = slices.Clip(s.candidates[:min(s.size, len(s.candidates))])
	if underloaded := s.selectUnderloadedEdge(viewerCount); underloaded != nil {
		s.members = append(s.members, underloaded)
	}
	s.cumulativeWeights = s.cumulativeWeights[:0]
	total := 0.0
	for _, edge := range s.members {
		// Spare capacity alone corrects too little of the imbalance that small channels cause.
		// The constant keeps the draw defined when every member is full. Such an edge refuses the viewer itself.
		total += float64(edge.spareCapacity())*edge.spareShare()*edge.spareShare() + 1e-3
		s.cumulativeWeights = append(s.cumulativeWeights, total)
	}
}

// countNeededEdges returns the length of the shortest prefix of candidates that has spare capacity for the expected
// joins, and that has headroom and balancingSetSize edges as far as the audience justifies more subscriptions.
func (s *edgeSet) countNeededEdges(viewerCount, routerCount int) int {
	joinCount := s.recentJoinCount / status.ReportInterval.Seconds() * float64(routerCount) * joinHorizon.Seconds()
	demand := float64(viewerCount) + joinCount
	spareCapacity, memberViewerCount := 0, 0
	for index, edge := range s.candidates {
		size := index + 1
		spareCapacity += edge.findSpareCapacityFor(s.channel)
		memberViewerCount += edge.countViewers(s.channel)
		hasHeadroom := size >= balancingSetSize && float64(spareCapacity+memberViewerCount) >= headroomFactor*demand
		isGrowthJustified := demand >= float64((size+1)*minViewersPerEdge)
		if float64(spareCapacity) >= headroomFactor*joinCount && (hasHeadroom || !isGrowthJustified) {
			return size
		}
	}
	return len(s.candidates)
}

// selectUnderloadedEdge returns a further member that is much less loaded than the others, or nil. A channel has one
// only if the larger channels of its edge cannot even out the load, so an empty edge fills with few subscriptions.
func (s *edgeSet) selectUnderloadedEdge(viewerCount int) *edgeLoad {
	others := s.candidates[len(s.members):]
	if len(others) == 0 || viewerCount < minViewersPerEdge {
		return nil
	}
	compareSpareShares := func(a, b *edgeLoad) int { return cmp.Compare(a.spareShare(), b.spareShare()) }
	underloaded := slices.MaxFunc(others[:min(len(others), balancingSetSize-1)], compareSpareShares)
	member := slices.MaxFunc(s.members, compareSpareShares)
	difference := underloaded.spareShare() - member.spareShare()
	excessViewerCount := difference * float64(member.viewerCapacity) / balancingSetSize
	if difference*float64(viewerCount) < minRebalancingGain || float64(member.countViewersOfLargerChannels(s.channel)) >= excessViewerCount {
		return nil
	}
	return underloaded
}

// drawEdges returns a primary and, if another edge exists, a backup.
func (s *edgeSet) drawEdges(random *rand.Rand) []*edgeLoad {
	if len(s.members) == 0 {
		return nil
	}
	return s.addBackup(s.drawMember(random), random)
}

func (s *edgeSet) addBackup(primary *edgeLoad, random *rand.Rand) []*edgeLoad {
	if backup := s.selectBackup(primary, random); backup != nil {
		return []*edgeLoad{primary, backup}
	}
	return []*edgeLoad{primary}
}

func (s *edgeSet) drawMember(random *rand.Rand) *edgeLoad {
	index, _ := slices.BinarySearch(s.cumulativeWeights, random.Float64()*s.cumulativeWeights[len(s.members)-1])
	return s.members[index]
}
