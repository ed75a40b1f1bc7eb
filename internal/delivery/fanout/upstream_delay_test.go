package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

func TestEdgesEstimateTheDelayFromTheWriter(t *testing.T) {
	for seed := range uint64(5) {
		s := startCluster(t, seed, 2, 2, 6)
		for _, delay := range []time.Duration{175 * time.Millisecond, 0, 60 * time.Millisecond} {
			for _, node := range s.nodes {
				// The edges and relays are in one region, and the origins in another.
				if node.tree.self.Role == topology.RoleOrigin {
					node.mediaDelay, node.barrierDelay = delay, 2*delay
				}
			}
			s.runFor(2*roundTripWindow + time.Second)
			for _, edge := range s.listNodes(topology.RoleEdge) {
				estimate := edge.channel().upstream.getEstimate()
				require.GreaterOrEqual(t, estimate, delay, edge.tree.self.Name)
				require.Less(t, estimate, delay+forwardingInterval/2+10*time.Millisecond, edge.tree.self.Name)
			}
		}
	}
}
