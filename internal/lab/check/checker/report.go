package checker

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"vaselka/internal/lab/check/history"
)

// Promise is the name of one of the six promises.
type Promise string

// The promises, which docs/reference/promises.md states in full.
const (
	P1 Promise = "P1"
	P2 Promise = "P2"
	P3 Promise = "P3"
	P4 Promise = "P4"
	P5 Promise = "P5"
	P6 Promise = "P6"
)

var promiseTitles = map[Promise]string{
	P1: "two copies, unchanging bytes", P2: "numbers move forward", P3: "timely, fresh playlists",
	P4: "losses are marked", P5: "latency and stalls", P6: "complete recordings",
}

// maxExampleCount is the number of violations of one rule that a report describes. It counts all of them.
const maxExampleCount = 5

type rule struct {
	promise Promise
	name    string
}

// Report is the verdict on a history.
type Report struct {
	// CountedViolations are those of history.Summary, which ViolationCount omits.
	CountedViolations []string `json:"counted_violations,omitempty"`

	EventCount     int                        `json:"event_count"`
	ViolationCount int                        `json:"violation_count"`
	Promises       map[Promise]*PromiseResult `json:"promises"`
	Coverage
	RetryLaterCount int `json:"retry_later_count"`
	// NotFound explains every 404, and is keyed by cause.
	NotFound map[string]*Absence `json:"not_found,omitempty"`
	Levels   []LevelTrend        `json:"levels,omitempty"`
	// LostFrameCount counts the frames that are missing between two received parts of one encoder session.
	LostFrameCount int           `json:"lost_frame_count"`
	Quality        *Quality      `json:"quality,omitempty"`
	Faults         []FaultResult `json:"faults,omitempty"`
	// StoppedChannels lists the channels that had not resumed at the end of a fault run.
	StoppedChannels []string `json:"stopped_channels,omitempty"`

	faultLog faultLog
}

// PromiseResult is the verdict on one promise. With a CheckCount of 0, the history has no evidence about it.
type PromiseResult struct {
	CheckCount int `json:"check_count"`
	// Unchecked lists the clauses of the promise about which the history has no evidence.
	Unchecked []string `json:"unchecked,omitempty"`
	// ViolationCounts is keyed by rule.
	ViolationCounts map[string]int `json:"violation_counts,omitempty"`
	Examples        []Violation    `json:"examples,omitempty"`
}

// Violation is one breach of a rule.
type Violation struct {
	Rule    string       `json:"rule"`
	Time    history.Time `json:"time"`
	Message string       `json:"message"`
	// Fault describes the latest fault before Time.
	Fault string `json:"fault,omitempty"`
}

// Quality holds the medians over the recorded viewers that P5 covers.
type Quality struct {
	ViewerCount          int     `json:"viewer_count"`
	MedianLatencySeconds float64 `json:"median_latency_seconds"`
	MedianStallRatio     float64 `json:"median_stall_ratio"`
}

// Effect is what clients observed from the start of a fault until the next one. history.Limits defines the fields.
type Effect struct {
	PartInterval      time.Duration `json:"part_interval_ns"`
	OtherPartInterval time.Duration `json:"other_part_interval_ns,omitempty"`
	ViewerInterval    time.Duration `json:"viewer_interval_ns"`
	// Stall is the longest time for which an unshaped player displayed nothing.
	Stall          time.Duration `json:"stall_ns"`
	Recovery       time.Duration `json:"recovery_ns"`
	LostFrameCount int           `json:"lost_frame_count"`
}

// FaultResult is the worst effect over the repetitions of one fault.
type FaultResult struct {
	Label string `json:"label"`
	Count int    `json:"count"`
	Effect
	// MissedTargets describes each limit that a repetition exceeded. A missed target is not a violation of P1 to P6.
	MissedTargets []string `json:"missed_targets,omitempty"`
}

func (r *FaultResult) add(entry *faultEntry) {
	r.Count++
	r.Effect = Effect{
		PartInterval: max(r.PartInterval, entry.PartInterval), ViewerInterval: max(r.ViewerInterval, entry.ViewerInterval),
		Stall: max(r.Stall, entry.Stall), Recovery: max(r.Recovery, entry.Recovery),
		LostFrameCount: max(r.LostFrameCount, entry.LostFrameCount), OtherPartInterval: max(r.OtherPartInterval, entry.OtherPartInterval),
	}
	var misses []string
	checkLimit := func(name string, value, limit time.Duration) {
		if limit > 0 && value > limit {
			misses = append(misses, fmt.Sprintf("%s %v > %v", name, value.Round(time.Millisecond), limit))
		}
	}
	checkLimit("part interval", entry.PartInterval, entry.Limits.PartInterval)
	checkLimit("part interval in another region", entry.OtherPartInterval, entry.Limits.OtherPartInterval)
	checkLimit("viewer interval", entry.ViewerInterval, entry.Limits.ViewerInterval)
	checkLimit("recovery", entry.Recovery, entry.Limits.Recovery)
	if entry.Limits.IsLossless && entry.LostFrameCount > 0 {
		misses = append(misses, fmt.Sprintf("%d frames lost", entry.LostFrameCount))
	}
	if entry.Limits.IsStallFree && entry.Stall >= time.Millisecond {
		misses = append(misses, fmt.Sprintf("stall of %v", entry.Stall.Round(time.Millisecond)))
	}
	if len(misses) > 0 {
		r.MissedTargets = append(r.MissedTargets, fmt.Sprintf("%v %s: %s", entry.start, entry.Detail, strings.Join(misses, ", ")))
	}
}

