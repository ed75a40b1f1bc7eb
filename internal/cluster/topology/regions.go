package topology

import "slices"

// PreferRegion moves the nodes of region before the others, and keeps the order within both groups. It returns nodes.
func PreferRegion(region string, nodes []Node) []Node {
	rankRegion := func(node Node) int {
		if node.Region == region {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(nodes, func(a, b Node) int { return rankRegion(a) - rankRegion(b) })
	return nodes
}
