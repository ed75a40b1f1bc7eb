package simulate

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/trace"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

func replay(t *testing.T, sets []trace.Set, options Options) *Outcome {
	simulation, err := NewReplay(scenario.NewDefault(), sets)
	require.NoError(t, err)
	outcome, err := simulation.Run(t.Context(), options)
	require.NoError(t, err)
	return outcome
}

func newSet(rows ...trace.Row) []trace.Set {
	return []trace.Set{{Name: "test", Traces: []*trace.Trace{trace.New("test", "test", rows)}}}
}

func TestResultDoesNotDependOnCoreCount(t *testing.T) {
	encode := func(coreCount int) string {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
		data, err := json.Marshal(replay(t, trace.GenerateSets(1, 5, time.Minute), Options{KeepsViewers: true}))
		require.NoError(t, err)
		return string(data)
	}
	require.Equal(t, encode(1), encode(4))
}

func TestNoPlayerBeatsTheCeilingOrDisplaysWhatItLacks(t *testing.T) {
	good := trace.Row{Duration: 20 * time.Second, Bandwidth: 20e6, RTT: 50 * time.Millisecond}
	outage := trace.Row{Duration: 10 * time.Second, RTT: good.RTT}
	for _, name := range baseline.Names() {
		algorithm, err := baseline.Find(name)
		require.NoError(t, err)
		outcome := replay(t, newSet(good, outage, good), Options{
			Configure: func(_ scenario.Session, config *viewer.Config) { config.Player.Algorithm = algorithm },
		})
		require.Zero(t, outcome.ViolationCount, name)
		require.Contains(t, outcome.Algorithms, name)
		require.Greater(t, outcome.MeanStallRatio, 0.1, name)
		require.Positive(t, outcome.MeanBitrateKbps, name)
		// The ceiling is an estimate, which loses whole segments.
		require.Less(t, outcome.DealReach, outcome.DealReachCeiling+0.02, name)
	}
}

func TestViewerWithoutNetworkCountsAsMisses(t *testing.T) {
	outcome := replay(t, newSet(trace.Row{Duration: time.Minute, RTT: time.Second}), Options{})
	require.Equal(t, 1, outcome.NeverStartedCount)
	require.Zero(t, outcome.DealReach)
	require.Equal(t, 1.0, outcome.MeanStallRatio)
}

func TestBusyEdgeDoesNotLowerTheBitrate(t *testing.T) {
	run := func(jitter scenario.Jitter) *Outcome {
		description := scenario.NewDefault()
		description.Jitter = jitter
		// With 10 traces per set, one viewer's slow recovery from an outage moves deal reach by half a point.
		simulation, err := NewReplay(description, trace.GenerateSets(1, 50, 2*time.Minute))
		require.NoError(t, err)
		outcome, err := simulation.Run(t.Context(), Options{})
		require.NoError(t, err)
		return outcome
	}
	idle, busy := run(scenario.Jitter{}), run(scenario.Jitter{Edge: 50 * time.Millisecond})
	require.Greater(t, busy.StartupP50Seconds, idle.StartupP50Seconds)
	require.InEpsilon(t, idle.MeanBitrateKbps, busy.MeanBitrateKbps, 0.05)
	require.InDelta(t, idle.DealReach, busy.DealReach, 0.005)
}

const crowdScenario = `
duration: 40s
channels: {count: 5}
traces: {steady: {min_mbps: 10, max_mbps: 20, min_rtt: 30ms, max_rtt: 80ms}}
links: [{name: cell, queue: 100ms, capacity: [{at: 0s, mbps: 60}]}]
audiences:
  - {viewers: 40, ramp: 2s, link: cell}
  - {viewers: 5, mean_swipe_interval: 10s}
`

func newCrowd(t *testing.T) *Simulation {
	description, err := scenario.Parse([]byte(crowdScenario))
	require.NoError(t, err)
	simulation, err := New(description)
	require.NoError(t, err)
	return simulation
}

func TestCrowdSharesItsLink(t *testing.T) {
	outcome, err := newCrowd(t).Run(t.Context(), Options{})
	require.NoError(t, err)
	require.Greater(t, outcome.ViewerCount, 45, "each swipe starts a session")
	link := outcome.Links[0]
	require.Equal(t, 28, link.SecondCount)
	require.LessOrEqual(t, link.Utilization, 1.001)
	require.Greater(t, link.MeanBitrateKbps, 300.0)
	require.InEpsilon(t, link.Utilization*60_000/40, link.MeanBitrateKbps, 0.25)
}

func TestRunReportsCancellationAndUnknownParameter(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := newCrowd(t).Run(ctx, Options{})
	require.ErrorIs(t, err, context.Canceled)
	_, err = newCrowd(t).Run(t.Context(), Options{
		Configure: func(_ scenario.Session, config *viewer.Config) {
			config.Player.Parameters = map[string]float64{"magic": 1}
		},
	})
	require.ErrorContains(t, err, "magic")
}

func TestFragmentHeaderSizeIsThePackagers(t *testing.T) {
	_, size := (&fmp4.Fragment{Video: make([]media.Frame, partFrameCount)}).AppendSlices(nil)
	require.Equal(t, fragmentHeaderSize, size)
}

func runSteadyScenario(t *testing.T, channels, audience string) *Outcome {
	description, err := scenario.Parse(fmt.Appendf(nil, `
duration: 60s
channels: {count: 9, zipf_exponent: 0, %s}
traces: {steady: {min_mbps: 20, max_mbps: 20, min_rtt: 50ms, max_rtt: 50ms}}
audiences: [{viewers: 30, ramp: 1s, %s}]
`, channels, audience))
	require.NoError(t, err)
	simulation, err := New(description)
	require.NoError(t, err)
	outcome, err := simulation.Run(t.Context(), Options{})
	require.NoError(t, err)
	return outcome
}

func TestDealReachSurvivesSourceDelaysWithinTheMargin(t *testing.T) {
	for channels, expected := range map[string]float64{
		"source_delay: {min: 0s, max: 2s}":                 1,
		"source_delay: [100ms, 900ms], source_clock: none": 1,
		"source_delay: 2s, source_clock: none":             0,
	} {
		require.InDelta(t, expected, runSteadyScenario(t, channels, "").DealReach, 0.001, channels)
	}
}

func TestLadderAudioAndMaxBitrateDetermineTheBitrate(t *testing.T) {
	outcome := runSteadyScenario(t, "ladder_kbps: [150, 900, 2000], audio_kbps: 100", "max_bitrate_kbps: 2000")
	require.InEpsilon(t, 1000, outcome.MeanBitrateKbps, 0.05)
	require.InEpsilon(t, 2100, outcome.CappedCapacityKbps, 0.001)
}

func TestBrowserLosesMoreInAnOutage(t *testing.T) {
	good := trace.Row{Duration: 20 * time.Second, Bandwidth: 20e6, RTT: 50 * time.Millisecond}
	sets := newSet(good, trace.Row{Duration: 5 * time.Second, RTT: good.RTT}, good)
	options := Options{Configure: func(_ scenario.Session, config *viewer.Config) { config.ModelBrowser() }}
	native, browser := replay(t, sets, Options{}), replay(t, sets, options)
	require.Zero(t, browser.ViolationCount)
	require.Less(t, browser.DealReach, native.DealReach)
	require.InDelta(t, 1, replay(t, newSet(good), options).DealReach, 1e-9)
}
