//go:build e2e

package release

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// TestUpgradeWithAStop follows the steps of CHANGELOG.md. It also starts one node too early, and later one of the earlier release.
//
//ci:cores 4
func TestUpgradeWithAStop(t *testing.T) {
	releasedExecutable := buildCommit(t, fourthReleaseCommit)
	cluster := harness.StartCluster(t, launcher.Config{Executable: releasedExecutable, NodeCounts: map[topology.Role]int{topology.RoleIngest: 1}})
	runReleased := func(arguments ...string) string {
		return strings.TrimSpace(harness.RunProgram(t, releasedExecutable, harness.BuildAdminArguments(cluster, arguments...)...))
	}
	streamKey := runReleased("channel", "create", "shop")
	startBroadcast := func() *exec.Cmd {
		encoding := exec.Command(releasedExecutable, "encode", "shop", "--stream-key", streamKey, "--ingest", strings.Join(cluster.ListIngestAddresses(), ","))
		harness.StartProcess(t, encoding)
		harness.WaitUntilPlaying(t, cluster, "shop")
		return encoding
	}
	readNextSequence := func() int {
		playlist := harness.FetchMediaPlaylist(t, cluster.FindNode("edge-1").URL+"/live/shop/720p.m3u8")
		return playlist.MediaSequence + len(playlist.Segments)
	}
	encoding := startBroadcast()

	early := cluster.FindNode("relay-1")
	drainNode(t, early)
	startNodeFrom(t, early, harness.ExecutablePath)
	harness.WaitUntil(t, "the reason for waiting", func() bool { return hasLogText(t, early, "waiting for the nodes of an incompatible release to stop") })
	assert.False(t, isAnswering("http://"+early.Address("http")), "the early node is healthy")
	harness.AssertPlaysForNewViewer(t, cluster, "shop")
	releasedSequence := readNextSequence()

	require.NoError(t, encoding.Process.Signal(os.Interrupt))
	require.NoError(t, encoding.Wait())
	for _, role := range []topology.Role{
		topology.RoleIngest, topology.RoleRouter, topology.RoleEdge, topology.RoleRelay, topology.RoleOrigin, topology.RoleControl,
	} {
		var drains sync.WaitGroup
		for _, node := range cluster.ListNodes(role) {
			drains.Go(func() { drainNode(t, node) })
		}
		drains.Wait()
	}
	for _, node := range cluster.Nodes {
		startNodeFrom(t, node, harness.ExecutablePath)
	}
	for _, node := range cluster.Nodes {
		waitUntilHealthy(t, node)
	}
	startBroadcast()
	assert.GreaterOrEqual(t, readNextSequence(), releasedSequence, "the first playlist after the upgrade")
	harness.WaitUntil(t, "higher sequence numbers", func() bool { return readNextSequence() > releasedSequence+2 })
	runReleased("channel", "cue", "shop", "upgraded", "title=Linen shirt")

	stray := cluster.FindNode("edge-2")
	drainNode(t, stray)
	startNodeFrom(t, stray, releasedExecutable)
	harness.WaitUntil(t, "the reason for refusing "+stray.Name, func() bool {
		return slices.ContainsFunc(cluster.Nodes, func(node *launcher.Node) bool {
			return hasLogText(t, node, "refused a node of an incompatible release")
		})
	})
	assert.False(t, isAnswering("http://"+stray.Address("http")), "the stray node is healthy")
	statusCode, _ := harness.FetchURL(t, stray.URL+"/live/shop/720p.m3u8")
	assert.Equal(t, http.StatusServiceUnavailable, statusCode)
}

// TestControlNodeThatMissedTheUpgradeChangesNothing starts a member of etcd whose release deletes the keys that it does not know.
//
//ci:cores 4
func TestControlNodeThatMissedTheUpgradeChangesNothing(t *testing.T) {
	cluster := harness.StartCluster(t, launcher.Config{Executable: buildCommit(t, fourthReleaseCommit), NodeCounts: map[topology.Role]int{
		topology.RoleControl: 3, topology.RoleOrigin: 3, topology.RoleRelay: 0, topology.RoleEdge: 1,
	}})
	harness.RunChannelCommand(t, cluster, "create", "shop")
	stray := cluster.FindNode("control-3")
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	upgraded := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *launcher.Node) bool { return node == stray })
	for _, node := range upgraded {
		if node.Role == topology.RoleControl {
			node.Command = append(node.Command, "--etcd-unverified-nodes="+stray.Name, "--playback-key-file="+harness.WriteTemporaryFile(t, "keys", strings.Repeat("k", 40)))
		}
		startNodeFrom(t, node, harness.ExecutablePath)
	}
	for _, node := range upgraded {
		waitUntilHealthy(t, node)
	}
	harness.WaitUntil(t, "the revocation", func() bool { return cluster.Admin.RevokeViewer(t.Context(), "shop", "viewer-7") == nil })

	require.NoError(t, stray.Start())
	for _, text := range []string{"upgrade or remove it", "has not named the protocol version"} {
		harness.WaitUntil(t, "the log line "+text, func() bool {
			return slices.ContainsFunc(upgraded, func(node *launcher.Node) bool { return hasLogText(t, node, text) })
		})
	}
	assert.False(t, isAnswering(stray.URL), "the stray node is healthy")
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "revoked-viewers", "shop"), "viewer-7")

	// It is upgraded, and then rolled back while the others keep running. The repetitions vary the phase of their probes.
	releasedExecutable := stray.Command[0]
	countRefusals := func() (count int) {
		for _, node := range upgraded {
			count += strings.Count(harness.ReadTextFile(t, node.LogPath), "has not named the protocol version")
		}
		return count
	}
	for range 5 {
		stray.Kill()
		startNodeFrom(t, stray, harness.ExecutablePath)
		waitUntilHealthy(t, stray)
		stray.Kill()
		earlierCount := countRefusals()
		startNodeFrom(t, stray, releasedExecutable)
		harness.WaitUntil(t, "three more refusals", func() bool { return countRefusals() >= earlierCount+3 })
		assert.False(t, isAnswering(stray.URL), "the node that was rolled back is healthy")
		require.Contains(t, harness.RunChannelCommand(t, cluster, "revoked-viewers", "shop"), "viewer-7")
	}
}

func startNodeFrom(t *testing.T, node *launcher.Node, executable string) {
	node.Command[0] = executable
	require.NoError(t, node.Start())
}

func drainNode(t *testing.T, node *launcher.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	assert.NoError(t, node.Drain(ctx))
}

func waitUntilHealthy(t *testing.T, node *launcher.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	require.NoError(t, node.WaitUntilHealthy(ctx))
}

func hasLogText(t *testing.T, node *launcher.Node, text string) bool {
	return strings.Contains(harness.ReadTextFile(t, node.LogPath), text)
}
