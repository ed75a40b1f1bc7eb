//go:build e2e

package etcd

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

// copyData restarts nodes together, and copies their data meanwhile.
func copyData(t *testing.T, nodes ...*launcher.Node) {
	for _, node := range nodes {
		node.Kill()
		harness.RunProgram(t, "cp", "-a", node.DataDirectory, node.DataDirectory+".copy")
	}
	harness.StartAndWaitUntilHealthy(t, nodes...)
}

// markAsOriginal makes a copy pass for the original, as a disk snapshot does.
func markAsOriginal(t *testing.T, dataDirectory string) {
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, "etcd", "member", "original"), []byte("current\n"), 0o600))
}

// restoreData stops nodes, and gives them the data of copyData.
func restoreData(t *testing.T, isSnapshot bool, nodes ...*launcher.Node) {
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(node.DataDirectory+".copy", node.DataDirectory))
		if isSnapshot {
			markAsOriginal(t, node.DataDirectory)
		}
	}
}

func waitForRefusal(t *testing.T, cluster *launcher.Cluster, node *launcher.Node, token string) {
	t.Helper()
	harness.WaitUntil(t, node.Name+" names the rollback", func() bool {
		_, err := admin.NewClient(token, node.URL).ListScopedTokens(t.Context())
		require.False(t, token != cluster.AdminToken && err == nil, "the revoked token is accepted")
		return err != nil && strings.Contains(err.Error(), "control nodes have started from old data")
	})
}

func TestOriginKeepsSnapshotsOfAllControlNodesFromRevivingAToken(t *testing.T) {
	t.Parallel()
	counts := harness.BuildControlOnlyCounts(3)
	counts[topology.RoleOrigin] = 1
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: counts})
	controls, origin := cluster.ListNodes(topology.RoleControl), cluster.ListNodes(topology.RoleOrigin)[0]
	harness.RunChannelCommand(t, cluster, "create", "shop")
	issued, err := cluster.Admin.CreateScopedToken(t.Context(), admin.ScopedTokenRequest{Name: "leaked", Scopes: []admin.Scope{admin.ScopeAdmin}})
	require.NoError(t, err)
	copyData(t, controls...)
	harness.WaitUntil(t, "the revocation is confirmed", func() bool { return !admin.IsPending(cluster.Admin.RevokeScopedToken(t.Context(), "leaked")) })
	witnessPath := filepath.Join(origin.DataDirectory, "etcd-witness-origin")
	harness.WaitUntil(t, "the origin has seen it", func() bool { return strings.Contains(harness.ReadTextFile(t, witnessPath), "history/revocation") })

	restoreData(t, true, controls...)
	for _, node := range controls {
		require.NoError(t, node.Start())
	}
	for _, node := range controls {
		waitForRefusal(t, cluster, node, issued.Token)
	}
	waitForLogText(t, origin, "etcd has been rolled back")

	// The operator accepts the loss.
	for _, node := range cluster.Nodes {
		node.Kill()
		require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "etcd-witness-"+string(node.Role))))
	}
	harness.StartAndWaitUntilHealthy(t, cluster.Nodes...)
	assert.Equal(t, "shop", harness.ReadChannel(t, cluster, "shop").Name)
}

func TestReturningControlNodeStopsAQuorumOfOldData(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	outdated, current := cluster.Nodes[:2], cluster.Nodes[2]
	copyData(t, outdated...)
	harness.RunChannelCommand(t, cluster, "create", "confirmed")
	require.NoError(t, current.Drain(t.Context()))
	restoreData(t, true, outdated...)
	harness.StartAndWaitUntilHealthy(t, outdated...)
	require.NoError(t, current.Start())
	for _, node := range cluster.Nodes {
		waitForRefusal(t, cluster, node, cluster.AdminToken)
		response, err := http.Get(node.URL + "/healthz") //nolint:noctx // The node has just answered.
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	}
	assert.NotContains(t, harness.ReadTextFile(t, current.LogPath), "panic")
}

