//go:build e2e

package bench

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/experiment/bench"
	"vaselka/internal/node/launcher"
)

//ci:extended the verdict includes the 600 ms of P3
//ci:cores 4
func TestBenchOnItsOwnCluster(t *testing.T) {
	scenarioPath := harness.WriteBenchScenario(t, `
duration: 10s
protocol: http2-tls
channels: {count: 2}
probes: 2
audiences: [{viewers: 20, ramp: 1s, mean_swipe_interval: 20s}]`)
	reportPath := filepath.Join(t.TempDir(), "report.json")
	harness.RunVaselka(t, "bench", scenarioPath, "--report", reportPath)

	report := harness.ReadJSONFile[bench.Report](t, reportPath)
	require.Greater(t, report.ViewerCount, 20)
	require.Positive(t, report.DealReach)
	require.Positive(t, report.DeliveryDelay.Count)
	require.Positive(t, report.Check.EventCount)
	require.Equal(t, 2, report.Roles["edge"].ProcessCount)
	require.Positive(t, report.Roles["edge"].ReceivedBytes)
}

//ci:extended the verdict includes the 600 ms of P3
//ci:cores 4
func TestBenchInShardsOnAnExistingCluster(t *testing.T) {
	cluster := harness.StartCluster(t, launcher.Config{})
	clusterPath, err := cluster.WriteDescription()
	require.NoError(t, err)
	scenarioPath := harness.WriteBenchScenario(t, "{duration: 8s, channels: {count: 3}, probes: 1, audiences: [{viewers: 11}]}")
	outputDirectory, startTime := t.TempDir(), strconv.FormatInt(time.Now().Unix()+5, 10)
	var processes []*exec.Cmd
	for _, part := range []string{"encoders", "viewers"} {
		for _, shard := range []string{"0/2", "1/2"} {
			process := exec.CommandContext(t.Context(), harness.ExecutablePath, "bench", scenarioPath, "--cluster", clusterPath,
				"--only", part, "--shard", shard, "--start-time", startTime, "--output-dir", outputDirectory, "--workers", "1")
			process.Stderr = t.Output()
			require.NoError(t, process.Start())
			processes = append(processes, process)
		}
	}
	for _, process := range processes {
		require.NoError(t, process.Wait())
	}
	reportPath := filepath.Join(t.TempDir(), "report.json")
	harness.RunVaselka(t, "bench", "merge", outputDirectory, "--report", reportPath)

	report := harness.ReadJSONFile[bench.Report](t, reportPath)
	require.Equal(t, 11, report.ViewerCount)
	require.Positive(t, report.DealReach)
	require.Equal(t, 4, report.Roles["origin"].ProcessCount)
	channels, err := cluster.Admin.ListChannels(t.Context())
	require.NoError(t, err)
	require.Empty(t, channels)
}

func TestPlayVerifiesAChannel(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	harness.RunChannelCommand(t, cluster, "cue", "shop", "deal-7", "title=Linen shirt")
	output := harness.RunVaselka(t, "play", cluster.PlaybackTLSURL+"/live/shop/index.m3u8",
		"--ca-file", cluster.AuthorityPath, "--verify", "--duration", "4s")
	require.Regexp(t, `part \d+\.\d .* latency`, output)
	require.Contains(t, output, `cue "deal-7" TITLE="Linen shirt"`)
	require.Contains(t, harness.RunFailingVaselka(t, "play", cluster.PlaybackURL+"/live/other/index.m3u8", "--duration", "1s"), "status 404")
}

//ci:extended an edge that stalls refuses viewers
//ci:cores 4
func TestEdgeBenchmarkDrivesEveryServer(t *testing.T) {
	if runtime.GOOS != "linux" || runtime.NumCPU() < 3 {
		t.Skip("the edge benchmark needs Linux, and a core each for server, cluster and viewers")
	}
	directory := t.TempDir()
	benchmarkPath, reportPath := filepath.Join(directory, "edgebench"), filepath.Join(directory, "report.json")
	harness.RunProgram(t, "go", "build", "-o", benchmarkPath, "../../cmd/edgebench")
	harness.RunProgram(t, benchmarkPath, "trial", "--vaselka", harness.ExecutablePath, "--cluster-cores", "1",
		"--viewers", "20", "--rounds", "1", "--window", "1s", "--protocols", "http2-tls", "--styles", "hinted", "--report", reportPath)

	outcomes := harness.ReadJSONFile[[]map[string]any](t, reportPath)
	require.Len(t, outcomes, 6)
	for _, outcome := range outcomes {
		require.Zero(t, outcome["error_count"], "%v", outcome)
		require.Positive(t, outcome["mean_part_bytes"], "%v", outcome)
	}
}
