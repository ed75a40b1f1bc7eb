package bench

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/lab/load/livetest"
	"vaselka/internal/lab/load/loadgen"
)

var testIdentity = RunIdentity{Scenario: "test", StartTime: time.Unix(1_800_000_000, 0).UTC(), DurationSeconds: 10}

// newResult describes a shard whose timers and whose one delivered part, in second index, are late by delay.
func newResult(index, count int, delay time.Duration) *ShardResult {
	load := loadgen.NewResult()
	load.TimerDelays = loadgen.DelaySeries{{}}
	load.TimerDelays[0].Add(delay.Seconds())
	load.DeliveryDelays = append(slices.Repeat([]report.Histogram{{}}, index), load.TimerDelays[0])
	load.Traffic.BodyBytes, load.SessionStarts = 1000, []int{9, 2, 3}
	return &ShardResult{
		Version: resultFormatVersion, RunIdentity: testIdentity, Shard: scenario.Shard{Index: index, Count: count},
		RunsEncoders: true, ElapsedSeconds: 10, Load: load,
		Nodes: map[string]NodeUsage{"edge": {Role: "edge", Measurement: usage.Measurement{
			Usage:  usage.Usage{CPUSeconds: 5, ReceivedBytes: 40},
			Series: usage.Series{usage.MetricCPUSeconds: {1, 2}, usage.MetricChannels: {4, 4, 4, 4, 4}},
		}}},
	}
}

func mergeResults(t *testing.T, results ...*ShardResult) (*Report, error) {
	return Merge(writeResults(t, results...))
}

func writeResults(t *testing.T, results ...*ShardResult) string {
	root := t.TempDir()
	for _, result := range results {
		directory, err := os.MkdirTemp(root, "")
		require.NoError(t, err)
		if result.Load != nil {
			result.summarizeLoad()
		}
		require.NoError(t, result.writeFile(directory))
		recorder, err := history.NewRecorder(directory, "bench")
		require.NoError(t, err)
		require.NoError(t, recorder.Close())
	}
	return root
}

func TestCompactionChangesNoReport(t *testing.T) {
	root := writeResults(t, newResult(0, 3, time.Millisecond), newResult(1, 3, 21*time.Millisecond), newResult(2, 3, time.Millisecond))
	before, err := Merge(root)
	require.NoError(t, err)
	require.NoError(t, Compact(root))
	after, err := Merge(root)
	require.NoError(t, err)
	require.Equal(t, 1, after.LateShardCount)
	require.Equal(t, before, after)
}

func TestMergeSumsShards(t *testing.T) {
	merged, err := mergeResults(t, newResult(0, 2, 3*time.Millisecond), newResult(1, 2, 20*time.Millisecond))
	require.NoError(t, err)
	require.True(t, merged.IsValid)
	require.Equal(t, Delay{Count: 2, P50: 3, P99: 20, Max: 20}, merged.DeliveryDelay)
	require.Equal(t, 2, merged.Roles["edge"].ProcessCount)
	require.InDelta(t, 1, merged.Roles["edge"].Cores, 1e-9)
	require.InDelta(t, 0.04, merged.EdgeIngressRatio, 1e-9)

	window, err := ParseWindow("1s-5s")
	require.NoError(t, err)
	merged.AddWindows([]Window{window})
	inside, outside := merged.Windows[1], merged.Windows[2]
	require.Equal(t, Delay{1, 20, 20, 20}, inside.DeliveryDelay)
	require.Equal(t, Delay{1, 3, 3, 3}, outside.DeliveryDelay)
	require.Equal(t, 6, inside.PeakSessionStartRate)
	require.Equal(t, 8, inside.SubscriptionCount)
	require.InDelta(t, 1, inside.Roles["edge"].Cores, 1e-9)
	require.Len(t, merged.Seconds, 10)
	require.Equal(t, 18, merged.Seconds[0].PeakSessionStartRate)
}

func TestMergeReportsTheShardsThatItCanRead(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, newResult(0, 2, 0).writeFile(root))
	require.NoError(t, os.Mkdir(filepath.Join(root, "truncated"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(root, "truncated", resultFileName), nil, 0o644))
	merged, err := Merge(root)
	require.NoError(t, err)
	require.EqualValues(t, 1000, merged.Traffic.BodyBytes)
	require.Positive(t, merged.FailureCount)
	require.Contains(t, strings.Join(merged.InvalidReasons, "\n"), "truncated")
}

