//go:build e2e

package host

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

// offlineScript fails the page's requests while isOffline is set.
const offlineScript = `{
	const fetchDirectly = fetch;
	globalThis.isOffline = true;
	globalThis.fetch = (url, options) => isOffline ? Promise.reject(new TypeError("Failed to fetch")) : fetchDirectly(url, options);
}`

// fallingByteCountScript makes the statistics look as they do when the browser discards its failed candidate pairs.
const fallingByteCountScript = `{
	const getStats = RTCPeerConnection.prototype.getStats;
	let bytesReceived = 0;
	RTCPeerConnection.prototype.getStats = async () => [{type: "candidate-pair", bytesReceived: bytesReceived--}];
	globalThis.restoreStatistics = () => void (RTCPeerConnection.prototype.getStats = getStats);
}`

func goLiveOnPage(t *testing.T, page browser.Page) {
	t.Helper()
	pressButton(t, page, "live")
	waitForHostState(t, page, "live")
}

// startAndEndShow confirms the end before the page has a session.
func startAndEndShow(t *testing.T, page browser.Page) {
	t.Helper()
	harness.WaitForScript(t, page, `document.querySelector("#live-button:enabled")`)
	require.NoError(t, page.Evaluate(t.Context(), `for (const name of ["live", "live", "end"]) document.getElementById(name + "-button").click()`, nil))
}

func TestHostPageShowsWhatTheClusterHasConfirmed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil, nil))
	for _, test := range []struct {
		name string
		run  func(*testing.T, *harness.RecordedChannel, *browser.Browser)
	}{
		{"second-page", testEndFromASecondPage}, {"next-show", testEndedHostStaysOutOfTheNextShow},
		{"devices", testInterruptedDevices}, {"outages", testHostPageInOutages},
	} {
		t.Run(test.name, func(t *testing.T) {
			current := harness.RecordHostedChannel(t, cluster, test.name)
			page := openHostPage(t, current.FormatHostURL())
			goLiveOnPage(t, page)
			test.run(t, current, page)
		})
	}
}

// The session outlasts the idle timeout, so the writer refuses it while it is connected.
func TestHostPageReturnsAfterAnIdleTimeoutDuringItsSession(t *testing.T) {
	t.Parallel()
	config := harness.ConfigureIngestNodes(nil)
	config.ConfigureNode = func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleOrigin {
			node.ExtraArguments = []string{"--idle-timeout=5s"}
		}
	}
	current := harness.RecordHostedChannel(t, harness.StartCluster(t, config), "shop")
	page := openHostPage(t, current.FormatHostURL())
	goLiveOnPage(t, page)
	require.NoError(t, page.Evaluate(t.Context(), `navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("", "NotReadableError"));
		preview.srcObject.getTracks().forEach((track) => track.stop())`, nil))
	harness.WaitUntil(t, "the idle timeout", func() bool { return current.FetchState(t) == "ended" })
	require.NoError(t, page.Evaluate(t.Context(), "delete navigator.mediaDevices.getUserMedia", nil))
	waitForHostState(t, page, "live")
}

func testEndFromASecondPage(t *testing.T, current *harness.RecordedChannel, page *browser.Browser) {
	second := openHostPage(t, current.FormatHostURL())
	startAndEndShow(t, second)
	harness.WaitForText(t, second, "notice", "Another device is live")
	require.NotEqual(t, "ended", current.FetchState(t))

	require.NoError(t, page.Navigate(t.Context(), "about:blank"))
	harness.WaitUntil(t, "the host to be away", func() bool { return current.FetchState(t) == "away" })
	startAndEndShow(t, second)
	harness.WaitForText(t, second, "notice", "has ended")
	require.Equal(t, "ended", current.FetchState(t))
}

func testEndedHostStaysOutOfTheNextShow(t *testing.T, current *harness.RecordedChannel, page *browser.Browser) {
	pressButton(t, page, "live")
	require.NoError(t, page.Evaluate(t.Context(), offlineScript, nil))
	require.NoError(t, page.Evaluate(t.Context(), lostRefusalScript, nil))
	require.NoError(t, current.Cluster.Admin.EndBroadcast(t.Context(), current.ChannelName))
	next := openHostPage(t, current.FormatHostURL())
	goLiveOnPage(t, next)
	require.NoError(t, next.Navigate(t.Context(), "about:blank"))

	require.NoError(t, page.Evaluate(t.Context(), "isOffline = false", nil))
	harness.WaitForText(t, page, "notice", "not from this page")
	require.False(t, harness.EvaluateScript[bool](t, page, `document.getElementById("end-dialog").open`))
	require.NotEqual(t, "ended", current.FetchState(t))
}

func testInterruptedDevices(t *testing.T, current *harness.RecordedChannel, page *browser.Browser) {
	require.NoError(t, page.Evaluate(t.Context(), `void Object.defineProperty(preview.srcObject.getAudioTracks()[0], "muted", {value: true})`, nil))
	harness.WaitForText(t, page, "warning", "microphone has stopped")
	require.NoError(t, page.Evaluate(t.Context(), `navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("", "NotAllowedError"));
		preview.srcObject.getTracks().forEach((track) => track.stop())`, nil))
	waitForHostState(t, page, "reconnecting")
	harness.WaitForText(t, page, "warning", "camera has stopped")
	require.NotContains(t, harness.EvaluateScript[string](t, page, "warning.textContent"), "connection")

	require.NoError(t, page.Evaluate(t.Context(), "delete navigator.mediaDevices.getUserMedia", nil))
	waitForHostState(t, page, "live")
	current.WaitForSound(t, true)
}

// An ingest node is killed, so this test is the last on its cluster.
func testHostPageInOutages(t *testing.T, current *harness.RecordedChannel, page *browser.Browser) {
	require.NoError(t, page.Evaluate(t.Context(), fallingByteCountScript, nil))
	waitForHostState(t, page, "reconnecting")
	require.NoError(t, page.Evaluate(t.Context(), "restoreStatistics()", nil))
	waitForHostState(t, page, "live")

	signalOrigins := func(signal syscall.Signal) {
		for _, node := range current.Cluster.Nodes {
			if node.Role == topology.RoleOrigin {
				require.NoError(t, node.Signal(signal))
			}
		}
	}
	signalOrigins(syscall.SIGSTOP)
	waitForHostState(t, page, "reconnecting")
	signalOrigins(syscall.SIGCONT)
	waitForHostState(t, page, "live")

	require.NoError(t, current.FindIngestNode(t).Signal(syscall.SIGKILL))
	pressButton(t, page, "live")
	pressButton(t, page, "end")
	harness.WaitForText(t, page, "notice", "has ended")
	require.Equal(t, "ended", current.FetchState(t))
}
