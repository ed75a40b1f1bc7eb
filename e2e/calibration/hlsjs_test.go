//go:build e2e && linux

package calibration

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/demo"
	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/experiment/simulate"
	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/internal/lab/network/trace"
	"vaselka/internal/node/launcher"
)

const (
	browserTraceCount = 20
	channelName       = "calibration"
)

//go:embed testdata/hlsjs.js
var recorderScript string

// configurations pairs settings of hls.js with the parameters that mean the same to the baseline.
var configurations = []struct {
	name                 string
	settings, parameters map[string]float64
}{
	{name: "defaults", settings: map[string]float64{}},
	{
		name: "catch-up",
		settings: map[string]float64{
			"liveSyncDuration": 1.5, "liveMaxLatencyDuration": 3, "maxLiveSyncPlaybackRate": 1.1, "liveSyncOnStallIncrease": 0,
		},
		parameters: map[string]float64{"max_drift": 1.5, "max_rate": 1.1, "stall_increase": 0},
	},
}

//ci:extended it measures in real time
//ci:cores 4
func TestHLSJSBaselineAgreesWithChromium(t *testing.T) {
	if *traceDirectory == "" {
		t.Skip("needs -traces, and six idle cores to decode 20 videos")
	}
	traces := selectTraces(loadSets(t))
	edge := startEdge(t)
	for _, configuration := range configurations {
		t.Run(configuration.name, func(t *testing.T) {
			expected, expectedViewers := runInChromium(t, edge, traces, configuration.settings)
			actual := runBaseline(t, traces, configuration.parameters)
			for index, current := range traces {
				t.Logf("%14.14s %-28.28s Chromium: %s  baseline: %s", current.Set, current.Name,
					formatViewer(expectedViewers[index]), formatViewer(actual.Viewers[index]))
			}
			t.Logf("Chromium: %+v", expected.EqualWeights)
			t.Logf("baseline: %+v", actual.EqualWeights)
			// The baseline must not understate the real player, or our comparison with it would be unfair.
			assert.Greater(t, actual.EqualWeights.DealReach, expected.EqualWeights.DealReach-0.1)
			assert.Greater(t, actual.EqualWeights.MeanBitrateKbps, 0.8*expected.EqualWeights.MeanBitrateKbps)
		})
	}
}

func formatViewer(result report.ViewerResult) string {
	return fmt.Sprintf("%6.2f%% %4.0f kbit/s %5.2f s stall %5.2f%% startup %.2f s",
		100*result.DealReach(), result.MeanBitrate(), result.Latency, 100*result.StallRatioSum, result.StartupTime)
}

// selectTraces takes evenly spaced traces of all sets, and cuts them to the duration.
func selectTraces(sets []trace.Set) []*trace.Trace {
	var all, selected []*trace.Trace
	for _, set := range sets {
		all = append(all, set.Traces...)
	}
	count := min(browserTraceCount, len(all))
	for index := range count {
		whole := all[(2*index+1)*len(all)/(2*count)]
		selected = append(selected, trace.New(whole.Set, whole.Name, trace.Split(whole.Rows, *duration, 0)[0]))
	}
	return selected
}

// startEdge starts a cluster with one channel, and returns an edge's TLS address. Browsers use HTTP/2 only over TLS.
func startEdge(t *testing.T) netip.AddrPort {
	executable := filepath.Join(t.TempDir(), "vaselka")
	output, err := exec.Command("go", "build", "-o", executable, "vaselka/cmd/vaselka").CombinedOutput()
	require.NoError(t, err, "%s", output)
	cluster, err := launcher.Start(t.Context(), launcher.Config{
		Executable: executable, DataDirectory: t.TempDir(),
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleEdge: 1},
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	host, err := demo.NewHost(t.Context(), cluster, channelName, 0)
	require.NoError(t, err)
	var task sync.WaitGroup
	task.Go(func() { assert.NoError(t, host.Run(t.Context())) })
	t.Cleanup(task.Wait)
	require.NoError(t, cluster.WaitUntilPlaying(t.Context(), channelName))
	return netip.MustParseAddrPort(strings.TrimPrefix(cluster.ListNodes(topology.RoleEdge)[0].TLSURL, "https://"))
}

// openRecorder loads a page with hls.js and the recorder, which is not shaped.
func openRecorder(t *testing.T) *browser.Browser {
	require.NoError(t, browser.InstallPackages("../../web/examples"))
	library, err := os.ReadFile("../../web/examples/node_modules/hls.js/dist/hls.min.js")
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "<!doctype html><body>") // Navigate reports a failure.
	}))
	t.Cleanup(server.Close)
	// The edge's certificate does not name the shaper's virtual addresses.
	page, err := browser.Start(t.Context(), "--ignore-certificate-errors")
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, page.Navigate(t.Context(), server.URL))
	require.NoError(t, page.Evaluate(t.Context(), string(library)+"\n"+recorderScript, nil))
	return page
}

