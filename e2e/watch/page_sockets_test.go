//go:build e2e

package watch

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/browser"
)

const freezeScript = `globalThis.longestFreezeMs = 0, (function observeFrame(lastTime) {
	globalThis.measureFreeze = () => longestFreezeMs = Math.max(longestFreezeMs, performance.now() - lastTime);
	video.requestVideoFrameCallback(() => (measureFreeze(), observeFrame(performance.now())));
})(performance.now())`

// startIsolatedBrowser returns a browser in a network namespace, where the test can drop packets. It returns nil outside.
func startIsolatedBrowser(t *testing.T) *browser.Browser {
	if harness.SkipUnlessRoot(t); !harness.EnterNetworkNamespace(t) {
		return nil
	}
	page, err := browser.Start(t.Context(), "--ignore-certificate-errors")
	require.NoError(t, err)
	t.Cleanup(page.Close)
	return page
}

// silenceConnections drops every later packet of the established connections to serverPorts, as a change of the client's
// address does.
func silenceConnections(t *testing.T, serverPorts []string) {
	listing, err := exec.Command("ss", "-Htn", "state", "established", "dport = :"+strings.Join(serverPorts, " or dport = :")).Output()
	require.NoError(t, err)
	var clientPorts []string
	for line := range strings.Lines(string(listing)) {
		address := strings.Fields(line)[2]
		clientPorts = append(clientPorts, address[strings.LastIndex(address, ":")+1:])
	}
	runNetworkCommand(t, "nft", fmt.Sprintf(`table ip silence { chain input { type filter hook input priority 0;
		tcp dport {%[1]s} drop; tcp sport {%[1]s} drop; }; }`, strings.Join(clientPorts, ",")))
}

//ci:extended the freeze has a time limit
func TestPageOutlastsSilentChangesOfAddress(t *testing.T) {
	// The last change finds a socket only if Chromium has replaced the dead ones.
	changeAddresses(t, 5, 5, 25, 12, 8)
}

//ci:extended the freeze has a time limit
func TestPageOutlastsMoreChangesOfAddressThanItHasDirectSockets(t *testing.T) {
	changeAddresses(t, 4, 4, 4, 4, 12)
}

// changeAddresses silences the page's connections, and waits for each of intervalSeconds after that.
func changeAddresses(t *testing.T, intervalSeconds ...time.Duration) {
	t.Parallel()
	page := startIsolatedBrowser(t)
	if page == nil {
		return
	}
	ports := startWatching(t, page)
	harness.WaitForLivePicture(t, page)
	time.Sleep(5 * time.Second)
	require.NoError(t, page.Evaluate(t.Context(), freezeScript, nil))
	for _, seconds := range intervalSeconds {
		silenceConnections(t, ports)
		time.Sleep(seconds * time.Second)
	}
	freezeMs := harness.EvaluateScript[float64](t, page, "measureFreeze()")
	t.Logf("the longest freeze lasted %.0f ms", freezeMs)
	require.LessOrEqual(t, freezeMs, 3000.0)
}
