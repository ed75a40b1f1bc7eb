package player_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/player"
)

func TestLatencyIncludesARoundTripThatHasGrown(t *testing.T) {
	for name, changeBroadcast := range map[string]func(*session){
		"no change": func(*session) {},
		"absence":   func(s *session) { s.runAbsence(2) },
		"new timeline": func(s *session) {
			next := &s.channel.next
			next.Timeline, next.Index, next.Position = next.Timeline+1, 0, media.Position{Sequence: next.Sequence + 3600}
		},
	} {
		for _, roundTrip := range []time.Duration{800 * time.Millisecond, 1100 * time.Millisecond, 1200 * time.Millisecond, 1800 * time.Millisecond} {
			s := startSteadySession(t)
			s.roundTrip = roundTrip
			s.runFor(10 * time.Second)
			changeBroadcast(s)
			s.runFor(40 * time.Second)
			status := s.getStatus()
			latency := s.channel.dateOrigin.Add(s.now).Sub(status.CaptureDate)
			assert.InDelta(t, latency.Seconds(), status.Latency.Seconds(), 0.1, "%s, round trip %v", name, roundTrip)
		}
	}
}

func TestLatencyIncludesTheDelayFromTheWriterToTheEdge(t *testing.T) {
	const farDelay = 175 * time.Millisecond
	s := newSession(t, "")
	for _, step := range []struct {
		name                 string
		delay, reportedError time.Duration
	}{
		{"join", farDelay, 0},
		{"nearer writer", 0, 0},
		{"farther writer", farDelay, 0},
		{"overestimate", farDelay, 100 * time.Millisecond},
		{"corrected estimate", farDelay, 0},
	} {
		s.nextUpstreamDelay, s.upstreamDelayError = step.delay, step.reportedError
		for range 30 {
			s.runFor(time.Second)
			if status := s.getStatus(); status.State == player.StatePlaying {
				require.Less(t, s.channel.dateOrigin.Add(s.now).Sub(status.CaptureDate), deadline, step.name)
			}
		}
		status := s.getStatus()
		latency := s.channel.dateOrigin.Add(s.now).Sub(status.CaptureDate)
		assert.InDelta(t, (latency + step.reportedError).Seconds(), status.Latency.Seconds(), 0.02, step.name)
		assert.Equal(t, topRung, status.Rung, step.name)
	}
}

// The due time of an end shows the player's estimate of the present date, on which countdowns rest too.
func TestViewerWhoJoinsDuringAnAbsenceKnowsThePresentDate(t *testing.T) {
	const backlog = 8 * time.Second
	s := startSessionWithDeal(t)
	s.channel.targetBacklog = backlog
	s.runFor(6 * backlog)
	endTime := s.now + 20*time.Second
	s.runAt(s.now+15500*time.Millisecond, func() { s.changeChannel(nextURL) })
	s.runAt(endTime, func() { s.endDeal(media.CueSoldOut) })
	s.runAbsence(40)
	require.Equal(t, []string{"1:", "1:sold-out"}, s.listCueReports())
	assert.InDelta(t, (endTime + deadline).Seconds(), s.cueTimes["deal"][2].Seconds(), 0.05)
}
