//go:build e2e

package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/node/launcher"
)

// SuspendNode sends SIGSTOP, and returns once every thread has stopped. On busy cores, a node can still accept a connection
// just after the signal, and that connection's handshake would time out during the suspension.
func SuspendNode(t *testing.T, node *launcher.Node) {
	require.NoError(t, node.Signal(syscall.SIGSTOP))
	WaitUntil(t, "the stop of "+node.Name, func() bool {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.PID()))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		return !slices.ContainsFunc(paths, func(path string) bool {
			status, err := os.ReadFile(path)
			return err != nil || !strings.Contains(string(status), "State:\tT")
		})
	})
}
