//go:build e2e

package control

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/node/launcher"
)

func TestEveryThreadOfANodeHasTheLongTimerSlack(t *testing.T) {
	t.Parallel()
	if own, _ := os.ReadFile("/proc/self/timerslack_ns"); string(own) != "50000\n" {
		t.Skipf("the test's own timer slack is %q, which a node would keep", own)
	}
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(1)})
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", cluster.FindNode("control-1").PID()))
	require.NoError(t, err)
	require.Greater(t, len(threads), 1)
	for _, thread := range threads {
		slack, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns")
		if errors.Is(err, os.ErrPermission) {
			t.Skip("reading another process's timer slack needs CAP_SYS_NICE")
		}
		require.NoError(t, err)
		require.Equal(t, "1000000\n", string(slack), "thread %s", thread.Name())
	}
}
