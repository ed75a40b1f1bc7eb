//go:build e2e

package watch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/encoder"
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

// faultyShow is a broadcast whose edges a page reaches through a slowLink.
type faultyShow struct {
	link    slowLink
	cluster *launcher.Cluster
	host    *encoder.Host
	// edgeNames is keyed by the URLs that the page uses.
	edgeNames map[string]string
}

func startFaultyShow(t *testing.T) *faultyShow {
	show := &faultyShow{edgeNames: map[string]string{}}
	var started atomic.Pointer[launcher.Cluster]
	show.cluster = harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleEdge: 3},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Role == topology.RoleEdge {
				url := fmt.Sprint("https://", show.link.listen(t, func() string { return started.Load().FindNode(node.Name).Address("https") }))
				node.ExtraArguments, show.edgeNames[url] = []string{"--tls-url=" + url}, node.Name
			}
		},
	})
	started.Store(show.cluster)
	show.host = startHostWithoutDeals(t, show.cluster, "shop")
	harness.WaitUntilPlaying(t, show.cluster, "shop")
	return show
}

// signalEdge signals the page's edge, waits until the page has left it, and returns it.
func (s *faultyShow) signalEdge(t *testing.T, page browser.Page, signal syscall.Signal) *launcher.Node {
	var edgeURL string
	harness.WaitUntil(t, "an edge in use", func() bool {
		edgeURL = harness.EvaluateScript[string](t, page, "playback.getStatus().edge")
		return edgeURL != ""
	})
	edge := s.cluster.FindNode(s.edgeNames[edgeURL])
	require.NoError(t, edge.Signal(signal))
	harness.WaitForScript(t, page, fmt.Sprintf("playback.getStatus().edge !== %q", edgeURL))
	return edge
}

// interruptLink holds the link until the page has noticed, and sells out a deal meanwhile.
func (s *faultyShow) interruptLink(t *testing.T, page browser.Page) {
	harness.RunChannelCommand(t, s.cluster, "cue", "shop", "shirt", "title=Linen shirt", "duration=10m")
	harness.WaitForText(t, page, "deals", "Linen shirt")
	s.link.outage.Lock()
	defer s.link.outage.Unlock()
	harness.RunChannelCommand(t, s.cluster, "end-cue", "shop", "shirt")
	harness.WaitForScript(t, page, `playback.state === "buffering" && !(playback.getStatus().latencySeconds <= 5)`)
	harness.WaitForText(t, page, "notice", "no connection")
	assert.Empty(t, harness.EvaluateScript[string](t, page, "deals.innerText"), "a deal that may have ended does not count on")
}

// interruptHost stops the host until the page has noticed, and starts a new encoder session.
func (s *faultyShow) interruptHost(t *testing.T, page browser.Page) {
	setHostStopped(s.host, true)
	harness.WaitForText(t, page, "notice", "host is away")
	harness.WaitForScript(t, page, "!(playback.getStatus().latencySeconds <= 5)")
	s.host.RestartSession(s.host.Config())
	setHostStopped(s.host, false)
}

var browserStarters = map[string]func(context.Context) (browser.Page, error){
	"Chromium": func(ctx context.Context) (browser.Page, error) {
		return browser.Start(ctx, "--ignore-certificate-errors")
	},
	"Firefox": func(ctx context.Context) (browser.Page, error) { return browser.StartFirefox(ctx) },
	"WebKit":  func(ctx context.Context) (browser.Page, error) { return browser.StartWebKit(ctx) },
}

//ci:cores 4
func TestWatchPagePlaysThroughFaults(t *testing.T) { testPageFaults(t, "Chromium") }

//ci:extended another browser
//ci:cores 4
func TestWatchPagePlaysThroughFaultsInFirefox(t *testing.T) { testPageFaults(t, "Firefox") }

//ci:extended another browser
//ci:cores 4
func TestWatchPagePlaysThroughFaultsInWebKit(t *testing.T) { testPageFaults(t, "WebKit") }

