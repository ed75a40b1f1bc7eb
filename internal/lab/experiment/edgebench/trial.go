//go:build linux

package edgebench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/transport/wait"
)

const (
	// delayLimit is the p99 delivery delay in the definition of viewers per core.
	delayLimit = 200 * time.Millisecond
	// timerDelayLimit is the p99 timer delay above which the viewers, not the server, may have set the result.
	timerDelayLimit = 20 * time.Millisecond

	readyTimeout = 20 * time.Second
	warmUpTime   = 1500 * time.Millisecond
	// drainTime lets the window's last parts arrive. Later ones count as missing.
	drainTime = 500 * time.Millisecond
)

// Trial is one measurement of a Case.
type Trial struct {
	Case
	ViewerCount int `json:"viewer_count"`
	load        load
	// admissionLimit is an edge's --max-viewers. By default the edge admits every viewer, as the peers do.
	admissionLimit *int
}

// load describes how a trial differs from steady viewers of the reference stream.
type load struct {
	drawStream func(*rand.Rand) stream
	// churnRate is the share of viewers that is replaced each second.
	churnRate         float64
	frozenViewerCount int
	// expectsRetries makes a retry-later response no error.
	expectsRetries bool
	// startsOnConnect lets each viewer start without waiting until all have connected.
	startsOnConnect bool
	// prepareWindow runs after the warm-up.
	prepareWindow func()
	// disturb runs during the window, which ends its context.
	disturb func(context.Context, *crowd)
}

// Outcome is the result of a Trial.
type Outcome struct {
	Trial
	DelayP50Milliseconds      float64 `json:"delay_p50_ms"`
	DelayP99Milliseconds      float64 `json:"delay_p99_ms"`
	MaxDelayMilliseconds      float64 `json:"max_delay_ms"`
	MaxJoinMilliseconds       float64 `json:"max_join_ms"`
	MaxRefusalMilliseconds    float64 `json:"max_refusal_ms"`
	MaxBlockingMilliseconds   float64 `json:"max_blocking_ms"`
	TimerDelayP99Milliseconds float64 `json:"timer_delay_p99_ms"`
	// The CPU times are per viewer-part: one playlist and one part.
	ServerCPUMicroseconds float64 `json:"server_cpu_us"`
	ViewerCPUMicroseconds float64 `json:"viewer_cpu_us"`
	MeanPartBytes         float64 `json:"mean_part_bytes"`
	// MemoryKiB is the growth of the server's resident size, per viewer.
	MemoryKiB     float64 `json:"memory_kib"`
	AdmittedCount int     `json:"admitted_count"`
	RefusalCount  int     `json:"refusal_count"`
	RetryCount    int     `json:"retry_count"`
	ErrorCount    int     `json:"error_count"`
	FirstError    string  `json:"first_error,omitempty"`
	// LateAnswerCount is an edge's own count since its start. Only the experiments that expect retries read it.
	LateAnswerCount *int `json:"late_answer_count,omitempty"`
	// Origins is the consumption of all origins in the window.
	Origins usage.Usage `json:"origins"`
}

// IsValid reports that the viewers' own timers were punctual.
func (o *Outcome) IsValid() bool {
	return o.TimerDelayP99Milliseconds <= convertToMilliseconds(timerDelayLimit)
}

// HasPassed reports that the server served every viewer in time.
func (o *Outcome) HasPassed() bool {
	return o.IsValid() && o.ErrorCount == 0 && o.RefusalCount == 0 && o.DelayP99Milliseconds <= convertToMilliseconds(delayLimit)
}

func convertToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// String returns one line for the progress output.
func (o *Outcome) String() string {
	verdict := "failed"
	if o.HasPassed() {
		verdict = "passed"
	} else if !o.IsValid() {
		verdict = "invalid"
	}
	return strings.TrimSpace(fmt.Sprintf(
		"%-13s %-9s %-10s %-5s %5d viewers: %-7s p50 %3.0f ms, p99 %3.0f ms, server %5.1f µs, %5.1f KiB, viewer %5.1f µs, timers %2.0f ms, %d refusals, %d errors %s",
		o.ServerLabel(), o.Protocol, o.Style, o.Rung, o.ViewerCount, verdict, o.DelayP50Milliseconds, o.DelayP99Milliseconds,
		o.ServerCPUMicroseconds, o.MemoryKiB, o.ViewerCPUMicroseconds, o.TimerDelayP99Milliseconds,
		o.RefusalCount, o.ErrorCount, o.FirstError))
}

