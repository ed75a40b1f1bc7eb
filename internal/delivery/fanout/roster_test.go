package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

func TestEdgeFindsAWriterWhoseRegistrationHasExpired(t *testing.T) {
	for _, expiredCount := range []int{1, 3} {
		for _, relayCount := range []int{0, 1} {
			s := newSimulator(t, 1, 0, map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: relayCount})
			s.roster = s.directory[topology.RoleOrigin]
			s.directory[topology.RoleOrigin] = s.roster[expiredCount:]
			s.startNode(topology.Node{Name: "edge", Role: topology.RoleEdge}, 0)
			s.runFor(time.Second)
			require.Less(t, s.now-s.nodes["edge"].channel().confirmedAt, staleAfter, "%d expired origins, %d relays", expiredCount, relayCount)
		}
	}
}