func testPageFaults(t *testing.T, browserName string) {
	t.Parallel()
	page, err := browserStarters[browserName](t.Context())
	require.NoError(t, err)
	t.Cleanup(page.Close)
	show := startFaultyShow(t)
	require.NoError(t, page.Navigate(t.Context(), show.cluster.PlaybackTLSURL+"/watch/shop"))
	// Two cores cannot draw 1080p beside a cluster.
	require.NoError(t, page.Evaluate(t.Context(), `playback.setMaxBitrate(1e6), video.style.width = video.style.height = "200px"`, nil))
	harness.WaitForScript(t, page, `playback.getStatus().rungName === "360p" && (globalThis.firstSource = video.src)`)
	requireRecovery := func(fault string) {
		harness.WaitForScript(t, page, fmt.Sprintf("playback.getStatus().captureDate > %d", time.Now().UnixMilli()))
		harness.WaitForScript(t, page, `new Promise((resolve) => video.requestVideoFrameCallback(() =>
			resolve(playback.state === "live" && Date.now() - playback.getStatus().captureDate < 3000)))`)
		t.Logf("%d stalls after %s", harness.EvaluateScript[int](t, page, "playback.getStatus().stallCount"), fault)
		assert.True(t, harness.EvaluateScript[bool](t, page, "video.src === firstSource"), "the page keeps its buffer after %s", fault)
	}
	requireRecovery("the start")
	show.interruptLink(t, page)
	requireRecovery("an outage")
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGSTOP, syscall.SIGKILL} {
		edge := show.signalEdge(t, page, signal)
		requireRecovery(fmt.Sprintf("%s was %v", edge.Name, signal))
		// The drained edge stays away, so the later faults need a backup that the router did not name at first.
		if edge.Kill(); signal != syscall.SIGTERM {
			require.NoError(t, edge.Start())
		}
	}
	show.interruptHost(t, page)
	requireRecovery("the host's absence")
}

// Chromium's own HLS client stands in for that of an iPhone before iOS 17.1.
func TestWatchPagePlaysThroughFaultsWithoutMediaSource(t *testing.T) {
	t.Parallel()
	show := startFaultyShow(t)
	page, err := browser.Start(t.Context(), "--ignore-certificate-errors")
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, errors.Join(page.SetViewport(t.Context(), 300, 300), page.AddStartScript(t.Context(), "delete globalThis.MediaSource"),
		page.Navigate(t.Context(), show.cluster.PlaybackTLSURL+"/watch/shop")))
	requireRecovery := func() {
		// The buffer holds less than the media that has to play.
		harness.WaitForScript(t, page, `playback.state === "live" && (globalThis.playedSeconds = 0, true)`)
		harness.WaitForScript(t, page, "playedSeconds > 4")
	}
	require.NoError(t, page.Evaluate(t.Context(), `setInterval(() => playback.state === "live" && (globalThis.playedSeconds += 0.1), 100)`, nil))
	harness.WaitForScript(t, page, `playback.state === "live" && video.src.endsWith("/index.m3u8")`)
	show.interruptLink(t, page)
	requireRecovery()
	show.signalEdge(t, page, syscall.SIGKILL)
	requireRecovery()
	show.interruptHost(t, page)
	requireRecovery()
	harness.RunChannelCommand(t, show.cluster, "end", "shop")
	harness.WaitForText(t, page, "state", "ENDED")
}

const browserScenario = `
duration: 10s
shaper: packet
protocol: http2-tls
cluster: {controls: 1, origins: 3, relays: 0, edges: 1}
traces: {steady: {min_mbps: 20, max_mbps: 20, min_rtt: 100ms, max_rtt: 100ms}}
audiences: [{viewers: 1, client: browser}]
`

//ci:extended the verdict includes the 600 ms of P3
//ci:cores 4
func TestBenchCountsTheFramesThatABrowserPresents(t *testing.T) {
	result := harness.RunForReport(t, "bench", harness.WriteBenchScenario(t, browserScenario))
	assert.Zero(t, result.NeverStartedCount)
	assert.Positive(t, result.DealReach)
	assert.GreaterOrEqual(t, result.StartupP50Seconds, 0.8, "two TLS connections, the page, two playlists and a part are eight round trips")
}