// RunTrial measures a fresh server. A server that cannot keep up gives a failed Outcome, not an error.
func (t *Testbed) RunTrial(ctx context.Context, trial Trial) (outcome *Outcome, err error) {
	if trial.ViewerCount < 1 || trial.ViewerCount > maxSocketCount {
		return nil, fmt.Errorf("a trial has %d viewers, expected 1 to %d", trial.ViewerCount, maxSocketCount)
	}
	tested, err := t.startServer(ctx, trial)
	if err != nil {
		return nil, err
	}
	defer tested.stop()
	if err := waitUntilServing(ctx, tested, trial); err != nil {
		return nil, fmt.Errorf("%s does not serve: %w; output: %s", trial.Server, err, tested.readLog())
	}
	pids := listProcessTree(tested.rootPIDs)
	for _, pid := range pids { // The workers of hitch replace the affinity that they inherit.
		err = errors.Join(err, tested.cores.PinProcess(pid))
	}
	idle, idleErr := readProcessUsage(pids)
	if err := errors.Join(err, idleErr); err != nil {
		return nil, err
	}

	viewers := newCrowd(tested, trial)
	defer func() { err = errors.Join(err, viewers.stop()) }()
	// The garbage collector's workers take a quarter of the processors, and would otherwise suspend loops.
	coreCount := len(t.cores.viewers)
	if err := viewers.connect(trial.ViewerCount, max(1, coreCount-max(1, coreCount/4))); err != nil {
		return nil, err
	}
	// Viewers that are not connected by the timeout miss their parts.
	_ = retryUntilReady(ctx, viewers.checkConnected)
	viewers.runOnLoops(func(group *viewerGroup) {
		group.isStarted = true
		group.resumeViewers()
	})
	if outcome, err = t.measureWindow(ctx, trial, tested, viewers, pids, idle); err == nil {
		fmt.Fprintln(t.options.Progress, outcome)
	}
	return outcome, err
}

// snapshot holds the counters at one end of the window.
type snapshot struct {
	server           processUsage
	viewers, origins usage.Usage
}

func takeSnapshot(ctx context.Context, tested *server, pids []int) (taken snapshot, err error) {
	taken.viewers = usage.ReadOwnProcess()
	if taken.server, err = readProcessUsage(pids); err != nil {
		return snapshot{}, err
	}
	for _, origin := range tested.cluster.ListNodes(topology.RoleOrigin) {
		reading, err := usage.Read(ctx, origin.URL)
		if err != nil {
			return snapshot{}, err
		}
		taken.origins = taken.origins.Add(reading.Usage)
	}
	return taken, nil
}

func (t *Testbed) measureWindow(
	ctx context.Context, trial Trial, tested *server, viewers *crowd, pids []int, idle processUsage,
) (*Outcome, error) {
	wait.Sleep(ctx, warmUpTime)
	if trial.load.prepareWindow != nil {
		trial.load.prepareWindow()
	}
	start := time.Now()
	end := start.Add(t.options.Window.Round(time.Second)) // Whole segments, because their first part is the largest.
	viewers.runOnLoops(func(group *viewerGroup) { group.measurement = newMeasurement(start, end) })
	first, firstErr := takeSnapshot(ctx, tested, pids)
	if trial.load.disturb != nil {
		windowContext, cancel := context.WithDeadline(ctx, end)
		trial.load.disturb(windowContext, viewers)
		cancel()
	}
	wait.SleepUntil(ctx, end)
	last, lastErr := takeSnapshot(ctx, tested, pids)
	wait.SleepUntil(ctx, end.Add(drainTime))
	if err := errors.Join(ctx.Err(), firstErr, lastErr); err != nil {
		return nil, err
	}
	total := newMeasurement(start, end)
	viewers.runOnLoops(func(group *viewerGroup) { total.merge(group.finishMeasurement()) })

	partCount := float64(total.partCount)
	if partCount == 0 {
		partCount = math.Inf(1) // The figures per part are then 0.
	}
	outcome := &Outcome{
		Trial:                     trial,
		DelayP50Milliseconds:      float64(total.deliveryDelay.ValueAtQuantile(50)) / 1000,
		DelayP99Milliseconds:      float64(total.deliveryDelay.ValueAtQuantile(99)) / 1000,
		MaxDelayMilliseconds:      float64(total.deliveryDelay.Max()) / 1000,
		MaxJoinMilliseconds:       convertToMilliseconds(total.maxJoinTime),
		MaxRefusalMilliseconds:    convertToMilliseconds(total.maxRefusalTime),
		MaxBlockingMilliseconds:   convertToMilliseconds(total.maxBlockingTime),
		TimerDelayP99Milliseconds: float64(total.timerDelay.ValueAtQuantile(99)) / 1000,
		ServerCPUMicroseconds:     float64((last.server.cpuTime - first.server.cpuTime).Microseconds()) / partCount,
		ViewerCPUMicroseconds:     last.viewers.Since(first.viewers).CPUSeconds * 1e6 / partCount,
		MeanPartBytes:             float64(total.partBytes) / partCount,
		MemoryKiB:                 float64(last.server.memoryBytes-idle.memoryBytes) / 1024 / float64(trial.ViewerCount),
		AdmittedCount:             total.admittedCount,
		RefusalCount:              total.refusalCount,
		RetryCount:                total.retryCount,
		ErrorCount:                total.errorCount,
		Origins:                   last.origins.Since(first.origins),
	}
	if total.firstError != nil {
		outcome.FirstError = total.firstError.Error()
	}
	if trial.load.expectsRetries && tested.metricsURL != "" {
		reading, err := usage.Read(ctx, tested.metricsURL)
		outcome.LateAnswerCount = new(int(reading.LateAnswerCount))
		return outcome, err
	}
	return outcome, nil
}
