//go:build e2e

package host

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/media"
)

// tcpScript hides the node's UDP port from the browser.
const tcpScript = `globalThis.RTCPeerConnection = class extends RTCPeerConnection {
	setRemoteDescription({type, sdp}) { return super.setRemoteDescription({type, sdp: sdp.replace(/a=candidate:.* udp .*\r\n/g, "")}); }
}`

// lostRefusalScript hides why the page's next session ends, as a restart of its ingest node does.
const lostRefusalScript = `{
	const fetchDirectly = fetch;
	let reportURL;
	globalThis.fetch = async (url, options) => {
		const response = await fetchDirectly(url, options);
		const isFirstSession = response.url.endsWith("/report") && response.url === (reportURL ??= response.url);
		return isFirstSession && (await response.clone().text()).includes("refusal") ? new Response("", {status: 404}) : response;
	};
}`

// lostEndScript fails the page's next request to end the broadcast, as an outage of its uplink does.
const lostEndScript = `{
	const fetchDirectly = fetch;
	globalThis.fetch = async (url, options) => {
		if (!String(url).includes("end_broadcast")) return fetchDirectly(url, options);
		globalThis.fetch = fetchDirectly;
		throw new TypeError("Failed to fetch");
	};
}`

// refusedEndScript refuses every request for an end, as a node does once the key is revoked.
const refusedEndScript = `{
	const fetchDirectly = fetch;
	globalThis.fetch = async (url, options) =>
		String(url).includes("end_broadcast") ? new Response("unauthorized: revoked", {status: 401}) : fetchDirectly(url, options);
}`

//ci:cores 4
func TestHostPage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil, nil))
	for _, test := range []struct {
		name string
		run  func(*testing.T, *harness.RecordedChannel)
	}{
		{"requests", testWHIPRequests}, {"controls", testHostControls}, {"refusals", testHostRefusals},
		{"end", testHostEndsShowDuringFaults},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, harness.RecordHostedChannel(t, cluster, test.name)) })
	}
}

func pressButton(t *testing.T, page browser.Page, name string) {
	t.Helper()
	button := fmt.Sprintf(`document.querySelector("#%s-button:enabled")`, name)
	harness.WaitForScript(t, page, button)
	require.NoError(t, page.Evaluate(t.Context(), button+".click()", nil))
}

func waitForHostState(t testing.TB, page browser.Page, state string) {
	t.Helper()
	require.NoError(t, browser.WaitUntil(t.Context(), page, fmt.Sprintf(`document.querySelector("#state[data-state=%s]")`, state), harness.WaitTimeout))
}

// openHostPage uses Chromium's own two test cameras, and its microphone that beeps.
func openHostPage(t *testing.T, url string) *browser.Browser {
	page, err := browser.Start(t.Context(), "--ignore-certificate-errors",
		"--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream=device-count=2", "--allow-loopback-in-peer-connection")
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, page.Navigate(t.Context(), url))
	return page
}

func testHostControls(t *testing.T, current *harness.RecordedChannel) {
	link := harness.RunVaselka(t, "channel", "add-key", current.ChannelName, "--host-link", "--admin-url", current.Cluster.AdminURL,
		"--admin-token-file", harness.WriteTemporaryFile(t, "token", current.Cluster.AdminToken))
	page := openHostPage(t, strings.TrimSpace(link))
	harness.WaitForScript(t, page, "preview.videoWidth === 1280 && notice.hidden")
	harness.CheckLayouts(t, page, "host-preview")
	pressButton(t, page, "live")
	waitForHostState(t, page, "live")
	harness.WaitForText(t, page, "viewers", "1 viewer")
	current.WaitForSound(t, true)
	harness.WaitUntil(t, "a measured source delay", func() bool {
		_, input := current.FetchHealth(t)
		return input.Protocol == "whip" && input.IsTranscoded && input.IsSourceDelayMeasured
	})
	_, directory := harness.FetchURL(t, current.Cluster.PlaybackURL+"/host/controls/ingest.json?audience_token=other")
	assert.NotContains(t, directory, "viewer_count")

	pressButton(t, page, "mute")
	harness.WaitForText(t, page, "warning", "cannot hear you")
	current.WaitForSound(t, false)
	const cameraLabel = "preview.srcObject.getVideoTracks()[0].label"
	firstCamera := harness.EvaluateScript[string](t, page, cameraLabel)
	// Chromium sends no pictures from its second test camera, so the test returns to the first.
	for _, comparison := range []string{"!==", "==="} {
		pressButton(t, page, "flip")
		harness.WaitForScript(t, page, fmt.Sprintf("%s %s %q", cameraLabel, comparison, firstCamera))
	}
	harness.WaitUntil(t, "a second of moving video from the reopened camera", func() bool {
		return !slices.ContainsFunc(current.WaitForParts(t, 5), func(part harness.RecordedPart) bool { return countPictures(part) < 3 })
	})
	harness.CheckLayouts(t, page, "host-live")

	pressButton(t, page, "live")
	harness.CheckLayouts(t, page, "host-end")
	pressButton(t, page, "end")
	harness.WaitForText(t, page, "notice", "has ended")
	current.WaitForPlaylist(t, "144p", "the end", func(body string) bool { return strings.Contains(body, "#EXT-X-ENDLIST") })
}

