//go:build e2e

package control

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// startBlockedEdge runs script in a shell, with path as $0 and a FIFO as $1. The script must execute an edge with that configuration
// file. It returns the edge's directory in /proc once the edge has opened the FIFO, which is after any second execution.
func startBlockedEdge(t *testing.T, script, path string) string {
	fifoPath := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, unix.Mkfifo(fifoPath, 0o600))
	command := exec.CommandContext(t.Context(), "sh", "-c", script, path, fifoPath)
	require.NoError(t, command.Start())
	descriptor := -1
	t.Cleanup(func() {
		_ = command.Wait() // The context has killed it.
		_ = unix.Close(descriptor)
	})
	for deadline := time.Now().Add(time.Minute); descriptor < 0; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the edge has not opened %s", fifoPath)
		descriptor, _ = unix.Open(fifoPath, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0) // It fails without a reader.
	}
	return fmt.Sprint("/proc/", command.Process.Pid)
}

func TestNodeKeepsTheProcessNameOfASymbolicLink(t *testing.T) {
	t.Parallel()
	linkPath := filepath.Join(t.TempDir(), "linked-name")
	require.NoError(t, os.Symlink(harness.ExecutablePath, linkPath))
	name, err := os.ReadFile(startBlockedEdge(t, `exec "$0" edge --config "$1"`, linkPath) + "/comm")
	require.NoError(t, err)
	require.Equal(t, "linked-name\n", string(name))
}

func TestNodeWithADeletedExecutableRaisesItsDescriptorLimit(t *testing.T) {
	t.Parallel()
	copyPath := filepath.Join(t.TempDir(), "vaselka")
	require.NoError(t, exec.CommandContext(t.Context(), "cp", harness.ExecutablePath, copyPath).Run())
	const script = `ulimit -S -n 100 && exec 3<"$0" && rm "$0" && exec /proc/self/fd/3 edge --config "$1"`
	limits, err := os.ReadFile(startBlockedEdge(t, script, copyPath) + "/limits")
	require.NoError(t, err)
	require.Regexp(t, `Max open files +\d{4,} `, string(limits))
}
