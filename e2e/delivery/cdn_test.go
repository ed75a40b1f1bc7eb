//go:build e2e

package delivery

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/cdn"
	"vaselka/internal/lab/network/cache"
	"vaselka/internal/node/launcher"
)

const cdnSecret = "0123456789abcdef0123456789abcdef"

// cdnCluster has CDNs, whose caches a test starts.
type cdnCluster struct {
	*launcher.Cluster
	addresses map[string]string
	routerURL string
}

func startCDNCluster(t *testing.T, config launcher.Config, names []string, arguments map[topology.Role][]string) *cdnCluster {
	cluster, secrets := &cdnCluster{addresses: map[string]string{}}, ""
	var routerArguments []string
	for _, name := range names {
		address, err := cache.FindFreeAddress()
		require.NoError(t, err)
		cluster.addresses[name], secrets = address, secrets+name+"="+cdnSecret+name+"\n"
		routerArguments = append(routerArguments, "--cdn", name+"=http://"+address)
	}
	secretPath := harness.WriteTemporaryFile(t, "cdn.secrets", secrets)
	config.ConfigureNode = func(node *launcher.NodeConfig) {
		node.ExtraArguments = slices.Concat(map[topology.Role][]string{
			topology.RoleRouter: routerArguments, topology.RoleEdge: {"--cdn-secret-file", secretPath},
		}[node.Role], arguments[node.Role])
	}
	cluster.Cluster = harness.StartCluster(t, config)
	cluster.routerURL = cluster.ListNodes(topology.RoleRouter)[0].URL
	return cluster
}

func (c *cdnCluster) startCDN(t *testing.T, name string, config cache.Config, tiers ...cache.Kind) cache.Chain {
	config.Address, config.Secret, config.Directory = c.addresses[name], cdnSecret+name, t.TempDir()
	for _, edge := range c.ListNodes(topology.RoleEdge) {
		config.Upstreams = append(config.Upstreams, edge.Address("http"))
	}
	chain, err := cache.StartChain(t.Context(), tiers, config)
	require.NoError(t, err)
	t.Cleanup(chain.Close)
	return chain
}

// findPlaylistURL returns the URL of the lowest rung on the primary pathway of the multivariant playlist at indexURL.
func findPlaylistURL(t *testing.T, indexURL string) string {
	harness.WaitForAnswer(t, indexURL, http.StatusOK, "")
	_, text := harness.FetchURL(t, indexURL)
	return regexp.MustCompile(`(?m)^http.*/240p\.m3u8.*$`).FindString(text)
}

// TestPromisesHoldThroughOrdinaryCaches lets each client change between two CDNs, which have every kind of cache between them.
//
//ci:extended the verdict includes the freshness of P3
//ci:cores 4
func TestPromisesHoldThroughOrdinaryCaches(t *testing.T) {
	for name, tiers := range map[string][2][]cache.Kind{
		"programs":      {{cache.KindVarnish, cache.KindNginx}, {cache.KindNginx, cache.KindVarnish}},
		"first models":  {{"cloudfront", "cloudfront"}, {"fastly", "cloudflare"}},
		"second models": {{"akamai", "media-cdn"}, {"traffic-server", "standard"}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCDNCluster(t, launcher.Config{}, []string{"a", "b"}, map[topology.Role][]string{topology.RoleEdge: {"--shield"}})
			chains := []cache.Chain{cluster.startCDN(t, "a", cache.Config{}, tiers[0]...), cluster.startCDN(t, "b", cache.Config{}, tiers[1]...)}
			harness.StartHost(t, cluster.Cluster, "shop")
			indexURL := cluster.routerURL + "/live/shop/index.m3u8"
			harness.WaitForAnswer(t, findPlaylistURL(t, indexURL), http.StatusOK, "")
			channel := harness.ReadChannel(t, cluster.Cluster, "shop")

			var faults sync.WaitGroup
			defer faults.Wait()
			faults.Go(func() {
				time.Sleep(4 * time.Second)
				cluster.FindNode(channel.Writer).Kill()
				for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
					time.Sleep(3 * time.Second)
					for _, node := range append(cluster.ListNodes(topology.RoleRelay), cluster.ListNodes(topology.RoleOrigin)...) {
						if node.Name != channel.Writer {
							assert.NoError(t, node.Signal(signal))
						}
					}
				}
			})
			historyDirectory := t.TempDir()
			harness.RunVaselka(t, "record", historyDirectory, "--duration", "20s", "--url", strings.Repeat(indexURL+",", 11)+indexURL+"?hold=long")
			t.Log(harness.RunVaselka(t, "check", historyDirectory, "--cdn-tiers", "2"))
			for _, chain := range chains {
				counts, err := chain[0].ReadCounts()
				require.NoError(t, err)
				require.Greater(t, counts.RequestCount, counts.MissCount, "the cache must have shared responses")
			}
		})
	}
}

