package player_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/media"
	"vaselka/player"
)

const topRung = 4

func startSteadySession(t *testing.T) *session {
	s := newSession(t, "")
	s.runFor(20 * time.Second)
	require.Equal(t, topRung, s.getStatus().Rung)
	return s
}

func TestSteadyPlaybackNeedsOneRequestPairPerPartAndNoTimer(t *testing.T) {
	s := startSteadySession(t)
	s.requests, s.timerCount, s.connectCount = nil, 0, 0
	s.requireReach(17*time.Second, 0)
	assert.Len(t, s.requests, 2*int(20*time.Second/partDuration))
	assert.Zero(t, s.timerCount)
	assert.Zero(t, s.connectCount)
	assert.InDelta(t, 2.9, s.latency().Seconds(), 0.05)
	assert.InDelta(t, s.latency().Seconds(), s.getStatus().Latency.Seconds(), 0.01)
}

func TestEveryAlgorithmPlaysAndFollowsTheLinkRate(t *testing.T) {
	for _, name := range baseline.Names() {
		t.Run(name, func(t *testing.T) {
			s := newSession(t, name)
			s.bandwidth = 600e3
			s.runFor(40 * time.Second)
			assert.LessOrEqual(t, s.getStatus().Rung, 1)
			assert.Greater(t, s.intervals[len(s.intervals)-1].End, s.now-deadline)

			s = newSession(t, name)
			s.runFor(40 * time.Second)
			assert.GreaterOrEqual(t, s.getStatus().Rung, 2)
			s.requireReach(10*time.Second, 0)
		})
	}
}

func TestLongRoundTripReachesTheTopRung(t *testing.T) {
	for _, roundTrip := range []time.Duration{150 * time.Millisecond, 320 * time.Millisecond} {
		s := newSession(t, "")
		s.roundTrip = roundTrip
		s.runFor(13 * time.Second)
		assert.Equal(t, topRung, s.getStatus().Rung, "round trip %v", roundTrip)
		s.requireReach(30*time.Second, 0)
	}
}

func TestDropInBandwidthAtEveryPartIndex(t *testing.T) {
	for partIndex := range 5 {
		s := startSteadySession(t)
		s.runUntilPart(partIndex)
		s.bandwidth = 1.2e6
		// Two parts of the top rung have left the edge, and take 1.7 s.
		s.requireReach(10*time.Second, time.Second)
		assert.LessOrEqual(t, s.getStatus().Rung, 2)
	}
}

func TestLinkBelowTheLowestRungStillDisplaysFramesOnTime(t *testing.T) {
	s := newSession(t, "")
	s.bandwidth = 200e3
	s.runFor(15 * time.Second)
	s.requireReach(30*time.Second, 15*time.Second)
}

func TestEdgeFailover(t *testing.T) {
	for name, fault := range map[string]serverFault{"killed": faultKilled, "paused": faultPaused, "cut off": faultCutOff} {
		for partIndex := range 5 {
			t.Run(fmt.Sprint(name, " at part ", partIndex), func(t *testing.T) {
				s := startSteadySession(t)
				s.runUntilPart(partIndex)
				s.setFault(primary, fault)
				faultTime := s.now
				s.runAt(faultTime+1500*time.Millisecond, func() {
					assert.Equal(t, backup, s.getStatus().Server)
					assert.Greater(t, s.receiveTime, faultTime+partDuration)
				})
				s.requireReach(5*time.Second, 0)
			})
		}
	}
}

func TestLossOfBothEdgesAsksTheRouterAgain(t *testing.T) {
	for _, fault := range []serverFault{faultKilled, faultPaused, faultCutOff} {
		s := startSteadySession(t)
		s.edges = [2]string{spare, primary}
		s.setFault(primary, fault)
		s.setFault(backup, fault)
		s.runFor(8 * time.Second)
		assert.Equal(t, spare, s.getStatus().Server, "fault %d", fault)
		s.requireReach(5*time.Second, 0)
	}
}

func TestAddressChangeLosesNoFrame(t *testing.T) {
	s := startSteadySession(t)
	s.silenceConnections()
	s.requireReach(5*time.Second, 0)
}

