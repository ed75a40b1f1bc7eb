//go:build e2e

package bench

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/bench"
)

var (
	overloadSeed = flag.Int64("overload-seed", time.Now().Unix(), "seed of the overload scenarios")
	traceFlag    = flag.String("overload-traces", "", "directory of their trace sets (default: synthetic traces)")
)

// runOverload returns the report of a valid run over TLS without a violation of P1 to P4. Refused viewers can violate P5.
func runOverload(t *testing.T, scenario string, arguments ...string) bench.Report {
	t.Helper()
	t.Logf("-overload-seed=%d", *overloadSeed)
	scenario = fmt.Sprintf("seed: %d\nprotocol: http2-tls\nprobes: 4\nhistory: {viewers: 20}\n%s", *overloadSeed, scenario)
	reportPath, workerCount := filepath.Join(t.TempDir(), "report.json"), strconv.Itoa(max(runtime.NumCPU()/2, 1))
	arguments = append([]string{"bench", harness.WriteBenchScenario(t, scenario), "--report", reportPath, "--workers", workerCount}, arguments...)
	if *traceFlag != "" {
		arguments = append(arguments, "--traces", *traceFlag)
	}
	output, err := exec.CommandContext(t.Context(), harness.ExecutablePath, arguments...).CombinedOutput()
	require.FileExists(t, reportPath, "%v: %s", err, output)
	report := harness.ReadJSONFile[bench.Report](t, reportPath)
	require.True(t, report.IsValid, "%v", report.InvalidReasons)
	for line := range strings.Lines(string(output)) {
		assert.False(t, strings.Contains(line, "VIOLATED") && !strings.HasPrefix(line, "P5"), line)
	}
	assert.Zero(t, report.LateAnswerCount, "late answers")
	assert.Empty(t, report.Traffic.InvalidBodies)
	return report
}

func findMinimum(values []*float64) float64 {
	return *slices.MinFunc(values, func(a, b *float64) int { return int(1e6 * (*a - *b)) })
}

// runZoneFailure loads three edges of one worker so that they are full at the viewers' own bitrate, and then takes one away.
func runZoneFailure(t *testing.T, fault string) {
	const (
		cluster = `
channels: {count: 10}
cluster: {controls: 3, origins: 6, relays: 3, edges: 3, routers: 3, edge_arguments: [--workers=1]}
audiences: [{viewers: %d, ramp: %s, mean_stay: 300s, mean_swipe_interval: 150s}]
`
		calibrationCount, maxViewerCount, targetCores = 4500, 11000, 3 * 0.8
	)
	calibration := runOverload(t, "duration: 22s"+fmt.Sprintf(cluster, calibrationCount, "4s"), "--window", "14s-20s")
	viewerCount := min(int(calibrationCount*targetCores/calibration.Windows[1].Roles["edge"].Cores), maxViewerCount)
	report := runOverload(t, "duration: 45s"+fmt.Sprintf(cluster, viewerCount, "12s")+
		"faults: [{"+fault+", targets: [zone], at: 25s, duration: 15s}]", "--window", "20s-24s")
	before := report.Windows[1]
	worstReach, minBitrate := findMinimum(report.DealReachBySecond[24:41]), slices.Min(report.MeanBitrateKbpsBySecond[24:41])
	t.Logf("%d viewers: deal reach %.1f%% falls to %.1f%%, and %.0f kbit/s to %.0f", viewerCount, 100**before.DealReach, 100*worstReach, before.MeanBitrateKbps, minBitrate)
	assert.Greater(t, worstReach, *before.DealReach-0.03, "deal reach of the worst second")
	assert.Greater(t, minBitrate, 0.4*before.MeanBitrateKbps, "bitrate of the worst second")
}

//ci:extended it needs idle cores
//ci:cores 16
func TestZoneLossAtPeak(t *testing.T) { runZoneFailure(t, "action: kill, disk: empty") }

//ci:extended it needs idle cores
//ci:cores 16
func TestZonePauseAtPeak(t *testing.T) { runZoneFailure(t, "action: pause") }

//ci:extended it needs idle cores
//ci:cores 12
func TestFlashCrowdLeavesPlayingViewersTheirBitrate(t *testing.T) {
	report := runOverload(t, `duration: 36s
channels: {count: 20, zipf_exponent: 1.5}
cluster: {controls: 3, origins: 3, relays: 3, edges: 2, routers: 3, edge_arguments: [--workers=1]}
audiences:
  - {name: playing, viewers: 1000, ramp: 5s, mean_stay: 300s, mean_swipe_interval: 150s}
  - {name: crowd, viewers: 6000, channel: 20, start: 20s, ramp: 2s}`)
	playing := report.Audiences["playing"].MeanBitrateKbpsBySecond
	before, minBitrate, crowdReach := playing[19], slices.Min(playing[20:34]), findMinimum(report.Audiences["crowd"].DealReachBySecond[26:32])
	t.Logf("playing viewers' %.0f kbit/s fall to %.0f; the crowd has %.0f kbit/s and a deal reach of %.1f%%",
		before, minBitrate, report.Audiences["crowd"].MeanBitrateKbpsBySecond[33], 100*crowdReach)
	assert.Greater(t, minBitrate, 0.8*before)
	assert.Greater(t, crowdReach, 0.97*findMinimum(report.Audiences["playing"].DealReachBySecond[14:19]))
}

//ci:extended the verdict includes the 600 ms of P3
//ci:cores 4
func TestFullLinkGivesNoLateAnswer(t *testing.T) {
	if harness.SkipUnlessRoot(t); !harness.EnterNetworkNamespace(t) {
		return
	}
	cluster := startSingleEdge(t)
	clusterPath, err := cluster.WriteDescription()
	require.NoError(t, err)
	shapeLoopback(t, cluster.ListNodes(topology.RoleEdge)[0].TLSURL)
	// The link carries 35 viewers of the top rung, or 540 of the lowest.
	report := runOverload(t, `duration: 38s
channels: {count: 2}
traces: {steady: {min_mbps: 15, max_mbps: 40, min_rtt: 30ms, max_rtt: 70ms}}
audiences:
  - {viewers: 25, ramp: 2s, mean_swipe_interval: 20s}
  - {viewers: 425, start: 8s, ramp: 1s}
  - {viewers: 600, start: 22s, ramp: 1s}`, "--cluster", clusterPath)
	assert.Greater(t, findMinimum(report.DealReachBySecond[16:20]), 0.97, "deal reach of the viewers who fit")
	assert.Greater(t, 1050*findMinimum(report.DealReachBySecond[30:34]), 450.0, "viewers who are on time among too many")
}
