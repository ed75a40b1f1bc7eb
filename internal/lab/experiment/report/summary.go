package report

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
)

// table is the text of one table of the summary or the HTML page.
type table struct {
	Title   string
	Columns []string
	Rows    [][]string
}

func formatPercent(ratio float64) string { return fmt.Sprintf("%.2f%%", 100*ratio) }

func formatSeconds(seconds float64) string {
	if seconds > 0.99*NeverSeconds {
		return "never"
	}
	return fmt.Sprintf("%.2f s", seconds)
}

func (m Metrics) formatRow(name string) []string {
	return []string{
		name, strconv.Itoa(m.ViewerCount), formatPercent(m.DealReach), formatPercent(m.DealReachCeiling),
		formatPercent(m.WorstSecondDealReach), fmt.Sprintf("%.0f", m.MeanBitrateKbps),
		formatSeconds(m.MedianLatencySeconds), formatPercent(m.MedianStallRatio), formatPercent(m.MeanStallRatio),
		formatPercent(m.SkipRatio), fmt.Sprintf("%.1f", m.SwitchesPerViewerPerMinute),
		formatSeconds(m.StartupP50Seconds), formatSeconds(m.StartupP95Seconds),
	}
}

func (m CrowdMetrics) formatRow(name string) []string {
	return []string{
		name, formatPercent(m.DealReach), fmt.Sprintf("%.0f", m.MeanBitrateKbps), formatPercent(m.PeakStalledShare),
		formatPercent(m.PeakStepUpShare), fmt.Sprintf("%.2f", m.SwitchesPerViewerPerMinute),
		fmt.Sprintf("%.3f", m.JainIndex),
	}
}

func (r *Report) buildTables() []table {
	viewers := table{Columns: []string{
		"", "viewers", "deal reach", "ceiling", "worst second", "kbit/s", "latency", "stall p50", "stall mean",
		"skipped", "switches/min", "startup p50", "startup p95",
	}}
	if len(r.Sets) > 1 {
		for _, name := range sortKeys(r.Sets) {
			viewers.Rows = append(viewers.Rows, r.Sets[name].formatRow(name))
		}
		viewers.Rows = append(viewers.Rows, r.EqualWeights.formatRow("equal weights"))
	}
	if len(r.Algorithms) > 1 {
		for _, name := range sortKeys(r.Algorithms) {
			viewers.Rows = append(viewers.Rows, r.Algorithms[name].formatRow("abr "+name))
		}
	}
	for _, name := range sortKeys(r.RegionPairs) {
		viewers.Rows = append(viewers.Rows, r.RegionPairs[name].formatRow(name))
	}
	totalName := "weighted mix"
	if len(r.Sets) == 1 {
		totalName = sortKeys(r.Sets)[0]
	}
	viewers.Rows = append(viewers.Rows, r.formatRow(totalName))
	tables := []table{viewers}
	for _, link := range r.Links {
		tables = append(tables, link.buildTable())
	}
	return tables
}

func (l *LinkReport) buildTable() table {
	if l.SecondCount == 0 {
		return table{Title: fmt.Sprintf("Link %s: no second with viewers is %d s after a change", l.Name, settlingSeconds)}
	}
	crowd := table{
		Title: fmt.Sprintf("Link %s, in the %d seconds that are at least %d s after a change: utilization %s, dropped %s",
			l.Name, l.SecondCount, settlingSeconds, formatPercent(l.Utilization), formatPercent(l.DropRatio)),
		Columns: []string{"", "deal reach", "kbit/s", "peak stalled", "peak step-ups/s", "switches/min", "Jain's index"},
	}
	if len(l.Algorithms) > 1 {
		for _, name := range sortKeys(l.Algorithms) {
			crowd.Rows = append(crowd.Rows, l.Algorithms[name].formatRow("abr "+name))
		}
	}
	crowd.Rows = append(crowd.Rows, l.formatRow("all"))
	return crowd
}

// WriteSummary writes the report as tables for a terminal.
func (r *Report) WriteSummary(writer io.Writer) error {
	aligned := tabwriter.NewWriter(writer, 0, 0, 2, ' ', tabwriter.AlignRight)
	for _, current := range r.buildTables() {
		if current.Title != "" {
			fmt.Fprintf(aligned, "\n%s\n", current.Title)
		}
		for _, row := range append([][]string{current.Columns}, current.Rows...) {
			fmt.Fprintf(aligned, "%s\t\n", strings.Join(row, "\t"))
		}
	}
	return aligned.Flush()
}
