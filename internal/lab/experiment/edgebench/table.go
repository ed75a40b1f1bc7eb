//go:build linux

package edgebench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteCapacities prints one row per case, with the viewers per core of every round and the other figures' ranges.
func WriteCapacities(writer io.Writer, capacities []*Capacity) error {
	var cases []Case
	roundsByCase := map[Case][]*Capacity{}
	for _, capacity := range capacities {
		if roundsByCase[capacity.Case] == nil {
			cases = append(cases, capacity.Case)
		}
		roundsByCase[capacity.Case] = append(roundsByCase[capacity.Case], capacity)
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "rung\tprotocol\tstyle\tserver\tviewers/core\tCPU µs\tKiB")
	for _, listed := range cases {
		var counts []string
		var cpuTimes, memorySizes []float64
		for _, round := range roundsByCase[listed] {
			count := fmt.Sprintf("%.0f", round.ViewersPerCore)
			if round.IsLowerBound {
				count += "+"
			}
			counts = append(counts, count)
			if round.Best != nil {
				cpuTimes, memorySizes = append(cpuTimes, round.Best.ServerCPUMicroseconds), append(memorySizes, round.Best.MemoryKiB)
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", listed.Rung, listed.Protocol, listed.Style, listed.ServerLabel(),
			strings.Join(counts, " "), formatRange(cpuTimes), formatRange(memorySizes))
	}
	return table.Flush()
}

func formatRange(values []float64) string {
	if len(values) == 0 {
		return "-"
	}
	low, high := fmt.Sprintf("%.0f", slices.Min(values)), fmt.Sprintf("%.0f", slices.Max(values))
	if low == high {
		return low
	}
	return low + "-" + high
}
