//go:build e2e

package delivery

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/token"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/node/launcher"
)

// startVarnish runs the shipped configuration in front of edge, and returns its base URL.
func startVarnish(t *testing.T, edge *launcher.Node) string {
	t.Helper()
	return startVarnishWithBackend(t, edge.Address("http"))
}

func startVarnishWithBackend(t *testing.T, backendAddress string) string {
	t.Helper()
	configuration := strings.Replace(harness.ReadTextFile(t, "../../deploy/varnish/vaselka.vcl"), "127.0.0.1:8440", backendAddress, 1)
	return startVarnishWithConfiguration(t, strings.Replace(configuration, "SECRET_OF_THE_EDGES_CDN_SECRET_FILE", cdnSecret, 1))
}

func startVarnishWithConfiguration(t *testing.T, configuration string) string {
	t.Helper()
	configurationPath := harness.WriteTemporaryFile(t, "vaselka.vcl", configuration)
	instanceDirectory := t.TempDir()
	command := exec.Command("varnishd", "-F", "-j", "none", "-T", "127.0.0.1:0", "-n", instanceDirectory, "-f", configurationPath,
		"-a", "127.0.0.1:0", "-s", "malloc,64m", "-l", "4m", "-p", "rush_exponent=10000", "-p", "feature=+http2")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		assert.NoError(t, command.Process.Signal(syscall.SIGTERM))
		_ = command.Wait() // Varnish reports the signal in its exit status.
	})
	var match [][]byte
	harness.WaitUntil(t, "Varnish to listen", func() bool {
		output, _ := exec.Command("varnishadm", "-n", instanceDirectory, "debug.listen_address").Output() // It fails during the start.
		match = regexp.MustCompile(`127\.0\.0\.1 (\d+)`).FindSubmatch(output)
		return match != nil
	})
	return "http://127.0.0.1:" + string(match[1])
}

//ci:extended the verdict includes the 600 ms of P3
//ci:cores 4
func TestPromisesHoldThroughVarnish(t *testing.T) {
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	var urls []string
	for _, edge := range cluster.ListNodes(topology.RoleEdge) {
		url := startVarnish(t, edge) + "/live/shop/index.m3u8"
		urls = append(urls, url, url, url, url, url)
	}
	channel, err := cluster.Admin.Channel(t.Context(), "shop")
	require.NoError(t, err)

	// The pause makes every edge unable to confirm for longer than a blocking request may wait.
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(func() {
		// The schedule of faults counts from the recorder's first request for media, however long it takes to start.
		assert.Eventually(t, func() bool {
			metrics, err := usage.ScrapeMetrics(t.Context(), http.DefaultClient, cluster.ListNodes(topology.RoleEdge)[0].URL)
			return err == nil && metrics["vaselka_edge_viewers"] > 0
		}, harness.WaitTimeout, 100*time.Millisecond)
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
	harness.RunVaselka(t, "record", historyDirectory, "--duration", "20s", "--url", strings.Join(urls, ","))
	t.Log(harness.RunVaselka(t, "check", historyDirectory))
	require.Positive(t, countPlaylistRequests(t, cluster.ListNodes(topology.RoleEdge)[0], "unconfirmed"))
}

func TestVarnishCoalescesViewersWithTokens(t *testing.T) {
	t.Parallel()
	const viewerCount = 100
	key := strings.Repeat("k", token.MinKeySize)
	keyPath := harness.WriteTemporaryFile(t, "playback.keys", key)
	keys, err := token.ParseKeys(key)
	require.NoError(t, err)
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	edge := cluster.ListNodes(topology.RoleEdge)[0]
	edge.Kill()
	edge.Command = append(edge.Command, "--playback-key-file", keyPath)
	require.NoError(t, edge.Start())
	require.NoError(t, edge.WaitUntilHealthy(t.Context()))
	cacheURL := startVarnish(t, edge)
	signURL := func(channel string, lifetime time.Duration) string {
		signed, err := keys.Sign(channel, time.Now().Add(lifetime))
		require.NoError(t, err)
		return cacheURL + token.FormatPathPrefix(signed)
	}

	t.Run("ffmpeg passes the token on", func(t *testing.T) {
		harness.RunClient(t, "ffmpeg", "-v", "error", "-i", signURL("shop", time.Hour)+"/live/shop/240p.m3u8", "-frames:v", "30", "-f", "null", "-")
	})

	t.Run("a cached part still needs a valid token", func(t *testing.T) {
		path := "/live/shop/" + getPreloadHint(t, signURL("shop", time.Hour)).String()
		statusCode, _ := harness.FetchURL(t, signURL("shop", time.Hour)+path)
		require.Equal(t, http.StatusOK, statusCode)
		for _, baseURL := range []string{cacheURL, cacheURL + "/t/forged", signURL("other", time.Hour), signURL("shop", -time.Second)} {
			statusCode, body := harness.FetchURL(t, baseURL+path)
			require.Equal(t, http.StatusForbidden, statusCode, body)
		}
	})

	t.Run("a long hold outlasts 600 ms, and needs a token", func(t *testing.T) {
		sequence := getPreloadHint(t, signURL("shop", time.Hour)).Position.Sequence + 1
		path := fmt.Sprintf("/long-hold/live/shop/240p.m3u8?_HLS_msn=%d", sequence)
		statusCode, body := harness.FetchURL(t, signURL("shop", time.Hour)+path)
		require.Equal(t, http.StatusOK, statusCode, body)
		statusCode, body = harness.FetchURL(t, cacheURL+path)
		require.Equal(t, http.StatusForbidden, statusCode, body)
	})

	// A whole segment that has not begun takes longer than the edge holds a request.
	t.Run("waiting viewers share one retry-later", func(t *testing.T) {
		sequence := getPreloadHint(t, signURL("shop", time.Hour)).Position.Sequence + 1
		var viewers sync.WaitGroup
		for index := range viewerCount {
			url := fmt.Sprintf("%s/live/shop/480p.m3u8?CMCD=bl%%3D%d&_HLS_msn=%d",
				signURL("shop", time.Hour+time.Duration(index)*time.Second), index, sequence)
			viewers.Go(func() {
				if response, err := http.Get(url); assert.NoError(t, err) {
					defer response.Body.Close()
					_, _ = io.Copy(io.Discard, response.Body)
					assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
					assert.Empty(t, response.Header.Get("Age"))
				}
			})
		}
		viewers.Wait()
		countErrors := func() int { return countPlaylistRequests(t, edge, "not_ready") }
		harness.WaitUntil(t, "the edge to count the request", func() bool { return countErrors() > 0 })
		require.Less(t, countErrors(), viewerCount/10)
	})
}

func countPlaylistRequests(t *testing.T, edge *launcher.Node, outcome string) int {
	_, text := harness.FetchURL(t, edge.URL+"/metrics")
	match := regexp.MustCompile(`vaselka_edge_requests_total{outcome="` + outcome + `",resource="playlist"} (\d+)`).FindStringSubmatch(text)
	if match == nil {
		return 0
	}
	count, err := strconv.Atoi(match[1])
	require.NoError(t, err)
	return count
}
