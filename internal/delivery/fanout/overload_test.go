package fanout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

func TestEdgesOfAWriterThatLacksCPUTimeProbeNoOtherNode(t *testing.T) {
	for _, directEdgeLimit := range []int{0, 2} {
		s := startCluster(t, 1, directEdgeLimit, 3, 2)
		s.runFor(idleParentTimeout + 2*idleChannelTimeout)
		connectionCount := s.connectionCount
		s.queueDelay = 100 * time.Millisecond
		s.runFor(barrierInterval * 2)
		s.writer.barrierDelay = 800 * time.Millisecond
		s.runFor(10 * time.Second)
		require.Equal(t, connectionCount, s.connectionCount, "with a direct edge limit of %d", directEdgeLimit)
	}
}

func TestQueueDelayOfTheNextWriterDoesNotDelayTheFailover(t *testing.T) {
	for _, directEdgeLimit := range []int{0, 2} {
		forEachSeed(t, 10, func(t *testing.T, seed uint64) {
			s := startCluster(t, seed, directEdgeLimit, 2, 2)
			s.writer.pausedUntil, s.queueDelay = s.now+time.Hour, overloadedDelay/2
			requireRecoveryAfterTakeover(s, 400*time.Millisecond)
		})
	}
}

func TestStarvedRelayProbesNoOtherOrigin(t *testing.T) {
	forEachSeed(t, 10, func(t *testing.T, seed uint64) {
		s := startCluster(t, seed, 0, 1, 2)
		s.runFor(idleParentTimeout + 2*idleChannelTimeout)
		relay := s.nodes["relay-000"]
		for range 30 {
			relay.pausedUntil = s.now + 300*time.Millisecond
			s.runFor(300*time.Millisecond + 20*time.Millisecond)
			require.Len(t, relay.tree.parents, 1)
		}
	})
}

// addChannels makes each edge watch count further channels, of which channel-0 has the most viewers. They share the log's results.
func (s *simulator) addChannels(count int) {
	for _, edge := range s.listNodes(topology.RoleEdge) {
		for index := range count {
			name := fmt.Sprint("channel-", index)
			edge.tree.addWatcher(s.now, name, &watcher{notify: func(*channel) {}})
			edge.tree.channels[name].audience.ownCount.Store(int64(count - index))
		}
	}
}

func TestSilentOriginsAreSentFewBarriers(t *testing.T) {
	s := startCluster(t, 1, 2, 3, 2)
	for _, origin := range s.listNodes(topology.RoleOrigin) {
		origin.barrierDelay, origin.receivedBarrierCount = time.Minute, 0
	}
	s.runFor(20 * time.Second)
	barrierCount := 0
	for _, origin := range s.listNodes(topology.RoleOrigin) {
		barrierCount += origin.receivedBarrierCount
	}
	require.Less(t, barrierCount, 2*int(20*time.Second/barrierInterval), "the rate of the two edges without a fault")
}

func TestProbesOfALongOutageSlowDownByAudience(t *testing.T) {
	const channelCount = 200
	s := newSimulator(t, 1, 0, map[topology.Role]int{topology.RoleOrigin: 4, topology.RoleEdge: 1})
	s.writer = nil
	s.addChannels(channelCount)
	s.runFor(10 * time.Second)
	edge, probeCounts, probedAt := s.nodes["edge-000"], map[string]int{}, map[string]time.Duration{}
	for range 10 * time.Second / minOriginProbeInterval {
		s.runFor(minOriginProbeInterval)
		for name, state := range edge.tree.channels {
			if state.lastBarrierAt != 0 && state.search.nextProbeAt != probedAt[name] {
				probeCounts[name], probedAt[name] = probeCounts[name]+1, state.search.nextProbeAt
			}
		}
	}
	require.GreaterOrEqual(t, probeCounts["channel-0"], int(10*time.Second/barrierInterval))
	require.InDelta(t, 6, probeCounts[fmt.Sprint("channel-", channelCount-1)], 2)
}

func TestEdgeWhoseRelaysAnswerTurnsToTheOriginsByAudience(t *testing.T) {
	s := newSimulator(t, 1, 0, map[topology.Role]int{topology.RoleOrigin: 4, topology.RoleRelay: 2, topology.RoleEdge: 1})
	s.writer = nil
	s.addChannels(10)
	s.runFor(originFallbackDelay + time.Second)
	for index := range 10 {
		require.Equal(t, index == 0, s.nodes["edge-000"].tree.channels[fmt.Sprint("channel-", index)].search.originCursor > 0, index)
	}
}

