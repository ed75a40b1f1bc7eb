package player_test

import (
	"fmt"
	"net/url"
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
	assert.Less(t, s.intervals[0].Start-changeTime, 7*s.roundTrip)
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
	assert.Len(t, s.connections, 2, "the edge and the router")
}

func TestInvalidURLLeavesTheChannelPlaying(t *testing.T) {
	s := startSteadySession(t)
	require.ErrorContains(t, s.player.ChangeChannel(s.now, "next"), `playlist URL "next"`)
	require.ErrorContains(t, s.player.Prefetch(s.now, "next"), `playlist URL "next"`)
	s.requireReach(time.Second, 0)
}

func TestPrefetchLoadsNoMediaAndLeavesTwoRoundTripsToThePicture(t *testing.T) {
	for _, edges := range [][2]string{{primary, backup}, {backup, primary}, {spare, backup}} {
		s := startSteadySession(t)
		s.edges, s.requests = edges, nil
		s.prefetch(nextURL)
		s.requireReach(time.Minute, 0)
		assert.LessOrEqual(t, countRequests(s, isForNextChannel), 3)
		assert.Zero(t, countRequests(s, func(r player.Request) bool { return isForNextChannel(r) && r.Kind != player.RequestMultivariant }))

		changeTime := s.now
		s.connectCount = 0
		s.changeChannel(nextURL)
		s.requireReach(2*time.Second, 0)
		assert.Less(t, s.intervals[0].Start-changeTime, 4*s.roundTrip)
		assert.Zero(t, s.connectCount)
		assert.Equal(t, edges[0], s.getStatus().Server)
		assert.Equal(t, topRung, s.getStatus().Rung)
		assert.Len(t, s.connections, 2, "the edge and the router")
	}
}

// swipeThroughFeed returns the number of connections that ten swipes have opened.
func (s *session) swipeThroughFeed(prefetches bool) int {
	s.connectCount = 0
	for index := range 10 {
		url := fmt.Sprintf("%s/t/token-%d/live/feed-%d/index.m3u8", router, index, index)
		if prefetches {
			s.prefetch(url)
		}
		s.runFor(3 * time.Second)
		s.changeChannel(url)
		s.runFor(2 * time.Second)
		require.Equal(s.t, player.StatePlaying, s.getStatus().State)
		require.Equal(s.t, url, router+s.requests[len(s.requests)-1].Source.Directory+"index.m3u8")
	}
	return s.connectCount
}

func TestSwipesToWatchedChannelsNeedNoRouterAndNoHandshake(t *testing.T) {
	for _, prefetches := range []bool{true, false} {
		s := startSteadySession(t)
		s.isWatchedOnEdges, s.requests = true, nil
		assert.Zero(t, s.swipeThroughFeed(prefetches))
		assert.Zero(t, countRequests(s, func(r player.Request) bool { return r.Source.Server == router }))
		s.setFault(primary, faultKilled)
		s.requireReach(5*time.Second, 0)
		assert.Equal(t, backup, s.getStatus().Server)
	}
}

func TestSwipesShareOneConnectionToTheRouter(t *testing.T) {
	for _, prefetches := range []bool{true, false} {
		s := startSteadySession(t)
		s.requests = nil
		assert.Equal(t, 1, s.swipeThroughFeed(prefetches))
		assert.Equal(t, 10, countRequests(s, func(r player.Request) bool { return r.Source.Query == "from="+url.QueryEscape(primary)+"&swipe=1" }))
	}
}

func TestSwipesUseTheCurrentEdgeWhileNoRouterAnswers(t *testing.T) {
	for _, fault := range []serverFault{faultKilled, faultPaused, faultOverloaded} {
		for _, prefetches := range []bool{true, false} {
			s := startSteadySession(t)
			s.setFault(router, fault)
			s.swipeThroughFeed(prefetches)
			assert.Equal(t, primary, s.getStatus().Server)
		}
	}
}

func TestSwipeLeavesAFullEdgeAndPrefetchesNothingThere(t *testing.T) {
	s := startSteadySession(t)
	s.isWatchedOnEdges, s.bitrateCeiling, s.edges = true, 1e6, [2]string{spare, backup}
	s.runFor(time.Second)
	s.requests = nil
	s.prefetch(nextURL)
	s.runFor(10 * time.Second)
	assert.Zero(t, countRequests(s, isForNextChannel))
	s.changeChannel(nextURL)
	s.runFor(time.Second)
	assert.Equal(t, spare, s.getStatus().Server)
}

func TestChannelOfAnotherServiceIsNotNamedToTheCurrentEdge(t *testing.T) {
	for _, url := range []string{spare + "/live/next/index.m3u8", nextURL + "?location=west"} {
		s := startSteadySession(t)
		s.isWatchedOnEdges, s.edges, s.requests = true, [2]string{spare, backup}, nil
		s.changeChannel(url)
		s.runFor(time.Second)
		assert.Equal(t, spare, s.getStatus().Server)
		assert.Zero(t, countRequests(s, func(r player.Request) bool { return r.Source.Server == primary }))
	}
}

func TestPrefetchedEdgeThatHasFailedIsReplaced(t *testing.T) {
	for _, fault := range []serverFault{faultKilled, faultPaused, faultDraining, faultEndedStream} {
		s := startSteadySession(t)
		s.edges = [2]string{spare, backup}
		s.prefetch(nextURL)
		s.runFor(time.Minute)
		s.edges = [2]string{backup, primary}
		s.setFault(spare, fault)
		s.changeChannel(nextURL)
		s.runFor(2 * time.Second)
		assert.Equal(t, player.StatePlaying, s.getStatus().State, "fault %d", fault)
	}
}

func TestFailedPrefetchIsRepeatedWithBackoff(t *testing.T) {
	s := startSteadySession(t)
	s.edges, s.connectCount = [2]string{spare, backup}, 0
	s.setFault(router, faultKilled)
	s.prefetch(nextURL)
	s.runFor(20 * time.Second)
	assert.Equal(t, 3, s.connectCount)
	s.clearFaults()
	s.runFor(40 * time.Second)
	s.connectCount = 0
	s.changeChannel(nextURL)
	s.runFor(time.Second)
	assert.Equal(t, spare, s.getStatus().Server)
	assert.Zero(t, s.connectCount)
}
