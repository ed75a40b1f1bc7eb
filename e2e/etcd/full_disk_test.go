//go:build e2e

package etcd

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

// startWithSmallDisk gives control-1 a file system of its own, which contains fillerPath.
func startWithSmallDisk(t *testing.T, controlCount int) (cluster *launcher.Cluster, fillerPath string) {
	t.Helper()
	mountPath := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", mountPath).Run())
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", "--lazy", mountPath).Run()) }) //nolint:noctx // The test's context has ended.
	return harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(controlCount), ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Name == "control-1" {
			node.DataDirectory = mountPath
		}
	}}), filepath.Join(mountPath, "filler")
}

func createChannelWithRetries(t *testing.T, client *admin.Client, name string) {
	t.Helper()
	harness.WaitUntil(t, "a new channel", func() bool {
		_, _ = client.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: name}) // An election can leave its outcome open.
		_, err := client.Channel(t.Context(), name)
		return err == nil
	})
}

func TestControlNodeWithLittleSpaceDefragmentsAndRestarts(t *testing.T) {
	harness.SkipUnlessRoot(t)
	t.Parallel()
	cluster, fillerPath := startWithSmallDisk(t, 1)
	control := cluster.FindNode("control-1")
	client := admin.NewClient(cluster.AdminToken, control.URL)
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(control.DataDirectory, &usage))
	const freeSize = 20 << 20
	require.NoError(t, os.WriteFile(fillerPath, make([]byte, usage.Bavail*uint64(usage.Bsize)-freeSize), 0o600))

	createChannelWithRetries(t, client, "before")
	require.NoError(t, client.DefragmentEtcd(t.Context()))
	control.Kill()
	harness.StartAndWaitUntilHealthy(t, control)
	createChannelWithRetries(t, client, "after")
}

func TestKnownIssueFullDiskStopsAControlNode(t *testing.T) {
	harness.SkipUnlessRoot(t)
	t.Parallel()
	cluster, fillerPath := startWithSmallDisk(t, 3)
	full, other := cluster.FindNode("control-1"), cluster.FindNode("control-2")
	otherClient := admin.NewClient(cluster.AdminToken, other.URL)

	output, _ := exec.CommandContext(t.Context(), "dd", "if=/dev/zero", "of="+fillerPath, "bs=1M").CombinedOutput()
	require.Contains(t, string(output), "No space left on device")
	channelCount := 0
	harness.WaitUntil(t, "the exit of control-1", func() bool {
		channelCount++
		createChannelWithRetries(t, otherClient, fmt.Sprint("full-", channelCount))
		select {
		case <-full.Exited():
			return true
		default:
			return false
		}
	})
	log := readLog(t, full)
	createChannelWithRetries(t, otherClient, "elected")
	_, err := admin.NewClient(cluster.AdminToken, full.URL, other.URL).CreateChannel(t.Context(), admin.CreateChannelRequest{Name: "confirmed"})
	require.NoError(t, err)

	require.NoError(t, os.Remove(fillerPath))
	harness.StartAndWaitUntilHealthy(t, full)
	cluster.FindNode("control-3").Kill()
	createChannelWithRetries(t, otherClient, "freed")
	harness.ExpectKnownIssue(t, "HANG-605", harness.DescribeViolation(strings.Contains(log, "no space left on device"), "control-1 exited on a full disk"))
}
