//go:build e2e

package release

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/checker"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/node/launcher"
)

const upgradeChannelCount = 4

// rollingUpgrade is a cluster whose hosts, viewers and stores are recorded while its nodes restart.
type rollingUpgrade struct {
	cluster          *launcher.Cluster
	historyDirectory string
	recorder         *history.Recorder
	// clients are stopped in this order.
	clients    []*exec.Cmd
	faultCount int
}

// TestRollingUpgrade follows the procedure of docs/guide/operations.md, with a failover from each version to the other.
//
//ci:extended the bystanders may not stall
//ci:cores 4
func TestRollingUpgrade(t *testing.T) {
	releasedExecutable := buildCommit(t, fifthReleaseCommit)
	cluster := harness.StartCluster(t, launcher.Config{
		Executable: releasedExecutable,
		// With three origins, every channel has stores of both versions.
		NodeCounts:    map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleIngest: 1},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_DIRECT_EDGE_LIMIT=0"} },
	})
	upgrade := startRollingUpgrade(t, cluster, releasedExecutable)
	upgrade.upgradeRoles(t, topology.RoleRouter, topology.RoleEdge, topology.RoleRelay)

	// A released ingest node keeps its hosts for hours, so it must work with the origins and control nodes of both versions.
	transcoded := harness.RecordChannel(t, cluster, "transcoded", "144p")
	host := harness.StartFFmpeg(t, harness.PhoneArguments+transcoded.FormatOutput("rtmp", "ingest-1"))
	transcoded.WaitForParts(t, 5)
	upgrade.upgradeRoles(t, topology.RoleOrigin, topology.RoleControl)
	transcoded.WaitForParts(t, 5)
	require.NoError(t, harness.FindLoss(transcoded.ListParts()))
	require.NoError(t, host.Command.Process.Kill())

	upgrade.upgradeRoles(t, topology.RoleIngest)
	upgrade.postCue(t, "shop-1", "upgraded")
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "cues", "shop-1"), "upgraded")
	upgrade.checkHistory(t)
}

func startRollingUpgrade(t *testing.T, cluster *launcher.Cluster, releasedExecutable string) *rollingUpgrade {
	upgrade := &rollingUpgrade{cluster: cluster, historyDirectory: t.TempDir()}
	var err error
	upgrade.recorder, err = history.NewRecorder(upgrade.historyDirectory, "upgrade")
	require.NoError(t, err)
	encoding := exec.Command(releasedExecutable, "encode", "shop", "--channels", fmt.Sprint(upgradeChannelCount),
		"--announcement-interval", "2s", "--admin-url", cluster.AdminURL, "--admin-token", cluster.AdminToken,
		"--history", upgrade.historyDirectory)
	harness.StartProcess(t, encoding)

	arguments := []string{"record", upgrade.historyDirectory, "--duration", "1h"}
	for number := 1; number <= upgradeChannelCount; number++ {
		channel := fmt.Sprint("shop-", number)
		harness.WaitUntilPlaying(t, cluster, channel)
		for _, node := range slices.Concat(cluster.ListNodes(topology.RoleRouter), cluster.ListNodes(topology.RoleEdge)) {
			arguments = append(arguments, "--url", node.URL+"/live/"+channel+"/index.m3u8")
		}
	}
	for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
		arguments = append(arguments, "--store", origin.Name+"="+origin.DataDirectory)
	}
	recording := exec.Command(harness.ExecutablePath, arguments...)
	harness.StartProcess(t, recording)
	upgrade.clients = []*exec.Cmd{recording, encoding}
	return upgrade
}

func (u *rollingUpgrade) upgradeRoles(t *testing.T, roles ...topology.Role) {
	for _, role := range roles {
		for _, node := range u.cluster.ListNodes(role) {
			if u.upgradeNode(t, node); node.Name == "origin-1" {
				u.failOverThrough(t, node)
			}
		}
	}
}

// upgradeNode drains a node and starts it from the binary under test.
func (u *rollingUpgrade) upgradeNode(t *testing.T, node *launcher.Node) {
	u.restartNode(t, node, "upgrade", func(ctx context.Context) {
		require.NoError(t, node.Drain(ctx))
		node.Command[0] = harness.ExecutablePath
	})
}

// failOverThrough kills released writers until the only upgraded origin has taken a channel over, and then kills that one.
func (u *rollingUpgrade) failOverThrough(t *testing.T, upgraded *launcher.Node) {
	harness.WaitUntil(t, "a takeover by "+upgraded.Name, func() bool {
		u.killWriter(t, u.cluster.FindNode(harness.ReadChannel(t, u.cluster, "shop-1").Writer))
		return u.findWrittenChannel(t, upgraded) != ""
	})
	u.postCue(t, u.findWrittenChannel(t, upgraded), "mixed")
	u.killWriter(t, upgraded)
}

// killWriter kills an origin, and starts the same binary again once others write its channels.
func (u *rollingUpgrade) killWriter(t *testing.T, node *launcher.Node) {
	u.restartNode(t, node, "kill", func(context.Context) {
		node.Kill()
		harness.WaitUntil(t, "the takeover from "+node.Name, func() bool { return u.findWrittenChannel(t, node) == "" })
	})
}

// findWrittenChannel returns the name of a channel whose writer is node, or "".
func (u *rollingUpgrade) findWrittenChannel(t *testing.T, node *launcher.Node) string {
	channels, err := u.cluster.Admin.ListChannels(t.Context())
	require.NoError(t, err)
	for _, channel := range channels {
		if channel.Writer == node.Name {
			return channel.Name
		}
	}
	return ""
}

// postCue starts a cue, which the checker then requires in the channel's playlists.
func (u *rollingUpgrade) postCue(t *testing.T, channel, id string) {
	harness.RunChannelCommand(t, u.cluster, "cue", channel, id, "title=Linen shirt")
	u.recorder.Record(history.Event{Cue: &history.Cue{Channel: channel, ID: id}})
}

func (u *rollingUpgrade) restartNode(t *testing.T, node *launcher.Node, action string, stopNode func(context.Context)) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	u.faultCount++
	u.recorder.Record(history.Event{Fault: &history.Fault{ID: u.faultCount, Label: action + " " + node.Name}})
	stopNode(ctx)
	require.NoError(t, node.Start())
	require.NoError(t, node.WaitUntilHealthy(ctx))
	u.recorder.Record(history.Event{Fault: &history.Fault{ID: u.faultCount, IsEnd: true}})
	if node.Role == topology.RoleOrigin {
		harness.WaitUntil(t, "three stores for every channel after the restart of "+node.Name, func() bool {
			_, metrics := harness.FetchURL(t, u.cluster.AdminURL+"/metrics")
			return strings.Contains(metrics, "\nvaselka_cluster_under_replicated_channels 0\n")
		})
	}
}

func (u *rollingUpgrade) checkHistory(t *testing.T) {
	for _, client := range u.clients {
		require.NoError(t, client.Process.Signal(os.Interrupt))
		require.NoError(t, client.Wait())
	}
	require.NoError(t, u.recorder.Close())
	report, err := checker.Check(u.historyDirectory, checker.Options{ClockTolerance: checker.DefaultClockTolerance})
	require.NoError(t, err)
	require.NoError(t, report.WriteText(t.Output()))
	require.NoError(t, report.Err())
	assert.Zero(t, report.LostFrameCount)
	assert.Empty(t, report.StoppedChannels)
	assert.Positive(t, report.AuditedPartCount)
	for _, promise := range []checker.Promise{checker.P1, checker.P2, checker.P3, checker.P4} {
		assert.Positive(t, report.Promises[promise].CheckCount, promise)
	}
}
