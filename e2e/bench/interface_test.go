//go:build e2e

package bench

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func startSingleEdge(t *testing.T, edgeArguments ...string) *launcher.Cluster {
	return harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleEdge: 1},
		NodeFlags:  launcher.NodeFlags{topology.RoleEdge: edgeArguments},
	})
}

// shapeLoopback sends the output of the servers through one first-in, first-out queue of 200 Mbit/s.
func shapeLoopback(t *testing.T, serverURLs ...string) {
	commands := []string{
		"ip link set lo mtu 1500",
		"tc qdisc add dev lo root handle 1: htb default 0",
		"tc class add dev lo parent 1: classid 1:1 htb rate 100gbit quantum 60000",
		"tc qdisc add dev lo parent 1:1 tbf rate 200mbit burst 256k latency 50ms",
	}
	for _, serverURL := range serverURLs {
		parsed, err := url.Parse(serverURL)
		require.NoError(t, err)
		commands = append(commands, "tc filter add dev lo parent 1: protocol ip u32 match ip sport "+parsed.Port()+" 0xffff flowid 1:1")
	}
	for _, command := range commands {
		words := strings.Fields(command)
		harness.RunProgram(t, words[0], words[1:]...)
	}
}

// downloadRepeatedly adds the size of each successful response to totalSize until ctx ends. It uses one connection.
func downloadRepeatedly(ctx context.Context, getURL func() string, totalSize *atomic.Int64) {
	transport := new(http.Transport)
	defer transport.CloseIdleConnections()
	for {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, getURL(), nil)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return
		}
		if size, _ := io.Copy(io.Discard, response.Body); response.StatusCode == http.StatusOK {
			totalSize.Add(size)
		}
		_ = response.Body.Close()
	}
}

// measureShareOfInterface returns the edge's share of an interface that another server uses with as many connections.
func measureShareOfInterface(t *testing.T, edgeArguments ...string) float64 {
	const connectionCount = 16
	cluster := startSingleEdge(t, append(edgeArguments, "--workers=1", "--max-viewers=100")...)
	harness.StartChannel(t, cluster, "shoes")
	edgeURL, body := cluster.ListNodes(topology.RoleEdge)[0].URL, make([]byte, 1<<20)
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) }))
	defer other.Close()
	var segmentURL atomic.Value
	selectNewestSegment := func() {
		segments := harness.FetchMediaPlaylist(t, edgeURL+"/live/shoes/1080p.m3u8").Segments
		segmentURL.Store(edgeURL + "/live/shoes/" + segments[len(segments)-1].URI)
	}
	selectNewestSegment()
	shapeLoopback(t, edgeURL, other.URL)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	var edgeSize, otherSize atomic.Int64
	var downloads sync.WaitGroup
	for range connectionCount {
		downloads.Go(func() { downloadRepeatedly(ctx, func() string { return segmentURL.Load().(string) }, &edgeSize) })
		downloads.Go(func() { downloadRepeatedly(ctx, func() string { return other.URL }, &otherSize) })
	}
	for ctx.Err() == nil {
		time.Sleep(time.Second)
		selectNewestSegment()
	}
	downloads.Wait()
	require.Positive(t, edgeSize.Load())
	t.Logf("the edge sent %d bytes, and the other server %d", edgeSize.Load(), otherSize.Load())
	return float64(edgeSize.Load()) / float64(edgeSize.Load()+otherSize.Load())
}

//ci:extended it measures throughput
func TestEdgeWithAConfiguredRateCompetesForItsInterface(t *testing.T) {
	if harness.SkipUnlessRoot(t); harness.EnterNetworkNamespace(t) {
		require.Greater(t, measureShareOfInterface(t, "--max-egress-mbps=200"), 0.3)
	}
}

//ci:extended it measures throughput
func TestBulkTransfersLeaveAnEdgeAShareOfItsInterface(t *testing.T) {
	if harness.SkipUnlessRoot(t); harness.EnterNetworkNamespace(t) {
		require.Greater(t, measureShareOfInterface(t), 0.12)
	}
}