func countPictures(part harness.RecordedPart) (count int) {
	for _, frame := range part.Frames {
		if frame.Track != media.AudioTrack {
			count++
		}
	}
	return count
}

// The host also uses TLS and ICE over TCP, on a channel that is set to pass through.
func testHostRefusals(t *testing.T, current *harness.RecordedChannel) {
	page := openHostPage(t, current.Cluster.PlaybackURL+"/host/no-key")
	harness.WaitForText(t, page, "notice", "link is incomplete")
	require.NoError(t, page.Navigate(t.Context(), strings.Replace(current.FormatHostURL(), "#key=", "?first#key=wrong", 1)))
	pressButton(t, page, "live")
	harness.WaitForText(t, page, "notice", "key in this link is not valid")

	require.NoError(t, page.Call(t.Context(), "Page.setBypassCSP", map[string]any{"enabled": true}, nil)) // The page imports no module.
	current.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
	router := current.Cluster.FindNode("router-1")
	require.NoError(t, page.Navigate(t.Context(), strings.Replace(current.FormatHostURL(), router.URL, router.TLSURL, 1)))
	require.NoError(t, page.Evaluate(t.Context(), tcpScript, nil))
	goLive := func() {
		pressButton(t, page, "live")
		waitForHostState(t, page, "live")
		current.WaitForParts(t, 3)
	}
	goLive()
	assert.Equal(t, "busy", harness.EvaluateScript[string](t, page, fmt.Sprintf(`import("/publisher/publisher.js").then(({Publisher}) => new Promise((resolve) => {
		const second = new Publisher({url: location.pathname, streamKey: %q});
		second.start(preview.srcObject);
		second.addEventListener("statechange", () => resolve(second.getStatus().errorReason));
	}))`, current.StreamKey)))

	require.NoError(t, current.Cluster.Admin.EndBroadcast(t.Context(), current.ChannelName))
	waitForHostState(t, page, "ended")
	require.NoError(t, page.Evaluate(t.Context(), lostRefusalScript, nil))
	goLive()
	require.NoError(t, current.Cluster.Admin.EndBroadcast(t.Context(), current.ChannelName))
	waitForHostState(t, page, "ended")
	goLive()
	require.NoError(t, current.Cluster.Admin.RevokeKey(t.Context(), current.ChannelName, current.KeyID))
	harness.WaitForText(t, page, "notice", "key in this link is not valid")
}

func testHostEndsShowDuringFaults(t *testing.T, current *harness.RecordedChannel) {
	page := openHostPage(t, current.FormatHostURL())
	endShowDuring := func(injectFault func()) {
		pressButton(t, page, "live")
		waitForHostState(t, page, "live")
		injectFault()
		pressButton(t, page, "live")
		pressButton(t, page, "end")
	}
	endShowDuring(func() { require.NoError(t, page.Evaluate(t.Context(), lostEndScript, nil)) })
	harness.WaitForText(t, page, "notice", "has ended")
	require.Equal(t, "ended", current.FetchState(t))

	signalOrigins := func(signal syscall.Signal) {
		for _, node := range current.Cluster.Nodes {
			if node.Role == topology.RoleOrigin {
				assert.NoError(t, node.Signal(signal))
			}
		}
	}
	endShowDuring(func() {
		signalOrigins(syscall.SIGSTOP)
		time.AfterFunc(3*time.Second, func() { signalOrigins(syscall.SIGCONT) })
	})
	current.WaitForPlaylist(t, "144p", "the end", func(body string) bool { return strings.Contains(body, "#EXT-X-ENDLIST") })
	harness.WaitForText(t, page, "notice", "has ended")

	endShowDuring(func() { require.NoError(t, page.Evaluate(t.Context(), refusedEndScript, nil)) })
	harness.WaitForText(t, page, "notice", "key in this link is not valid")
	waitForHostState(t, page, "refused")
}

//ci:extended another browser
//ci:cores 4
func TestHostPageInFirefox(t *testing.T) {
	t.Parallel()
	current := harness.RecordHostedChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil, nil)), "firefox")
	page, err := browser.StartFirefox(t.Context(), `user_pref("media.navigator.streams.fake", true);`,
		`user_pref("media.navigator.permission.disabled", true);`, `user_pref("media.peerconnection.ice.loopback", true);`,
		`user_pref("media.peerconnection.ice.force_interface", "lo");`, `user_pref("permissions.default.camera", 1);`)
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, page.Navigate(t.Context(), current.FormatHostURL()))
	pressButton(t, page, "live")
	waitForHostState(t, page, "live")
	current.WaitForSound(t, true)

	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	require.NoError(t, current.FindIngestNode(t).Drain(ctx))
	current.WaitForParts(t, 10)
	current.WaitForSound(t, true)
	harness.WaitUntil(t, "a measured source delay", func() bool {
		_, input := current.FetchHealth(t)
		return input.IsSourceDelayMeasured
	})
}
