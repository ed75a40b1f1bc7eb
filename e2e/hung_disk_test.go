//go:build e2e

package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestHungDiskIsReportedAndItsWriterReplaced(t *testing.T) {
	skipUnlessRoot(t)
	t.Parallel()
	cluster := startCluster(t, launcher.Config{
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
	startChannel(t, cluster, "shop")
	waitUntil(t, "three stores", func() bool { return len(readChannel(t, cluster, "shop").Stores) == 3 })
	writer := cluster.FindNode(readChannel(t, cluster, "shop").Writer)
	freezeDisk(writer)
	freezeTime := time.Now()
	waitUntil(t, "the loss of the store", func() bool { return !slices.Contains(readChannel(t, cluster, "shop").Stores, writer.Name) })
	assert.Less(t, time.Since(freezeTime), 11*time.Second, "a store that is merely slow is dropped after 13 s")
	waitUntil(t, "a disk error", func() bool { return fetchNodeMetrics(t, writer)["vaselka_log_disk_errors_total"] > 0 })

	freezeDisk(cluster.FindNode(readChannel(t, cluster, "shop").Stores[1]))
	waitUntil(t, "health that names a disk", func() bool {
		return strings.Contains(readChannel(t, cluster, "shop").Health.Reason, "has not completed a write")
	})
}
