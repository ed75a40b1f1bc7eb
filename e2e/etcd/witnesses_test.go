//go:build e2e

package etcd

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/witness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

// waitForWitnesses returns the names of the witnesses once they are not being replaced, and isExpected accepts them.
func waitForWitnesses(t *testing.T, cluster *launcher.Cluster, isExpected func(names []string) bool) (names []string) {
	t.Helper()
	table := metadata.NewTable[witness.Set](harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl)), "witnesses")
	harness.WaitUntil(t, "the expected witnesses", func() bool {
		entry, err := table.Get(t.Context(), "set")
		names = nil
		for _, node := range entry.Value.Current {
			names = append(names, node.Name)
		}
		return err == nil && len(entry.Value.Previous) == 0 && isExpected(names)
	})
	return names
}

func TestClusterRestartsUnattendedWithoutAZone(t *testing.T) {
	t.Parallel()
	cluster, controls, origins := startWithWitnesses(t, 3, nil)
	killNodes(controls[2], origins[2])
	createChannel(t, cluster, "confirmed")
	survivors := slices.Concat(controls[:2], origins[:2])
	killNodes(survivors...)
	startNodes(t, survivors...)
	requireChannelAt(t, cluster, "confirmed", controls[:2]...)
	createChannel(t, cluster, "later")
}

func TestClusterRestartsUnattendedWithEmptyOrigins(t *testing.T) {
	t.Parallel()
	cluster, controls, origins := startWithWitnesses(t, 3, nil)
	killNodes(cluster.Nodes...)
	for _, origin := range origins {
		require.NoError(t, os.RemoveAll(origin.DataDirectory))
	}
	startNodes(t, cluster.Nodes...)
	requireChannelAt(t, cluster, "shop", controls...)
	createChannel(t, cluster, "later")
}

func TestRestartedMembersLoseNoProposal(t *testing.T) {
	t.Parallel()
	cluster, controls, _ := startWithWitnesses(t, 3, nil)
	for range 3 {
		killNodes(controls...)
		startNodes(t, controls...)
		requireChannelAt(t, cluster, "shop", controls...)
	}
	for _, node := range controls {
		assert.NotContains(t, readLog(t, node), "failed to publish local member")
	}
}

func TestChangeIsPendingWithoutAQuorumOfWitnesses(t *testing.T) {
	t.Parallel()
	cluster, _, origins := startWithWitnesses(t, 3, nil)
	killNodes(origins[:2]...)
	key, err := cluster.Admin.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: "pending"})
	require.ErrorIs(t, err, admin.ErrPending)
	assert.NotEmpty(t, key.StreamKey)
	for range 2 { // The repetition finds no channel.
		require.ErrorContains(t, cluster.Admin.DeleteChannel(t.Context(), "pending"), "etcd's witnesses origin-1, origin-2 have not stored it")
	}
	for _, origin := range origins[:2] {
		harness.WaitUntil(t, "the removal of "+origin.Name, func() bool {
			err := cluster.Admin.RemoveNode(t.Context(), origin.Name)
			return err == nil || admin.IsPending(err)
		})
	}
	createChannel(t, cluster, "confirmed")
	waitForWitnesses(t, cluster, func(names []string) bool { return slices.Equal(names, []string{"origin-3"}) })
}

func TestSnapshotsFromBeforeANewSetOfWitnessesAreRefused(t *testing.T) {
	t.Parallel()
	cluster, controls, _ := startWithWitnesses(t, 6, nil)
	takeSnapshots(t, controls...)
	var replaced []*launcher.Node
	for index, name := range waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 }) {
		node := cluster.FindNode(name)
		if replaced = append(replaced, node); index == 0 {
			node.Kill()
		} else {
			require.NoError(t, node.Drain(t.Context()))
		}
		waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 && !slices.Contains(names, name) })
	}
	createChannel(t, cluster, "confirmed")
	killNodes(cluster.Nodes...)
	swapSnapshots(t, controls...)
	startNodes(t, slices.Concat(controls, replaced)...)
	requireWaiting(t, cluster, "has seen the Raft index", controls...)
}

// An orchestrator stops the next origin as soon as the substitute of the previous one is healthy.
func TestOriginsAreReplacedInTurnUnderNewNames(t *testing.T) {
	t.Parallel()
	for name, startsSubstituteFirst := range map[string]bool{"stop first": false, "start first": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, controls, origins := startWithWitnesses(t, 6, nil)
			names := waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 })
			substitutes := slices.DeleteFunc(slices.Clone(origins), func(node *launcher.Node) bool { return slices.Contains(names, node.Name) })
			killNodes(substitutes...)
			for _, substitute := range substitutes {
				replaced := origins[slices.IndexFunc(origins, func(node *launcher.Node) bool { return node.Zone == substitute.Zone && node != substitute })]
				if !startsSubstituteFirst {
					require.NoError(t, replaced.Drain(t.Context()))
				}
				startNodes(t, substitute)
				waitUntilHealthy(t, substitute)
				if startsSubstituteFirst {
					require.NoError(t, replaced.Drain(t.Context()))
				}
			}
			_, err := cluster.Admin.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: "confirmed"})
			require.NoError(t, err)
			survivors := slices.Concat(controls, substitutes)
			killNodes(survivors...)
			startNodes(t, survivors...)
			requireChannelAt(t, cluster, "confirmed", controls...)
		})
	}
}

