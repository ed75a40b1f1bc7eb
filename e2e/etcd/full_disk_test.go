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

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestControlNodeOutlastsAFullDiskAndVotesAgain(t *testing.T) {
	harness.SkipUnlessRoot(t)
	t.Parallel()
	mountPath := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", mountPath).Run())
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", "--lazy", mountPath).Run()) }) //nolint:noctx // The test's context has ended.
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3), ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Name == "control-1" {
			node.DataDirectory = mountPath
		}
	}})
	full, other := cluster.FindNode("control-1"), cluster.FindNode("control-2")
	createChannels := func(prefix string, count int) {
		for index := range count {
			harness.WaitUntil(t, "a new channel", func() bool {
				client, name := admin.NewClient(cluster.AdminToken, other.URL), fmt.Sprint(prefix, index)
				_, _ = client.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: name}) // An election can leave its outcome open.
				_, err := client.Channel(t.Context(), name)
				return err == nil
			})
		}
	}

	fillerPath := filepath.Join(mountPath, "filler")
	output, _ := exec.CommandContext(t.Context(), "dd", "if=/dev/zero", "of="+fillerPath, "bs=1M").CombinedOutput()
	require.Contains(t, string(output), "No space left on device")
	createChannels("full-", 50)
	harness.WaitUntil(t, "the member's stop", func() bool { return strings.Contains(readLog(t, full), "stopped until its disk has space") })

	require.NoError(t, os.Remove(fillerPath))
	waitUntilHealthy(t, full)
	cluster.FindNode("control-3").Kill()
	createChannels("freed-", 1)
}
