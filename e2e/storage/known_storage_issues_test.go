//go:build e2e

package storage

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestKnownIssueStoreThatRestartsLateDoesNotResumeAChannelWithoutEtcd(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	harness.StartChannel(t, cluster, "shop")
	store := cluster.FindNode(harness.ReadChannel(t, cluster, "shop").Stores[1])
	cluster.FindNode("control-1").Kill()
	store.Kill()
	time.Sleep(8 * time.Second) // The writer's lease expires.
	require.NoError(t, store.Start())
	time.Sleep(2 * time.Second)
	harness.ExpectKnownError(t, "HANG-9", harness.CheckPlaylistIsServed(t, cluster), "the playlist has status 503")
}

func TestKnownIssueLostRecordBlocksThePlaylistsOfANewEdge(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 6}})
	harness.StartHost(t, cluster, "shop")
	harness.WaitUntil(t, "three stores", func() bool { return len(harness.ReadChannel(t, cluster, "shop").Stores) == 3 })
	time.Sleep(4 * time.Second)
	require.NoError(t, harness.CheckPlaylistIsServed(t, cluster))
	storeNames := harness.ReadChannel(t, cluster, "shop").Stores
	for _, name := range storeNames {
		paths, err := filepath.Glob(filepath.Join(cluster.FindNode(name).DataDirectory, "records", "*.log"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Truncate(path, 0))
		}
	}
	for _, name := range storeNames { // The writer goes first, because it has the records in memory.
		cluster.FindNode(name).Kill()
		harness.WaitUntil(t, "the next store", func() bool {
			current := harness.ReadChannel(t, cluster, "shop").Stores
			return len(current) == 3 && !slices.Contains(current, name)
		})
		require.NoError(t, harness.CheckPlaylistIsServed(t, cluster))
	}
	cluster.FindNode(harness.ReadChannel(t, cluster, "shop").Writer).Kill() // It has the headers of the lost records.
	time.Sleep(3 * time.Second)
	var sequences []string
	for _, name := range []string{"edge-2", "edge-1"} {
		_, body := harness.FetchURL(t, cluster.FindNode(name).URL+"/live/shop/240p.m3u8")
		sequences = append(sequences, regexp.MustCompile(`MEDIA-SEQUENCE:\d+`).FindString(body))
	}
	require.False(t, sequences[1] != "" && sequences[1] < sequences[0], "two edges in turn list %v", sequences)
	harness.ExpectKnownIssue(t, "HANG-80", harness.DescribeViolation(sequences[0] == "", "the new edge has no playlist"))
}

func TestKnownIssueLastOriginServesNothingAfterItsWriterIsLost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 2}})
	harness.StartChannel(t, cluster, "shop")
	segments := harness.FetchMediaPlaylist(t, cluster.FindNode("edge-1").URL+"/live/shop/240p.m3u8").Segments
	cluster.FindNode(harness.ReadChannel(t, cluster, "shop").Writer).Kill()
	edge := cluster.FindNode("edge-2")
	edge.Kill()
	require.NoError(t, edge.Start())
	require.NoError(t, edge.WaitUntilHealthy(t.Context()))
	statusCode, _ := harness.FetchURL(t, edge.URL+"/live/shop/"+segments[0].URI)
	harness.ExpectKnownIssue(t, "HANG-162", harness.DescribeViolation(statusCode != http.StatusOK, "a listed segment has status %d", statusCode))
}
