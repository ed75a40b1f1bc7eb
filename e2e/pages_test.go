//go:build e2e

package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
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

// checkLayouts fails if the page is wider than a phone or a desktop. `go test -artifacts` keeps the screenshots.
func checkLayouts(t *testing.T, page *browser.Browser, name string) {
	for _, size := range [][2]int{{390, 844}, {1440, 900}} {
		require.NoError(t, page.SetViewport(t.Context(), size[0], size[1]))
		assert.LessOrEqual(t, evaluateScript[int](t, page, "document.documentElement.scrollWidth"), size[0], name)
		image, err := page.CaptureScreenshot(t.Context())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), fmt.Sprintf("%s-%d.png", name, size[0])), image, 0o600))
	}
}

func waitForText(t *testing.T, page *browser.Browser, elementID, text string) {
	t.Helper()
	waitForScript(t, page, fmt.Sprintf("document.getElementById(%q).innerText.includes(%q)", elementID, text))
}

func TestWatchPageFollowsABroadcast(t *testing.T) {
	t.Parallel()
	keyPath := filepath.Join(t.TempDir(), "playback-keys")
	require.NoError(t, os.WriteFile(keyPath, []byte(rand.Text()+rand.Text()), 0o600))
	cluster := startCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath}
	}})
	runChannelCommand(t, cluster, "create", "shop")
	page := openPage(t, cluster.PlaybackURL+"/watch/shop")
	waitForText(t, page, "notice", "needs a valid playback token")
	token := strings.TrimSpace(runChannelCommand(t, cluster, "token", "shop"))
	require.NoError(t, page.Navigate(t.Context(), cluster.PlaybackURL+"/watch/shop?token="+token))
	waitForText(t, page, "notice", "not live")

	startHost(t, cluster, "shop")
	waitForScript(t, page, `playback.state === "live" && /^\d\.\d s$/.test(latency.textContent) && rung.textContent.endsWith("p")`)
	require.NoError(t, page.Evaluate(t.Context(), `new MutationObserver(() => {
		globalThis.dealDelayMs ??= playback.getCaptureTime() - playback.cues.at(-1).startTime;
	}).observe(document.getElementById("deal-price"), { childList: true })`, nil))
	const title = `Größe "XL" <b>50%</b> off`
	runChannelCommand(t, cluster, "cue", "shop", "deal-7", "title="+title, "price=€19", "duration=3")
	waitForText(t, page, "deal-title", title)
	dealDelay := evaluateScript[float64](t, page, "dealDelayMs")
	t.Logf("the deal opened %.0f ms of media after its frame", dealDelay)
	assert.GreaterOrEqual(t, dealDelay, 0.0, "the deal must not open before its frame")
	checkLayouts(t, page, "watch")
	_, metrics := fetchURL(t, "http://"+evaluateScript[string](t, page, "playback.edgeHost")+"/metrics")
	assert.Regexp(t, `\nvaselka_player_reports_total [1-9]`, metrics, "hls.js sends CMCD, and the edge counts it")
	waitForText(t, page, "deal-title", "The next deal")

	runChannelCommand(t, cluster, "end", "shop")
	waitForText(t, page, "notice", "not live")
	startHost(t, cluster, "shop")
	waitForText(t, page, "state", "Live")
}

