package player_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/player"
)

const nextURL = router + "/live/next/index.m3u8"

func isForNextChannel(request player.Request) bool { return request.Source.Directory == "/live/next/" }

func TestChangeOfChannelKeepsTheConnectionAndTheEstimate(t *testing.T) {
	s := startSteadySession(t)
	s.connectCount, s.requests = 0, nil
	changeTime := s.now
	s.changeChannel(nextURL)
	s.runFor(3 * time.Second)
	assert.Equal(t, 1, s.connectCount, "only the router needs a connection")
	assert.Less(t, s.intervals[0].Start-changeTime, 6*s.roundTrip)
	assert.Equal(t, topRung, s.intervals[0].Rung)
	assert.Equal(t, topRung, s.getStatus().Rung)
	assert.Equal(t, len(s.requests), countRequests(s, isForNextChannel))
	s.requireReach(5*time.Second, 0)
}

func TestChangeOfChannelClosesAnEdgeThatDoesNotServeIt(t *testing.T) {
	s := startSteadySession(t)
	s.edges = [2]string{spare, backup}
	s.changeChannel(nextURL)
	s.runFor(time.Second)
	assert.Equal(t, spare, s.getStatus().Server)
	assert.Len(t, s.connections, 1)
}

func TestInvalidURLLeavesTheChannelPlaying(t *testing.T) {
	s := startSteadySession(t)
	require.ErrorContains(t, s.player.ChangeChannel(s.now, "next"), `playlist URL "next"`)
	require.ErrorContains(t, s.player.Prefetch(s.now, "next"), `playlist URL "next"`)
	s.requireReach(time.Second, 0)
}

func TestPrefetchedChannelPlaysAtOnce(t *testing.T) {
	for _, edges := range [][2]string{{primary, backup}, {backup, primary}, {spare, backup}} {
		s := startSteadySession(t)
		s.edges, s.requests = edges, nil
		s.prefetch(nextURL)
		s.requireReach(time.Minute, 0)
		assert.Equal(t, topRung, s.getStatus().Rung)
		assert.Zero(t, countRequests(s, func(r player.Request) bool { return isForNextChannel(r) && r.Rung > 0 }))
		assert.Less(t, len(s.bodies), 20, "old parts are discarded")

		s.changeChannel(nextURL)
		assert.Equal(t, player.StatePlaying, s.getStatus().State)
		assert.Less(t, s.getStatus().Latency, deadline)
		s.requireReach(2*time.Second, 0)
		assert.Equal(t, topRung, s.getStatus().Rung)
		assert.Len(t, s.connections, 1)
	}
}

func TestPrefetchYieldsToASlowLinkAndToABitrateCeiling(t *testing.T) {
	for name, restrict := range map[string]func(*session){
		"link":    func(s *session) { s.bandwidth = 500e3 },
		"ceiling": func(s *session) { s.bitrateCeiling = 1e6 },
	} {
		s := startSteadySession(t)
		s.prefetch(nextURL)
		restrict(s)
		s.runFor(10 * time.Second)
		s.requests = nil
		s.requireReach(30*time.Second, 0)
		assert.Zero(t, countRequests(s, isForNextChannel), name)
		s.bandwidth, s.bitrateCeiling = 20e6, 0
		s.runFor(10 * time.Second)
		assert.Positive(t, countRequests(s, isForNextChannel), name)
	}
}

func TestPrefetchIsReadySoonAfterASwipe(t *testing.T) {
	s := startSteadySession(t)
	s.changeChannel(nextURL)
	s.prefetch(routerURL)
	s.runFor(2 * time.Second)
	s.changeChannel(routerURL)
	assert.Equal(t, player.StatePlaying, s.getStatus().State)
}
