package report

import (
	"maps"
	"slices"
)

// Metrics summarizes a group of viewers. Ratios are from 0 to 1.
type Metrics struct {
	ViewerCount       int     `json:"viewer_count"`
	NeverStartedCount int     `json:"never_started_count"`
	DealReach         float64 `json:"deal_reach"`
	DealReachCeiling  float64 `json:"deal_reach_ceiling"`
	// WorstSecondDealReach is the deal reach of the frames that were captured in second WorstSecond of the run.
	WorstSecondDealReach       float64 `json:"worst_second_deal_reach"`
	WorstSecond                int     `json:"worst_second"`
	MedianLatencySeconds       float64 `json:"median_latency_seconds"`
	MedianStallRatio           float64 `json:"median_stall_ratio"`
	MeanStallRatio             float64 `json:"mean_stall_ratio"`
	P95StallRatio              float64 `json:"p95_stall_ratio"`
	SkipRatio                  float64 `json:"skip_ratio"`
	OffRateRatio               float64 `json:"off_rate_ratio"`
	MeanBitrateKbps            float64 `json:"mean_bitrate_kbps"`
	CappedCapacityKbps         float64 `json:"capped_capacity_kbps"`
	SwitchesPerViewerPerMinute float64 `json:"switches_per_viewer_per_minute"`
	StartupP50Seconds          float64 `json:"startup_p50_seconds"`
	StartupP95Seconds          float64 `json:"startup_p95_seconds"`
}

// Series holds one value for each second of a run.
type Series struct {
	// DealReachBySecond is indexed by the second of capture. It is null while there is no audience.
	DealReachBySecond       []*float64 `json:"deal_reach_by_second"`
	MeanBitrateKbpsBySecond []float64  `json:"mean_bitrate_kbps_by_second"`
}

// AudienceReport describes one audience of a scenario.
type AudienceReport struct {
	Metrics
	Series
}

// Report is the outcome of a run. Its own Metrics weight each trace set by its share of the audience.
type Report struct {
	Metrics
	ViolationCount int `json:"violation_count"`
	// PlayerViolations describes the violations that the viewers counted; see Group.Violations.
	PlayerViolations []string           `json:"player_violations,omitempty"`
	Weights          map[string]float64 `json:"weights,omitempty"`
	// EqualWeights counts every viewer once.
	EqualWeights Metrics            `json:"equal_weights"`
	Sets         map[string]Metrics `json:"sets"`
	// Algorithms has the weights of the report's own Metrics.
	Algorithms map[string]Metrics `json:"algorithms"`
	Links      []LinkReport       `json:"links,omitempty"`
	// Audiences has the weights of the report's own Metrics.
	Audiences map[string]AudienceReport `json:"audiences"`
	// RegionPairs has the same weights, and the keys of FormatRegionPair.
	RegionPairs map[string]AudienceReport `json:"region_pairs,omitempty"`
	Series

	result                      *Result
	weightedSeconds, allSeconds []Second
}

// Build summarizes result. weights holds each trace set's share of the audience; if it is nil, every viewer
// counts once.
func Build(result *Result, weights map[string]float64) *Report {
	all, weighted := sumGroups(result.Groups, nil), sumGroups(result.Groups, weights)
	report := &Report{
		Metrics: computeMetrics(weighted, all), ViolationCount: int(all.Totals.ViolationCount), PlayerViolations: all.Violations, Weights: weights,
		EqualWeights: computeMetrics(all, all), Sets: map[string]Metrics{}, Algorithms: map[string]Metrics{},
		Series: computeSeries(weighted.Seconds),
		result: result, weightedSeconds: weighted.Seconds, allSeconds: all.Seconds,
	}
	for name, groups := range partitionGroups(result.Groups, getSet) {
		sum := sumGroups(groups, nil)
		report.Sets[name] = computeMetrics(sum, sum)
	}
	for name, groups := range partitionGroups(result.Groups, getAlgorithm) {
		report.Algorithms[name] = computeMetrics(sumGroups(groups, weights), sumGroups(groups, nil))
	}
	for _, link := range result.Links {
		report.Links = append(report.Links, buildLinkReport(link, partitionGroups(result.Groups, getLink)[link.Name]))
	}
	report.Audiences = buildAudienceReports(partitionGroups(result.Groups, getAudience), weights)
	pairs := partitionGroups(result.Groups, func(group *Group) string { return group.Regions })
	if delete(pairs, ""); len(pairs) > 0 {
		report.RegionPairs = buildAudienceReports(pairs, weights)
	}
	return report
}

