//go:build e2e

package e2e

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

const linkRoundTrip = 400 * time.Millisecond

// slowLink forwards TCP connections with linkRoundTrip, and holds their bytes during an outage.
type slowLink struct{ outage sync.RWMutex }

// listen returns the link's address for the server whose address findServer returns.
func (l *slowLink) listen(t *testing.T, findServer func() string) net.Addr {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", findServer()); err != nil {
				client.Close()
			} else {
				go l.forward(client, server)
				go l.forward(server, client)
			}
		}
	}()
	return listener.Addr()
}

func (l *slowLink) forward(destination, source net.Conn) {
	type chunk struct {
		data        []byte
		arrivalTime time.Time
	}
	chunks := make(chan chunk, 1024)
	defer close(chunks)
	go func() {
		defer destination.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.arrivalTime))
			l.outage.RLock()
			l.outage.RUnlock()                  //nolint:staticcheck // It only waits for the outage's end.
			_, _ = destination.Write(next.data) // The opposite direction sees the failure too, and closes source.
		}
	}()
	buffer := make([]byte, 32<<10)
	for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
		chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(linkRoundTrip / 2)}
	}
}

func TestWatchPagePlaysThroughFaultsInChromiumAndFirefox(t *testing.T) {
	t.Parallel()
	var link slowLink
	var started atomic.Pointer[launcher.Cluster]
	edgeNames := map[string]string{}
	cluster := startCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleEdge: 3},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Role == topology.RoleEdge {
				url := fmt.Sprint("https://", link.listen(t, func() string { return started.Load().FindNode(node.Name).Address("https") }))
				node.ExtraArguments, edgeNames[url] = []string{"--tls-url=" + url}, node.Name
			}
		},
	})
	started.Store(cluster)
	host := startChannel(t, cluster, "shop")
	chromium, err := browser.Start(t.Context(), "--ignore-certificate-errors")
	require.NoError(t, err)
	t.Cleanup(chromium.Close)
	firefox, err := browser.StartFirefox(t.Context())
	require.NoError(t, err)
	t.Cleanup(firefox.Close)
	pages := map[string]browser.Page{"Chromium": chromium, "Firefox": firefox}
	for _, page := range pages {
		require.NoError(t, page.Navigate(t.Context(), cluster.PlaybackTLSURL+"/watch/shop"))
		// Two cores cannot draw 1080p twice.
		require.NoError(t, page.Evaluate(t.Context(), `playback.setMaxBitrate(1e6), video.style.width = video.style.height = "200px"`, nil))
	}
	for _, page := range pages {
		waitForScript(t, page, `playback.getStatus().rungName === "360p" && (globalThis.firstSource = video.src)`)
	}
	requireRecovery := func(fault string) {
		recoveryTime := time.Now()
		for name, page := range pages {
			waitForScript(t, page, fmt.Sprintf("playback.getStatus().captureDate > %d", recoveryTime.UnixMilli()))
			waitForScript(t, page, `new Promise((resolve) => video.requestVideoFrameCallback(() =>
				resolve(playback.state === "live" && Date.now() - playback.getStatus().captureDate < 3000)))`)
			t.Logf("%s after %s: %d stalls so far", name, fault, evaluateScript[int](t, page, "playback.getStatus().stallCount"))
			assert.True(t, evaluateScript[bool](t, page, "video.src === firstSource"), "%s keeps its buffer after %s", name, fault)
		}
	}
	requireRecovery("the start")

	link.outage.Lock()
	for _, page := range pages {
		waitForScript(t, page, `playback.state === "buffering" && playback.getStatus().latencySeconds > 5`)
	}
	link.outage.Unlock()
	requireRecovery("an outage")

	for index, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGKILL} {
		page := []browser.Page{chromium, chromium, chromium, firefox}[index]
		var edgeURL string
		waitUntil(t, "an edge in use", func() bool {
			edgeURL = evaluateScript[string](t, page, "playback.getStatus().edge")
			return strings.HasPrefix(edgeURL, "https")
		})
		edge := cluster.FindNode(edgeNames[edgeURL])
		require.NoError(t, edge.Signal(signal))
		waitForScript(t, page, fmt.Sprintf("playback.getStatus().edge !== %q", edgeURL))
		requireRecovery(fmt.Sprintf("%s was %v", edge.Name, signal))
		// The drained edge stays away, so the later faults need a backup that the router did not name at first.
		if edge.Kill(); signal != syscall.SIGTERM {
			require.NoError(t, edge.Start())
		}
	}

	setHostStopped(host, true)
	for _, page := range pages {
		waitForText(t, page, "notice", "host is away")
	}
	host.RestartSession(host.Config())
	setHostStopped(host, false)
	requireRecovery("a host restart")
}

const browserScenario = `
duration: 10s
shaper: packet
protocol: http2-tls
cluster: {controls: 1, origins: 3, relays: 0, edges: 1}
traces: {steady: {min_mbps: 20, max_mbps: 20, min_rtt: 100ms, max_rtt: 100ms}}
audiences: [{viewers: 1, client: browser}]
`

func TestBenchCountsTheFramesThatABrowserPresents(t *testing.T) {
	result := runForReport(t, "bench", writeBenchScenario(t, browserScenario))
	assert.Zero(t, result.NeverStartedCount)
	assert.Positive(t, result.DealReach)
	assert.GreaterOrEqual(t, result.StartupP50Seconds, 0.8, "two TLS connections, the page, two playlists and a part are eight round trips")
}
