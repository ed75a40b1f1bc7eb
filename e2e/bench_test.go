//go:build e2e

package e2e

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/bench"
	"vaselka/internal/node/launcher"
)

func TestBenchOnItsOwnCluster(t *testing.T) {
	scenarioPath := writeBenchScenario(t, `
duration: 10s
protocol: http2-tls
channels: {count: 2}
probes: 2
audiences: [{viewers: 20, ramp: 1s, mean_swipe_interval: 20s}]`)
	reportPath := filepath.Join(t.TempDir(), "report.json")
	runVaselka(t, "bench", scenarioPath, "--report", reportPath)

	report := readJSONFile[bench.Report](t, reportPath)
	require.Greater(t, report.ViewerCount, 20)
	require.Positive(t, report.DealReach)
	require.Positive(t, report.DeliveryDelay.Count)
	require.Positive(t, report.Check.EventCount)
	require.Equal(t, 2, report.Roles["edge"].ProcessCount)
	require.Positive(t, report.Roles["edge"].ReceivedBytes)
}

func TestBenchInShardsOnAnExistingCluster(t *testing.T) {
	cluster := startCluster(t, launcher.Config{})
	clusterPath, err := cluster.WriteDescription()
	require.NoError(t, err)
	scenarioPath := writeBenchScenario(t, "{duration: 8s, channels: {count: 3}, probes: 1, audiences: [{viewers: 11}]}")
	outputDirectory, startTime := t.TempDir(), strconv.FormatInt(time.Now().Unix()+5, 10)
	var processes []*exec.Cmd
	for _, part := range []string{"encoders", "viewers"} {
		for _, shard := range []string{"0/2", "1/2"} {
			process := exec.CommandContext(t.Context(), executablePath, "bench", scenarioPath, "--cluster", clusterPath,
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
	runVaselka(t, "bench", "merge", outputDirectory, "--report", reportPath)

	report := readJSONFile[bench.Report](t, reportPath)
	require.Equal(t, 11, report.ViewerCount)
	require.Positive(t, report.DealReach)
	require.Equal(t, 4, report.Roles["origin"].ProcessCount)
	channels, err := cluster.Admin.ListChannels(t.Context())
	require.NoError(t, err)
	require.Empty(t, channels)
}

func TestPlayVerifiesAChannel(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{})
	startChannel(t, cluster, "shop")
	runChannelCommand(t, cluster, "cue", "shop", "deal-7", "title=Linen shirt")
	output := runVaselka(t, "play", cluster.PlaybackTLSURL+"/live/shop/index.m3u8",
		"--ca-file", cluster.AuthorityPath, "--verify", "--duration", "4s")
	require.Regexp(t, `part \d+\.\d .* latency`, output)
	require.Contains(t, output, `cue "deal-7" TITLE="Linen shirt"`)
	require.Contains(t, runFailingVaselka(t, "play", cluster.PlaybackURL+"/live/other/index.m3u8", "--duration", "1s"), "status 404")
}

func TestEdgeBenchmarkDrivesEveryServer(t *testing.T) {
	if runtime.GOOS != "linux" || runtime.NumCPU() < 3 {
		t.Skip("the edge benchmark needs Linux, and a core each for server, cluster and viewers")
	}
	directory := t.TempDir()
	benchmarkPath, reportPath := filepath.Join(directory, "edgebench"), filepath.Join(directory, "report.json")
	runProgram(t, "go", "build", "-o", benchmarkPath, "../cmd/edgebench")
	runProgram(t, benchmarkPath, "trial", "--vaselka", executablePath, "--cluster-cores", "1",
		"--viewers", "20", "--rounds", "1", "--window", "1s", "--protocols", "http2-tls", "--styles", "hinted", "--report", reportPath)

	outcomes := readJSONFile[[]map[string]any](t, reportPath)
	require.Len(t, outcomes, 6)
	for _, outcome := range outcomes {
		require.Zero(t, outcome["error_count"], "%v", outcome)
		require.Positive(t, outcome["mean_part_bytes"], "%v", outcome)
	}
}