func newReport() Report {
	report := Report{Promises: map[Promise]*PromiseResult{}, NotFound: map[string]*Absence{}}
	for promise := range promiseTitles {
		report.Promises[promise] = &PromiseResult{ViolationCounts: map[string]int{}}
	}
	return report
}

func (r *Report) countCheck(promise Promise) { r.Promises[promise].CheckCount++ }

func (r *Report) addViolation(promise Promise, violation Violation) {
	result := r.Promises[promise]
	r.ViolationCount++
	if result.ViolationCounts[violation.Rule]++; result.ViolationCounts[violation.Rule] <= maxExampleCount {
		result.Examples = append(result.Examples, violation)
	}
}

// Err returns an error if the history has a violation, a channel that did not resume, a loss of frames in a fault that
// allows none, or only failed requests.
func (r *Report) Err() error {
	if r.ViolationCount > 0 {
		return fmt.Errorf("the history has %d violations", r.ViolationCount)
	}
	if len(r.CountedViolations) > 0 {
		return fmt.Errorf("the run had %s", strings.Join(r.CountedViolations, ", "))
	}
	if r.Promises[P1].CheckCount+r.Promises[P2].CheckCount+r.Promises[P5].CheckCount == 0 {
		return errors.New("the history has no playlist or media to judge")
	}
	return r.CheckRecovery()
}

// ErrMissedTarget reports that the only failure of a run is a fault's time, which depends on spare CPU.
var ErrMissedTarget = errors.New("a time target was missed")

// CheckTargets returns ErrMissedTarget if the effect of a fault exceeded one of its limits.
func (r *Report) CheckTargets() error {
	for _, fault := range r.Faults {
		if len(fault.MissedTargets) > 0 {
			return fmt.Errorf("%w: %s at %s", ErrMissedTarget, fault.Label, fault.MissedTargets[0])
		}
	}
	return nil
}

// CheckRecovery returns an error if a channel did not resume, or lost frames in a fault that allows none.
func (r *Report) CheckRecovery() error {
	if len(r.StoppedChannels) > 0 {
		return fmt.Errorf("these channels did not resume: %s", strings.Join(r.StoppedChannels, ", "))
	}
	for _, fault := range r.faultLog.entries {
		if fault.Limits.IsLossless && fault.LostFrameCount > 0 {
			return fmt.Errorf("fault %q lost %d frames, expected 0", fault.Label, fault.LostFrameCount)
		}
		if fault.otherLostFrameCount > 0 {
			return fmt.Errorf("fault %q lost %d frames in another region, expected 0", fault.Label, fault.otherLostFrameCount)
		}
	}
	return nil
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	promises := slices.Sorted(maps.Keys(r.Promises))
	for _, promise := range promises {
		result := r.Promises[promise]
		fmt.Fprintf(table, "%s\t%s\t%d checks\t%s\n", promise, promiseTitles[promise], result.CheckCount, r.describeVerdict(promise))
	}
	fmt.Fprintln(table)
	r.writeCoverage(table)
	fmt.Fprintf(table, "\n%d events; %d retry-later answers; %d frames lost\n", r.EventCount, r.RetryLaterCount, r.LostFrameCount)
	for _, cause := range slices.Sorted(maps.Keys(r.NotFound)) {
		fmt.Fprintf(table, "404, %s: %d, first %s\n", cause, r.NotFound[cause].Count, r.NotFound[cause].Examples[0])
	}
	if r.Quality != nil {
		fmt.Fprintf(table, "median of %d recorded viewers: latency %.2f s, stall ratio %.2f%%\n",
			r.Quality.ViewerCount, r.Quality.MedianLatencySeconds, 100*r.Quality.MedianStallRatio)
	}
	r.writeFaults(table)
	writeLevels(table, r.Levels)
	for _, promise := range promises {
		for _, example := range r.Promises[promise].Examples {
			fmt.Fprintf(table, "\n%v %s %s: %s\n", example.Time, promise, example.Rule, example.Message)
			if example.Fault != "" {
				fmt.Fprintf(table, "  %s\n", example.Fault)
			}
		}
	}
	return table.Flush()
}

func (r *Report) describeVerdict(promise Promise) string {
	result := r.Promises[promise]
	var counts []string
	for _, rule := range slices.Sorted(maps.Keys(result.ViolationCounts)) {
		counts = append(counts, fmt.Sprintf("%s (%d)", rule, result.ViolationCounts[rule]))
	}
	switch {
	case len(counts) > 0:
		return "VIOLATED: " + strings.Join(counts, ", ")
	case result.CheckCount == 0:
		return "not judged"
	case len(result.Unchecked) > 0:
		return "no violation; NOT CHECKED: " + strings.Join(result.Unchecked, ", ")
	}
	return "holds"
}

func (r *Report) writeFaults(table io.Writer) {
	if len(r.Faults) > 0 {
		fmt.Fprintln(table, "\nfault (worst case, ms)\tcount\tpart interval\tviewer interval\tstall\trecovery\tframes lost")
	}
	for _, fault := range r.Faults {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\n", fault.Label, fault.Count, fault.PartInterval.Milliseconds(),
			fault.ViewerInterval.Milliseconds(), fault.Stall.Milliseconds(), fault.Recovery.Milliseconds(), fault.LostFrameCount)
	}
	for _, fault := range r.Faults {
		for _, miss := range fault.MissedTargets {
			fmt.Fprintf(table, "missed target: %s at %s\n", fault.Label, miss)
		}
	}
	if len(r.StoppedChannels) > 0 {
		fmt.Fprintf(table, "channels that did not resume: %s\n", strings.Join(r.StoppedChannels, ", "))
	}
}
