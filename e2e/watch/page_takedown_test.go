//go:build e2e

package watch

import (
	"fmt"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

const suspendedPageScript = `notice.innerText.includes("suspended") && !video.src && !video.poster && deals.innerText === ""`

func testTakedownWhilePaused(f *pageFixture) {
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.openChannel("", "LIVE")
	f.runScript("playback.setPaused(true)")
	harness.WaitForText(f.T, f.page, "state", "PAUSED")
	harness.RunChannelCommand(f.T, f.cluster, "set", f.channel, "--suspended")
	harness.WaitForScript(f.T, f.page, suspendedPageScript)
}

func testTakedownRemovesThumbnail(f *pageFixture) {
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	next := f.openFeed()
	f.runScript("heldPattern = /./")
	clickButton(f.T, f.page, "next-button")
	harness.WaitForScript(f.T, f.page, "video.poster")
	f.runScript("heldPattern = null")
	harness.WaitForLivePicture(f.T, f.page)
	harness.RunChannelCommand(f.T, f.cluster, "set", next, "--suspended")
	harness.WaitForScript(f.T, f.page, suspendedPageScript)
}

// An edge whose clock is ahead takes every token for expired.
func testOneEdgeRefuses(f *pageFixture) {
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.openChannel("", "LIVE")
	edge := harness.EvaluateScript[string](f.T, f.page, "playback.getStatus().edge")
	f.runScript(`globalThis.states = [], playback.addEventListener("statechange", () => states.push(playback.state)), refusalStatus = 403, refusedPattern = RegExp(%q)`, edge)
	harness.WaitForScript(f.T, f.page, fmt.Sprintf(`![%q, ""].includes(playback.getStatus().edge)`, edge))
	harness.WaitForLivePicture(f.T, f.page)
	assert.NotContains(f, harness.EvaluateScript[[]string](f.T, f.page, "states"), "refused")
}

func testPrefetchKeepsItsToken(f *pageFixture) {
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.openChannel("", "LIVE")
	otherURL := fmt.Sprintf("%s/t/other/live/%s/index.m3u8", f.cluster.PlaybackTLSURL+"/other-service", f.channel)
	f.runScript(`playback.setToken("current"), playback.prefetch(%q)`, otherURL)
	const findRequest = `requestURLs.find((url) => url.includes("/other-service/"))`
	harness.WaitForScript(f.T, f.page, findRequest)
	require.Contains(f, harness.EvaluateScript[string](f.T, f.page, findRequest), otherURL)
}
