package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/checker"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/lab/load/loadgen"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/player"
)

// Report is the outcome of a run. Its ViolationCount adds invalid bodies, late answers and the checker's findings to
// the viewers'.
type Report struct {
	RunIdentity
	// IsValid is false if the figures do not describe the scenario, for the InvalidReasons.
	IsValid        bool     `json:"valid"`
	InvalidReasons []string `json:"invalid_reasons,omitempty"`
	// FailureCount counts those reasons that are errors, such as an encoder that stopped.
	FailureCount int `json:"failure_count"`
	*report.Report

	// DeliveryDelay is measured at unshaped viewers, and SocketDelay at all sockets; see loadgen.Result.
	DeliveryDelay Delay `json:"delivery_delay"`
	SocketDelay   Delay `json:"socket_delay"`
	TimerDelay    Delay `json:"timer_delay"`
	// LateShardCount counts the shards whose own p99 timer delay is above the limit.
	LateShardCount int `json:"late_shard_count"`
	// LateViewerShare is the share of the sessions that ran on those shards.
	LateViewerShare float64 `json:"late_viewer_share"`
	// LateAnswerCount is the edges' own count of P3 misses, of which StarvedLateAnswerCount were on machines that lost
	// more than starvedShare. It excludes PausedLateAnswerCount, those of an edge that the scenario had stopped.
	LateAnswerCount        int             `json:"late_answer_count"`
	StarvedLateAnswerCount int             `json:"starved_late_answer_count"`
	PausedLateAnswerCount  int             `json:"paused_late_answer_count"`
	Machines               []MachineReport `json:"machines"`

	Traffic loadgen.Traffic `json:"traffic"`
	Packets tun.Statistics  `json:"packet_shaper,omitzero"`
	Caches  []CacheResult   `json:"caches,omitempty"`
	// Roles has an entry for each node role, and for the benchmark's own processes.
	Roles map[string]RoleUsage `json:"roles"`
	// EdgeIngressRatio is the bytes that edges received from their parents over those that viewers received.
	EdgeIngressRatio float64         `json:"edge_ingress_ratio"`
	Check            *checker.Report `json:"check,omitempty"`
	// CrossRegionKbps is what nodes received from parents in other regions, and CrossingsPerRegion that over SingleCrossingKbps.
	CrossRegionKbps    float64 `json:"cross_region_kbps,omitempty"`
	CrossingsPerRegion float64 `json:"crossings_per_region,omitempty"`
	// Windows starts with the whole run; see AddWindows.
	Windows []Period `json:"windows"`
	Seconds []Period `json:"seconds"`

	// elapsedSeconds is that of the shard that ran longest.
	elapsedSeconds float64
	load           *loadgen.Result
	roleSeries     map[string]usage.Series
	nodes          []NodeUsage
}

// RoleUsage is the sum over the processes of one role.
type RoleUsage struct {
	ProcessCount int `json:"process_count"`
	// Cores is the mean CPU time per second of all processes, and MaxCores that of the busiest.
	Cores    float64 `json:"cores"`
	MaxCores float64 `json:"max_cores"`
	usage.Usage
}

func (d Delay) exceedsTimerLimit() bool {
	return d.P99 > float64(loadgen.TimerDelayLimit.Milliseconds())
}

// buildReport combines the results of one run.
func buildReport(results []*ShardResult) *Report {
	built := &Report{RunIdentity: results[0].RunIdentity, IsValid: true, Roles: map[string]RoleUsage{}}
	load, shortestSeconds := loadgen.NewResult(), built.DurationSeconds
	built.load, built.roleSeries = load, map[string]usage.Series{}
	var weights map[string]float64
	lateSessionCount, lateDelays := 0, report.Histogram{}
	for _, result := range results {
		built.addUsage(result)
		built.Caches = append(built.Caches, result.Caches...)
		for _, failure := range result.Failures {
			built.addFailure(failure)
		}
		built.elapsedSeconds, shortestSeconds = max(built.elapsedSeconds, result.ElapsedSeconds), min(shortestSeconds, result.ElapsedSeconds)
		if result.Load != nil {
			load.Merge(result.Load)
			if weights = result.Weights; summarizeDelays(result.TimerDelays).exceedsTimerLimit() {
				built.LateShardCount++
				lateSessionCount += result.SessionCount
				lateDelays.Merge(result.TimerDelays, 1)
			}
		}
	}
	built.Report, built.Traffic = report.Build(load.Viewers, weights), load.Traffic
	built.ViolationCount += load.Traffic.InvalidBodies.Count() + built.LateAnswerCount
	built.TimerDelay = summarizeDelays(load.TimerDelays.Sum())
	built.addPeriods()
	built.addMachines(results)
	built.addCrossings(built.SingleCrossingKbps)
	built.DeliveryDelay, built.SocketDelay = built.Windows[0].DeliveryDelay, built.Windows[0].SocketDelay
	if load.Traffic.BodyBytes > 0 {
		built.EdgeIngressRatio = built.Roles[string(topology.RoleEdge)].ReceivedBytes / float64(load.Traffic.BodyBytes)
	}
	built.LateViewerShare = float64(lateSessionCount) / float64(max(1, load.CountSessions()))
	if built.LateShardCount > 0 {
		built.invalidate(fmt.Sprintf("for %.0f%% of the viewers, the load generator's p99 timer delay is %.0f ms, above %v",
			100*built.LateViewerShare, summarizeDelays(lateDelays).P99, loadgen.TimerDelayLimit))
	}
	if len(load.LateLoops) > 0 {
		worst := slices.MaxFunc(load.LateLoops, func(a, b loadgen.LateLoop) int {
			return cmp.Or(cmp.Compare(a.P99, b.P99), cmp.Compare(b.StartSecond, a.StartSecond))
		})
		built.invalidate(fmt.Sprintf("%d loops of the load generator were late; the worst had %v", len(load.LateLoops), worst))
	}
	if count := load.Traffic.DescriptorShortageCount; count > 0 {
		built.invalidate(fmt.Sprintf("the load generator lacked a file descriptor %d times", count))
	}
	if built.Packets = load.Packets; 100*load.Packets.LatePacketCount > load.Packets.PacketCount || load.Packets.OverrunCount > 0 {
		built.invalidate(fmt.Sprintf("of %d packets, the packet-level shaper handled %d over %v late and missed %d",
			load.Packets.PacketCount, load.Packets.LatePacketCount, tun.LateThreshold, load.Packets.OverrunCount))
	}
	if shortestSeconds < built.DurationSeconds {
		built.invalidate(fmt.Sprintf("the run was interrupted after %.0f s", shortestSeconds))
	}
	return built
}

