package chaos

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/node/launcher"
)

func TestRandomLanesDrawEveryActionButTheScriptedOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawn := map[scenario.Action]bool{
		scenario.ActionDrain: true, scenario.ActionDelay: true, scenario.ActionThrottle: true, scenario.ActionLimitCPU: true,
		scenario.ActionRestore: true, scenario.ActionRotateKey: true, scenario.ActionPostCues: true, scenario.ActionShapeUplink: true,
	}
	for range 1000 {
		for _, drawFault := range lanes {
			fault := drawFault(random)
			require.Equal(t, fault.Action.HasTargets(), len(fault.Targets) > 0, fault)
			drawn[fault.Action] = true
		}
	}
	for action := range actions {
		require.True(t, action.IsArchiveFault() || drawn[action], action)
	}
}

func TestLimitsFollowWhatTheFaultHits(t *testing.T) {
	cluster := new(launcher.Cluster)
	for _, role := range []topology.Role{"origin", "origin", "origin", "edge", "edge", "relay"} {
		cluster.Nodes = append(cluster.Nodes, &launcher.Node{NodeConfig: launcher.NodeConfig{Role: role}})
	}
	for _, test := range []struct {
		action   scenario.Action
		nodes    []*launcher.Node
		expected history.Limits
	}{
		{scenario.ActionKill, cluster.Nodes[:1], history.Limits{PartInterval: 400 * time.Millisecond, IsLossless: true, IsStallFree: true}},
		{scenario.ActionPause, cluster.Nodes[:1], history.Limits{PartInterval: 800 * time.Millisecond, IsLossless: true, IsStallFree: true}},
		{scenario.ActionKill, cluster.Nodes[:2], history.Limits{Recovery: 3 * time.Second}},
		{scenario.ActionPowerLoss, cluster.Nodes, history.Limits{Recovery: 3 * time.Second}},
		{scenario.ActionPartition, cluster.Nodes[3:4], history.Limits{ViewerInterval: 1500 * time.Millisecond, IsLossless: true}},
		{scenario.ActionKill, cluster.Nodes[5:], history.Limits{PartInterval: 3 * time.Second}},
	} {
		j := &injection{Injector: &Injector{scenario: scenario.NewDefault(), Testbed: Testbed{Cluster: cluster}}, fault: scenario.Fault{Action: test.action}, nodes: test.nodes}
		require.Equal(t, test.expected, j.limits(), "%s of %d nodes", test.action, len(test.nodes))
	}
}

func TestDiskNeedsPrivateNamespaces(t *testing.T) {
	_, err := createDisk(filepath.Join(t.TempDir(), "origin-1"), 1)
	require.ErrorContains(t, err, "outside private namespaces")
}
