package loadgen

import (
	"context"
	"io"
	"maps"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/checker"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/livetest"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

func newConfig(t *testing.T, baseURL, scenarioText string) Config {
	description, err := scenario.Parse([]byte(scenarioText))
	require.NoError(t, err)
	population, err := viewer.NewPopulation(description)
	require.NoError(t, err)
	return Config{
		Scenario: description, Population: population, Shard: scenario.OnlyShard, StartTime: time.Now(),
		PlaybackURLs: []string{baseURL}, WorkerCount: 2, Progress: io.Discard,
	}
}

// runState is the sum of the workers' counters during a run.
type runState struct {
	// startedCount counts the players, including probes, that have displayed a frame.
	startedCount, invalidBodyCount, deliveryDelayCount int
	discardedPartCount, prefetchBytes                  int64
	startedSwipeCount                                  float64
}

func (s *runState) addWorker(w *worker) {
	s.invalidBodyCount += w.network.traffic.InvalidBodies.Count()
	s.deliveryDelayCount += len(w.result.DeliveryDelays)
	s.discardedPartCount += w.network.traffic.DiscardedPartCount
	s.prefetchBytes += w.network.traffic.Swipes.PrefetchBytes
	for _, count := range w.network.traffic.Swipes.StartupTimes {
		s.startedSwipeCount += count
	}
	for _, current := range w.slots {
		if current.running != nil {
			if current.running.catchUp(); current.running.GetStatus().Latency != 0 {
				s.startedCount++
			}
		}
	}
}

// runViewersUntil ends the run once minDuration has passed and isComplete holds. The scenario's duration only
// guards against hanging.
func runViewersUntil(t *testing.T, config Config, minDuration time.Duration, isComplete func(runState) bool) *Result {
	const pollInterval = 100 * time.Millisecond
	workers, err := createWorkers(&config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), config.Scenario.Duration)
	go func() {
		defer cancel()
		wait.SleepUntil(ctx, config.StartTime.Add(minDuration))
		for wait.Sleep(ctx, pollInterval) {
			var state runState
			for _, w := range workers {
				if done := make(chan struct{}); w.network.loop.Post(func() { state.addWorker(w); close(done) }) {
					<-done
				}
			}
			if isComplete(state) {
				return
			}
		}
	}()
	require.NoError(t, runWorkers(ctx, &config, workers))
	require.ErrorIs(t, ctx.Err(), context.Canceled, "the run was incomplete after %v", config.Scenario.Duration)
	return mergeResults(workers)
}

// corruptParts flips one bit in every rung's part, and leaves the record consistent.
func corruptParts(record *media.Record) {
	for rungIndex := range record.Parts {
		part := record.PartPayload(rungIndex)
		part[len(part)-10] ^= 1
		record.Parts[rungIndex].Checksum = media.Checksum(part)
	}
}

func TestViewersPlayAndLeaveAHistory(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"http1", "http2"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			config := newConfig(t, livetest.StartEdge(t, nil), "protocol: "+protocol+`
duration: 1m
probes: 1
traces: {steady: {min_mbps: 2, max_mbps: 2, min_rtt: 40ms, max_rtt: 40ms}}
audiences: [{viewers: 6, ramp: 200ms}]`)
			directory := t.TempDir()
			var err error
			config.Recorder, err = history.NewRecorder(directory, "viewers")
			require.NoError(t, err)
			result := runViewersUntil(t, config, 5*time.Second, func(state runState) bool { return state.startedCount == 7 && state.deliveryDelayCount > 0 })
			require.NoError(t, config.Recorder.Close())

			built := report.Build(result.Viewers, nil)
			require.Equal(t, 6, built.ViewerCount)
			require.Zero(t, built.NeverStartedCount)
			require.Zero(t, built.ViolationCount)
			require.Less(t, built.MeanBitrateKbps, 2000.0)
			require.Empty(t, result.Traffic.InvalidBodies)
			require.NotEmpty(t, result.DeliveryDelays)

			verdict, err := checker.Check(directory, checker.Options{})
			require.NoError(t, err)
			require.Positive(t, verdict.Promises[checker.P2].CheckCount)
			require.Empty(t, verdict.Promises[checker.P1].Examples)
			require.Empty(t, verdict.Promises[checker.P2].Examples)
		})
	}
}

func TestViewersSwipeWithOnePlayerAndItsPrefetch(t *testing.T) {
	t.Parallel()
	config := newConfig(t, livetest.StartEdge(t, nil), `
duration: 2m
probes: 0
channels: {count: 3}
traces: {steady: {min_mbps: 2, max_mbps: 2, min_rtt: 40ms, max_rtt: 40ms}}
audiences: [{viewers: 4, mean_swipe_interval: 3s}]`)
	directory := t.TempDir()
	var err error
	config.Recorder, err = history.NewRecorder(directory, "viewers")
	require.NoError(t, err)
	result := runViewersUntil(t, config, 0, func(state runState) bool { return state.startedSwipeCount >= 6 && state.prefetchBytes > 0 })
	require.NoError(t, config.Recorder.Close())

	swipes, built := result.Traffic.Swipes, report.Build(result.Viewers, nil)
	require.EqualValues(t, 4+swipes.Count, built.ViewerCount)
	require.EqualValues(t, built.ViewerCount, swipes.PrefetchCount)
	require.Greater(t, swipes.RequestCount, swipes.PrefetchRequestCount)
	require.Less(t, swipes.HandshakeCount, swipes.Count, "the only edge's connection is reused")
	require.Zero(t, built.ViolationCount)
	require.Empty(t, result.Traffic.InvalidBodies)
	verdict, err := checker.Check(directory, checker.Options{})
	require.NoError(t, err)
	require.Empty(t, verdict.Promises[checker.P2].Examples)
}

