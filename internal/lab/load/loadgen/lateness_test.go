package loadgen

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/livetest"
)

func TestTimerDelayIncludesTheEarlierTimersOfItsPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &worker{config: &Config{Scenario: &scenario.Scenario{Duration: time.Hour}, StartTime: time.Now()}, result: NewResult()}
		slowTimer, nextTimer := w.scheduler.NewTimer(func() { time.Sleep(50 * time.Millisecond) }), w.scheduler.NewTimer(func() {})
		slowTimer.Set(time.Millisecond)
		nextTimer.Set(2 * time.Millisecond)
		time.Sleep(2 * time.Millisecond)
		w.RunUntil(time.Now())
		require.InDelta(t, 0.05, w.result.TimerDelays.Sum().Quantile(0.5), 0.001)
	})
}

// newDelaySeries returns 300 s of 100 samples a second, of which half in second 40 have the given delay.
func newDelaySeries(delay time.Duration) (series DelaySeries) {
	for dueTime := time.Duration(0); dueTime < 300*time.Second; dueTime += 10 * time.Millisecond {
		endTime := dueTime + time.Millisecond
		if dueTime.Truncate(time.Second/2) == 40*time.Second {
			endTime = dueTime + delay
		}
		series.add(dueTime, endTime, delayResolution)
	}
	return series
}

func TestOneLateSecondOfOneLoopIsReported(t *testing.T) {
	for name, testCase := range map[string]struct {
		timerDelay, inputDelay time.Duration
		expected               []LateLoop
	}{
		"at the limits": {TimerDelayLimit, maxInputWait, nil},
		"timers":        {21 * time.Millisecond, 0, []LateLoop{{"timer", 36, 21 * time.Millisecond, TimerDelayLimit}}},
		"input":         {0, 210 * time.Millisecond, []LateLoop{{"input", 36, 210 * time.Millisecond, maxInputWait}}},
	} {
		config := newConfig(t, "", "{duration: 5s, traces: {steady: {min_mbps: 2, max_mbps: 2, min_rtt: 40ms, max_rtt: 40ms}}, audiences: [{viewers: 1}]}")
		timely, late := &worker{config: &config, result: NewResult()}, &worker{config: &config, result: NewResult()}
		timely.result.TimerDelays = newDelaySeries(0)
		late.result.TimerDelays, late.inputDelays = newDelaySeries(testCase.timerDelay), newDelaySeries(testCase.inputDelay)
		merged := mergeResults([]*worker{timely, late})
		require.Less(t, merged.TimerDelays.Sum().Quantile(0.99), 0.002, name)
		require.Equal(t, testCase.expected, merged.LateLoops, name)
	}
}

// It must not run in parallel, because the limit applies to the whole process.
func TestLackOfFileDescriptorsIsCounted(t *testing.T) {
	config := newConfig(t, livetest.StartEdge(t, nil), "{duration: 1m, probes: 1, traces: {steady: {min_mbps: 2, max_mbps: 2, min_rtt: 40ms, max_rtt: 40ms}}, audiences: [{viewers: 1}]}")
	workers, err := createWorkers(&config)
	require.NoError(t, err)
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	ctx, cancel := context.WithCancel(t.Context())
	probing := workers[len(workers)-1]
	var stopAfterFailure func()
	stopAfterFailure = func() {
		if probing.network.traffic.Failures.Count() > 0 {
			cancel()
			return
		}
		probing.network.loop.NewTimer(stopAfterFailure).Reset(time.Now().Add(10 * time.Millisecond))
	}
	probing.network.loop.Post(stopAfterFailure)
	require.NoError(t, runWorkers(ctx, &config, workers))
	require.Positive(t, mergeResults(workers).Traffic.DescriptorShortageCount)
}
