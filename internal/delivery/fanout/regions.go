package fanout

import (
	"slices"

	"vaselka/internal/cluster/topology"
)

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
