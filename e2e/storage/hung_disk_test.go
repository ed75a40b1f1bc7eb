//go:build e2e

package storage

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

//ci:extended it has a time target
func TestHungDiskIsReportedAndItsWriterReplaced(t *testing.T) {
	harness.SkipUnlessRoot(t)
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Role == topology.RoleOrigin {
				imagePath, mountPath := filepath.Join(t.TempDir(), "disk.img"), t.TempDir()
				runDiskCommand(t, "mkfs.ext4", "-qF", imagePath, "128m")
				runDiskCommand(t, "mount", "-o", "loop", imagePath, mountPath)
				t.Cleanup(func() { runDiskCommand(t, "umount", "--lazy", mountPath) })
				node.DataDirectory = mountPath
			}
		},
	})
	freezeDisk := func(node *launcher.Node) {
		runDiskCommand(t, "fsfreeze", "--freeze", node.DataDirectory)
		t.Cleanup(func() { runDiskCommand(t, "fsfreeze", "--unfreeze", node.DataDirectory) })
	}
	harness.StartChannel(t, cluster, "shop")
	harness.WaitUntil(t, "three stores", func() bool { return len(harness.ReadChannel(t, cluster, "shop").Stores) == 3 })
	writer := cluster.FindNode(harness.ReadChannel(t, cluster, "shop").Writer)
	freezeDisk(writer)
	freezeTime := time.Now()
	harness.WaitUntil(t, "the loss of the store", func() bool { return !slices.Contains(harness.ReadChannel(t, cluster, "shop").Stores, writer.Name) })
	assert.Less(t, time.Since(freezeTime), 11*time.Second, "a store that is merely slow is dropped after 13 s")
	harness.WaitUntil(t, "a disk error", func() bool { return harness.FetchNodeMetrics(t, writer)["vaselka_log_disk_errors_total"] > 0 })

	freezeDisk(cluster.FindNode(harness.ReadChannel(t, cluster, "shop").Stores[1]))
	harness.WaitUntil(t, "health that names a disk", func() bool {
		return strings.Contains(harness.ReadChannel(t, cluster, "shop").Health.Reason, "has not completed a write")
	})
}