func TestOutageResumesAtTheDeadline(t *testing.T) {
	s := startSteadySession(t)
	s.silenceConnections()
	s.isOffline = true
	s.runAt(s.now+10*time.Second, func() { s.isOffline = false })
	s.requireReach(15*time.Second, 9*time.Second)
}

func TestResumeAfterAMinuteInTheBackground(t *testing.T) {
	s := startSteadySession(t)
	s.silenceConnections()
	s.isSuspended = true
	s.runFor(time.Minute)
	s.isSuspended, s.requests = false, nil
	s.runFor(time.Second)
	assert.Equal(t, player.StatePlaying, s.getStatus().State)
	assert.Less(t, len(s.requests), 60, "the backlog must not be fetched")
	s.requireReach(5*time.Second, 0)
}

func TestUnknownChannelIsReportedAndRetriedWithBackoff(t *testing.T) {
	s := newSession(t, "")
	s.setFault(router, faultUnknownChannel)
	s.runFor(20 * time.Second)
	assert.Equal(t, http.StatusNotFound, s.getStatus().RefusalStatus)
	assert.Less(t, s.connectCount, 12)
	s.setFault(router, faultNone)
	s.runFor(11 * time.Second)
	assert.Equal(t, player.StatePlaying, s.getStatus().State)
	assert.Zero(t, s.getStatus().RefusalStatus)
}

func TestServiceOutageCausesLessLoadThanPlayback(t *testing.T) {
	for _, fault := range []serverFault{faultCutOff, faultKilled, faultPaused} {
		for _, hasStarted := range []bool{true, false} {
			s := newSession(t, "")
			if hasStarted {
				s.runFor(20 * time.Second)
			}
			s.setFault(primary, fault)
			s.setFault(backup, fault)
			s.requests, s.connectCount = nil, 0
			s.runFor(time.Minute)
			assert.Less(t, len(s.requests), 4*60, "fault %d: playback makes 10 requests a second", fault)
			assert.LessOrEqual(t, s.connectCount-s.refusedCount, 18, "fault %d", fault)
			assert.LessOrEqual(t, s.refusedCount, 3*60, "fault %d: a refused connection costs the server one reset", fault)
			clear(s.faults)
			s.runFor(10 * time.Second)
			s.requireReach(5*time.Second, 0)
		}
	}
}

func TestRefusalByTheRouterDoesNotDelayTheNextEdge(t *testing.T) {
	s := startSteadySession(t)
	s.setFault(router, faultUnknownChannel)
	s.setFault(primary, faultKilled)
	s.setFault(backup, faultKilled)
	s.requests = nil
	for countRequests(s, func(r player.Request) bool { return r.Kind == player.RequestMultivariant }) < 2 {
		s.runFor(10 * time.Millisecond)
	}
	s.setFault(backup, faultNone)
	s.runFor(time.Second)
	assert.Equal(t, backup, s.getStatus().Server)
}

func TestShortPauseOfTheSourceOpensNoConnection(t *testing.T) {
	s := startSteadySession(t)
	s.connectCount, s.channel.isStopped = 0, true
	s.runAt(s.now+600*time.Millisecond, func() { s.channel.isStopped = false })
	s.requireReach(5*time.Second, 0)
	assert.Zero(t, s.connectCount)
}

func TestMarkedLossAtEveryPartIndex(t *testing.T) {
	for partIndex := range 5 {
		s := startSteadySession(t)
		s.runUntilPart(partIndex)
		s.connectCount = 0
		s.runAbsence(10)
		s.requireReach(10*time.Second, 0)
		assert.LessOrEqual(t, s.connectCount, 1)
	}
}

func TestMarkedLossCausesFewerRequestsThanPlayback(t *testing.T) {
	const gapCount, steadyRequestsPerSecond = 10, 10
	s := startSteadySession(t)
	s.requests = nil
	s.runAbsence(gapCount)
	assert.LessOrEqual(t, len(s.requests), gapCount*steadyRequestsPerSecond)
}