func (r *Report) invalidate(reason string) {
	r.IsValid, r.InvalidReasons = false, append(r.InvalidReasons, reason)
}

func (r *Report) addFailure(reason string) {
	r.invalidate(reason)
	r.FailureCount++
}

func (r *Report) addUsage(result *ShardResult) {
	add := func(role string, measured usage.Measurement) {
		if r.roleSeries[role] == nil {
			r.roleSeries[role] = usage.Series{}
		}
		r.roleSeries[role].Merge(measured.Series)
		sum, cores := r.Roles[role], measured.CPUSeconds/result.ElapsedSeconds
		r.Roles[role] = RoleUsage{
			ProcessCount: sum.ProcessCount + 1, Cores: sum.Cores + cores, MaxCores: max(sum.MaxCores, cores),
			Usage: sum.Add(measured.Usage),
		}
	}
	for _, node := range result.Nodes {
		add(string(node.Role), node.Measurement)
		r.nodes = append(r.nodes, node)
		r.LateAnswerCount += int(node.LateAnswerCount)
	}
	switch {
	case result.RunsEncoders && result.Load != nil:
		add("encoders+viewers", result.Generator)
	case result.RunsEncoders:
		add("encoders", result.Generator)
	case result.Load != nil:
		add("viewers", result.Generator)
	}
}

func (r *Report) checkHistory(directory string) {
	var summary history.Summary
	if metrics, isPresent := r.Algorithms[player.DefaultAlgorithm.Name()]; isPresent && len(r.Links) == 0 {
		summary = history.Summary{
			ViewerCount: metrics.ViewerCount, MedianLatencySeconds: metrics.MedianLatencySeconds, MedianStallRatio: metrics.MedianStallRatio,
		}
	}
	verdict, err := checker.Check(directory, checker.Options{Summary: &summary, CDNTierCount: countMostTiers(r.Caches)})
	if err != nil {
		r.addFailure("the history was not checked: " + err.Error())
		return
	}
	r.Check = verdict
	r.ViolationCount += verdict.ViolationCount
	r.excludePausedAnswers()
	summary.Violations = r.describeCountedViolations()
	if err := history.WriteSummary(directory, summary); err != nil {
		r.addFailure("the history has no summary: " + err.Error())
	}
}

// DescribeViolations names each kind of violation that ViolationCount includes.
func (r *Report) DescribeViolations() []string {
	descriptions := r.describeCountedViolations()
	if r.Check != nil && r.Check.ViolationCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf("%d findings in the history", r.Check.ViolationCount))
	}
	return descriptions
}

func (r *Report) describeCountedViolations() (descriptions []string) {
	invalidBodyCount := r.Traffic.InvalidBodies.Count()
	viewerCount := r.ViolationCount - invalidBodyCount - r.LateAnswerCount
	if r.Check != nil {
		viewerCount -= r.Check.ViolationCount
	}
	for kind, count := range map[string]int{"invalid bodies": invalidBodyCount, "late answers at the edges": r.LateAnswerCount, "violations in players": viewerCount} {
		if count > 0 {
			descriptions = append(descriptions, fmt.Sprintf("%d %s", count, kind))
		}
	}
	slices.Sort(descriptions)
	return descriptions
}

// excludePausedAnswers needs the verdict's faults. The reading that shows an answer can follow it by SampleSeconds.
// A reading that precedes a pause shows none of its answers.
func (r *Report) excludePausedAnswers() {
	const margin = usage.SampleSeconds * time.Second
	count := 0.0
	for _, node := range r.nodes {
		for second, value := range node.Series[usage.MetricLateAnswers] {
			start := history.Time(r.StartTime.UnixMicro()).Add(time.Duration(second) * time.Second)
			if value > 0 && r.Check.WasUnreachable(node.Servers, start.Add(-margin), start.Add(time.Second)) {
				count += value
			}
		}
	}
	r.PausedLateAnswerCount = int(math.Round(count))
	r.LateAnswerCount -= r.PausedLateAnswerCount
	r.ViolationCount -= r.PausedLateAnswerCount
}