func TestStockClientPlaysThroughOrdinaryCaches(t *testing.T) {
	t.Parallel()
	cluster := startCDNCluster(t, harness.PlaybackClusterConfig, []string{"a"}, map[topology.Role][]string{topology.RoleEdge: {"--shield"}})
	chain := cluster.startCDN(t, "a", cache.Config{}, cache.KindVarnish, cache.KindNginx)
	harness.StartHost(t, cluster.Cluster, "shop")
	indexURL := cluster.routerURL + "/live/shop/index.m3u8"
	playlistURL := findPlaylistURL(t, indexURL)
	harness.WaitForAnswer(t, playlistURL, http.StatusOK, "")
	harness.RunClient(t, "ffmpeg", "-v", "error", "-i", indexURL, "-map", "0:v:0", "-frames:v", "60", "-f", "null", "-")
	harness.WaitForAnswer(t, cluster.ListNodes(topology.RoleEdge)[0].URL+"/live/shop/240p.m3u8", http.StatusForbidden, "")

	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	// As in "vaselka up", nodes of other roles follow the edges.
	slices.Reverse(cluster.Nodes)
	assert.NoError(t, cluster.WaitUntilPlaying(ctx, "shop"), "vaselka up must start with shields")
	slices.Reverse(cluster.Nodes)

	t.Run("a cache that forwards every path gets only the health", func(t *testing.T) {
		for path, expectedStatus := range map[string]int{
			"/healthz": http.StatusOK, "/metrics": http.StatusNotFound, "/live/shop/240p.m3u8": http.StatusNotFound,
		} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.ListNodes(topology.RoleEdge)[0].URL+path, nil)
			require.NoError(t, err)
			request.Header.Set(cdn.SecretHeader, cdnSecret+"a")
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, expectedStatus, response.StatusCode, path)
		}
	})

	// Only a late source gives a shared answer. That to a request which came too early would hide the playlist from others.
	t.Run("waiting players share one retry-later", func(t *testing.T) {
		const viewerCount = 100
		_, text := harness.FetchURL(t, playlistURL)
		sequence, err := strconv.Atoi(regexp.MustCompile(`PRELOAD-HINT.*/(\d+)\.\d\.m4s`).FindStringSubmatch(text)[1])
		require.NoError(t, err)
		for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
			require.NoError(t, origin.Signal(syscall.SIGSTOP))
			t.Cleanup(func() { assert.NoError(t, origin.Signal(syscall.SIGCONT)) })
		}
		harness.WaitForAnswer(t, playlistURL, http.StatusServiceUnavailable, "unconfirmed")
		target := playlistURL + "&attempt=0&_HLS_msn=" + strconv.Itoa(sequence+1)
		countMisses := func() int64 {
			counts, err := chain[0].ReadCounts()
			require.NoError(t, err)
			return counts.MissCount
		}
		var viewers sync.WaitGroup
		initialCount := countMisses()
		for range viewerCount {
			viewers.Go(func() {
				if response, err := http.Get(target); assert.NoError(t, err) {
					defer response.Body.Close()
					_, _ = io.Copy(io.Discard, response.Body)
				}
			})
		}
		viewers.Wait()
		time.Sleep(time.Second) // Varnish's threads add their counts when they become idle.
		require.Less(t, countMisses()-initialCount, int64(viewerCount/4))
	})
}

// nginx's cache lock would send these requests to the backend one after the other, for 5 s.
func TestNginxDoesNotSerializePlainPlaylistRequests(t *testing.T) {
	t.Parallel()
	const viewerCount = 5
	var arrivalCount atomic.Int32
	allArrived := make(chan struct{})
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if arrivalCount.Add(1) == viewerCount {
			close(allArrived)
		}
		select {
		case <-allArrived:
		case <-time.After(4 * time.Second):
			writer.WriteHeader(http.StatusGatewayTimeout)
		}
	}))
	defer backend.Close()
	address, err := cache.FindFreeAddress()
	require.NoError(t, err)
	chain, err := cache.StartChain(t.Context(), []cache.Kind{cache.KindNginx},
		cache.Config{Address: address, Secret: cdnSecret, Directory: t.TempDir(), Upstreams: []string{backend.Listener.Addr().String()}})
	require.NoError(t, err)
	defer chain.Close()
	var viewers sync.WaitGroup
	for range viewerCount {
		viewers.Go(func() {
			if response, err := http.Get("http://" + address + "/cdn/7/live/shop/240p.m3u8?stream=1"); assert.NoError(t, err) {
				assert.NoError(t, response.Body.Close())
				assert.Equal(t, http.StatusOK, response.StatusCode)
			}
		})
	}
	viewers.Wait()
}
