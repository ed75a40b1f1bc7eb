package archiver

import (
	"slices"
	"strconv"

	"vaselka/internal/cluster/topology"
)

// assignment is a node's part in the recording of a channel.
type assignment uint8

const (
	unassigned assignment = iota
	primary
	standby
)

// maxCachedAssignmentCount is several times the channels that broadcast at once.
const maxCachedAssignmentCount = 1 << 17

type assignmentKey struct {
	channelID uint64
	region    string
}

// assigner decides what one node does for each channel. All archivers that know the same nodes agree.
type assigner struct {
	self  topology.Node
	nodes []topology.Node
	// candidates are the nodes that take work. They include self, which records until it exits, also if it drains or has lost its registration.
	candidates []topology.Node
	// isLeaving reports that the other nodes do not count self as a candidate.
	isLeaving bool
	cache     map[assignmentKey]assignment
}

// setNodes reports whether an assignment may have changed.
func (a *assigner) setNodes(self topology.Node, nodes []topology.Node) (isChanged bool) {
	if a.cache != nil && len(a.cache) < maxCachedAssignmentCount && slices.Equal(nodes, a.nodes) {
		return false
	}
	*a = assigner{self: self, nodes: nodes, candidates: []topology.Node{self}, isLeaving: true, cache: map[assignmentKey]assignment{}}
	for _, node := range nodes {
		if node.Name == self.Name {
			a.isLeaving = node.IsDraining
		} else if !node.IsDraining {
			a.candidates = append(a.candidates, node)
		}
	}
	a.isLeaving = a.isLeaving && len(a.candidates) > 1
	return true
}

func formatRankKey(channelID uint64) string { return strconv.FormatUint(channelID, 16) }

// assign makes the first node in the writer's region the primary, and the next one in another zone, or else on another machine, the standby.
func (a *assigner) assign(channelID uint64, region string) assignment {
	key := assignmentKey{channelID, region}
	if cached, isCached := a.cache[key]; isCached {
		return cached
	}
	ranked := topology.PreferRegion(region, topology.RankNodes(formatRankKey(channelID), a.candidates))
	first, result := ranked[0], unassigned
	second := slices.IndexFunc(ranked, func(node topology.Node) bool { return node.Zone != first.Zone || node.Region != first.Region })
	if second < 0 {
		second = slices.IndexFunc(ranked, func(node topology.Node) bool { return node.Machine != first.Machine })
	}
	if first.Name == a.self.Name && !a.isLeaving {
		result = primary
	} else if first.Name == a.self.Name || ranked[max(second, 1)].Name == a.self.Name {
		result = standby
	}
	a.cache[key] = result
	return result
}

// isJanitor reports whether this node applies the channel's retention.
func (a *assigner) isJanitor(channelID uint64) bool {
	return !a.isLeaving && topology.IsRankedFirst(formatRankKey(channelID), a.self.Name, a.candidates, 1)
}
