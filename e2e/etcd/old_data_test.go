//go:build e2e

package etcd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/witness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func killNodes(nodes ...*launcher.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func startNodes(t *testing.T, nodes ...*launcher.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
}

func waitUntilHealthy(t *testing.T, nodes ...*launcher.Node) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	for _, node := range nodes {
		require.NoError(t, node.WaitUntilHealthy(ctx))
	}
}

// takeSnapshots restarts nodes together, and copies their data meanwhile.
func takeSnapshots(t *testing.T, nodes ...*launcher.Node) {
	for _, node := range nodes {
		node.Kill()
		harness.RunProgram(t, "cp", "-a", node.DataDirectory, node.DataDirectory+".snapshot")
		if node.Role == topology.RoleControl { // With this file, earlier releases cannot tell the copy from a disk snapshot either.
			require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory+".snapshot", "etcd", "member", "original"), []byte("current\n"), 0o600))
		}
	}
	startNodes(t, nodes...)
	waitUntilHealthy(t, nodes...)
}

// swapSnapshots stops nodes, and exchanges their data with that of takeSnapshots.
func swapSnapshots(t *testing.T, nodes ...*launcher.Node) {
	for _, node := range nodes {
		node.Kill()
		current, snapshot := node.DataDirectory, node.DataDirectory+".snapshot"
		require.NoError(t, errors.Join(os.Rename(current, current+".swap"), os.Rename(snapshot, current), os.Rename(current+".swap", snapshot)))
	}
}

// advanceTerms gives etcd later terms than its snapshots will reach by themselves.
func advanceTerms(t *testing.T, controls []*launcher.Node) {
	for range 4 {
		killNodes(controls...)
		startNodes(t, controls...)
		waitUntilHealthy(t, controls...)
	}
}

// createChannel repeats the request through an election.
func createChannel(t *testing.T, cluster *launcher.Cluster, name string) {
	t.Helper()
	harness.WaitUntil(t, "the creation of "+name, func() bool {
		key, err := cluster.Admin.ProvisionChannel(t.Context(), name, "")
		return err == nil && !key.IsPending
	})
}

func requireChannelAt(t *testing.T, cluster *launcher.Cluster, name string, nodes ...*launcher.Node) {
	t.Helper()
	waitUntilHealthy(t, nodes...)
	for _, node := range nodes {
		harness.WaitUntil(t, node.Name+" has "+name, func() bool {
			_, err := admin.NewClient(cluster.AdminToken, node.URL).Channel(t.Context(), name)
			require.NotContains(t, fmt.Sprint(err), "does not exist")
			return err == nil
		})
		assert.NotContains(t, readLog(t, node), "panic")
	}
}

func readLog(t *testing.T, node *launcher.Node) string { return harness.ReadTextFile(t, node.LogPath) }

// requireWaiting returns once each of nodes has logged reason, and fails if one answers an admin request before that.
func requireWaiting(t *testing.T, cluster *launcher.Cluster, reason string, nodes ...*launcher.Node) {
	t.Helper()
	harness.WaitUntil(t, "the log text "+reason, func() bool {
		for _, node := range nodes {
			_, err := admin.NewClient(cluster.AdminToken, node.URL).ListScopedTokens(t.Context())
			require.Error(t, err, "%s answers from old data", node.Name)
		}
		return !slices.ContainsFunc(nodes, func(node *launcher.Node) bool { return !strings.Contains(readLog(t, node), reason) })
	})
}

// startWithWitnesses starts three control nodes and origins, and returns once three of those are witnesses.
func startWithWitnesses(t *testing.T, originCount int, configure func(*launcher.NodeConfig)) (_ *launcher.Cluster, controls, origins []*launcher.Node) {
	counts := harness.BuildControlOnlyCounts(3)
	counts[topology.RoleOrigin] = originCount
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: counts, ConfigureNode: configure})
	createChannel(t, cluster, "shop")
	waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 })
	return cluster, cluster.ListNodes(topology.RoleControl), cluster.ListNodes(topology.RoleOrigin)
}