// restoreTwoOfThreeSnapshots stops the first two control nodes, and gives them snapshots that lack the channel "confirmed-0".
func restoreTwoOfThreeSnapshots(t *testing.T) *launcher.Cluster {
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	harness.RunChannelCommand(t, cluster, "create", "earlier") // Snapshots without a channel would be refused for that alone.
	copyData(t, cluster.Nodes[:2]...)
	cluster.Nodes[2].Kill() // After its restart it is a follower.
	harness.WaitUntil(t, "a leader", func() bool {
		_, err := cluster.Admin.ProvisionChannel(t.Context(), "shop", "")
		return err == nil
	})
	harness.StartAndWaitUntilHealthy(t, cluster.Nodes[2])
	for index := range 50 {
		_, err := admin.NewClient(cluster.AdminToken, cluster.Nodes[2].URL).ProvisionChannel(t.Context(), fmt.Sprint("confirmed-", index), "")
		require.NoError(t, err)
	}
	channels := metadata.NewChannels(harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl)))
	harness.WaitUntil(t, "a probe after the last write", func() bool {
		entry, err := channels.Get(t.Context(), "confirmed-49")
		return err == nil && readWitnessFile(t, cluster.Nodes[2]).Epoch.Revision >= entry.Revision
	})
	restoreData(t, true, cluster.Nodes[:2]...)
	harness.WaitUntil(t, "a follower, even after a further election", func() bool { return harness.FetchNodeMetrics(t, cluster.Nodes[2])["etcd_server_is_leader"] == 0 })
	return cluster
}

func TestRunningControlNodeRepairsTheSnapshotsOfTheOthers(t *testing.T) {
	t.Parallel()
	cluster := restoreTwoOfThreeSnapshots(t)
	for _, node := range cluster.Nodes[:2] {
		require.NoError(t, node.Start())
	}
	for _, node := range cluster.Nodes {
		harness.WaitUntil(t, node.Name+" has the channel", func() bool {
			_, err := admin.NewClient(cluster.AdminToken, node.URL).Channel(t.Context(), "confirmed-0")
			return err == nil
		})
	}
}

// A real peer usually wins the election anyway, so this one only answers comparisons.
func TestRestartedControlNodesElectNoLeaderWhileAPeerIsAhead(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	listener, err := tls.Listen("tcp", cluster.Nodes[2].Address("raft"), harness.LoadRoleCertificate(t, cluster, topology.RoleControl))
	require.NoError(t, err)
	var requestCount atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("/members/hashkv", func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		fmt.Fprint(writer, `{"header": {"revision": 1000000}, "compact_revision": 1}`)
	})
	peer := &httptest.Server{Listener: listener, Config: &http.Server{Handler: mux, ErrorLog: log.New(io.Discard, "", 0)}}
	peer.Start()
	defer peer.Close()
	require.NoError(t, cluster.Nodes[0].Start())
	harness.WaitUntil(t, "a completed comparison", func() bool { return requestCount.Load() > 2 })
	require.NoError(t, cluster.Nodes[1].Start())
	harness.WaitUntil(t, "the second member runs", func() bool {
		metrics, _ := launcher.FetchBody(t.Context(), cluster.Admin.HTTPClient, cluster.Nodes[1].URL+"/metrics")
		return strings.Contains(string(metrics), "\netcd_server_id{")
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	require.Error(t, cluster.Nodes[1].WaitUntilHealthy(ctx))
	require.NoError(t, listener.Close())
	require.NoError(t, cluster.Nodes[1].WaitUntilHealthy(t.Context()))
}

func TestResumedControlNodeDoesNotCrashAQuorumOfOldData(t *testing.T) {
	t.Parallel()
	cluster := restoreTwoOfThreeSnapshots(t)
	require.NoError(t, cluster.Nodes[2].Signal(syscall.SIGSTOP))
	harness.StartAndWaitUntilHealthy(t, cluster.Nodes[:2]...)
	require.NoError(t, cluster.Nodes[2].Signal(syscall.SIGCONT))
	time.Sleep(2 * time.Second) // The members reconnect every 100 ms.
	for _, node := range cluster.Nodes {
		require.NotContains(t, harness.ReadTextFile(t, node.LogPath), "panic")
	}
	for _, node := range cluster.Nodes {
		waitForRefusal(t, cluster, node, cluster.AdminToken)
	}
}

func TestQuorumOfOldDataIsRefusedAfterItsCompaction(t *testing.T) {
	t.Parallel()
	for name, isPaused := range map[string]bool{"resumed": true, "restarted": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := restoreTwoOfThreeSnapshots(t)
			outdated, current := cluster.Nodes[:2], cluster.Nodes[2]
			require.NoError(t, current.Signal(syscall.SIGSTOP))
			harness.StartAndWaitUntilHealthy(t, outdated...)
			client := harness.NewEtcdClient(t, &launcher.Cluster{Nodes: outdated}, harness.LoadRoleCertificate(t, cluster, topology.RoleControl))
			lostRevision := readWitnessFile(t, current).Revision
			for revision := int64(0); revision <= lostRevision+10; {
				harness.WaitUntil(t, "a write", func() bool {
					entry, err := metadata.NewTable[int](client, "filler").Update(t.Context(), "key", func(metadata.Entry[int]) (int, error) { return 0, nil })
					revision = entry.Revision
					return err == nil
				})
			}
			harness.WaitUntil(t, "the compaction", func() bool { return client.Defragment(t.Context()) == nil })
			if isPaused {
				require.NoError(t, current.Signal(syscall.SIGCONT))
			} else {
				current.Kill()
				require.NoError(t, current.Start())
			}
			for _, node := range cluster.Nodes {
				waitForRefusal(t, cluster, node, cluster.AdminToken)
			}
			if isPaused {
				waitForLogText(t, outdated[0], "ignores another, whose data has other changes")
			}
		})
	}
}

