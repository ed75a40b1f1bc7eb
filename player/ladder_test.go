package player_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/player"
)

func TestAbsenceOfTheHostLeavesTheMaxBitrateInForce(t *testing.T) {
	for roundTrip := 100 * time.Millisecond; roundTrip <= 700*time.Millisecond; roundTrip += 100 * time.Millisecond {
		s := newConfiguredSession(t, player.Config{URL: routerURL, MaxBitrate: 400_000}, nil)
		s.roundTrip = roundTrip
		for gapCount := 1; gapCount <= 3; gapCount++ {
			s.runFor(10 * time.Second)
			s.runAbsence(gapCount)
		}
		s.runFor(10 * time.Second)
		assert.False(t, slices.ContainsFunc(s.intervals, func(interval player.Interval) bool { return interval.Rung > 0 }), "round trip %v", roundTrip)
	}
}

func TestChangedBitratesOfTheSameRungsAreAdopted(t *testing.T) {
	for _, outage := range []time.Duration{0, 30 * time.Second} {
		s := newConfiguredSession(t, player.Config{URL: routerURL, MaxBitrate: 800_000}, nil)
		s.runFor(20 * time.Second)
		assert.Equal(t, 1, s.getStatus().Rung)
		s.channel.endSegment()
		s.channel.next.Ladder, s.requests = scaleLadder(testLadder, 1.5), nil
		s.setFault(router, faultKilled)
		s.runOutage(outage)
		s.runFor(30 * time.Second)
		assert.Equal(t, 450_000, s.intervals[len(s.intervals)-1].Bitrate, "outage %v", outage)
		assert.Equal(t, 1, countRequests(s, func(r player.Request) bool { return r.Kind == player.RequestMultivariant && r.Source.Server != router }), "outage %v", outage)
	}
}

func TestAbsentRungsLeaveTheMaxBitrateInForce(t *testing.T) {
	for maxRung := range 2 {
		for partIndex := range 5 {
			s := newConfiguredSession(t, player.Config{URL: routerURL, MaxBitrate: testLadder[maxRung].Bitrate}, nil)
			s.runFor(10 * time.Second)
			s.runUntilPart(partIndex)
			s.channel.absentRungs, s.requests = []int{0, 1}[:maxRung+1], nil
			s.runFor(20 * time.Second)
			assert.Less(t, len(s.requests), 20*12, "more requests than in playback")
			s.runUntilPart(0)
			s.channel.absentRungs = nil
			s.requireReach(10*time.Second, 0)
			assert.Zero(t, countRequests(s, func(r player.Request) bool { return r.Rung > maxRung }), "maxRung %d, part %d", maxRung, partIndex)
		}
	}
}

func TestAbsentRungOverridesTheCeilingOfAnEdge(t *testing.T) {
	s := startSteadySession(t)
	s.bitrateCeiling = 1
	s.runFor(5 * time.Second)
	s.channel.absentRungs = []int{0}
	s.requireReach(10*time.Second, 0)
}
