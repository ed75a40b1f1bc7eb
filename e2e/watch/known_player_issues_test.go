//go:build e2e

package watch

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

func TestKnownIssueBrowserWaitsOutTheBackoffOfItsSockets(t *testing.T) {
	t.Parallel()
	page := startIsolatedBrowser(t)
	if page == nil {
		return
	}
	// About one outage in five ends while all four sockets are early in their backoff.
	ports, seconds := startWatching(t, page), 0.0
	for index := 0; index < 30 && seconds <= 1; index++ {
		seconds = measureRecoveries(t, page, ports, 2*time.Second, 8)[0]
	}
	harness.ExpectKnownIssue(t, "HANG-17", harness.DescribeViolation(seconds > 1, "the picture is back %.1f s after the link, expected at most 1 s", seconds))
}

// Generated traces stand in for the reference traces, which are not in the repository.
func TestKnownIssueStallRatioOnWeakLinks(t *testing.T) {
	t.Parallel()
	traces := t.TempDir()
	harness.RunVaselka(t, "trace", "generate", traces, "--count", "10", "--duration", "5m")
	var violation error
	if ratio := harness.RunForReport(t, "simulate", "--traces", filepath.Join(traces, "synthetic-3g"), "--source-clock", "none").MedianStallRatio; ratio >= 0.01 {
		violation = fmt.Errorf("the median stall ratio is %.4f, expected under 0.01", ratio)
	}
	harness.ExpectKnownIssue(t, "PROMISE-2", violation)
}

func TestKnownIssueNativeClientChangesRungsWithoutAKeyframe(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	harness.StartFFmpeg(t, strings.Replace(harness.LadderArguments, "-g 30", "-g 120", 1)+"http"+channel.IngestPath)
	page, err := browser.Start(t.Context())
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, errors.Join(page.AddStartScript(t.Context(), "delete globalThis.MediaSource"),
		page.Navigate(t.Context(), cluster.PlaybackURL+"/watch/shop")))
	harness.WaitForScript(t, page, `["live", "failed"].includes(playback.state)`)
	time.Sleep(5 * time.Second)
	frameCount := harness.EvaluateScript[int](t, page, "video.getVideoPlaybackQuality().totalVideoFrames")
	harness.ExpectKnownIssue(t, "HANG-154", harness.DescribeViolation(frameCount < 135, "%d frames were decoded in 5 s, expected 150", frameCount))
}
