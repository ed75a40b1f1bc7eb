//go:build e2e

package watch

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

// The test runs itself again in a new network namespace, where it can drop packets.
func TestKnownIssueBrowserWaitsOutTheBackoffOfItsSockets(t *testing.T) {
	t.Parallel()
	const resultVariable = "E2E_RECOVERY_RESULT_PATH"
	if path := os.Getenv(resultVariable); path != "" {
		enableLoopback(t)
		page, err := browser.Start(t.Context(), "--ignore-certificate-errors")
		require.NoError(t, err)
		t.Cleanup(page.Close)
		require.NoError(t, os.WriteFile(path, fmt.Append(nil, slices.Max(measureRecoveries(t, page, 2*time.Second, 8, 8, 8))), 0o600))
		return
	}
	path := filepath.Join(t.TempDir(), "seconds.json")
	command := exec.CommandContext(t.Context(), "unshare", "--net", "--map-root-user", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), resultVariable+"="+path)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	seconds := harness.ReadJSONFile[float64](t, path)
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
