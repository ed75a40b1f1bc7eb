package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

func TestBarriersCarryPrivacyThroughRelays(t *testing.T) {
	s := newSimulator(t, 1, 1, map[topology.Role]int{topology.RoleOrigin: 2, topology.RoleRelay: 2, topology.RoleEdge: 6})
	s.runFor(5 * time.Second)
	requireAccess := func(requiresToken, isDeleted bool) {
		t.Helper()
		s.runFor(600 * time.Millisecond)
		for _, edge := range s.listNodes(topology.RoleEdge) {
			require.Equal(t, requiresToken, edge.channel().requiresToken)
			require.Equal(t, requiresToken, edge.channel().isPrivate)
			require.Equal(t, isDeleted, edge.channel().isDeleted)
		}
	}
	s.requiresToken = true
	requireAccess(true, false)
	s.requiresToken, s.hasOnlyHistory = false, true
	requireAccess(true, false)
	s.hasOnlyHistory = false
	requireAccess(false, false)
	s.isDeleted = true
	requireAccess(false, true)
}