func buildAudienceReports(partitions map[string][]*Group, weights map[string]float64) map[string]AudienceReport {
	reports := map[string]AudienceReport{}
	for name, groups := range partitions {
		sum := sumGroups(groups, weights)
		reports[name] = AudienceReport{computeMetrics(sum, sumGroups(groups, nil)), computeSeries(sum.Seconds)}
	}
	return reports
}

func computeSeries(seconds []Second) Series {
	series := Series{DealReachBySecond: make([]*float64, len(seconds))}
	for index, second := range seconds {
		series.MeanBitrateKbpsBySecond = append(series.MeanBitrateKbpsBySecond, divide(second.BitrateSum, second.ScheduledTime))
		if second.AnnouncementTime > 0 {
			series.DealReachBySecond[index] = new(second.ReachedTime / second.AnnouncementTime)
		}
	}
	return series
}

func getAudience(group *Group) string  { return group.Audience }
func getSet(group *Group) string       { return group.Set }
func getAlgorithm(group *Group) string { return group.Algorithm }
func getLink(group *Group) string      { return group.Link }

func partitionGroups(groups []*Group, getKey func(*Group) string) map[string][]*Group {
	partitions := map[string][]*Group{}
	for _, group := range groups {
		partitions[getKey(group)] = append(partitions[getKey(group)], group)
	}
	return partitions
}

func sortKeys[V any](values map[string]V) []string { return slices.Sorted(maps.Keys(values)) }

// sumGroups merges groups so that each set has its weight's share of both the viewers and the viewing time.
func sumGroups(groups []*Group, weights map[string]float64) *Group {
	setTimes, setCounts := map[string]float64{}, map[string]float64{}
	for _, group := range groups {
		setTimes[group.Set] += group.Totals.ScheduledTime
		setCounts[group.Set] += group.Totals.ViewerCount
	}
	sum := newGroup(GroupKey{})
	for _, group := range groups {
		if weights == nil {
			sum.add(group, 1, 1)
		} else if weight := weights[group.Set]; weight > 0 {
			sum.add(group, divide(weight, setTimes[group.Set]), divide(weight, setCounts[group.Set]))
		}
	}
	return sum
}

// computeMetrics takes the counts of viewers from unweighted, and everything else from group.
func computeMetrics(group, unweighted *Group) Metrics {
	totals := &group.Totals
	startupTimes, stallRatios := group.StartupTimes.Quantiles(0.5, 0.95), group.StallRatios.Quantiles(0.5, 0.95)
	metrics := Metrics{
		ViewerCount:                int(unweighted.Totals.ViewerCount),
		NeverStartedCount:          int(unweighted.Totals.NeverStartedCount),
		DealReach:                  totals.DealReach(),
		DealReachCeiling:           totals.Ceiling(),
		MedianLatencySeconds:       group.Latencies.Quantile(0.5),
		MedianStallRatio:           min(1, stallRatios[0]),
		MeanStallRatio:             divide(totals.StallRatioSum, totals.ViewerCount),
		P95StallRatio:              min(1, stallRatios[1]),
		SkipRatio:                  divide(totals.SkippedTime, totals.ScheduledTime),
		OffRateRatio:               divide(totals.OffRateTime, totals.ScheduledTime),
		MeanBitrateKbps:            totals.MeanBitrate(),
		CappedCapacityKbps:         divide(totals.CapacityKilobits, totals.ScheduledTime),
		SwitchesPerViewerPerMinute: divide(60*totals.SwitchCount, totals.ScheduledTime),
		StartupP50Seconds:          startupTimes[0],
		StartupP95Seconds:          startupTimes[1],
	}
	metrics.WorstSecond, metrics.WorstSecondDealReach = findWorstSecond(group.Seconds)
	return metrics
}

// findWorstSecond ignores the seconds with under a tenth of the peak audience, where a few viewers would decide.
func findWorstSecond(seconds []Second) (worstIndex int, worstReach float64) {
	peakTime := 0.0
	for _, second := range seconds {
		peakTime = max(peakTime, second.AnnouncementTime)
	}
	isFound := false
	for index, second := range seconds {
		reach := divide(second.ReachedTime, second.AnnouncementTime)
		if second.AnnouncementTime > peakTime/10 && (!isFound || reach < worstReach) {
			worstIndex, worstReach, isFound = index, reach, true
		}
	}
	return worstIndex, worstReach
}
