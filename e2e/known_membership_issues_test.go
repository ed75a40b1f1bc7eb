//go:build e2e

package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/node/launcher"
)

func TestKnownIssueKilledLearnerDoesNotRejoin(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(3)})
	_, returning := recoverOnOneControlNode(t, cluster)
	checkHealth := func(node *launcher.Node) error {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		return node.WaitUntilHealthy(ctx)
	}
	restartWithEmptyDisks(t, returning[0])
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(returning[0].DataDirectory, "*", "member", "wal"))
		return len(paths) > 0
	}, time.Minute, 100*time.Microsecond)
	returning[0].Kill()

	restartWithEmptyDisks(t, returning[1])
	joinErr := checkHealth(returning[1])
	require.NoError(t, returning[0].Start())
	expectKnownIssue(t, "HANG-170", errors.Join(joinErr, checkHealth(returning[0])))
}
