package simulate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/trace"
	"vaselka/player"
)

func TestPlayerOnStressSets(t *testing.T) {
	sets := trace.GenerateStressSets(2, 100, 5*time.Minute)
	adaptive := replay(t, sets, Options{}).Sets
	lowestRung := replay(t, sets, Options{Configure: func(_ scenario.Session, config *viewer.Config) { config.Player.MaxBitrate = 1 }}).Sets
	for name, metrics := range adaptive {
		assert.Greater(t, metrics.DealReach, lowestRung[name].DealReach-0.01, "bitrate costs under a point on %s", name)
	}
	assert.Greater(t, adaptive["slow-distant"].DealReach, adaptive["slow-distant"].DealReachCeiling-0.06)
	assert.Greater(t, adaptive["variable"].MeanBitrateKbps, 0.36*adaptive["variable"].CappedCapacityKbps)
	assert.Greater(t, adaptive["lossy"].MeanBitrateKbps, 0.23*adaptive["lossy"].CappedCapacityKbps)
	assert.Greater(t, adaptive["near-rung"].MeanBitrateKbps, 1.15*lowestRung["near-rung"].MeanBitrateKbps)
}

func TestTopRungReturnsSoonAfterADip(t *testing.T) {
	good := trace.Row{Duration: time.Minute, Bandwidth: 20e6, RTT: 50 * time.Millisecond}
	for _, dipDuration := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second, 20 * time.Second} {
		for _, bandwidth := range []float64{0, 400e3, 1e6, 3e6} {
			var returnTime time.Duration
			dip := trace.Row{Duration: dipDuration, Bandwidth: bandwidth, RTT: good.RTT}
			replay(t, newSet(good, dip, good), Options{Configure: func(_ scenario.Session, config *viewer.Config) {
				config.OnInterval = func(interval player.Interval) {
					if float64(interval.Bitrate) < trace.ReferenceStream.HighestBitrate {
						returnTime = interval.End
					}
				}
			}})
			assert.Less(t, returnTime-good.Duration-dipDuration, 12*time.Second, "%v at %g bit/s", dipDuration, bandwidth)
		}
	}
}

func TestCrowdNearTheLowestRungDoesNotStallTogether(t *testing.T) {
	outcome := runScenario(t, `
duration: 80s
channels: {count: 20}
traces: {steady: {min_mbps: 6, max_mbps: 40, min_rtt: 30ms, max_rtt: 100ms}}
links: [{name: cell, queue: 200ms, capacity: [{at: 0s, mbps: 150}, {at: 30s, mbps: 50}]}]
audiences: [{viewers: 100, ramp: 5s, link: cell}]
`)
	assert.Less(t, outcome.Links[0].PeakStalledShare, 0.035)
}

func TestBrowserDoesNotWaitForTCPsBackoffAfterTotalLoss(t *testing.T) {
	good := trace.Row{Duration: 20 * time.Second, Bandwidth: 10e6, RTT: 60 * time.Millisecond}
	for outage := 20 * time.Second; outage < 40*time.Second; outage += 3 * time.Second {
		lossy := trace.Row{Duration: outage, Bandwidth: good.Bandwidth, RTT: good.RTT, LossRate: 1}
		options := Options{KeepsViewers: true, Configure: func(_ scenario.Session, config *viewer.Config) { config.ModelBrowser() }}
		result := replay(t, newSet(good, lossy, good), options).Viewers[0]
		assert.Less(t, result.AnnouncementTime-result.ReachedTime, outage.Seconds()+0.5)
	}
}

func TestJoinOnASaturatedLinkAllowsForTheClocksError(t *testing.T) {
	outcome := runScenario(t, `
duration: 20s
protocol: http2-tls
shaper: packet
channels: {count: 10}
traces: {steady: {min_mbps: 0.38, max_mbps: 0.38, min_rtt: 20ms, max_rtt: 80ms}}
audiences: [{viewers: 300, ramp: 10s, client: browser}]
`)
	assert.Greater(t, outcome.DealReach, 0.995)
}

func runScenario(t *testing.T, text string) *Outcome {
	t.Helper()
	description, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	simulation, err := New(description)
	require.NoError(t, err)
	outcome, err := simulation.Run(t.Context(), Options{})
	require.NoError(t, err)
	return outcome
}

func TestBufferUsesTheLatencyBudgetBeforeTheFirstOutage(t *testing.T) {
	good := trace.Row{Duration: time.Minute, Bandwidth: 50e6, RTT: 40 * time.Millisecond}
	outcome := replay(t, newSet(good, trace.Row{Duration: 2200 * time.Millisecond, RTT: good.RTT}, good), Options{})
	assert.Zero(t, outcome.MeanStallRatio)
	assert.InDelta(t, 1, outcome.DealReach, 1e-9)
}

func TestShortBufferNeedsMoreSpareCapacity(t *testing.T) {
	measureBitrate := func(channels string) float64 {
		return runScenario(t, `
duration: 15s
channels: {count: 5, `+channels+`}
traces: {steady: {min_mbps: 5, max_mbps: 5, min_rtt: 40ms, max_rtt: 40ms}}
audiences: [{viewers: 10, ramp: 1s}]
`).MeanBitrateKbps
	}
	reference := measureBitrate("source_delay: 300ms")
	assert.Less(t, measureBitrate("source_delay: 900ms"), 0.8*reference)
	assert.Less(t, measureBitrate("source_clock: none"), 0.8*reference)
}