func TestCorruptMediaIsReportedAndNeverDisplayed(t *testing.T) {
	t.Parallel()
	config := newConfig(t, livetest.StartEdge(t, corruptParts), "{duration: 1m, shaper: none, probes: 0, audiences: [{viewers: 2}]}")
	result := runViewersUntil(t, config, 3*time.Second, func(state runState) bool { return state.invalidBodyCount >= 2 })
	require.Contains(t, strings.Join(slices.Collect(maps.Keys(result.Traffic.InvalidBodies)), "\n"), "differs from")
	require.Equal(t, 2, report.Build(result.Viewers, nil).NeverStartedCount)
}

func TestRepeatedPartsAreDiscardedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	for share, isDiscarded := range map[string]bool{"1": false, "0": true} {
		config := newConfig(t, livetest.StartEdge(t, nil), "verified_share: "+share+`
duration: 1m
probes: 0
traces: {steady: {min_mbps: 5, max_mbps: 5, min_rtt: 40ms, max_rtt: 40ms}}
audiences: [{viewers: 6}]`)
		result := runViewersUntil(t, config, 4*time.Second, func(state runState) bool {
			return state.startedCount == 6 && (!isDiscarded || state.discardedPartCount > 0)
		})
		require.Equal(t, isDiscarded, result.Traffic.DiscardedPartCount > 0)
		require.Less(t, result.Traffic.DiscardedPartCount, result.Traffic.PartCount)
		require.Empty(t, result.Traffic.InvalidBodies)
		require.Zero(t, report.Build(result.Viewers, nil).NeverStartedCount)
	}
}

// cancellingWriter ends a run at its first line of progress.
type cancellingWriter context.CancelFunc

func (cancel cancellingWriter) Write(line []byte) (int, error) {
	cancel()
	return len(line), nil
}

// reserveRefusingURL returns the client's end of an open connection, where nothing listens or can start to.
func reserveRefusingURL(t *testing.T) string {
	server := httptest.NewServer(nil)
	t.Cleanup(server.Close)
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}).Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return "http://" + conn.LocalAddr().String()
}

func TestViewersOfADeadServerCountAsMisses(t *testing.T) {
	t.Parallel()
	config := newConfig(t, reserveRefusingURL(t), "{duration: 1h, probes: 0, audiences: [{viewers: 3}]}")
	ctx, cancel := context.WithCancel(t.Context())
	config.Progress = cancellingWriter(cancel)
	result, err := Run(ctx, config)
	require.NoError(t, err)
	require.Equal(t, 3, report.Build(result.Viewers, nil).NeverStartedCount)
	require.Positive(t, result.Traffic.Failures["connection: connect: connection refused"])
}

func TestViewersMoveOnFromADeadRouter(t *testing.T) {
	t.Parallel()
	config := newConfig(t, livetest.StartEdge(t, nil), "{duration: 1m, shaper: none, probes: 0, audiences: [{viewers: 8}]}")
	config.PlaybackURLs = append(config.PlaybackURLs, reserveRefusingURL(t))
	result := runViewersUntil(t, config, 3*time.Second, func(state runState) bool { return state.startedCount == 8 })
	require.Positive(t, result.Traffic.Failures.Count())
	require.Zero(t, report.Build(result.Viewers, nil).NeverStartedCount)
}

func TestOverloadedLoopPostponesOnlyRacingAttempts(t *testing.T) {
	t.Parallel()
	config := newConfig(t, "http://127.0.0.1:1", "{duration: 1s, audiences: [{viewers: 1}]}")
	w, err := newWorker(1, &config, newContentCache())
	require.NoError(t, err)
	w.scheduler.RunAt(0, func() {})
	w.RunUntil(config.StartTime.Add(900 * time.Millisecond))
	racing := transport{network: &w.network, connections: []*connection{{id: 1, isOpen: true}}}
	racing.Connect(2, config.PlaybackURLs[0])
	require.Equal(t, Traffic{PostponedConnectionCount: 1}, w.network.traffic)

	racing.Close(1)
	require.False(t, racing.mustPostponeDial())
	w.network.loop.Stop()
	require.NoError(t, w.network.loop.Run())
}

// playbackOutput collects the lines of Play, and calls cancel at the first one that names a part.
type playbackOutput struct {
	text   string
	cancel context.CancelFunc
}

func (o *playbackOutput) Write(line []byte) (int, error) {
	if o.text += string(line); strings.Contains(o.text, " part ") {
		o.cancel()
	}
	return len(line), nil
}

func TestPlay(t *testing.T) {
	t.Parallel()
	play := func(url string, verifiesMedia bool) (string, error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		output := playbackOutput{cancel: cancel}
		err := Play(ctx, PlayConfig{URL: url, UsesHTTP2: true, VerifiesMedia: verifiesMedia, Output: &output})
		return output.text, err
	}
	baseURL := livetest.StartEdge(t, corruptParts)
	// These two end at playStartTimeout.
	var failingPlayers sync.WaitGroup
	defer failingPlayers.Wait()
	failingPlayers.Go(func() {
		_, err := play(baseURL+"/live/"+livetest.ReadyChannel+"/index.m3u8", true)
		assert.ErrorContains(t, err, "responses are invalid")
	})
	failingPlayers.Go(func() {
		_, err := play(baseURL+"/other/index.m3u8", false)
		assert.ErrorContains(t, err, "status 404")
	})
	output, err := play(baseURL+"/live/"+livetest.ReadyChannel+"/index.m3u8", false)
	require.NoError(t, err)
	require.Regexp(t, `part \d+\.\d .* latency \d\.\d\d s`, output)
}
