package fanout

import (
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

const (
	// detourDelay is how long a relay probes only origins before it also probes the relays of other regions. Most takeovers are shorter.
	detourDelay = 600 * time.Millisecond
	// edgeDetourDelay leaves the region's relays the time for their own detour, with which the channel crosses only once.
	edgeDetourDelay = 2500 * time.Millisecond
)

// selectDetours returns a relay of each other region, which may still reach the writer.
// Only an edge's demand counts, because two relays would otherwise keep each other searching.
func (t *tree) selectDetours(now time.Duration, state *channel) (targets []topology.Node) {
	outageDuration := now - state.route.outageStart()
	isDue := t.self.Role == topology.RoleEdge && outageDuration >= edgeDetourDelay ||
		t.self.Role == topology.RoleRelay && outageDuration >= detourDelay && now-state.lastEdgeBarrierAt <= idleChannelTimeout
	if !isDue || t.self.Region == "" || now < state.search.nextDetourAt {
		return nil
	}
	state.search.nextDetourAt = now + min(outageDuration/3, maxProbeInterval)
	// A region's first relay is the one that its edges use, so a second is probed only later.
	limit := min(1+int(2*outageDuration/candidateGrowthInterval), minCandidateCount)
	for _, node := range t.listCandidates(now, state, topology.RoleRelay, limit) {
		if t.isInOtherRegion(node) {
			targets = append(targets, node)
		}
	}
	return targets
}

// hasNewDetourWaiter reports that another relay's barrier has arrived after this node's last one.
func (c *channel) hasNewDetourWaiter() bool {
	return slices.ContainsFunc(c.barrierWaiters, func(waiter barrierWaiter) bool { return waiter.isDetour && waiter.arrivedAt >= c.lastBarrierAt })
}

// countRegions expects nodes in an order that alternates regions.
func countRegions(nodes []topology.Node) int {
	for count, node := range nodes {
		if slices.ContainsFunc(nodes[:count], func(earlier topology.Node) bool { return earlier.Region == node.Region }) {
			return count
		}
	}
	return len(nodes)
}

func (t *tree) isInOtherRegion(node topology.Node) bool {
	return t.self.Region != "" && node.Region != "" && node.Region != t.self.Region
}

// isRemote reports that a channel should cross the link to a parent only once, and with only its watched rungs.
func (t *tree) isRemote(p *parent) bool { return p.isFar() || t.isInOtherRegion(p.node) }

// selectOwnRegion returns those of nodes that are not in another region, or all if there are none. It modifies nodes.
func (t *tree) selectOwnRegion(nodes []topology.Node) []topology.Node {
	if !slices.ContainsFunc(nodes, func(node topology.Node) bool { return !t.isInOtherRegion(node) }) {
		return nodes
	}
	return slices.DeleteFunc(nodes, t.isInOtherRegion)
}
