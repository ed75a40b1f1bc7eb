//go:build e2e

package e2e

import (
	"cmp"
	"context"
	"flag"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/loadgen"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/node/launcher"
)

var previousReleasePath = flag.String("previous-release", "", "vaselka binary that the upgrade test starts from (default: the one under test)")

// writeSharedCertificate writes what the first release's "vaselka certificate" did.
func writeSharedCertificate(t *testing.T, directory string) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	shared, err := authority.IssueNode("node")
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(directory, 0o700))
	for name, data := range map[string][]byte{"ca.crt": authority.Certificate, "ca.key": authority.Key, "node.crt": shared.Certificate, "node.key": shared.Key} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
	}
}

// runViewers plays the bystanders' channel with one group of new viewers after another, until ctx ends.
func runViewers(ctx context.Context, t *testing.T, playbackURL string) {
	description, err := scenario.Parse([]byte("{duration: 8s, shaper: none, probes: 0, channels: {prefix: bystander}, audiences: [{viewers: 20, ramp: 2s}]}"))
	assert.NoError(t, err)
	population, err := viewer.NewPopulation(description)
	for assert.NoError(t, err) && ctx.Err() == nil {
		var result *loadgen.Result
		if result, err = loadgen.Run(t.Context(), loadgen.Config{
			Scenario: description, Population: population, Shard: scenario.OnlyShard, StartTime: time.Now(),
			PlaybackURLs: []string{playbackURL}, WorkerCount: 1, Progress: io.Discard,
		}); err == nil {
			built := report.Build(result.Viewers, nil)
			t.Logf("deal reach %.3f", built.DealReach)
			assert.Zero(t, built.NeverStartedCount)
			assert.Empty(t, result.Traffic.InvalidBodies)
		}
	}
}

// TestUpgradeFromASharedCertificate follows the steps of CHANGELOG.md. Each node gets only the files that they name.
func TestUpgradeFromASharedCertificate(t *testing.T) {
	t.Parallel()
	directory, executable := t.TempDir(), cmp.Or(*previousReleasePath, executablePath)
	issuedDirectory := filepath.Join(directory, "certificates")
	writeSharedCertificate(t, issuedDirectory)
	formatInstalledPath := func(nodeName, fileName string) string {
		return filepath.Join(directory, "installed", nodeName, fileName)
	}
	installFiles := func(nodeName string, fileNames ...string) {
		require.NoError(t, os.MkdirAll(formatInstalledPath(nodeName, ""), 0o700))
		for _, fileName := range fileNames {
			require.NoError(t, os.Symlink(filepath.Join(issuedDirectory, fileName), formatInstalledPath(nodeName, fileName)))
		}
	}
	counts := map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: 1}
	cluster := startIsolation(t, launcher.Config{DataDirectory: directory, NodeCounts: counts, ConfigureNode: func(node *launcher.NodeConfig) {
		installFiles(node.Name, "ca.crt", "node.crt", "node.key", "server.crt", "server.key")
		node.ExtraArguments = []string{"--certificate-dir", formatInstalledPath(node.Name, "")}
		node.ConfigureCommand = func(command *exec.Cmd) { command.Path = executable }
	}}).Cluster
	sharedConfig, err := pki.LoadNodeConfig(pki.GetSharedFiles(issuedDirectory))
	require.NoError(t, err)

	var viewers sync.WaitGroup
	defer viewers.Wait()
	ctx, stopViewers := context.WithCancel(t.Context())
	defer stopViewers()
	viewers.Go(func() { runViewers(ctx, t, cluster.PlaybackURL) })
	restartEachNode := func(prepare func(*launcher.Node)) {
		for _, role := range []topology.Role{topology.RoleRouter, topology.RoleEdge, topology.RoleRelay, topology.RoleOrigin, topology.RoleControl} {
			for _, node := range cluster.ListNodes(role) {
				prepare(node)
				require.NoError(t, node.Drain(ctx))
				require.NoError(t, node.Start())
				require.NoError(t, node.WaitUntilHealthy(ctx))
			}
			waitUntilPlaying(t, cluster, bystanderChannel)
		}
	}
	executable = executablePath
	restartEachNode(func(node *launcher.Node) { installFiles(node.Name, string(node.Role)+".crt", string(node.Role)+".key") })
	_, err = metadata.NewChannels(newEtcdClient(t, cluster, sharedConfig)).List(ctx)
	require.NoError(t, err)
	restartEachNode(func(node *launcher.Node) { require.NoError(t, os.Remove(formatInstalledPath(node.Name, "node.crt"))) })

	for _, node := range cluster.Nodes {
		assert.NotContains(t, readTextFile(t, node.LogPath), "access denied", node.Name)
	}
	stopViewers()
	assertPlaysForNewViewer(t, cluster, bystanderChannel)
	_, err = metadata.NewChannels(newEtcdClient(t, cluster, sharedConfig)).List(t.Context())
	require.ErrorContains(t, err, "names no role")
	requireEtcdDenials(t, cluster, sharedConfig)
}
