//go:build e2e

package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

// checkPlaylistIsServed returns nil if edge-1 answers with the playlist of "shop" within 5 s.
func checkPlaylistIsServed(t *testing.T, cluster *launcher.Cluster) error {
	statusCode := 0
	for deadline := time.Now().Add(5 * time.Second); statusCode != http.StatusOK && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		statusCode, _ = fetchURL(t, cluster.FindNode("edge-1").URL+"/live/shop/240p.m3u8")
	}
	return describeViolation(statusCode != http.StatusOK, "the playlist has status %d", statusCode)
}

func TestKnownIssueRestartedStoreDoesNotResumeAChannelWithoutEtcd(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	startChannel(t, cluster, "shop")
	store := cluster.FindNode(readChannel(t, cluster, "shop").Stores[1])
	cluster.FindNode("control-1").Kill()
	store.Kill()
	require.NoError(t, store.Start())
	time.Sleep(8 * time.Second) // The writer's lease expires.
	expectKnownIssue(t, "HANG-9", checkPlaylistIsServed(t, cluster))
}

func TestKnownIssueRecoveryFromANewerBackupLowersTheNumbers(t *testing.T) {
	t.Parallel()
	var limits []uint64
	for _, backupAge := range []time.Duration{48 * time.Hour, 24 * time.Hour} {
		cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(1)})
		_, err := cluster.Admin.RestoreBackup(t.Context(), admin.Backup{Version: 3, CreatedAt: time.Now().Add(-backupAge)})
		require.NoError(t, err)
		backup, err := cluster.Admin.Backup(t.Context())
		require.NoError(t, err)
		limits = append(limits, backup.SequenceLimit)
	}
	expectKnownIssue(t, "MEDIA-5", describeViolation(limits[1] < limits[0], "the two recoveries start at the sequence numbers %v", limits))
}

func TestKnownIssueRepeatedRecoveryDoesNotCoverALostTimeline(t *testing.T) {
	t.Parallel()
	const lostTimelineIncrement = 4800
	original := admin.Backup{Version: 3, CreatedAt: time.Now().Add(-24 * time.Hour)}
	var limits []uint64
	for range 2 {
		cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(1)})
		_, err := cluster.Admin.RestoreBackup(t.Context(), original)
		require.NoError(t, err)
		backup, err := cluster.Admin.Backup(t.Context())
		require.NoError(t, err)
		limits = append(limits, backup.DiscontinuityLimit)
		original.CreatedAt = original.CreatedAt.Add(-time.Hour) // The backup is an hour older at the second recovery.
	}
	expectKnownIssue(t, "MEDIA-5", describeViolation(limits[1] <= limits[0]+lostTimelineIncrement,
		"the two recoveries start at the discontinuity numbers %v", limits))
}

func TestKnownIssueLostRecordBlocksThePlaylistsOfANewEdge(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 6}})
	startHost(t, cluster, "shop")
	waitUntil(t, "three stores", func() bool { return len(readChannel(t, cluster, "shop").Stores) == 3 })
	time.Sleep(4 * time.Second)
	require.NoError(t, checkPlaylistIsServed(t, cluster))
	storeNames := readChannel(t, cluster, "shop").Stores
	for _, name := range storeNames {
		paths, err := filepath.Glob(filepath.Join(cluster.FindNode(name).DataDirectory, "records", "*.log"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Truncate(path, 0))
		}
	}
	for _, name := range storeNames { // The writer goes first, because it has the records in memory.
		cluster.FindNode(name).Kill()
		waitUntil(t, "the next store", func() bool {
			current := readChannel(t, cluster, "shop").Stores
			return len(current) == 3 && !slices.Contains(current, name)
		})
		require.NoError(t, checkPlaylistIsServed(t, cluster))
	}
	cluster.FindNode(readChannel(t, cluster, "shop").Writer).Kill() // It has the headers of the lost records.
	time.Sleep(3 * time.Second)
	var sequences []string
	for _, name := range []string{"edge-2", "edge-1"} {
		_, body := fetchURL(t, cluster.FindNode(name).URL+"/live/shop/240p.m3u8")
		sequences = append(sequences, regexp.MustCompile(`MEDIA-SEQUENCE:\d+`).FindString(body))
	}
	require.False(t, sequences[1] != "" && sequences[1] < sequences[0], "two edges in turn list %v", sequences)
	expectKnownIssue(t, "HANG-80", describeViolation(sequences[0] == "", "the new edge has no playlist"))
}

func TestKnownIssueLastOriginServesNothingAfterItsWriterIsLost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 2}})
	startChannel(t, cluster, "shop")
	segments := fetchMediaPlaylist(t, cluster.FindNode("edge-1").URL+"/live/shop/240p.m3u8").Segments
	cluster.FindNode(readChannel(t, cluster, "shop").Writer).Kill()
	edge := cluster.FindNode("edge-2")
	edge.Kill()
	require.NoError(t, edge.Start())
	require.NoError(t, edge.WaitUntilHealthy(t.Context()))
	statusCode, _ := fetchURL(t, edge.URL+"/live/shop/"+segments[0].URI)
	expectKnownIssue(t, "HANG-162", describeViolation(statusCode != http.StatusOK, "a listed segment has status %d", statusCode))
}

func TestKnownIssueCompactionOfAHalfFullExternalEtcdLosesWebhooks(t *testing.T) {
	t.Parallel()
	const quotaBytes = 16 << 20
	cluster := startWebhookCluster(t, quotaBytes)
	for index := range byte(150) {
		cluster.etcd.Server.KV().Put([]byte{'f', index}, make([]byte, quotaBytes/256), 0)
	}
	time.Sleep(time.Second) // Origins read etcd's size.
	cluster.compactUnrecordedAbsence(t)
	waitUntil(t, "the end", func() bool { return cluster.Admin.EndBroadcast(t.Context(), "shop") == nil })
	eventTypes := cluster.waitForNextEvent(t, admin.EventEnded)
	expectKnownIssue(t, "LOSS-60", describeViolation(!slices.Contains(eventTypes, admin.EventHostAway), "the host's absence was not reported"))
}
