package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/network/shaper"
)

func addViewer(result *Result, set string, reach, latency float64) {
	group := result.Group(GroupKey{Set: set, Algorithm: "vaselka"})
	group.AddViewer(&ViewerResult{Latency: latency, Totals: Totals{
		ViewerCount: 1, ScheduledTime: 2, AnnouncementTime: 2, ReachedTime: 2 * reach, DisplayedKilobits: 2000 * reach,
	}})
	group.Second(0).add(&Second{AnnouncementTime: 1, ReachedTime: 1}, 1)
	group.Second(1).add(&Second{AnnouncementTime: 1, ReachedTime: 2*reach - 1}, 1)
}

func newTestResult() *Result {
	result := &Result{}
	addViewer(result, "good", 1, 2)
	for range 3 {
		addViewer(result, "bad", 0.5, 4)
	}
	return result
}

var testWeights = map[string]float64{"good": 0.8, "bad": 0.2}

func TestSetsAreWeightedByAudienceAndNotByCount(t *testing.T) {
	report := Build(newTestResult(), testWeights)
	require.Equal(t, 4, report.ViewerCount)
	require.InDelta(t, 0.9, report.DealReach, 1e-9)
	require.InDelta(t, 900, report.MeanBitrateKbps, 1e-9)
	require.InEpsilon(t, 2, report.MedianLatencySeconds, 0.001)
	require.Equal(t, 1, report.WorstSecond)
	require.InDelta(t, 0.8, report.WorstSecondDealReach, 1e-9)
	require.InDelta(t, 0.625, report.EqualWeights.DealReach, 1e-9)
	require.InEpsilon(t, 4, report.EqualWeights.MedianLatencySeconds, 0.001)
	require.InDelta(t, 0.5, report.Sets["bad"].DealReach, 1e-9)
}

func TestShardsMergeThroughJSON(t *testing.T) {
	var merged Result
	for _, set := range []string{"good", "bad", "bad", "bad"} {
		var shard, decoded Result
		if set == "good" {
			addViewer(&shard, set, 1, 2)
		} else {
			addViewer(&shard, set, 0.5, 4)
		}
		data, err := json.Marshal(shard)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &decoded))
		merged.Merge(&decoded)
	}
	require.Equal(t, Build(newTestResult(), testWeights), Build(&merged, testWeights))
}

func TestHistogramQuantiles(t *testing.T) {
	histogram := Histogram{}
	require.Zero(t, histogram.Quantile(0.5))
	for value := range 100 {
		histogram.Add(float64(value))
	}
	require.Zero(t, histogram.Quantile(0))
	require.InEpsilonSlice(t, []float64{49, 94, 99}, histogram.Quantiles(0.5, 0.95, 1), 0.001)
}

func TestCrowdMetricsIgnoreTenSecondsAfterEachChange(t *testing.T) {
	var result Result
	link := Link{Name: "cell", ChangeTimes: []float64{0, 15}}
	group := result.Group(GroupKey{Link: "cell"})
	for index := range 30 {
		// Half of 100 viewers display 1,000 kbit/s, and the others 3,000.
		*group.Second(index) = Second{ScheduledTime: 100, BitrateSum: 200e3, BitrateSquareSum: 500e6, SwitchCount: 1}
		link.Seconds = append(link.Seconds, shaper.LinkSecond{CapacityBytes: 100, CarriedBytes: 80, DroppedBytes: 20})
	}
	group.Seconds[24].StalledCounts[3], group.Seconds[25].StalledCounts[3] = 90, 3
	group.Seconds[9].StepUpCount, group.Seconds[10].StepUpCount = 90, 7
	result.AddLink(link)
	report := Build(&result, nil).Links[0]
	require.Equal(t, 10, report.SecondCount)
	require.InDeltaSlice(t, []float64{0.03, 0.07, 0.6, 0.8, 0.8, 0.2}, []float64{
		report.PeakStalledShare, report.PeakStepUpShare, report.SwitchesPerViewerPerMinute, report.JainIndex,
		report.Utilization, report.DropRatio,
	}, 1e-9)
}

func writeReport(t *testing.T, result *Result, name string) string {
	path, report := filepath.Join(t.TempDir(), name), Build(result, nil)
	require.NoError(t, report.WriteFile(path, "<b>title", report))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func TestJSONHasThePublicFieldsEvenWithoutViewers(t *testing.T) {
	var fields map[string]any
	require.NoError(t, json.Unmarshal([]byte(writeReport(t, &Result{}, "report.json")), &fields))
	for _, name := range strings.Fields(`viewer_count deal_reach median_latency_seconds median_stall_ratio mean_stall_ratio
		skip_ratio mean_bitrate_kbps startup_p50_seconds startup_p95_seconds violation_count`) {
		require.Contains(t, fields, name)
	}
}

func TestPageIsSelfContainedAndKeepsNamesAsText(t *testing.T) {
	result := newTestResult()
	addViewer(result, "<script>", 1, 2)
	result.AddTimeline(Timeline{Trace: "<img>", Samples: []Sample{{Time: 1}, {Time: 2, Bitrate: 300}}})
	page := writeReport(t, result, "report.HTML")
	require.Contains(t, page, "&lt;script&gt;")
	require.Contains(t, page, "<polyline")
	for _, unexpected := range []string{"<script", "<img", "<b>", "http", "NaN", "ZgotmplZ"} {
		require.NotContains(t, page, unexpected)
	}
}
