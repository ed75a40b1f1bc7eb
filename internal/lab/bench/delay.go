package bench

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"vaselka/internal/lab/loadgen"
	"vaselka/internal/lab/report"
)

// Window is the whole seconds [Start, End) of a run, such as those of a fault.
type Window struct {
	Start, End time.Duration
}

// ParseWindow parses a text such as "60s-70s".
func ParseWindow(text string) (Window, error) {
	startText, endText, _ := strings.Cut(text, "-")
	start, startErr := time.ParseDuration(startText)
	end, endErr := time.ParseDuration(endText)
	if startErr != nil || endErr != nil || start >= end || start%time.Second != 0 || end%time.Second != 0 {
		return Window{}, fmt.Errorf("window is %q, expected two ascending times in whole seconds, such as 60s-70s", text)
	}
	return Window{start, end}, nil
}

func (w Window) contains(instant time.Duration) bool { return instant >= w.Start && instant < w.End }

// Delay summarizes a distribution, in milliseconds that are rounded up.
type Delay struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

func summarizeDelays(histogram report.Histogram) Delay {
	quantiles := histogram.GetQuantiles(0.5, 0.99, 1)
	convert := func(seconds float64) float64 { return math.Round(seconds * 1000) }
	summary := Delay{P50: convert(quantiles[0]), P99: convert(quantiles[1]), Max: convert(quantiles[2])}
	for _, count := range histogram {
		summary.Count += int(count)
	}
	return summary
}

// PartDelay summarizes the time from the ingest of parts to their arrival.
type PartDelay struct {
	Delay
	// Windows is set by Report.SplitDelays.
	Windows []WindowDelay `json:"windows,omitempty"`
	// P99BySecond is indexed by the second of ingest.
	P99BySecond []float64 `json:"p99_ms_by_second"`

	series loadgen.DelaySeries
}

// WindowDelay is the delay of the parts that were ingested in a window.
type WindowDelay struct {
	Window string `json:"window"`
	Delay
}

func summarizeSeries(series loadgen.DelaySeries) PartDelay {
	summary := PartDelay{series: series}
	summary.Delay = summary.selectSeconds(func(time.Duration) bool { return true })
	for _, delays := range series {
		summary.P99BySecond = append(summary.P99BySecond, summarizeDelays(delays).P99)
	}
	return summary
}

func (d *PartDelay) selectSeconds(isSelected func(ingestTime time.Duration) bool) Delay {
	selected := report.Histogram{}
	for secondIndex, delays := range d.series {
		if isSelected(time.Duration(secondIndex) * time.Second) {
			selected.Merge(delays, 1)
		}
	}
	return summarizeDelays(selected)
}

func (d *PartDelay) split(windows []Window) {
	for _, window := range windows {
		name := fmt.Sprintf("%.0fs-%.0fs", window.Start.Seconds(), window.End.Seconds())
		d.Windows = append(d.Windows, WindowDelay{name, d.selectSeconds(window.contains)})
	}
	d.Windows = append(d.Windows, WindowDelay{"other", d.selectSeconds(func(instant time.Duration) bool {
		return !slices.ContainsFunc(windows, func(window Window) bool { return window.contains(instant) })
	})})
}

// SplitDelays reports the delays of parts in each window, and outside all of them.
func (r *Report) SplitDelays(windows []Window) {
	if len(windows) > 0 {
		r.DeliveryDelay.split(windows)
		r.SocketDelay.split(windows)
	}
}
