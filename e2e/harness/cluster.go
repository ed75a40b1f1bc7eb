//go:build e2e

package harness

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/demo"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// StartCluster starts a cluster on free ports. If the test fails, it prints the end of each node's log.
func StartCluster(t testing.TB, config launcher.Config) *launcher.Cluster {
	t.Helper()
	config.Executable = cmp.Or(config.Executable, ExecutablePath)
	if config.DataDirectory == "" {
		config.DataDirectory = t.TempDir()
	}
	cluster, err := launcher.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Stop()
		if t.Failed() {
			printLogs(t, cluster)
		}
	})
	return cluster
}

func printLogs(t testing.TB, cluster *launcher.Cluster) {
	const lineCount = 8
	for _, node := range cluster.Nodes {
		data, _ := os.ReadFile(node.LogPath)
		lines := strings.Split(strings.TrimSpace(string(data)), "\n")
		t.Logf("log of %s:\n%s", node.Name, strings.Join(lines[max(0, len(lines)-lineCount):], "\n"))
	}
}

// StartChannel creates a channel, publishes synthetic frames until the test ends, and waits until it plays.
func StartChannel(t *testing.T, cluster *launcher.Cluster, name string) *encoder.Host {
	t.Helper()
	host := StartHost(t, cluster, name)
	WaitUntilPlaying(t, cluster, name)
	return host
}

// StartHost is StartChannel without the wait.
func StartHost(t *testing.T, cluster *launcher.Cluster, name string) *encoder.Host {
	t.Helper()
	host, err := demo.NewHost(t.Context(), cluster, name, 0)
	require.NoError(t, err)
	var task sync.WaitGroup
	task.Go(func() {
		if err := host.Run(t.Context()); err != nil {
			t.Log(err)
		}
	})
	t.Cleanup(task.Wait)
	return host
}

func WaitUntilPlaying(t *testing.T, cluster *launcher.Cluster, name string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), WaitTimeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilPlaying(ctx, name))
}

// AssertPlaysForNewViewer follows the router to an edge, and waits there for the next part.
func AssertPlaysForNewViewer(t *testing.T, cluster *launcher.Cluster, channel string) {
	t.Helper()
	statusCode, body := FetchURL(t, cluster.PlaybackURL+"/live/"+channel+"/index.m3u8")
	require.Equal(t, http.StatusOK, statusCode, body)
	lines := strings.Fields(body)
	playlistURL, err := url.Parse(lines[len(lines)-1])
	require.NoError(t, err)
	before, query := FetchMediaPlaylist(t, playlistURL.String()), playlistURL.Query()
	query.Set("_HLS_msn", fmt.Sprint(before.MediaSequence+len(before.Segments)))
	query.Set("_HLS_part", fmt.Sprint(len(before.Parts)))
	playlistURL.RawQuery = query.Encode()
	after := FetchMediaPlaylist(t, playlistURL.String())
	require.NotEqual(t, before.PreloadHint, after.PreloadHint)
	require.False(t, after.Segments[len(after.Segments)-1].Gap)
}

func BuildControlOnlyCounts(controlCount int) map[topology.Role]int {
	return map[topology.Role]int{
		topology.RoleControl: controlCount, topology.RoleOrigin: 0, topology.RoleRelay: 0, topology.RoleEdge: 0, topology.RoleRouter: 0,
	}
}

func StartAndWaitUntilHealthy(t *testing.T, nodes ...*launcher.Node) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	for _, node := range nodes {
		require.NoError(t, node.WaitUntilHealthy(t.Context()))
	}
}
