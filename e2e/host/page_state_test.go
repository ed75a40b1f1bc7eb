//go:build e2e

package host

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
)

// failingReportScript fails the page's requests for a report while failsReports is set.
const failingReportScript = `{
	const fetchDirectly = fetch;
	globalThis.failsReports = true;
	globalThis.fetch = (url, options) =>
		failsReports && String(url).endsWith("/report") ? Promise.reject(new TypeError("Failed to fetch")) : fetchDirectly(url, options);
}`

// The page is below a proxy's path prefix.
func TestHostPageGuessesNoState(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	routerURL, err := url.Parse(cluster.PlaybackURL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.StripPrefix("/tv", httputil.NewSingleHostReverseProxy(routerURL)))
	t.Cleanup(proxy.Close)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *harness.RecordedChannel, *browser.Browser)
	}{{"reports", testFailingReports}, {"reload", testReload}, {"back", testEndAfterBack}, {"edges", testEveryEdgeDown}, {"router", testEveryRouterDown}, {"origins", testEveryOriginDown}} {
		t.Run(test.name, func(t *testing.T) {
			current := harness.RecordHostedChannel(t, cluster, test.name)
			page := openHostPage(t, strings.Replace(current.FormatHostURL(), cluster.PlaybackURL, proxy.URL+"/tv", 1))
			goLiveOnPage(t, page)
			test.run(t, current, page)
		})
	}
}

func testFailingReports(t *testing.T, _ *harness.RecordedChannel, page *browser.Browser) {
	require.NoError(t, page.Evaluate(t.Context(), failingReportScript, nil))
	harness.WaitForText(t, page, "state", "UNCONFIRMED")
	harness.WaitForText(t, page, "warning", "may not see you")
	harness.CheckLayouts(t, page, "host-unconfirmed")
	require.NoError(t, page.Evaluate(t.Context(), "failsReports = false", nil))
	waitForHostState(t, page, "live")
}

func reloadPage(t *testing.T, page *browser.Browser) {
	require.NoError(t, errors.Join(page.Evaluate(t.Context(), "globalThis.isPrevious = true", nil), page.Call(t.Context(), "Page.reload", nil, nil)))
	harness.WaitForScript(t, page, "!globalThis.isPrevious && globalThis.preview?.srcObject")
}

func testReload(t *testing.T, current *harness.RecordedChannel, page *browser.Browser) {
	pressButton(t, page, "mute")
	harness.WaitForText(t, page, "warning", "cannot hear you")
	broadcastID := harness.EvaluateScript[string](t, page, "String(history.state?.broadcastID)")
	reloadPage(t, page)
	assert.False(t, harness.EvaluateScript[bool](t, page, "preview.srcObject.getAudioTracks()[0].enabled"))
	waitForHostState(t, page, "live")
	harness.WaitForText(t, page, "warning", "cannot hear you")
	assert.Equal(t, broadcastID, harness.EvaluateScript[string](t, page, "history.state.broadcastID"))

	require.NoError(t, page.AddStartScript(t.Context(), `Object.defineProperty(MediaStreamTrack.prototype, "label", {value: "another camera"})`))
	reloadPage(t, page)
	harness.WaitForText(t, page, "notice", "another camera")
	waitForHostState(t, page, "idle")

	current.EndBroadcast(t)
	reloadPage(t, page)
	harness.WaitForText(t, page, "notice", "another camera")
	pressButton(t, page, "live")
	harness.WaitForText(t, page, "notice", "not from this page")
	assert.Equal(t, "ended", current.FetchState(t))
	reloadPage(t, page)
	waitForHostState(t, page, "idle")
}

func testEndAfterBack(t *testing.T, current *harness.RecordedChannel, page *browser.Browser) {
	harness.WaitForScript(t, page, "history.state?.broadcastID")
	require.NoError(t, page.Navigate(t.Context(), current.Cluster.PlaybackURL+"/livez"))
	require.NoError(t, page.Evaluate(t.Context(), "void setTimeout(() => history.back())", nil))
	harness.WaitUntil(t, "the button that ends the show", func() (isVisible bool) {
		// The evaluation fails if the navigation interrupts it.
		return page.Evaluate(t.Context(), `Boolean(document.getElementById("end-left-button")?.checkVisibility())`, &isVisible) == nil && isVisible
	})
	harness.WaitForText(t, page, "notice", "may still be waiting")
	harness.CheckLayouts(t, page, "host-left")
	assert.NotEqual(t, "ended", current.FetchState(t))
	require.NoError(t, page.Evaluate(t.Context(), "void (RTCPeerConnection = function () { globalThis.hasSession = true })", nil))
	pressButton(t, page, "end-left")
	pressButton(t, page, "end")
	waitForHostState(t, page, "ended")
	assert.Equal(t, "ended", current.FetchState(t))
	assert.False(t, harness.EvaluateScript[bool](t, page, `Boolean(globalThis.hasSession) || document.getElementById("end-left-button").checkVisibility()`))
}

func testEveryEdgeDown(t *testing.T, current *harness.RecordedChannel, page *browser.Browser) {
	signalEdges := func(signal syscall.Signal) {
		for _, node := range current.Cluster.Nodes {
			if node.Role == topology.RoleEdge {
				require.NoError(t, node.Signal(signal))
			}
		}
	}
	signalEdges(syscall.SIGSTOP)
	harness.WaitForText(t, page, "warning", "cannot deliver your show")
	signalEdges(syscall.SIGCONT)
	harness.WaitForScript(t, page, `!warning.textContent.includes("cannot deliver") && !viewers.hidden`)
}

func testEveryRouterDown(t *testing.T, current *harness.RecordedChannel, page *browser.Browser) {
	signalRouters := func(signal syscall.Signal) {
		for _, node := range current.Cluster.ListNodes(topology.RoleRouter) {
			require.NoError(t, node.Signal(signal))
		}
	}
	signalRouters(syscall.SIGSTOP)
	defer signalRouters(syscall.SIGCONT)
	harness.WaitForScript(t, page, `state.dataset.state === "live" && state.innerText === "UNCONFIRMED" && warning.innerText.includes("may not see you")`)
	signalRouters(syscall.SIGCONT)
	harness.WaitForScript(t, page, `state.innerText === "LIVE" && !warning.textContent.includes("may not see you")`)
}

func testEveryOriginDown(t *testing.T, current *harness.RecordedChannel, page *browser.Browser) {
	for _, node := range current.Cluster.ListNodes(topology.RoleOrigin) {
		require.NoError(t, node.Signal(syscall.SIGSTOP))
		defer func() { assert.NoError(t, node.Signal(syscall.SIGCONT)) }()
	}
	harness.WaitForText(t, page, "warning", "The service is not receiving your show")
}
