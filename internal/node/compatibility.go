package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/cluster/topology"
)

// waitForCompatibleCluster returns true once the node may register, and false if ctx ends first.
func (n *Node) waitForCompatibleCluster(ctx context.Context) bool {
	logLimiter := rate.Sometimes{Interval: 10 * time.Second}
	return waitUntil(ctx, func() bool {
		other, isIncompatible := findIncompatibleNode(n.self, n.directory.ListRegisteredNodes())
		if isIncompatible {
			logLimiter.Do(func() {
				n.logger.Error("waiting for the nodes of an incompatible release to stop; CHANGELOG.md has the upgrade steps",
					"other_node", other.Name, "protocol_version", max(other.ProtocolVersion, 1), "expected_protocol_version", n.self.ProtocolVersion)
			})
		}
		return !isIncompatible
	})
}

// findIncompatibleNode returns a node of another protocol version, unless one of self's version is registered too. A stray node of
// another release thus cannot keep the nodes of a cluster from restarting.
func findIncompatibleNode(self topology.Node, registered []topology.Node) (incompatible topology.Node, isFound bool) {
	for _, other := range registered {
		if other.ProtocolVersion == self.ProtocolVersion {
			return topology.Node{}, false
		}
		if other.Name != self.Name {
			incompatible, isFound = other, true
		}
	}
	return incompatible, isFound
}
