package trace

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// WriteStatistics writes a table with one row per set. Every figure is weighted by time.
func WriteStatistics(writer io.Writer, sets []Set) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "set\tweight\ttraces\tminutes\tmedian kbit/s\tcapped kbit/s\tmedian RTT\tmean loss\tceiling\t")
	weights := GetWeights(sets)
	for _, set := range sets {
		var rows []Row
		var seconds, cappedBits, reachedSeconds, lostSeconds float64
		for _, current := range set.Traces {
			duration, ceiling := current.Duration().Seconds(), current.ComputeCeiling(ReferenceStream, 0, current.Duration())
			seconds += duration
			cappedBits += ceiling.CappedBitrate * duration
			reachedSeconds += ceiling.DealReach * duration
			rows = append(rows, current.Rows...)
		}
		for _, row := range rows {
			lostSeconds += row.LossRate * row.Duration.Seconds()
		}
		bandwidth := findMedian(rows, seconds, func(row Row) float64 { return row.Bandwidth })
		rtt := findMedian(rows, seconds, func(row Row) time.Duration { return row.RTT })
		fmt.Fprintf(table, "%s\t%.0f%%\t%d\t%.1f\t%.0f\t%.0f\t%v\t%.2f%%\t%.2f%%\t\n", set.Name, 100*weights[set.Name],
			len(set.Traces), seconds/60, bandwidth/1000, cappedBits/seconds/1000, rtt.Round(time.Millisecond),
			100*lostSeconds/seconds, 100*reachedSeconds/seconds)
	}
	return table.Flush()
}

// findMedian sorts rows, whose durations add up to totalSeconds.
func findMedian[T cmp.Ordered](rows []Row, totalSeconds float64, getValue func(Row) T) T {
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(getValue(a), getValue(b)) })
	index := 0
	for seconds := rows[0].Duration.Seconds(); seconds < totalSeconds/2; seconds += rows[index].Duration.Seconds() {
		index++
	}
	return getValue(rows[index])
}