func TestLocalClusterRestartsWithFewerOrigins(t *testing.T) {
	t.Parallel()
	config := launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(1), DataDirectory: t.TempDir()}
	config.NodeCounts[topology.RoleOrigin] = 3
	cluster := harness.StartCluster(t, config)
	waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 })
	createChannel(t, cluster, "shop")
	cluster.Stop()
	config.NodeCounts[topology.RoleOrigin] = 1
	_, err := harness.StartCluster(t, config).Admin.CreateKey(t.Context(), "shop", admin.CreateKeyRequest{})
	require.NoError(t, err)
}

// The data of an earlier release names no witnesses either.
func TestSnapshotsFromBeforeTheFirstWitnessAreRefused(t *testing.T) {
	t.Parallel()
	config := launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3), DataDirectory: t.TempDir()}
	cluster := harness.StartCluster(t, config)
	createChannel(t, cluster, "shop")
	takeSnapshots(t, cluster.Nodes...)
	cluster.Stop()
	config.NodeCounts[topology.RoleOrigin] = 3
	cluster = harness.StartCluster(t, config)
	controls, origins := cluster.ListNodes(topology.RoleControl), cluster.ListNodes(topology.RoleOrigin)
	waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 })
	advanceTerms(t, controls)
	createChannel(t, cluster, "confirmed")
	swapSnapshots(t, controls...)
	startNodes(t, controls...)
	requireWaiting(t, cluster, "has seen the Raft index", controls...)

	// Nothing shows their age while no origin runs. They stop when one does.
	killNodes(slices.Concat(origins, controls)...)
	startNodes(t, controls...)
	waitUntilHealthy(t, controls...)
	startNodes(t, origins...)
	harness.WaitUntil(t, "the end of a member", func() bool {
		return strings.Contains(readLog(t, controls[0])+readLog(t, controls[1])+readLog(t, controls[2]), "has seen the Raft position")
	})
}

func TestOriginsThatAlreadyFollowEtcdBecomeWitnesses(t *testing.T) {
	t.Parallel()
	config := launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(1)}
	config.NodeCounts[topology.RoleOrigin] = 3
	cluster := harness.StartCluster(t, config)
	waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 })
	// A control node that restarts without a set hears only from origins that already follow its cluster.
	control, origins := cluster.Nodes[0], cluster.ListNodes(topology.RoleOrigin)
	table := metadata.NewTable[witness.Set](harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl)), "witnesses")
	signalOrigins := func(signal syscall.Signal) {
		for _, origin := range origins {
			require.NoError(t, origin.Signal(signal))
		}
	}
	signalOrigins(syscall.SIGSTOP)
	harness.WaitUntil(t, "the set stays deleted", func() bool {
		entry, err := table.Get(t.Context(), "set")
		require.NoError(t, err)
		_, err = table.CompareAndDelete(t.Context(), "set", entry.Revision)
		require.NoError(t, err)
		time.Sleep(time.Second)
		return !entry.Exists()
	})
	control.Kill()
	signalOrigins(syscall.SIGCONT)
	startNodes(t, control)
	waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 })
}

func TestWitnessIsReplacedUnderALeaderThatTheOriginsDoNotKnow(t *testing.T) {
	t.Parallel()
	cluster, controls, origins := startWithWitnesses(t, 6, nil)
	leaders, _ := harness.DivideControls(t, &launcher.Cluster{Nodes: controls}, true)
	var addresses []string
	for _, control := range controls {
		if control != leaders[0] {
			addresses = append(addresses, control.Address("etcd"))
		}
	}
	for _, origin := range origins {
		origin.Kill()
		origin.Command = append(slices.DeleteFunc(origin.Command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd=") }), "--etcd="+strings.Join(addresses, ","))
		harness.StartAndWaitUntilHealthy(t, origin)
	}
	lostName := waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 })[0]
	cluster.FindNode(lostName).Kill()
	waitForWitnesses(t, cluster, func(names []string) bool { return len(names) == 3 && !slices.Contains(names, lostName) })
}

func TestControlNodeThatTheOriginsDoNotKnowConfirmsChanges(t *testing.T) {
	t.Parallel()
	counts := harness.BuildControlOnlyCounts(3)
	counts[topology.RoleOrigin] = 3
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: counts})
	unknown := cluster.FindNode("control-3")
	createWitnessedChannel(t, cluster, cluster.FindNode("origin-1"))
	for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
		origin.Kill()
		origin.Command = append(slices.DeleteFunc(origin.Command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd=") }),
			"--etcd="+cluster.FindNode("control-1").Address("etcd")+","+cluster.FindNode("control-2").Address("etcd"))
		harness.StartAndWaitUntilHealthy(t, origin)
	}
	unknown.Kill()
	harness.StartAndWaitUntilHealthy(t, unknown)
	harness.WaitUntil(t, "a confirmed change through "+unknown.Name, func() bool {
		_, err := admin.NewClient(cluster.AdminToken, unknown.URL).UpdateSettings(t.Context(), "confirmed", admin.SettingsPatch{IsPassThrough: new(true)})
		return err == nil
	})
}
