package chaos

import (
	"fmt"
	"slices"
	"strings"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/faults/namespace"
	"vaselka/internal/node/launcher"
)

// PlaceHostsInRegion sends the packets between hosts and the ingest nodes and origins of other regions through region's links.
// Any client of those nodes that is no node counts as a host.
func (i *Injector) PlaceHostsInRegion(cluster *launcher.Cluster, region string) error {
	var rules strings.Builder
	for index, link := range i.scenario.Cluster.Links {
		side := slices.Index(link.Between, region)
		if side < 0 {
			continue
		}
		_, servers := i.describeNodes(slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *launcher.Node) bool {
			return node.Region != link.Between[1-side] || node.Role != topology.RoleIngest && node.Role != topology.RoleOrigin
		}))
		for direction, senderSide := range map[string]int{"original": side, "reply": 1 - side} {
			fmt.Fprintf(&rules, "add rule ip links links ct direction %s ct mark 0 ct original ip daddr %s meta mark set %d accept\n",
				direction, servers, delayMark+1+2*index+senderSide)
		}
	}
	return namespace.RunCommand(rules.String(), "nft", "--file", "-")
}
