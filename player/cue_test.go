package player_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestRunningCueIsReportedAtOnceAndAgainAtItsEarlyEnd(t *testing.T) {
	s := startSteadySession(t)
	startDate, endTime := s.channel.dateOrigin.Add(s.now-time.Minute), s.now
	buildCue := func(id string, duration time.Duration) media.Cue {
		return media.Cue{ID: id, Revision: 1, StartDate: startDate, Duration: duration}
	}
	running, soldOut := buildCue("running", time.Hour), buildCue("sold out", time.Hour)
	running.EndDate, running.EndReason = startDate.Add(time.Minute), media.CueSoldOut
	soldOut.EndDate, soldOut.EndReason = startDate.Add(55*time.Second), media.CueSoldOut
	for range 60 {
		s.channel.next.Cues = []media.Cue{running, soldOut, buildCue("expired", 55*time.Second)}
		s.runFor(media.PartTarget / 2)
	}
	assert.Empty(t, s.cueTimes["expired"])
	assert.Len(t, s.cueTimes["sold out"], 1, "only its end is reported")
	require.Len(t, s.cueTimes["running"], 2)
	assert.Less(t, s.cueTimes["running"][0], endTime+time.Second)
	assert.InDelta(t, (endTime + s.latency()).Seconds(), s.cueTimes["running"][1].Seconds(), 0.002)
}
