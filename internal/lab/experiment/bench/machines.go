package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/lab/load/loadgen"
)

// starvedShare is the stolen share of a machine's CPU time above which it is reported apart. P3 assumes that an edge
// gets CPU time.
const starvedShare = 0.05

// maxListedMachineCount is the number of machines in a summary. The JSON report has all.
const maxListedMachineCount = 12

// MachineReport is what the processes and nodes of one machine measured.
type MachineReport struct {
	Name string `json:"name"`
	// ViewerCount counts sessions.
	ViewerCount     int     `json:"viewer_count"`
	DealReach       float64 `json:"deal_reach"`
	MeanBitrateKbps float64 `json:"mean_bitrate_kbps"`
	TimerDelay      Delay   `json:"timer_delay"`
	DeliveryDelay   Delay   `json:"delivery_delay"`
	LateAnswerCount int     `json:"late_answer_count"`
	// BusyShare and StolenShare are fractions of the time of all processors.
	BusyShare   float64 `json:"busy_share"`
	StolenShare float64 `json:"stolen_share"`
}

// addMachines must follow addPeriods. It sorts the machines by descending stolen share.
func (r *Report) addMachines(results []*ShardResult) {
	type machineSum struct {
		load            *loadgen.Result
		times           usage.Series
		lateAnswerCount float64
	}
	sums := map[string]*machineSum{}
	findSum := func(name string) *machineSum {
		if sums[name] == nil {
			sums[name] = &machineSum{load: loadgen.NewResult()}
		}
		return sums[name]
	}
	for _, result := range results {
		sum := findSum(result.Machine)
		if sum.times = result.Generator.Series; result.Load != nil {
			sum.load.Merge(result.Load)
		}
		for _, node := range result.Nodes {
			findSum(node.Machine).lateAnswerCount += node.LateAnswerCount
		}
	}
	seconds := r.selectSeconds(func(time.Duration) bool { return true })
	for name, sum := range sums {
		viewers := report.Build(sum.load.Viewers, r.Weights)
		machine := MachineReport{
			Name: name, ViewerCount: viewers.ViewerCount, DealReach: viewers.DealReach, MeanBitrateKbps: viewers.MeanBitrateKbps,
			TimerDelay: summarizeDelays(sum.load.TimerDelays.Sum()), DeliveryDelay: summarizeDelays(sum.load.DeliveryDelays.Sum()),
			LateAnswerCount: int(sum.lateAnswerCount),
		}
		busy, stolen := sum.times.Sum(usage.MetricMachineBusy, seconds), sum.times.Sum(usage.MetricMachineStolen, seconds)
		if total := busy + stolen + sum.times.Sum(usage.MetricMachineIdle, seconds); total > 0 {
			machine.BusyShare, machine.StolenShare = busy/total, stolen/total
		}
		if machine.StolenShare > starvedShare {
			r.StarvedLateAnswerCount += machine.LateAnswerCount
		}
		r.Machines = append(r.Machines, machine)
	}
	slices.SortFunc(r.Machines, func(a, b MachineReport) int {
		return cmp.Or(cmp.Compare(b.StolenShare, a.StolenShare), cmp.Compare(a.Name, b.Name))
	})
}

func (r *Report) writeMachines(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\nmachine (of %d)\tstolen\tbusy\tsessions\tdeal reach\tkbit/s\ttimer p99 ms\tdelivery p99 ms\tlate answers\t\n", len(r.Machines))
	for _, machine := range r.Machines[:min(len(r.Machines), maxListedMachineCount)] {
		fmt.Fprintf(table, "%s\t%.1f%%\t%.0f%%\t%d\t%.2f%%\t%.0f\t%.0f\t%.0f\t%d\t\n", machine.Name, 100*machine.StolenShare,
			100*machine.BusyShare, machine.ViewerCount, 100*machine.DealReach, machine.MeanBitrateKbps, machine.TimerDelay.P99,
			machine.DeliveryDelay.P99, machine.LateAnswerCount)
	}
	return table.Flush()
}