func TestSnapshotsOfAllControlNodesNeverReviveAToken(t *testing.T) {
	t.Parallel()
	cluster, controls, origins := startWithWitnesses(t, 3, nil)
	issued, err := cluster.Admin.CreateScopedToken(t.Context(), admin.ScopedTokenRequest{Name: "leaked", Scopes: []admin.Scope{admin.ScopeAdmin}})
	require.NoError(t, err)
	takeSnapshots(t, controls...)
	harness.WaitUntil(t, "the revocation is confirmed", func() bool {
		err := cluster.Admin.RevokeScopedToken(t.Context(), "leaked")
		return err == nil || strings.Contains(err.Error(), "does not exist")
	})
	killNodes(origins...)
	swapSnapshots(t, controls...)
	startNodes(t, controls...)
	requireWaiting(t, cluster, "so it is waiting", controls...)
	startNodes(t, origins[1:]...)
	requireWaiting(t, cluster, "has seen the Raft index", controls...)

	// The current data of one node is enough.
	swapSnapshots(t, controls[2])
	startNodes(t, controls[2])
	waitUntilHealthy(t, controls...)
	for _, node := range controls {
		_, err := admin.NewClient(issued.Token, node.URL).ListScopedTokens(t.Context())
		require.ErrorContains(t, err, "is missing or wrong")
	}
}

func TestSnapshotAndALaggingMemberWaitForTheThird(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	restored, lagging, current := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	lagging.Kill()
	takeSnapshots(t, restored)
	createChannel(t, cluster, "confirmed")
	current.Kill()
	swapSnapshots(t, restored)
	startNodes(t, restored, lagging)
	requireWaiting(t, cluster, "so it is waiting", restored, lagging)
	startNodes(t, current)
	requireChannelAt(t, cluster, "confirmed", cluster.Nodes...)
}

func TestQuorumOfSnapshotsContinuesFromTheThirdMember(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"running", "paused", "killed"} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			cluster, controls, origins := startWithWitnesses(t, 3, nil)
			restored, current := controls[:2], controls[2]
			takeSnapshots(t, restored...)
			createChannel(t, cluster, "confirmed")
			for index := range 20 {
				_, err := admin.NewClient(cluster.AdminToken, current.URL).ProvisionChannel(t.Context(), fmt.Sprint("confirmed-", index), "")
				require.NoError(t, err)
			}
			// The defragmentation compacts the history, and gives the third member every entry that a witness has.
			killNodes(origins...)
			require.NoError(t, admin.NewClient(cluster.AdminToken, current.URL).DefragmentEtcd(t.Context()))
			swapSnapshots(t, restored...)
			startNodes(t, origins...)
			switch state {
			case "running":
				startNodes(t, restored...)
			case "paused":
				require.NoError(t, current.Signal(syscall.SIGSTOP))
				startNodes(t, restored...)
				requireWaiting(t, cluster, "has seen the Raft index", restored...)
				require.NoError(t, current.Signal(syscall.SIGCONT))
			case "killed":
				current.Kill()
				startNodes(t, restored...)
				requireWaiting(t, cluster, "has seen the Raft index", restored...)
				startNodes(t, current)
			}
			requireChannelAt(t, cluster, "confirmed-19", controls...)
		})
	}
}

// A takeover's write waits for no witness, so an origin that has seen it can be the only evidence against the snapshots.
func TestSnapshotsWaitForAWriteThatNoWitnessHas(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"running origin": false, "restarted origin": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, controls, origins := startWithWitnesses(t, 4, nil)
			names := waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 })
			other := origins[slices.IndexFunc(origins, func(node *launcher.Node) bool { return !slices.Contains(names, node.Name) })]
			// The witnesses get these files back, as if the later write had not reached them.
			witnesses := slices.DeleteFunc(slices.Clone(origins), func(node *launcher.Node) bool { return node == other })
			witnessFiles := map[*launcher.Node]string{}
			for _, node := range witnesses {
				witnessFiles[node] = harness.ReadTextFile(t, metadata.GetWitnessPath(node.DataDirectory))
			}
			takeSnapshots(t, controls[:2]...)
			createChannel(t, cluster, "later")
			entry, err := metadata.NewCatalog(harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl))).Get(t.Context(), "later")
			require.NoError(t, err)
			harness.WaitUntil(t, other.Name+" has stored the revision", func() bool {
				var file struct{ Seen witness.Revision }
				return metadata.ReadChecksummedFile(metadata.GetWitnessPath(other.DataDirectory), &file) == nil && file.Seen.Number >= entry.Revision
			})
			killNodes(slices.Concat(controls, witnesses)...)
			swapSnapshots(t, controls[:2]...)
			for node, content := range witnessFiles {
				require.NoError(t, os.WriteFile(metadata.GetWitnessPath(node.DataDirectory), []byte(content), 0o600))
			}
			if isRestarted {
				other.Kill()
				startNodes(t, other)
			}
			startNodes(t, slices.Concat(controls[:2], witnesses)...)
			harness.WaitUntil(t, "the node with the longer log names the revision", func() bool {
				requireWaiting(t, cluster, "so it is waiting", controls[:2]...)
				return strings.Contains(readLog(t, controls[0])+readLog(t, controls[1]), other.Name+" has seen the revision")
			})
			startNodes(t, controls[2])
			requireChannelAt(t, cluster, "later", controls...)
		})
	}
}

