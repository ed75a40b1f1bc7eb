package fanout

import (
	"time"

	"vaselka/internal/cluster/topology"
)

// ranking has what the orders of all channels share for one list of nodes.
type ranking struct {
	*topology.Ranking
	nodes         []topology.Node
	countByRegion map[string]int
}

// rankNodes returns the ranking of a role's nodes. It builds one only after the directory has changed.
func (t *tree) rankNodes(role topology.Role) *ranking {
	nodes := t.directory.ListNodes(role)
	if len(nodes) == 0 && role == topology.RoleOrigin {
		nodes = t.listRosterOrigins()
	}
	if cached := t.rankings[role]; cached != nil && len(cached.nodes) == len(nodes) && (len(nodes) == 0 || &cached.nodes[0] == &nodes[0]) {
		return cached
	}
	built := &ranking{Ranking: topology.NewRanking(nodes, func(*topology.Node) bool { return true }), nodes: nodes, countByRegion: map[string]int{}}
	for _, node := range nodes {
		built.countByRegion[node.Region]++
	}
	t.rankings[role] = built
	return built
}

// listCandidates returns the first count usable nodes of a role in each region, in the channel's rendezvous order, with the parent. The
// order alternates zones, because a zone that is cut off would otherwise hold all candidates of some channels. Origins alternate
// regions too, and relays of this node's region come first.
func (t *tree) listCandidates(now time.Duration, state *channel, role topology.Role, count int) (candidates []topology.Node) {
	ranked, countByRegion, missingCount := t.rankNodes(role), map[string]int{}, 0
	for _, regionCount := range ranked.countByRegion {
		missingCount += min(regionCount, count)
	}
	for index := range ranked.IterateInterleaved(state.name) {
		node := &ranked.nodes[index]
		isUnsuitableRelay := role == topology.RoleRelay && (node.IsDraining || now < state.search.avoidUntil[node.Name])
		if isUnsuitableRelay || countByRegion[node.Region] == count || !t.isReachable(now, node.Name) {
			continue
		}
		candidates = append(candidates, *node)
		if countByRegion[node.Region]++; len(candidates) == missingCount {
			break
		}
	}
	switch {
	case t.self.Region == "":
		return candidates
	case role == topology.RoleRelay:
		return topology.PreferRegion(t.self.Region, candidates)
	}
	return topology.InterleaveZones(candidates, func(node topology.Node) string { return node.Region })
}
