//go:build e2e

package watch

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/demo"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

// resumeScript sets resumeTime at the second of two frames that were captured within the deadline, and presented in a row.
const resumeScript = `globalThis.resumeTime = 0, (function observeFrame(count) {
	video.requestVideoFrameCallback(() => Date.now() - playback.getStatus().captureDate > 3000 ? observeFrame(0) :
		count ? (resumeTime = Date.now()) : observeFrame(1));
})(0)`

// BenchmarkPageRecoveryFromOutages drops every packet between a page and the servers, in both directions, and measures
// the time from the end of that to a timely picture. A browser keeps its socket to the backup edge for a while, so
// the outages follow each other closely. Run it with -exec 'unshare --net --map-root-user' -benchtime 1x.
func BenchmarkPageRecoveryFromOutages(b *testing.B) {
	enableLoopback(b)
	for name, startBrowser := range browserStarters {
		b.Run(name, func(b *testing.B) {
			page, err := startBrowser(b.Context())
			require.NoError(b, err)
			b.Cleanup(page.Close)
			seconds := measureRecoveries(b, page, startWatching(b, page), 15*time.Second, 4, 7, 30, 5, 9, 14, 3, 20, 8)
			b.Logf("seconds: %.2f", seconds)
			slices.Sort(seconds)
			b.ReportMetric(seconds[len(seconds)/2], "median-s")
			b.ReportMetric(seconds[len(seconds)-1], "max-s")
		})
	}
}

func enableLoopback(b testing.TB) {
	interfaces, err := net.Interfaces()
	require.NoError(b, err)
	require.False(b, slices.ContainsFunc(interfaces, func(candidate net.Interface) bool { return candidate.Flags&net.FlagUp != 0 }),
		"expected a new network namespace for the packet filter")
	runNetworkCommand(b, "ip", "link", "set", "lo", "up")
}

func runNetworkCommand(b testing.TB, name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(b, err, "%s", output)
}

// startWatching opens a channel of a new cluster, and returns the ports of its routers and edges.
func startWatching(b testing.TB, page browser.Page) (ports []string) {
	cluster := harness.StartCluster(b, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	host, err := demo.NewHost(b.Context(), cluster, "shop", 0)
	require.NoError(b, err)
	var task sync.WaitGroup
	task.Go(func() { assert.NoError(b, host.Run(b.Context())) })
	b.Cleanup(task.Wait)
	require.NoError(b, page.Navigate(b.Context(), cluster.PlaybackTLSURL+"/watch/shop"))
	require.NoError(b, page.Evaluate(b.Context(), `playback.setMaxBitrate(1e6), video.style.width = video.style.height = "200px"`, nil))
	for _, node := range slices.Concat(cluster.ListNodes(topology.RoleRouter), cluster.ListNodes(topology.RoleEdge)) {
		ports = append(ports, node.TLSURL[strings.LastIndex(node.TLSURL, ":")+1:])
	}
	return ports
}

// measureRecoveries plays for interval before each outage.
func measureRecoveries(b testing.TB, page browser.Page, ports []string, interval time.Duration, outagesSeconds ...int) (seconds []float64) {
	for _, outageSeconds := range outagesSeconds {
		time.Sleep(interval)
		runNetworkCommand(b, "nft", fmt.Sprintf(`table ip outage { chain input { type filter hook input priority 0;
			tcp dport {%[1]s} drop; tcp sport {%[1]s} drop; }; }`, strings.Join(ports, ",")))
		time.Sleep(time.Duration(outageSeconds) * time.Second)
		require.NoError(b, page.Evaluate(b.Context(), resumeScript, nil))
		endTime := time.Now()
		runNetworkCommand(b, "nft", "delete table ip outage")
		require.NoError(b, browser.WaitUntil(b.Context(), page, "resumeTime > 0", 2*harness.WaitTimeout))
		var resumeTime int64
		require.NoError(b, page.Evaluate(b.Context(), "resumeTime", &resumeTime))
		seconds = append(seconds, time.UnixMilli(resumeTime).Sub(endTime).Seconds())
	}
	return seconds
}
