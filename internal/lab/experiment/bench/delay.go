package bench

import (
	"math"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/load/loadgen"
)

// Delay summarizes a distribution, in milliseconds that are rounded up.
type Delay struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

func summarizeDelays(histogram report.Histogram) Delay {
	quantiles := histogram.Quantiles(0.5, 0.99, 1)
	convert := func(seconds float64) float64 { return math.Round(seconds * 1000) }
	summary := Delay{P50: convert(quantiles[0]), P99: convert(quantiles[1]), Max: convert(quantiles[2])}
	for _, count := range histogram {
		summary.Count += int(count)
	}
	return summary
}

// summarizeSeconds summarizes the delays of the given seconds.
func summarizeSeconds(series loadgen.DelaySeries, seconds []int) Delay {
	selected := report.Histogram{}
	for _, second := range seconds {
		if second < len(series) {
			selected.Merge(series[second], 1)
		}
	}
	return summarizeDelays(selected)
}
