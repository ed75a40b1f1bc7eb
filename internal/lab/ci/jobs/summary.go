package jobs

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

// maxLogLineCount bounds the lines that the summary prints from each end of a failed job's log.
const maxLogLineCount = 100

func writeResultLine(output io.Writer, result Result) {
	fmt.Fprintf(output, "%-11s %6.1f s %6.1f CPU s %2d cores  %s\n",
		result.Status, result.Duration.Seconds(), result.CPUTime.Seconds(), len(result.Cores), result.Name)
}

// HaveAllPassed returns whether each job passed or skipped itself.
func HaveAllPassed(results []Result) bool {
	return !slices.ContainsFunc(results, func(result Result) bool { return result.Status != StatusPassed && result.Status != StatusSkipped })
}

// WriteSummary prints the log of each failed job, then the jobs that started and did not pass, and then the counts.
func WriteSummary(output io.Writer, results []Result) {
	byStatus := map[Status][]Result{}
	for _, result := range slices.SortedFunc(slices.Values(results), func(a, b Result) int { return strings.Compare(a.Name, b.Name) }) {
		byStatus[result.Status] = append(byStatus[result.Status], result)
	}
	for _, result := range byStatus[StatusFailed] {
		fmt.Fprintf(output, "\n==> %s failed on cores %v: %v\n%s", result.Name, result.Cores, result.Err, readLogExcerpt(result.LogPath))
	}
	fmt.Fprintln(output, "\n==> Summary")
	for _, result := range slices.Concat(byStatus[StatusSkipped], byStatus[StatusInterrupted], byStatus[StatusFailed]) {
		writeResultLine(output, result)
	}
	fmt.Fprintf(output, "%d passed, %d skipped, %d failed, %d interrupted, %d not started\n", len(byStatus[StatusPassed]),
		len(byStatus[StatusSkipped]), len(byStatus[StatusFailed]), len(byStatus[StatusInterrupted]), len(byStatus[StatusNotStarted]))
}

func readLogExcerpt(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error() + "\n"
	}
	lines := slices.Collect(strings.Lines(string(data)))
	if omittedCount := len(lines) - 2*maxLogLineCount; omittedCount > 0 {
		lines = slices.Replace(lines, maxLogLineCount, maxLogLineCount+omittedCount, fmt.Sprintf("[%d more lines are in %s]\n", omittedCount, path))
	}
	return strings.Join(lines, "")
}