// sample is one reading of a browser's playhead. Times are in Unix milliseconds.
type sample struct {
	Time, CaptureTime int64
	Bitrate           int
}

func runInChromium(
	t *testing.T, edge netip.AddrPort, traces []*trace.Trace, settings map[string]float64,
) (*report.Report, []report.ViewerResult) {
	// One page runs all players, so their start-ups must not overlap.
	const preparationTime, joinInterval = 8 * time.Second, 1170 * time.Millisecond
	startTime := time.Now().Add(preparationTime)
	network, err := tun.Open(tun.Config{StartTime: startTime, DeviceCount: 1})
	require.NoError(t, err)
	page := openRecorder(t)
	settingsText, err := json.Marshal(settings)
	require.NoError(t, err)
	configs := make([]viewer.Config, len(traces))
	for index, current := range traces {
		join := time.Duration(index) * joinInterval
		configs[index] = viewer.Config{
			Join: join, Leave: join + current.Duration(), Path: shaper.PathConfig{Trace: current, StartTime: join, Seed: uint64(index)},
		}
		address, err := network.Attach(configs[index].Path).Translate(edge)
		require.NoError(t, err)
		require.NoError(t, page.Evaluate(t.Context(), fmt.Sprintf(`addPlayer("https://%v/live/%s/index.m3u8", %d, %s)`,
			address, channelName, startTime.Add(join).UnixMilli(), settingsText), nil))
	}
	time.Sleep(time.Until(startTime.Add(*duration + time.Duration(len(traces))*joinInterval + time.Second)))
	var recordings [][]sample
	require.NoError(t, page.Evaluate(t.Context(), "recordings", &recordings))
	statistics, err := network.Close()
	require.NoError(t, err)
	t.Logf("%+v", statistics)

	var result report.Result
	viewers := make([]report.ViewerResult, len(traces))
	for index, samples := range recordings {
		viewers[index] = viewer.Measure(configs[index], convertSamples(samples, startTime), &result)
	}
	return report.Build(&result, nil), viewers
}

// convertSamples reads a playhead that advanced much less than the clock as playback followed by a stall, and one
// that advanced much more as a skip followed by playback.
func convertSamples(samples []sample, startTime time.Time) []viewer.Playback {
	convert := func(milliseconds int64) time.Duration { return time.UnixMilli(milliseconds).Sub(startTime) }
	var intervals []viewer.Playback
	for index := 1; index < len(samples); index++ {
		previous, current := samples[index-1], samples[index]
		interval := viewer.Playback{
			Start: convert(previous.Time), End: convert(current.Time), Bitrate: previous.Bitrate,
			CaptureStart: convert(previous.CaptureTime), CaptureEnd: convert(current.CaptureTime),
		}
		elapsed, advance := interval.End-interval.Start, interval.CaptureEnd-interval.CaptureStart
		if advance < elapsed*85/100 {
			interval.End = interval.Start + advance
		} else if advance > elapsed*125/100 {
			interval.CaptureStart = interval.CaptureEnd - elapsed
		}
		intervals = append(intervals, interval)
	}
	return intervals
}

func runBaseline(t *testing.T, traces []*trace.Trace, parameters map[string]float64) *simulate.Outcome {
	description := scenario.NewDefault()
	description.Protocol = scenario.ProtocolHTTP2TLS
	simulation, err := simulate.NewReplay(description, []trace.Set{{Name: "selected", Traces: traces}})
	require.NoError(t, err)
	algorithm, err := baseline.Find("hlsjs")
	require.NoError(t, err)
	outcome, err := simulation.Run(t.Context(), simulate.Options{
		KeepsViewers: true,
		Configure: func(_ scenario.Session, config *viewer.Config) {
			config.Player.Algorithm, config.Player.Parameters = algorithm, parameters
		},
	})
	require.NoError(t, err)
	return outcome
}
