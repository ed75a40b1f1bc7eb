package usage

import (
	"cmp"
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
	MetricTakeovers     = "vaselka_log_takeover_seconds_count"
	MetricGapSegments   = "vaselka_origin_gap_segments_total"
	MetricLateAnswers   = "vaselka_http_late_answers_total"
	// MetricChannels is the only gauge.
	MetricChannels = "vaselka_fanout_channels"

	bucketSeparator    = "_bucket:"
	commitBucketPrefix = "vaselka_origin_commit_delay_seconds" + bucketSeparator
)

func isInSeries(name string) bool {
	return strings.HasPrefix(name, commitBucketPrefix) || slices.Contains([]string{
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

// addInterval spreads the growth between two readings evenly over the seconds [startSecond, endSecond).
func (s Series) addInterval(startSecond, endSecond int, previous, current map[string]float64) {
	for name, value := range current {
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

// CommitDelayBound returns the upper bound, in seconds, of the histogram bucket that holds the given quantile of the
// time from a part's last frame to its commit. It is 0 without commits, and infinite above the last bucket.
func (s Series) CommitDelayBound(fraction float64, seconds []int) float64 {
	type bucket struct{ bound, count float64 }
	var buckets []bucket
	for name := range s {
		if text, isBucket := strings.CutPrefix(name, commitBucketPrefix); isBucket {
			if bound, err := strconv.ParseFloat(text, 64); err == nil {
				buckets = append(buckets, bucket{bound, s.Sum(name, seconds)})
			}
		}
	}
	slices.SortFunc(buckets, func(a, b bucket) int { return cmp.Compare(a.bound, b.bound) })
	for _, candidate := range buckets {
		if candidate.count > 0 && candidate.count >= fraction*buckets[len(buckets)-1].count {
			return candidate.bound
		}
	}
	return 0
}
