//go:build e2e

package sessions

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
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
	harness.ExpectKnownIssue(t, "HANG-30", harness.DescribeViolation(strings.Contains(refusal, "ended"), "the host was refused: %.200s", refusal))
}