func TestAllChannelsTurnToTheOriginsSoonIfTheRelaysAreCutOffFromThem(t *testing.T) {
	forEachSeed(t, 10, func(t *testing.T, seed uint64) {
		s := newSimulator(t, seed, 0, map[topology.Role]int{topology.RoleOrigin: 4, topology.RoleRelay: 2, topology.RoleEdge: 1})
		for _, relay := range s.listNodes(topology.RoleRelay) {
			relay.tree.directory = staticDirectory{}
		}
		s.addChannels(16)
		s.runFor(originFallbackDelay + 2*barrierInterval)
		for name, state := range s.nodes["edge-000"].tree.channels {
			require.NotZero(t, state.resultStart, name)
		}
	})
}

func TestOnlyLinksWithMuchMediaAreIsolatedWhenSeveralAreLate(t *testing.T) {
	light, heavy := &parent{recentSize: minBacklogSize / 2}, &parent{recentSize: minBacklogSize}
	late := tree{unansweredParents: []*parent{light, heavy}}
	require.True(t, late.isolateBarriers(time.Minute))
	require.Zero(t, light.isolatedUntil)
	require.NotZero(t, heavy.isolatedUntil)
}

func TestPeriodicBarriersOfARelayAndItsEdgesShareOneRound(t *testing.T) {
	s := startCluster(t, 1, 0, 1, 30)
	s.writer.receivedBarrierCount = 0
	s.runFor(10 * time.Second)
	require.InDelta(t, int(10*time.Second/barrierInterval), s.writer.receivedBarrierCount, 1)
}

func TestSlowEdgeKeepsItsSubscription(t *testing.T) {
	s := startCluster(t, 1, 2, 3, 1)
	edge := s.listNodes(topology.RoleEdge)[0]
	startedAt := edge.channel().route.startedAt
	edge.barrierDelay = time.Second // Every parent is equally late.
	s.runFor(10 * time.Second)
	require.Equal(t, startedAt, edge.channel().route.startedAt)
}

func TestSuspendedChannelNeedsFewBarriersAndResumesWithItsNextRecord(t *testing.T) {
	s := startCluster(t, 1, 0, 3, 1)
	edge := s.listNodes(topology.RoleEdge)[0]
	s.isSuspended, s.queueDelay = true, 10*time.Millisecond
	s.runFor(time.Second)
	barrierCount, connectionCount := s.writer.receivedBarrierCount, s.connectionCount
	s.runFor(10 * suspendedBarrierInterval)
	require.True(t, edge.channel().isSuspended)
	require.LessOrEqual(t, s.writer.receivedBarrierCount-barrierCount, 20, "the edge's and the relay's own")
	require.Equal(t, connectionCount, s.connectionCount)

	s.isSuspended = false
	s.runFor(staleAfter + barrierInterval)
	require.False(t, edge.channel().isSuspended)
	s.requireEdgesCurrent()
}

func TestWriterLearnsTheAudienceOfAllEdges(t *testing.T) {
	s := startCluster(t, 1, 2, 3, 30)
	for _, edge := range s.listNodes(topology.RoleEdge) {
		edge.channel().audience.ownCount.Store(7)
	}
	s.runFor(3 * barrierInterval)
	require.Equal(t, 30*7, s.writer.tree.sumDemand(s.now, s.writer.channel()).viewerCount)
}

func TestWriterLearnsTheRungsThatEdgesLease(t *testing.T) {
	s := startCluster(t, 1, 1, 2, 4)
	for _, edge := range s.listNodes(topology.RoleEdge) {
		clear(edge.channel().rungLeases[:])
	}
	for _, edge := range s.listNodes(topology.RoleEdge) {
		s.runFor(RungLeaseDuration + barrierTimeout)
		require.Equal(t, lowestRung, s.writer.tree.sumDemand(s.now, s.writer.channel()).watchedRungs)
		edge.tree.requestRungs(s.now, edge.channel(), upperRung, edge.channel().window.Last().Position)
		s.runFor(barrierInterval + 2*forwardingInterval)
		require.Equal(t, lowestRung|upperRung, s.writer.tree.sumDemand(s.now, s.writer.channel()).watchedRungs)
	}
}
