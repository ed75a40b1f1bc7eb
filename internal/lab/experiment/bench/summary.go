package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"vaselka/internal/lab/load/loadgen"
)

// maxListedMessageCount is the number of failure causes in a summary. The JSON report has more.
const maxListedMessageCount = 5

// WriteSummary writes the report for a terminal.
func (r *Report) WriteSummary(output io.Writer) error {
	if r.ViewerCount > 0 {
		fmt.Fprintln(output)
		if err := r.Report.WriteSummary(output); err != nil {
			return err
		}
		r.writeTraffic(output)
		writeCaches(output, r.Caches)
	}
	if err := r.writeRoles(output); err != nil {
		return err
	}
	r.writeCrossings(output)
	if err := r.writeMachines(output); err != nil {
		return err
	}
	if err := writePeriods(output, r.Windows); err != nil {
		return err
	}
	if len(r.Windows) > 1 {
		if err := writePeriodRoles(output, r.Windows); err != nil {
			return err
		}
	}
	if r.Check != nil {
		fmt.Fprintln(output)
		if err := r.Check.WriteText(output); err != nil {
			return err
		}
	}
	if len(r.nodes) > 0 {
		fmt.Fprintf(output, "late answers by the edges' own count (P3): %d, of which %d on machines that lost over %.0f%% of their CPU time; "+
			"%d more at stopped edges\n", r.LateAnswerCount, r.StarvedLateAnswerCount, 100*starvedShare, r.PausedLateAnswerCount)
	}
	if r.Check != nil && r.Check.TimedAnswerCount+r.Check.UntimedAnswerCount == 0 {
		fmt.Fprintln(output, "NO VERDICT: no viewer's requests were recorded; see history.viewers")
	}
	for _, reason := range r.InvalidReasons {
		fmt.Fprintf(output, "INVALID RUN: %s\n", reason)
	}
	return nil
}

func (d Delay) String() string {
	return fmt.Sprintf("p50 %.0f ms, p99 %.0f ms, max %.0f ms (%d samples)", d.P50, d.P99, d.Max, d.Count)
}

func (d Delay) write(output io.Writer, title string) {
	if d.Count > 0 {
		fmt.Fprintf(output, "%s: %v\n", title, d)
	}
}

func (r *Report) writeTraffic(output io.Writer) {
	fmt.Fprintf(output, "\nverified: %d parts, %.2f GB (%.2f Gbit/s) over %s, in %d requests on %d connections\n",
		r.Traffic.PartCount, float64(r.Traffic.BodyBytes)/1e9, r.convertToGigabitRate(float64(r.Traffic.BodyBytes)),
		r.Protocol, r.Traffic.RequestCount, r.Traffic.ConnectionCount)
	if r.Traffic.DiscardedPartCount > 0 {
		fmt.Fprintf(output, "  of %d parts (%.1f%%), only the size and the first bytes were checked, in frames of up to 1 MiB\n",
			r.Traffic.DiscardedPartCount, 100*float64(r.Traffic.DiscardedPartCount)/float64(r.Traffic.PartCount))
	}
	if r.Traffic.Swipes.Count > 0 {
		fmt.Fprintf(output, "swipes: %v\n", r.Traffic.Swipes)
	}
	if r.Traffic.Rewinds.Count > 0 {
		fmt.Fprintf(output, "rewinds: %v\n", r.Traffic.Rewinds)
	}
	r.DeliveryDelay.write(output, "delivery delay")
	r.SocketDelay.write(output, "socket delay")
	fmt.Fprintf(output, "timer delay: %v; %d shards above the limit, with %.1f%% of the viewers\n",
		r.TimerDelay, r.LateShardCount, 100*r.LateViewerShare)
	if count := r.Traffic.PostponedConnectionCount; count > 0 {
		fmt.Fprintf(output, "racing connection attempts that an overloaded load generator postponed: %d\n", count)
	}
	writeMessages(output, "failures", r.Traffic.Failures)
	writeMessages(output, "INVALID BODIES", r.Traffic.InvalidBodies)
	for _, violation := range r.PlayerViolations {
		fmt.Fprintf(output, "VIOLATION IN A PLAYER: %s\n", violation)
	}
}

func writeMessages(output io.Writer, title string, messages loadgen.Messages) {
	if len(messages) == 0 {
		return
	}
	fmt.Fprintf(output, "%s: %d\n", title, messages.Count())
	texts := slices.SortedFunc(maps.Keys(messages), func(a, b string) int {
		return cmp.Or(cmp.Compare(messages[b], messages[a]), cmp.Compare(a, b))
	})
	for _, text := range texts[:min(len(texts), maxListedMessageCount)] {
		fmt.Fprintf(output, "  %d x %s\n", messages[text], text)
	}
}

func (r *Report) convertToGigabitRate(byteCount float64) float64 {
	return byteCount * 8 / 1e9 / r.elapsedSeconds
}

func (r *Report) writeRoles(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\n\tprocesses\tcores\tbusiest\tMiB\ttree in Gbit/s\ttree out Gbit/s\t")
	for _, name := range slices.Sorted(maps.Keys(r.Roles)) {
		role := r.Roles[name]
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%.0f\t%.3f\t%.3f\t\n", name, role.ProcessCount, role.Cores, role.MaxCores,
			role.ResidentBytes/(1<<20), r.convertToGigabitRate(role.ReceivedBytes), r.convertToGigabitRate(role.SentBytes))
	}
	if r.EdgeIngressRatio > 0 {
		fmt.Fprintf(table, "edge ingress is %.1f%% of egress\n", 100*r.EdgeIngressRatio)
	}
	return table.Flush()
}
