package fanout

import (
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
