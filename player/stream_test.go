package player_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/media"
	"vaselka/player"
)

func TestEndedStreamSendsThePlayerToTheRouterAtOnce(t *testing.T) {
	for _, hasConnectionPool := range []bool{false, true} {
		for outage := 2 * time.Second; outage < 40*time.Second; outage += outage / 3 {
			s := newConfiguredSession(t, player.Config{URL: routerURL, Seed: uint64(outage), HasConnectionPool: hasConnectionPool}, nil)
			s.runFor(5 * time.Second)
			for _, server := range []string{primary, backup, router} {
				s.setFault(server, faultCutOff)
			}
			s.runFor(outage)
			s.setFault(router, faultNone)
			s.setFault(primary, faultEndedStream)
			s.setFault(backup, faultEndedStream)
			s.requests = nil
			s.runFor(deadline)
			assert.Positive(t, countRequests(s, func(r player.Request) bool { return r.Kind == player.RequestMultivariant }),
				"outage %v, HasConnectionPool %v", outage, hasConnectionPool)
		}
	}
}

func TestPlayerFollowsARecoveryToLowerSequenceNumbers(t *testing.T) {
	checkRecoveryToLowerNumbers(t, "?stream=1")
}

// An edge's playlist, which a swipe without a router uses, names no stream.
func TestPlayerWithoutAStreamIDFollowsARecovery(t *testing.T) {
	checkRecoveryToLowerNumbers(t, "")
}

// The session's driver rejects a frame that is displayed twice.
func TestPlayerWithoutAStreamIDKeepsItsBufferWhenTheRouterNamesItsStream(t *testing.T) {
	s := newSession(t, "")
	s.runFor(5 * time.Second)
	s.streamQuery, s.requests = "?stream=1", nil
	s.setFault(primary, faultEndedStream)
	s.setFault(backup, faultEndedStream)
	for countRequests(s, func(r player.Request) bool { return r.Kind == player.RequestMultivariant }) == 0 {
		s.runFor(10 * time.Millisecond)
	}
	s.clearFaults()
	s.requireReach(5*time.Second, 0)
	assert.Zero(t, countRequests(s, func(r player.Request) bool { return r.Kind == player.RequestInit }), "a new session loads its init section")
}

func checkRecoveryToLowerNumbers(t *testing.T, streamQuery string) {
	s := newSession(t, "")
	s.streamQuery = streamQuery
	s.runFor(5 * time.Second)
	for _, server := range []string{primary, backup, router} {
		s.setFault(server, faultKilled)
	}
	s.runFor(5 * time.Second)
	s.channel, s.streamQuery = newChannel(), "?stream=2"
	s.channel.next.Timeline, s.channel.next.Sequence = media.NewTimelineID(1, 2), 10
	s.intervals = nil
	s.runFor(3 * time.Second)
	s.clearFaults()
	s.setFault(primary, faultEndedStream)
	s.runFor(time.Second)
	s.clearFaults()
	s.runFor(deadline)
	s.requireReach(5*time.Second, 0)
}
