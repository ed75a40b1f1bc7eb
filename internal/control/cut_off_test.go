package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/memnet"
)

func TestClientPrefersAControlNodeThatReachesAnOrigin(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		cutOff, connected := newFixture(t), newFixture(t)
		connected.reports["origin-1"] = &status.Report{}
		for _, f := range []*fixture{cutOff, connected} {
			f.registerNode(t, "origin-1", topology.RoleOrigin)
		}
		waitUntil(t, func() bool {
			client := newAdminClient(cutOff.client.URLs[0], connected.client.URLs[0])
			client.PreferAvailableNode(t.Context())
			require.Len(t, client.URLs, 2)
			return client.URLs[0] == connected.client.URLs[0]
		})
	})
}
