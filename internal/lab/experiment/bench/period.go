package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/usage"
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

// Period summarizes some seconds of a run. The nodes are sampled every 2 s, so their figures are that coarse.
type Period struct {
	Name string `json:"name"`
	report.Period
	PeakSessionStartRate int `json:"peak_session_starts_per_second"`
	// The delays are those of the parts that were ingested in the period.
	DeliveryDelay Delay `json:"delivery_delay"`
	SocketDelay   Delay `json:"socket_delay"`
	// TimerDelay is that of the load generator's timers that were due in the period.
	TimerDelay Delay `json:"timer_delay"`
	// CommitP50 and CommitP99 are upper bounds of the time from a part's last frame to its commit, in milliseconds. They
	// are 0 without commits, and -1 above the origins' last histogram bucket.
	CommitP50 float64 `json:"commit_p50_ms"`
	CommitP99 float64 `json:"commit_p99_ms"`
	// TakeoverP50 and TakeoverP99 are the same bounds of the takeovers' duration.
	TakeoverP50 float64 `json:"takeover_p50_ms"`
	TakeoverP99 float64 `json:"takeover_p99_ms"`
	// SubscriptionCount is the mean number of (edge, channel) pairs.
	SubscriptionCount int                 `json:"subscription_count"`
	TakeoverCount     int                 `json:"takeover_count"`
	GapSegmentCount   int                 `json:"gap_segment_count"`
	Roles             map[string]RoleRate `json:"roles"`
}

// RoleRate is the mean consumption of all processes of a role. The rates are those of the fan-out tree.
type RoleRate struct {
	Cores        float64 `json:"cores"`
	ReceivedGbps float64 `json:"received_gbps"`
	SentGbps     float64 `json:"sent_gbps"`
}

func (r *Report) selectSeconds(isSelected func(start time.Duration) bool) (seconds []int) {
	for second := range int(math.Ceil(r.elapsedSeconds)) {
		if isSelected(time.Duration(second) * time.Second) {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func (r *Report) summarizePeriod(name string, seconds []int) Period {
	secondCount := float64(max(1, len(seconds)))
	origins, edges := r.roleSeries[string(topology.RoleOrigin)], r.roleSeries[string(topology.RoleEdge)]
	findBound := func(histogram string, fraction float64) float64 {
		if bound := origins.FindQuantileBound(histogram, fraction, seconds); !math.IsInf(bound, 1) {
			return 1000 * bound
		}
		return -1
	}
	period := Period{
		Name: name, Period: r.SummarizePeriod(seconds), TimerDelay: summarizeSeconds(r.load.TimerDelays, seconds),
		CommitP50: findBound(usage.MetricCommitDelays, 0.5), CommitP99: findBound(usage.MetricCommitDelays, 0.99),
		TakeoverP50: findBound(usage.MetricTakeoverDurations, 0.5), TakeoverP99: findBound(usage.MetricTakeoverDurations, 0.99),
		DeliveryDelay: summarizeSeconds(r.load.DeliveryDelays, seconds), SocketDelay: summarizeSeconds(r.load.SocketDelays, seconds),
		SubscriptionCount: int(math.Round(edges.Sum(usage.MetricChannels, seconds) / secondCount)),
		TakeoverCount:     int(math.Round(origins.Sum(usage.MetricTakeovers, seconds))),
		GapSegmentCount:   int(math.Round(origins.Sum(usage.MetricGapSegments, seconds))),
		Roles:             map[string]RoleRate{},
	}
	for _, second := range seconds {
		if second < len(r.load.SessionStarts) {
			period.PeakSessionStartRate = max(period.PeakSessionStartRate, r.load.SessionStarts[second])
		}
	}
	for role, series := range r.roleSeries {
		period.Roles[role] = RoleRate{
			Cores:        series.Sum(usage.MetricCPUSeconds, seconds) / secondCount,
			ReceivedGbps: series.Sum(usage.MetricReceivedBytes, seconds) * 8 / 1e9 / secondCount,
			SentGbps:     series.Sum(usage.MetricSentBytes, seconds) * 8 / 1e9 / secondCount,
		}
	}
	return period
}

// addPeriods summarizes the whole run and each of its seconds.
func (r *Report) addPeriods() {
	seconds := r.selectSeconds(func(time.Duration) bool { return true })
	r.Windows = []Period{r.summarizePeriod("all", seconds)}
	for _, second := range seconds {
		r.Seconds = append(r.Seconds, r.summarizePeriod(strconv.Itoa(second)+"s", []int{second}))
	}
}

// AddWindows summarizes each window, and the seconds outside all of them.
func (r *Report) AddWindows(windows []Window) {
	for _, window := range windows {
		name := fmt.Sprintf("%.0fs-%.0fs", window.Start.Seconds(), window.End.Seconds())
		r.Windows = append(r.Windows, r.summarizePeriod(name, r.selectSeconds(window.contains)))
	}
	others := r.selectSeconds(func(start time.Duration) bool {
		return !slices.ContainsFunc(windows, func(window Window) bool { return window.contains(start) })
	})
	if len(windows) > 0 && len(others) > 0 {
		r.Windows = append(r.Windows, r.summarizePeriod("other", others))
	}
}

// WriteSeconds writes a table with one row per second.
func (r *Report) WriteSeconds(output io.Writer) error { return writePeriods(output, r.Seconds) }

func writePeriods(output io.Writer, periods []Period) error {
	formatBound := func(bound float64) string {
		if bound < 0 {
			return "over"
		}
		return fmt.Sprintf("%.4g", bound)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\n\tviewers\tpeak starts/s\tdeal reach\tworst second\tkbit/s\tdelivery p50/p99 ms\tsocket p99\t"+
		"timer p99\tcommit p50/p99 <=\tsubscriptions\ttakeovers\ttheir p50/p99 <=\tgaps\t")
	for _, period := range periods {
		reach := "-\t-"
		if period.DealReach != nil {
			reach = fmt.Sprintf("%.2f%%\t%.2f%%", 100**period.DealReach, 100*period.WorstSecondDealReach)
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%.0f\t%.0f/%.0f\t%.0f\t%.0f\t%s/%s\t%d\t%d\t%s/%s\t%d\t\n", period.Name, period.ViewerCount,
			period.PeakSessionStartRate, reach, period.MeanBitrateKbps, period.DeliveryDelay.P50, period.DeliveryDelay.P99,
			period.SocketDelay.P99, period.TimerDelay.P99, formatBound(period.CommitP50), formatBound(period.CommitP99),
			period.SubscriptionCount, period.TakeoverCount, formatBound(period.TakeoverP50), formatBound(period.TakeoverP99), period.GapSegmentCount)
	}
	return table.Flush()
}

func writePeriodRoles(output io.Writer, periods []Period) error {
	roles := slices.Sorted(maps.Keys(periods[0].Roles))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\ncores (tree Gbit/s in/out)\t%s\t\n", strings.Join(roles, "\t"))
	for _, period := range periods {
		fmt.Fprintf(table, "%s\t", period.Name)
		for _, role := range roles {
			rate := period.Roles[role]
			if fmt.Fprintf(table, "%.2f", rate.Cores); rate.ReceivedGbps+rate.SentGbps > 0 {
				fmt.Fprintf(table, " (%.2f/%.2f)", rate.ReceivedGbps, rate.SentGbps)
			}
			fmt.Fprint(table, "\t")
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