func readWitnessFile(t *testing.T, node *launcher.Node) (witness metadata.Witness) {
	text := harness.ReadTextFile(t, filepath.Join(node.DataDirectory, "etcd-witness-"+string(node.Role)))
	require.NoError(t, json.NewDecoder(strings.NewReader(text)).Decode(&witness))
	return witness
}

func TestSnapshotOfOneControlNodeIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	node := cluster.Nodes[0]
	copyData(t, node) // After its restart it is not the leader, so the leader remembers what it has acknowledged.
	_, err := admin.NewClient(cluster.AdminToken, node.URL).ProvisionChannel(t.Context(), "confirmed", "")
	require.NoError(t, err)
	restoreData(t, true, node)
	require.NoError(t, node.Start())
	waitForLogText(t, node, "is older than what this etcd member has confirmed")
	<-node.Exited()
	harness.StartAndWaitUntilHealthy(t, node)
	_, err = admin.NewClient(cluster.AdminToken, node.URL).Channel(t.Context(), "confirmed")
	require.NoError(t, err)
}

func TestCopiesOfDifferentAgesContinueFromTheNewest(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	outdated, newest := cluster.Nodes[:2], cluster.Nodes[2]
	copyData(t, outdated...)
	harness.RunChannelCommand(t, cluster, "create", "confirmed")
	require.NoError(t, newest.Drain(t.Context()))
	harness.RunProgram(t, "cp", "-a", newest.DataDirectory, newest.DataDirectory+".copy")
	restoreData(t, false, cluster.Nodes...)
	for _, node := range outdated {
		require.NoError(t, node.Start())
	}
	time.Sleep(5 * time.Second) // The outdated copies form a quorum, and could elect a leader.
	require.NoError(t, newest.Start())
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.WaitTimeout)
	defer cancel()
	for _, node := range cluster.Nodes {
		require.NoError(t, node.WaitUntilHealthy(ctx))
	}
	assert.Equal(t, "confirmed", harness.ReadChannel(t, cluster, "confirmed").Name)
}

func TestCopyFromBeforeAnUpgradeDoesNotVote(t *testing.T) {
	t.Parallel()
	cluster := restartOnOldData(t, func(directory string) { // Earlier releases wrote no marker.
		require.NoError(t, os.Remove(filepath.Join(directory, "etcd", "member", "original")))
	})
	waitForLogText(t, cluster.Nodes[0], "data is a copy, so it is waiting")
	harness.StartAndWaitUntilHealthy(t, cluster.Nodes[2])
	assert.Equal(t, "confirmed", harness.ReadChannel(t, cluster, "confirmed").Name)
}

func TestOriginRestartsInTheDataDirectoryOfAControlNode(t *testing.T) {
	t.Parallel()
	counts, directory := harness.BuildControlOnlyCounts(1), t.TempDir()
	counts[topology.RoleOrigin] = 1
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: counts, ConfigureNode: func(node *launcher.NodeConfig) { node.DataDirectory = directory }})
	origin := cluster.ListNodes(topology.RoleOrigin)[0]
	origin.Kill()
	_, err := cluster.Admin.CreateScopedToken(t.Context(), admin.ScopedTokenRequest{Name: "shop", Scopes: []admin.Scope{admin.ScopeAdmin}})
	require.NoError(t, err)
	harness.WaitUntil(t, "the control node saves a key that origins may not read", func() bool {
		paths, err := filepath.Glob(filepath.Join(directory, "etcd-witness*"))
		require.NoError(t, err)
		return slices.ContainsFunc(paths, func(path string) bool {
			data, _ := os.ReadFile(path) // A temporary file may be gone.
			return strings.Contains(string(data), "admin-tokens/")
		})
	})
	harness.StartAndWaitUntilHealthy(t, origin)
}
