package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

func TestRelayRequestsNoStatusFromARelayOfTheFifthRelease(t *testing.T) {
	relays := []topology.Node{{Name: "self", ReportsToRelays: true}, {Name: "fifth-release"}, {Name: "upgraded", ReportsToRelays: true}}
	require.Equal(t, relays[2:], selectReportingRelays(relays, "self"))
}