// TestOutageWithoutGapSegments is a frozen cluster. It commits an old part when it resumes, and then continues at
// the live edge with the next sequence number.
func TestOutageWithoutGapSegments(t *testing.T) {
	const outage = 20 * time.Second
	s := startSteadySession(t)
	s.runUntilPart(0)
	s.channel.isStopped = true
	s.runFor(outage)
	s.channel.append(media.KindPart, s.now-outage-sourceDelay, partDuration)
	s.serveHeld()
	s.runFor(2 * partDuration)
	s.channel.endSegment()
	s.channel.next.DiscontinuityCount++
	s.channel.isStopped = false
	s.runFor(time.Second)
	s.requireReach(10*time.Second, 0)
}

func TestDiscontinuityWithAnotherEncoderClock(t *testing.T) {
	for _, step := range []time.Duration{-time.Minute, 0, time.Minute} {
		s := startSteadySession(t)
		s.runUntilPart(2)
		s.channel.endSegment()
		s.channel.next.DiscontinuityCount++
		s.channel.next.InitID++
		s.channel.dateOrigin = s.channel.dateOrigin.Add(step)
		s.requests = nil
		s.requireReach(10*time.Second, 0)
		assert.InDelta(t, 2.9, s.latency().Seconds(), 0.1)
		assert.Condition(t, func() bool {
			return countRequests(s, func(r player.Request) bool { return r.Kind == player.RequestInit && r.InitID == 2 }) > 0
		})
	}
}

func countRequests(s *session, matches func(player.Request) bool) int {
	count := 0
	for _, request := range s.requests {
		if matches(request) {
			count++
		}
	}
	return count
}

func TestNewTimeline(t *testing.T) {
	for name, ladder := range map[string]media.Ladder{"same ladder": testLadder, "other ladder": testLadder[1:3]} {
		t.Run(name, func(t *testing.T) {
			s := startSteadySession(t)
			next := &s.channel.next
			next.Timeline, next.Index, next.Position, next.Ladder = 2, 0, media.Position{Sequence: 9000}, ladder
			s.requireReach(10*time.Second, time.Second)
			assert.Equal(t, player.TimelineID(2), s.intervals[len(s.intervals)-1].Timeline)
		})
	}
}

func TestSegmentLengthChange(t *testing.T) {
	for _, partCount := range []int{3, 7} {
		s := startSteadySession(t)
		s.channel.segmentPartCount = partCount
		s.requireReach(15*time.Second, 0)
	}
}

func TestAbsentRungIsAvoided(t *testing.T) {
	for _, absentRungs := range [][]int{{topRung}, {0}, {0, topRung}, {1, 2, 3, 4}} {
		s := startSteadySession(t)
		s.runUntilPart(2)
		s.channel.absentRungs = absentRungs
		s.requireReach(15*time.Second, 0)
		s.runUntilPart(0)
		s.channel.absentRungs = nil
		s.runFor(12 * time.Second)
		assert.Equal(t, topRung, s.getStatus().Rung, "absent rungs %v", absentRungs)
	}
}

func TestEndOfBroadcastPlaysTheLastPartAndCloses(t *testing.T) {
	for _, name := range baseline.Names() {
		s := newSession(t, name)
		s.runFor(20 * time.Second)
		s.runUntilPart(3)
		lastPosition := s.channel.last().Position
		s.channel.isStopped = true
		s.channel.endSegment()
		s.publish(media.KindEnd, 0)
		s.runFor(4 * time.Second)
		assert.Equal(t, player.StateEnded, s.getStatus().State, name)
		assert.Equal(t, lastPosition, s.intervals[len(s.intervals)-1].Position, name)
		assert.Empty(t, s.connections, name)
		assert.Equal(t, player.Never, s.player.NextWakeTime(), name)
	}
}

func TestCueIsReportedOnceAtItsFrame(t *testing.T) {
	s := startSteadySession(t)
	captureTime := s.now - 250*time.Millisecond
	s.channel.next.Cues = []media.Cue{{ID: "deal", StartDate: s.channel.dateOrigin.Add(captureTime)}}
	s.runFor(10 * time.Second)
	require.Len(t, s.cueTimes["deal"], 1)
	assert.InDelta(t, (captureTime + s.latency()).Seconds(), s.cueTimes["deal"][0].Seconds(), 0.002)
}