func TestMergeMarksRunsThatDoNotDescribeTheScenario(t *testing.T) {
	interrupted := newResult(0, 1, 0)
	interrupted.ElapsedSeconds = 4
	failed := newResult(0, 1, 0)
	failed.Failures = []string{"an encoder was refused"}
	lateInAWindow, withoutDescriptors := newResult(0, 1, 0), newResult(0, 1, 0)
	lateInAWindow.Load.LateLoops = []loadgen.LateLoop{{Kind: "timer", StartSecond: 3, P99: 64 * time.Millisecond, Limit: loadgen.TimerDelayLimit}}
	withoutDescriptors.Load.Traffic.DescriptorShortageCount = 7
	for reason, result := range map[string]*ShardResult{
		"p99 timer delay of 64ms from 3 to 8 s":   lateInAWindow,
		"lacked a file descriptor 7 times":        withoutDescriptors,
		"viewer shards [0 2] of 3 have no result": newResult(1, 3, 0),
		"p99 timer delay is 21 ms":                newResult(0, 1, 21*time.Millisecond),
		"interrupted after 4 s":                   interrupted,
		"an encoder was refused":                  failed,
	} {
		merged, err := mergeResults(t, result)
		require.NoError(t, err)
		require.False(t, merged.IsValid)
		require.Contains(t, merged.InvalidReasons[0], reason)
	}
}

func TestMergeCountsInvalidBodiesAsViolations(t *testing.T) {
	result := newResult(0, 1, 0)
	result.Load.Traffic.InvalidBodies = loadgen.Messages{"wrong bytes": 2}
	merged, err := mergeResults(t, result)
	require.NoError(t, err)
	require.Equal(t, 2, merged.ViolationCount)
}

func TestMergeRefusesResultsThatDoNotBelongTogether(t *testing.T) {
	otherRun := newResult(1, 2, 0)
	otherRun.StartTime = otherRun.StartTime.Add(time.Hour)
	for message, second := range map[string]*ShardResult{
		"belongs to the run":               otherRun,
		"viewer shard 0/2 has two results": newResult(0, 2, 0),
		"does not belong with the others":  newResult(1, 3, 0),
	} {
		_, err := mergeResults(t, newResult(0, 2, 0), second)
		require.ErrorContains(t, err, message)
	}
}

func TestViewerShardsOfOneRunMerge(t *testing.T) {
	description, err := scenario.Parse([]byte("{duration: 3s, channels: {count: 2}, probes: 1, audiences: [{viewers: 5}]}"))
	require.NoError(t, err)
	options := Options{
		Existing: &Endpoints{PlaybackURLs: []string{livetest.StartEdge(t, nil)}}, RunsViewers: true, WorkerCount: 1,
		StartTime: time.Now().Add(500 * time.Millisecond), OutputDirectory: t.TempDir(), Progress: io.Discard,
	}
	errs := make(chan error)
	for index := range 2 {
		shardOptions := options
		shardOptions.Shard = scenario.Shard{Index: index, Count: 2}
		go func() {
			_, err := Run(t.Context(), description, shardOptions)
			errs <- err
		}()
	}
	require.NoError(t, <-errs)
	require.NoError(t, <-errs)

	merged, err := Merge(options.OutputDirectory)
	require.NoError(t, err)
	require.Equal(t, 5, merged.ViewerCount)
	require.Positive(t, merged.Traffic.PartCount)
	require.Equal(t, 5, merged.Seconds[2].ViewerCount)
	require.Contains(t, merged.InvalidReasons, "no encoder shard has a result")
	var summary strings.Builder
	require.NoError(t, merged.WriteSummary(&summary))
	require.Contains(t, summary.String(), "INVALID RUN: no encoder shard")
}

func TestRunRefusesIncompleteOptions(t *testing.T) {
	description, err := scenario.Parse([]byte("{duration: 3s, protocol: http2-tls, audiences: [{viewers: 5}]}"))
	require.NoError(t, err)
	cleartext, whole := &Endpoints{PlaybackURLs: []string{"http://127.0.0.1:1"}}, scenario.OnlyShard
	for message, options := range map[string]Options{
		"needs an existing cluster": {RunsViewers: true, Shard: whole},
		"needs --start-time":        {RunsViewers: true, Shard: whole, Existing: cleartext},
		"encoders need --admin-url": {RunsViewers: true, RunsEncoders: true, Shard: whole, Existing: cleartext},
		"the scenario has ended":    {RunsViewers: true, RunsEncoders: true, Shard: whole, StartTime: time.Unix(1, 0)},
		"expected https://host:port": {
			RunsViewers: true, Shard: whole, Existing: cleartext, StartTime: time.Now(), OutputDirectory: t.TempDir(),
		},
	} {
		options.WorkerCount = 1
		_, err := Run(t.Context(), description, options)
		require.ErrorContains(t, err, message)
	}
}

