package usage

import (
	"math"
	"slices"
	"strconv"
	"strings"
)

// The metrics that a Series follows.
const (
	MetricCPUSeconds    = "process_cpu_seconds_total"
	MetricReceivedBytes = "vaselka_fanout_received_bytes_total"
	MetricSentBytes     = "vaselka_fanout_sent_bytes_total"
	MetricTakeovers     = MetricTakeoverDurations + "_count"
	MetricGapSegments   = "vaselka_origin_gap_segments_total"
	MetricLateAnswers   = "vaselka_http_late_answers_total"
	// MetricChannels is the only gauge.
	MetricChannels = "vaselka_fanout_channels"
	// MetricCommitDelays and MetricTakeoverDurations are histograms.
	MetricCommitDelays      = "vaselka_origin_commit_delay_seconds"
	MetricTakeoverDurations = "vaselka_log_takeover_seconds"

	bucketSeparator = "_bucket:"
)

func isInSeries(name string) bool {
	name, _, _ = strings.Cut(name, bucketSeparator)
	return slices.Contains([]string{
		MetricCommitDelays, MetricTakeoverDurations,
		MetricCPUSeconds, MetricReceivedBytes, MetricSentBytes, MetricTakeovers, MetricGapSegments, MetricLateAnswers, MetricChannels,
	}, name)
}

// Series holds, for each metric and second of a run, a gauge's value or a counter's growth, summed over processes.
type Series map[string][]float64

func (s Series) add(name string, second int, value float64) {
	values := s[name]
	values = append(values, make([]float64, max(0, second+1-len(values)))...)
	values[second] += value
	s[name] = values
}

// addInterval spreads the growth between two readings evenly over the seconds [startSecond, endSecond). MetricLateAnswers grows
// in the last of them, because a paused edge counts its late answers when it resumes.
func (s Series) addInterval(startSecond, endSecond int, previous, current map[string]float64) {
	for name, value := range current {
		startSecond := startSecond
		if name == MetricLateAnswers {
			startSecond = max(startSecond, endSecond-1)
		}
		if name != MetricChannels {
			value = (value - previous[name]) / float64(endSecond-startSecond)
		}
		// Three decimals keep a shard's result small.
		value = math.Round(value*1000) / 1000
		for second := startSecond; second < endSecond && value != 0; second++ {
			s.add(name, second, value)
		}
	}
}

// Merge adds other to s.
func (s Series) Merge(other Series) {
	for name, values := range other {
		for second, value := range values {
			s.add(name, second, value)
		}
	}
}

// Sum returns the sum of a metric over the given seconds.
func (s Series) Sum(name string, seconds []int) (sum float64) {
	for _, second := range seconds {
		if second < len(s[name]) {
			sum += s[name][second]
		}
	}
	return sum
}

// FindQuantileBound is the function of that name for the observations of the given seconds.
func (s Series) FindQuantileBound(histogram string, fraction float64, seconds []int) float64 {
	sums := map[string]float64{}
	for name := range s {
		sums[name] = s.Sum(name, seconds)
	}
	return FindQuantileBound(sums, histogram, fraction)
}

// FindQuantileBound returns the upper bound of the bucket that holds a quantile of a histogram among the values of
// ScrapeMetrics. It is 0 without observations, and infinite above the last bucket.
func FindQuantileBound(values map[string]float64, histogram string, fraction float64) float64 {
	totalCount, result := values[histogram+bucketSeparator+"+Inf"], math.Inf(1)
	if totalCount == 0 {
		return 0
	}
	for name, count := range values {
		text, isBucket := strings.CutPrefix(name, histogram+bucketSeparator)
		if bound, err := strconv.ParseFloat(text, 64); isBucket && err == nil && count >= fraction*totalCount {
			result = min(result, bound)
		}
	}
	return result
}
