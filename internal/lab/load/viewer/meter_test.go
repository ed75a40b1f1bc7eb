package viewer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/network/trace"
)

// The session lasts from 10 to 35 s, so the announcements captured from 12 to 32 s count.
func newTestMeter() *meter {
	return &meter{group: new(report.Result).Group(report.GroupKey{}), session: newSpan(10, 35), latencies: report.Histogram{}}
}

func newSpan(startSeconds, endSeconds float64) span {
	return span{time.Duration(startSeconds * 1e9), time.Duration(endSeconds * 1e9)}
}

// playback displays the media captured from captureStart to captureEnd. Times are in seconds.
type playback struct{ start, end, captureStart, captureEnd, kbps float64 }

func measure(m *meter, intervals ...playback) report.ViewerResult {
	for _, p := range intervals {
		m.addPlayback(newSpan(p.start, p.end), newSpan(p.captureStart, p.captureEnd), int(1000*p.kbps))
	}
	return m.finish(trace.Ceiling{DealReach: 1})
}

func TestMeterFollowsTheDefinitions(t *testing.T) {
	type metrics struct{ reach, stall, skipped, kbps, latency, startup float64 }
	for name, test := range map[string]struct {
		intervals []playback
		expected  metrics
	}{
		"steady":            {[]playback{{11, 35, 9, 33, 1000}}, metrics{1, 0, 0, 960, 2, 1}},
		"at the deadline":   {[]playback{{10, 35, 7, 32, 1000}}, metrics{1, 0, 0, 1000, 3, 0}},
		"late":              {[]playback{{10, 35, 6.9, 31.9, 1000}}, metrics{0, 0, 0, 1000, 3.1, 0}},
		"late start":        {[]playback{{19, 35, 17, 33, 1000}}, metrics{0.75, 0, 0, 640, 2, 9}},
		"beyond the leave":  {[]playback{{10, 50, 8, 48, 1000}}, metrics{1, 0, 0, 1000, 2, 0}},
		"never starts":      {nil, metrics{0, 1, 0, 0, report.NeverSeconds, report.NeverSeconds}},
		"frozen to the end": {[]playback{{10, 22, 8, 20, 1000}}, metrics{0.4, 13.0 / 25, 0, 480, 2.5, 0}},
		"part durations one frame off": {
			[]playback{{10, 20, 8, 18, 1000}, {20, 25, 17.96, 22.96, 1000}, {25, 35, 23, 33, 1000}}, metrics{1, 0, 0, 1000, 2, 0},
		},
		"stall and skip": {
			[]playback{{10, 20, 8, 18, 1000}, {25, 35, 23, 33, 500}}, metrics{0.75, 0.2, 5, 600, 2, 0},
		},
		"catching up crosses the deadline": {
			[]playback{{10, 20, 6, 16, 1000}, {20, 30, 16, 28, 1000}, {30, 35, 28, 33, 1000}}, metrics{0.5, 0, 0, 1000, 3, 0},
		},
		"slow playback is a stall": {
			[]playback{{10, 15, 9, 13, 1000}, {15, 35, 13, 33, 1000}}, metrics{1, 0.2, 0, 800, 2, 0},
		},
		"fast playback is a skip": {
			[]playback{{10, 15, 7, 12, 1000}, {15, 17, 12, 15, 1000}, {17, 35, 15, 33, 1000}}, metrics{0.85, 0, 3, 1000, 2, 0},
		},
	} {
		result, expected := measure(newTestMeter(), test.intervals...), test.expected
		require.InDelta(t, expected.reach, result.DealReach(), 1e-6, name)
		require.InDelta(t, expected.stall, result.StallRatioSum, 1e-6, name)
		require.InDelta(t, expected.skipped, result.SkippedTime, 1e-6, name)
		require.InDelta(t, expected.kbps, result.MeanBitrate(), 1e-3, name)
		require.InDelta(t, expected.latency, result.Latency, 0.06, name)
		require.InDelta(t, expected.startup, result.StartupTime, 1e-6, name)
		require.Zero(t, result.ViolationCount, name)
	}
}

func TestRepeatedMediaIsAViolationAndCountsOnce(t *testing.T) {
	m := newTestMeter()
	m.url = "/live/shop"
	result := measure(m, playback{10, 20, 9, 19, 1000}, playback{20, 21, 18, 19, 1000})
	require.Equal(t, []string{"at 20s, a viewer of /live/shop since 10s displayed capture time 18s, after capture time 19s at 20s"},
		report.Build(&report.Result{Groups: []*report.Group{m.group}}, nil).PlayerViolations)
	require.Equal(t, 1.0, result.ViolationCount)
	require.InDelta(t, 7, result.ReachedTime, 1e-6)
}

func TestMeterFillsTheSecondsOfItsGroup(t *testing.T) {
	m := newTestMeter()
	measure(m, playback{10, 20.25, 8, 18.25, 1000}, playback{20.75, 35, 18.25, 32.5, 3000})
	require.Equal(t, report.Second{
		ScheduledTime: 1, AnnouncementTime: 1, ReachedTime: 1, BitrateSum: 1000, BitrateSquareSum: 1e6,
		SwitchCount: 1, StepUpCount: 1, StalledCounts: [...]float64{0, 0, 0, 1, 1, 1, 1, 1, 0, 0},
	}, m.group.Seconds[20])
}