func TestMergeCountsTheEdgesLateAnswersByMachine(t *testing.T) {
	healthy, starved := newResult(0, 2, 0), newResult(1, 2, 0)
	for name, result := range map[string]*ShardResult{"healthy": healthy, "starved": starved} {
		late := usage.Usage{LateAnswerCount: float64(2 + result.Shard.Index)}
		result.Machine, result.Nodes = name, map[string]NodeUsage{"edge": {Role: "edge", Machine: name, Measurement: usage.Measurement{Usage: late}}}
	}
	starved.Generator.Series = usage.Series{usage.MetricMachineBusy: {6}, usage.MetricMachineStolen: {2}}
	merged, err := mergeResults(t, healthy, starved)
	require.NoError(t, err)
	require.Equal(t, []int{5, 5, 3}, []int{merged.ViolationCount, merged.LateAnswerCount, merged.StarvedLateAnswerCount})
	require.Equal(t, "starved", merged.Machines[0].Name)
	require.InDelta(t, 0.25, merged.Machines[0].StolenShare, 1e-9)
	var summary strings.Builder
	require.NoError(t, merged.WriteSummary(&summary))
	require.Contains(t, summary.String(), "NO VERDICT")
}

func TestOnlyTheLateAnswersAroundAPauseAreExcluded(t *testing.T) {
	root, result := t.TempDir(), newResult(0, 1, 0)
	result.StartTime = time.Now().UTC()
	late := usage.Measurement{Usage: usage.Usage{LateAnswerCount: 9}, Series: usage.Series{usage.MetricLateAnswers: {0: 7, 60: 2}}}
	result.Nodes = map[string]NodeUsage{
		"paused": {Servers: []string{"edge:1"}, Measurement: late}, "other": {Servers: []string{"edge:2"}, Measurement: late},
	}
	recorder, err := history.NewRecorder(root, "bench")
	require.NoError(t, err)
	recorder.Record(history.Event{Fault: &history.Fault{ID: 1, UnreachableServers: []string{"edge:1"}}})
	recorder.Record(history.Event{Fault: &history.Fault{ID: 1, IsEnd: true}})
	require.NoError(t, recorder.Close())
	require.NoError(t, result.writeFile(root))
	require.NoError(t, os.WriteFile(filepath.Join(root, "unrelated.jsonl"), []byte(`{"level":"info"}`), 0o644))
	merged, err := Merge(root)
	require.NoError(t, err)
	require.Empty(t, merged.InvalidReasons)
	require.Equal(t, []int{11, 11, 7}, []int{merged.ViolationCount, merged.LateAnswerCount, merged.PausedLateAnswerCount})
}

func TestLateAnswersThatWereReadBeforeAPauseAreNotExcluded(t *testing.T) {
	root, result := t.TempDir(), newResult(0, 1, 0)
	// The reading at 10 s precedes the pause, and shows 7 answers. That at 12 s shows 2.
	late := usage.Measurement{Usage: usage.Usage{LateAnswerCount: 9}, Series: usage.Series{usage.MetricLateAnswers: {9: 7, 11: 2}}}
	result.Nodes = map[string]NodeUsage{"paused": {Servers: []string{"edge:1"}, Measurement: late}}
	recorder, err := history.NewRecorder(root, "bench")
	require.NoError(t, err)
	recorder.Record(history.Event{Fault: &history.Fault{ID: 1, UnreachableServers: []string{"edge:1"}}})
	recorder.Record(history.Event{Fault: &history.Fault{ID: 1, IsEnd: true}})
	require.NoError(t, recorder.Close())
	var pauseTime history.Time
	require.NoError(t, history.Read(root, func(_ int, event *history.Event) {
		if event.Fault != nil && !event.Fault.IsEnd {
			pauseTime = event.Time
		}
	}))
	result.StartTime = time.UnixMicro(int64(pauseTime)).UTC().Add(-10500 * time.Millisecond)
	require.NoError(t, result.writeFile(root))
	merged, err := Merge(root)
	require.NoError(t, err)
	require.Equal(t, []int{7, 2}, []int{merged.LateAnswerCount, merged.PausedLateAnswerCount})
}

func TestRunIsInvalidWithFewViewersOnALateShard(t *testing.T) {
	timely, late := newResult(0, 2, 0), newResult(1, 2, time.Second)
	timely.Load.SessionStarts, late.Load.SessionStarts = []int{99}, []int{1}
	merged, err := mergeResults(t, timely, late)
	require.NoError(t, err)
	require.False(t, merged.IsValid)
	require.InDelta(t, 0.01, merged.LateViewerShare, 1e-9)
}
