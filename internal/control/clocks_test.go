package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/memnet"
)

func TestOneWrongClockLiftsNoRevocation(t *testing.T) {
	t.Parallel()
	const skew = 2 * revocationLifetime
	for name, test := range map[string]struct {
		// offsets are those of the other nodes' clocks from this node's.
		offsets       []time.Duration
		expectedCount int
	}{
		"all agree":           {[]time.Duration{0, 0}, 0},
		"this node is ahead":  {[]time.Duration{-skew, -skew}, 1},
		"one edge is behind":  {[]time.Duration{0, -skew}, 1},
		"no other clock":      {nil, 1},
		"this node is behind": {[]time.Duration{skew, skew}, 0},
	} {
		memnet.RunTest(t, func(t *testing.T) {
			f := newFixtureWithKeys(t)
			now, expectedTime := time.Now(), time.Now()
			for index, offset := range append(test.offsets, 0) {
				nodeName := "edge-" + string(rune('1'+index))
				f.reports[nodeName] = &status.Report{WallTime: now.Add(offset)}
				f.registerNode(t, nodeName, topology.RoleEdge)
				expectedTime = expectedTime.Add(max(offset, 0) / 2)
			}
			channel, err := f.Channels.Get(t.Context(), "shop")
			require.NoError(t, err)
			require.NoError(t, f.Channels.RevokeViewers(t.Context(), "shop", channel.Value.ID, []string{"ann"}, now.Add(-time.Minute)))
			f.reclaimExpiredRevocations(t.Context())
			list, err := f.Channels.ListRevokedViewers(t.Context(), channel.Value.ID)
			require.NoError(t, err)
			require.Len(t, list, test.expectedCount, name)

			result := make(chan revocationResult, 1)
			f.revokeBatch("shop", channel.Value.ID, []queuedRevocation{{ctx: t.Context(), viewerID: "ann", result: result}})
			<-result // The fixture's edges confirm nothing.
			list, err = f.Channels.ListRevokedViewers(t.Context(), channel.Value.ID)
			require.NoError(t, err)
			require.WithinDuration(t, expectedTime.Add(revocationLifetime), list[0].ExpiresAt, time.Minute, name)
		})
	}
}