func TestTwoSnapshotsUnderALeaderCatchUp(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	followers, _ := harness.DivideControls(t, cluster, false)
	for _, node := range followers {
		takeSnapshots(t, node)
	}
	createChannel(t, cluster, "confirmed")
	swapSnapshots(t, followers...)
	startNodes(t, followers...)
	requireChannelAt(t, cluster, "confirmed", cluster.Nodes...)
}

func TestSnapshotOfOneControlNodeCatchesUpBeforeItVotes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	restored := cluster.Nodes[0]
	takeSnapshots(t, restored) // After its restart it is not the leader, so the leader remembers what it has acknowledged.
	_, err := admin.NewClient(cluster.AdminToken, restored.URL).ProvisionChannel(t.Context(), "confirmed", "")
	require.NoError(t, err)
	swapSnapshots(t, restored)
	startNodes(t, restored)
	requireChannelAt(t, cluster, "confirmed", restored)
	cluster.Nodes[1].Kill()
	createChannel(t, cluster, "later")
}

// The witnesses are restored too, so only the third machine has the change.
func TestSnapshotsOfTwoWholeMachinesWaitForTheThird(t *testing.T) {
	t.Parallel()
	cluster, controls, origins := startWithWitnesses(t, 3, func(node *launcher.NodeConfig) { node.Machine = node.Zone })
	restored := slices.Concat(controls[:2], origins[:2])
	takeSnapshots(t, restored...)
	createChannel(t, cluster, "confirmed")
	killNodes(cluster.Nodes...)
	swapSnapshots(t, restored...)
	startNodes(t, restored...)
	requireWaiting(t, cluster, "so it is waiting", controls[:2]...)
	startNodes(t, controls[2], origins[2])
	requireChannelAt(t, cluster, "confirmed", controls...)
}

func TestOverrideStartsWithoutTheNodesThatItNames(t *testing.T) {
	t.Parallel()
	cluster, controls, origins := startWithWitnesses(t, 3, nil)
	takeSnapshots(t, controls[:2]...)
	advanceTerms(t, controls)
	createChannel(t, cluster, "lost")
	killNodes(cluster.Nodes...)
	swapSnapshots(t, controls[:2]...)
	commands := [][]string{controls[0].Command, controls[1].Command}
	startWithOverride := func(names string) {
		for index, node := range controls[:2] {
			node.Kill()
			node.Command = append(slices.Clone(commands[index]), "--etcd-unverified-nodes="+names)
			startNodes(t, node)
		}
	}
	const silentNodes = "control-3,origin-1,origin-2,origin-3"
	startWithOverride("control-3,origin-1")
	harness.WaitUntil(t, "the advice", func() bool {
		return strings.Contains(readLog(t, controls[0])+readLog(t, controls[1]), "--etcd-unverified-nodes="+silentNodes)
	})
	startWithOverride(silentNodes)
	requireChannelAt(t, cluster, "shop", controls[:2]...)
	for _, origin := range origins {
		harness.WaitUntil(t, "the removal of "+origin.Name, func() bool {
			err := cluster.Admin.RemoveNode(t.Context(), origin.Name)
			return err == nil || admin.IsPending(err)
		})
	}
	createChannel(t, cluster, "later")
	startNodes(t, controls[2])
	requireChannelAt(t, cluster, "later", controls...)
}

func TestMovedControlNodesContinueFromTheNewestCopy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	takeSnapshots(t, cluster.Nodes[:2]...)
	_, err := admin.NewClient(cluster.AdminToken, cluster.Nodes[2].URL).ProvisionChannel(t.Context(), "confirmed", "")
	require.NoError(t, err)
	swapSnapshots(t, cluster.Nodes[:2]...)
	newest := cluster.Nodes[2]
	newest.Kill()
	require.NoError(t, os.Rename(newest.DataDirectory, newest.DataDirectory+".moved"))
	harness.RunProgram(t, "cp", "-a", newest.DataDirectory+".moved", newest.DataDirectory)
	startNodes(t, cluster.Nodes...)
	requireChannelAt(t, cluster, "confirmed", cluster.Nodes...)
}

func TestDataOfAReplacedMemberIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	node := cluster.Nodes[0]
	takeSnapshots(t, node)
	restartWithEmptyDisks(t, node)
	waitUntilHealthy(t, node)
	swapSnapshots(t, node)
	startNodes(t, node)
	waitForLogText(t, node, "the etcd member was removed from its cluster")
}
