//go:build e2e

package isolation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/node/launcher"
	"vaselka/web"
)

//ci:extended the bystanders may not stall
//ci:cores 4
func TestPlaybackClientsCannotHarmOthers(t *testing.T) {
	cluster := startIsolation(t, harness.PlaybackClusterConfig)
	edge, router := cluster.ListNodes(topology.RoleEdge)[0], cluster.ListNodes(topology.RoleRouter)[0]

	t.Run("responses that are never read", func(t *testing.T) {
		largest := slices.MaxFunc(web.WatchAssets(true), func(a, b web.Asset) int { return len(a.Bodies[""]) - len(b.Bodies[""]) })
		cluster.requireNoHarm(t, func(context.Context) {
			for range 400 {
				harness.RequestWithoutWindow(t, harness.OpenConnection(t, router), largest.Path, 250)
			}
		})
	})
	t.Run("scrapes and unknown channels", func(t *testing.T) {
		cluster.requireNoHarm(t, func(ctx context.Context) {
			var offenders sync.WaitGroup
			defer offenders.Wait()
			for _, node := range []*launcher.Node{edge, router} {
				offenders.Go(func() { requestRepeatedly(ctx, t, 1, http.MethodGet, func() string { return node.URL + "/metrics" }) })
				offenders.Go(func() {
					requestRepeatedly(ctx, t, 12, http.MethodGet, func() string { return fmt.Sprintf("%s/live/u%x/index.m3u8", node.URL, rand.Uint64()) })
				})
			}
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, body := harness.FetchURL(t, edge.URL+"/healthz")
				assert.Equal(t, "ok\n", body)
			}
		})
	})
	t.Run("one connection for more channels than fit", func(t *testing.T) {
		const channelCount = 16
		for index := range channelCount {
			harness.StartHost(t, cluster.Cluster, fmt.Sprint("other-", index))
		}
		cluster.requireNoHarm(t, func(ctx context.Context) {
			requestRepeatedly(ctx, t, 1, http.MethodGet, func() string { return fmt.Sprintf("%s/live/other-%d/1080p.m3u8", edge.URL, rand.IntN(channelCount)) })
			metrics, err := usage.ScrapeMetrics(t.Context(), http.DefaultClient, edge.URL)
			require.NoError(t, err)
			assert.InDelta(t, 9, metrics["vaselka_edge_channels"], 1)
		})
	})
	t.Run("connections without a token", func(t *testing.T) {
		token := requireTokens(t, cluster)
		cluster.requireNoHarm(t, func(context.Context) {
			for range harness.DescriptorLimit * 3 / 2 {
				harness.OpenConnection(t, router)
				// The edge may already have closed the connection.
				_, _ = io.WriteString(harness.OpenConnection(t, edge), "GET /live/x/authorize HTTP/1.1\r\nHost: x\r\n\r\n")
			}
			for _, node := range []*launcher.Node{edge, router} {
				for _, path := range []string{"/live/%s/index.m3u8", "/t/%[1]s/live/%[1]s/index.m3u8", "/%s", "/?token=%s"} {
					statusCode, _ := harness.FetchURL(t, node.URL+fmt.Sprintf(path, token))
					assert.Contains(t, []int{http.StatusForbidden, http.StatusNotFound}, statusCode)
				}
			}
		})
		for _, node := range cluster.Nodes {
			log, err := os.ReadFile(node.LogPath)
			require.NoError(t, err)
			assert.NotContains(t, string(log), token[strings.LastIndex(token, "."):], node.Name)
		}
	})
}

// requireTokens restarts the nodes that use playback keys with one, and returns the bystanders' token.
func requireTokens(t *testing.T, cluster *isolation) string {
	keyPath := filepath.Join(t.TempDir(), "playback-keys")
	require.NoError(t, os.WriteFile(keyPath, bytes.Repeat([]byte("k"), 32), 0o600))
	for _, role := range []topology.Role{topology.RoleControl, topology.RoleEdge, topology.RoleRouter} {
		node := cluster.ListNodes(role)[0]
		node.Kill()
		node.Command = append(node.Command, "--playback-key-file", keyPath)
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilHealthy(t.Context()))
	}
	token := strings.TrimSpace(harness.RunChannelCommand(t, cluster.Cluster, "token", harness.BystanderChannel))
	cluster.playbackURL += "/t/" + token
	return token
}

// requestRepeatedly keeps 100 requests in progress on each of connectionCount HTTP/2 connections, until ctx ends.
func requestRepeatedly(ctx context.Context, t *testing.T, connectionCount int, method string, drawURL func() string) {
	var clients sync.WaitGroup
	var responseCount atomic.Int64
	for range connectionCount {
		transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
		transport.Protocols.SetUnencryptedHTTP2(true)
		defer transport.CloseIdleConnections()
		for range 100 {
			clients.Go(func() {
				for ctx.Err() == nil {
					request, _ := http.NewRequestWithContext(ctx, method, drawURL(), nil)
					if response, err := transport.RoundTrip(request); err == nil {
						_, _ = io.Copy(io.Discard, response.Body)
						response.Body.Close()
						responseCount.Add(1)
					}
				}
			})
		}
	}
	clients.Wait()
	assert.Positive(t, responseCount.Load())
}
