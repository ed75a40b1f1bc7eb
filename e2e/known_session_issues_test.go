//go:build e2e

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestKnownIssueRestartedOriginsRefuseAHostOfAPausedNode(t *testing.T) {
	t.Parallel()
	refusal := connectAfterEnd(t, func(cluster *launcher.Cluster) {
		for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
			origin.Kill()
			require.NoError(t, origin.Start())
		}
	})
	expectKnownIssue(t, "HANG-30", describeViolation(strings.Contains(refusal, "ended"), "the host was refused: %.200s", refusal))
}