func TestWatchPageLeavesAFailedEdge(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleEdge: 3}})
	startChannel(t, cluster, "shop")
	page := openWatchPage(t, cluster, "shop")
	require.NoError(t, page.Evaluate(t.Context(), "void (globalThis.firstSession = playback.hls)", nil))
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGSTOP, syscall.SIGKILL} {
		waitForPlayback(t, page, 3)
		host := evaluateScript[string](t, page, "playback.edgeHost")
		var edge *launcher.Node
		for _, node := range cluster.Nodes {
			if node.URL == "http://"+host {
				edge = node
			}
		}
		stallCount, startedAt := evaluateScript[int](t, page, "playback.stallCount"), time.Now()
		require.NoError(t, edge.Signal(signal))
		waitForScript(t, page, fmt.Sprintf("playback.edgeHost !== %q", host))
		switchDuration := time.Since(startedAt)
		waitForPlayback(t, page, 2)
		t.Logf("edge %v: a playlist from another after %v, %d stalls", signal, switchDuration, evaluateScript[int](t, page, "playback.stallCount")-stallCount)
		edge.Kill()
		require.NoError(t, edge.Start())
	}
	assert.True(t, evaluateScript[bool](t, page, "playback.hls === firstSession"), "the player keeps its buffer")
}

// An edge that is cut off from its parents answers 503, which a proxy in front of each edge imitates here.
func TestWatchPageLeavesAnEdgeThatIsCutOff(t *testing.T) {
	t.Parallel()
	var cluster atomic.Pointer[launcher.Cluster]
	var cutOffHost atomic.Value
	cluster.Store(startCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role != topology.RoleEdge {
			return
		}
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Host == cutOffHost.Load() {
				writer.Header().Set("Access-Control-Allow-Origin", "*")
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			target := &url.URL{Scheme: "http", Host: cluster.Load().FindNode(node.Name).Address("http")}
			forwarder := httputil.NewSingleHostReverseProxy(target)
			forwarder.ErrorLog = log.New(io.Discard, "", 0) // The page cancels requests.
			forwarder.ServeHTTP(writer, request)
		}))
		t.Cleanup(proxy.Close)
		node.ExtraArguments = []string{"--url=" + proxy.URL}
	}}))
	startChannel(t, cluster.Load(), "shop")
	page := openWatchPage(t, cluster.Load(), "shop")
	waitForPlayback(t, page, 2)
	host, startedAt := evaluateScript[string](t, page, "globalThis.firstSession = playback.hls, playback.edgeHost"), time.Now()
	cutOffHost.Store(host)
	waitForScript(t, page, fmt.Sprintf("playback.edgeHost !== %q", host))
	t.Logf("a playlist from another edge after %v", time.Since(startedAt))
	waitForPlayback(t, page, 2)
	assert.True(t, evaluateScript[bool](t, page, "playback.hls === firstSession"), "the player keeps its buffer")
}

// waitForPlayback waits until the page has played the given number of further seconds.
func waitForPlayback(t *testing.T, page *browser.Browser, seconds int) {
	t.Helper()
	waitForScript(t, page, `playback.state === "live" && (globalThis.firstCaptureTime = playback.getCaptureTime())`)
	waitForScript(t, page, fmt.Sprintf(`playback.state === "live" && playback.getCaptureTime() - firstCaptureTime > %d`, seconds*1000))
}

func TestClusterPageLocatesAProblem(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{})
	runChannelCommand(t, cluster, "create", "garden")
	startHost(t, cluster, "kitchen")
	host := startChannel(t, cluster, "fashion")
	openWatchPage(t, cluster, "fashion")
	page := openPage(t, cluster.AdminURL+"/#token=wrong")
	waitForText(t, page, "login-error", "refused")
	require.NoError(t, page.Navigate(t.Context(), cluster.AdminURL+"/#token="+cluster.AdminToken))
	require.NoError(t, page.WaitUntil(t.Context(), `[...channels.rows].find((row) => row.innerText.includes("fashion"))?.click() ?? detail.innerText.includes("fashion")`, waitTimeout))
	waitForText(t, page, "detail", " 1 viewer")
	waitForText(t, page, "detail", "Healthy")

	for rungIndex := range rungNames {
		host.SetRungStopped(rungIndex, true)
	}
	waitForText(t, page, "detail", "The encoder has sent no frame")
	cluster.FindNode("relay-2").Kill()
	waitForText(t, page, "nodes", "Unreachable")
	checkLayouts(t, page, "cluster")
}
