package player_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/network/trace"
	"vaselka/internal/media"
	"vaselka/player"
)

var (
	eventLogDirectory = flag.String("event-log-directory", "", "where TestRecordEventLogs writes")
	eventLogCount     = flag.Uint64("event-log-count", 1, "number of seeds that TestRecordEventLogs records")
)

// TestRecordEventLogs is run by web/test/replay.test.ts, which replays the logs through the TypeScript port.
func TestRecordEventLogs(t *testing.T) {
	if *eventLogDirectory == "" {
		t.Skip("-event-log-directory is not set")
	}
	for seed := range *eventLogCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			text, err := json.Marshal(recordSession(t, seed))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(*eventLogDirectory, fmt.Sprintf("seed-%d.json", seed)), text, 0o600))
		})
	}
}

// recordSession plays a synthetic trace, with faults at a rate that depends on seed, until the broadcast ends.
func recordSession(t *testing.T, seed uint64) *eventLog {
	const duration, randomValueCount = 2 * time.Minute, 2000
	random := rand.New(rand.NewPCG(seed, 0))
	draw := func(_ string, count int) int { return random.IntN(count) }
	config := player.Config{
		URL: routerURL, Seed: seed, HasConnectionPool: true, SocketsPerServer: 1 + int(seed%2),
		DisplayDelay: drawValue(draw, "display delay", 0, 120*time.Millisecond),
		ResumeBuffer: drawValue(draw, "resume buffer", 0, 260*time.Millisecond),
	}
	log := &eventLog{Settings: map[string]float64{
		"displayDelayMs": convertToMilliseconds(config.DisplayDelay), "resumeBufferMs": convertToMilliseconds(config.ResumeBuffer),
		"socketsPerServer": float64(config.SocketsPerServer),
	}}
	playerRandom := rand.New(rand.NewPCG(seed, ^seed))
	for range randomValueCount {
		log.RandomValues = append(log.RandomValues, playerRandom.Float64())
	}
	s := newConfiguredSession(t, config, log)
	s.channel.unusedShare = float64(seed%3) / 3
	s.edges[0] = drawValue(draw, "primary", primary, firstCDN)
	if seed%4 > 1 && s.edges[0] == primary {
		s.remoteRoundTrip = 170 * time.Millisecond
	}
	faultProbability, bandwidthScale := drawValue(draw, "faults per second", 0, 0.1, 0.3, 0.8), drawValue(draw, "scale", 1, 0.3)
	for _, row := range drawValue(draw, "set", trace.GenerateSets(seed, 1, duration)...).Traces[0].Rows {
		s.runTraceRow(row, bandwidthScale)
		if random.Float64() < faultProbability {
			s.runFor(time.Duration(random.Int64N(int64(time.Second))))
			s.injectFault(draw)
			s.nextUpstreamDelay = drawValue(draw, "upstream delay", s.nextUpstreamDelay, 0, 40*time.Millisecond, 175*time.Millisecond)
			switch {
			case seed%4 == 3 && s.faults[primary] == faultStarved:
				s.setFault(primary, faultShed)
			case seed%4 == 1 && s.faults[primary] == faultStarved:
				s.setFault(primary, drawValue(draw, "busy", faultBusy, faultAlwaysBusy))
			case seed%8 == 2 && s.faults[primary] == faultCutOff:
				s.setFault(primary, faultSuspended)
			}
		} else if random.IntN(10) == 0 {
			s.clearFaults()
		}
	}
	s.clearFaults()
	s.channel.isStopped = true
	s.channel.endSegment()
	s.publish(media.KindEnd, 0)
	s.runFor(drawValue(draw, "time after the end", time.Second, 5*time.Second))
	s.player.Stop(s.now)
	s.recordCall("stop")
	s.changeChannel(routerURL)
	s.runFor(2 * time.Second)
	require.Equal(t, player.StateEnded, s.getStatus().State)
	require.Empty(t, s.connections)
	return log
}

// runTraceRow holds back the responses that are sent while the row's bandwidth is 0.
func (s *session) runTraceRow(row trace.Row, bandwidthScale float64) {
	if s.roundTrip = row.RTT; row.Bandwidth > 0 {
		s.bandwidth = bandwidthScale * row.Bandwidth
	} else {
		s.linkFreeTime = max(s.linkFreeTime, s.now) + row.Duration
	}
	s.runFor(row.Duration)
}
