package fanout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

var regionRoundTrips = map[[2]string]time.Duration{
	{"region-0", "region-1"}: 80 * time.Millisecond, {"region-1", "region-2"}: 170 * time.Millisecond, {"region-0", "region-2"}: 250 * time.Millisecond,
}

// startThreeRegions puts the node with index N of each role into region N modulo 3, and runs until the tree is stable.
func startThreeRegions(t *testing.T, seed uint64, writerIndex int) *simulator {
	s := newSimulator(t, seed, 3, map[topology.Role]int{topology.RoleOrigin: 9, topology.RoleRelay: 3 * (1 + int(seed%3)), topology.RoleEdge: 9})
	s.regionRoundTrips, s.failedLinks = regionRoundTrips, map[[2]string]bool{}
	for _, nodes := range s.directory {
		for index := range nodes {
			nodes[index].Region, nodes[index].Zone = fmt.Sprint("region-", index%3), fmt.Sprint(index/3)
			s.nodes[nodes[index].Name].tree.self = nodes[index]
		}
	}
	s.electWriter(s.listNodes(topology.RoleOrigin)[writerIndex])
	s.runFor(2*avoidanceDuration + s.drawDuration(time.Second))
	return s
}

// requireOneCrossingPerRegion also requires that no region takes a detour, if isDirect.
func (s *simulator) requireOneCrossingPerRegion(isDirect bool) {
	s.t.Helper()
	sourcesByRegion := map[string][]string{}
	for _, node := range s.nodes {
		if state := node.channel(); state != nil && state.route.subscribedTo != nil && node.tree.isInOtherRegion(state.route.subscribedTo.node) {
			sourcesByRegion[node.tree.self.Region] = append(sourcesByRegion[node.tree.self.Region], state.route.subscribedTo.node.Name)
		}
	}
	require.Len(s.t, sourcesByRegion, 2, sourcesByRegion)
	for _, sources := range sourcesByRegion {
		require.Len(s.t, sources, 1, sourcesByRegion)
		require.True(s.t, !isDirect || sources[0] == s.writerName, sourcesByRegion)
	}
}

func (s *simulator) requireEdgesStayCurrent() {
	s.t.Helper()
	s.resetStaleness()
	s.runFor(15 * time.Second)
	require.Less(s.t, s.resetStaleness(), 580*time.Millisecond)
}

func TestChannelTakesTheThirdRegionWhileALinkHasFailed(t *testing.T) {
	for writerIndex := range 3 {
		for offset := 1; offset <= 2; offset++ {
			viewerIndex := (writerIndex + offset) % 3
			t.Run(fmt.Sprintf("from %d to %d", writerIndex, viewerIndex), func(t *testing.T) {
				forEachSeed(t, 3, func(t *testing.T, seed uint64) {
					s := startThreeRegions(t, seed, writerIndex)
					s.requireOneCrossingPerRegion(true)
					s.failedLinks[[2]string{fmt.Sprint("region-", min(writerIndex, viewerIndex)), fmt.Sprint("region-", max(writerIndex, viewerIndex))}] = true
					s.runFor(5 * time.Second)
					s.requireEdgesStayCurrent()
					s.requireOneCrossingPerRegion(false)
					clear(s.failedLinks)
					s.runFor(15 * time.Second)
					require.Less(t, s.resetStaleness(), 700*time.Millisecond, "the return to the direct link")
					s.requireOneCrossingPerRegion(true)
				})
			})
		}
	}
}

func TestEdgesFindANewWriterAfterItsRegionIsSilent(t *testing.T) {
	for lostIndex := range 3 {
		forEachSeed(t, 6, func(t *testing.T, seed uint64) {
			s := startThreeRegions(t, seed, lostIndex)
			lostRegion := s.writer.tree.self.Region
			for _, node := range s.nodes {
				if node.tree.self.Region == lostRegion {
					node.pausedUntil = time.Hour
				}
			}
			s.runFor(2 * time.Second)
			s.electWriter(s.listNodes(topology.RoleOrigin)[(lostIndex+1+int(seed%2))%3+3*s.random.IntN(3)])
			s.runFor(1200 * time.Millisecond)
			for _, edge := range s.listNodes(topology.RoleEdge) {
				if edge.tree.self.Region != lostRegion {
					require.Less(t, s.now-edge.confirmedAt, freshnessLimit, "%s after the loss of %s", edge.tree.self.Name, lostRegion)
				}
			}
		})
	}
}

func TestRelaysEndTheirDetoursWithoutEdges(t *testing.T) {
	s := startThreeRegions(t, 1, 0)
	s.writer.pausedUntil = time.Hour
	s.runFor(5 * time.Second)
	for _, edge := range s.listNodes(topology.RoleEdge) {
		edge.kill()
	}
	s.runFor(4 * idleChannelTimeout)
	for _, relay := range s.listNodes(topology.RoleRelay) {
		require.Nil(t, relay.channel(), relay.tree.self.Name)
	}
}

func TestPayloadsInFlightOnAFailedLinkArriveThroughTheDetour(t *testing.T) {
	forEachSeed(t, 12, func(t *testing.T, seed uint64) {
		s := startThreeRegions(t, seed, 1)
		for _, relay := range s.listNodes(topology.RoleRelay) {
			relay.laneSendDurations[selectLane(upperRung, true)] = 150 * time.Millisecond
		}
		for _, edge := range s.listNodes(topology.RoleEdge) {
			if edge.tree.self.Region == "region-2" {
				clear(edge.channel().rungLeases[:])
			}
		}
		s.runFor(5 * time.Second)
		s.failedLinks[[2]string{"region-0", "region-1"}] = true
		s.runFor(100 * time.Millisecond)
		edge := s.nodes["edge-000"]
		position := edge.channel().window.Last().Position
		for deadline := s.now + 4*time.Second; !edge.channel().window.FindRecord(position).HasPayload(); s.runFor(100 * time.Millisecond) {
			require.Less(t, s.now, deadline)
			edge.tree.requestRungs(s.now, edge.channel(), upperRung, position)
		}
	})
}

func TestEdgesTakeTheThirdRegionWithoutTheirRelays(t *testing.T) {
	forEachSeed(t, 6, func(t *testing.T, seed uint64) {
		s := startThreeRegions(t, seed, 1)
		s.failedLinks[[2]string{"region-1", "region-2"}] = true
		for _, relay := range s.listNodes(topology.RoleRelay) {
			if relay.tree.self.Region == "region-2" {
				relay.pausedUntil = time.Hour
			}
		}
		s.runFor(5 * time.Second)
		s.requireEdgesStayCurrent()
	})
}

func TestRelaysAskTheRegionOfAnUnreachableWriter(t *testing.T) {
	for writerIndex := range 9 {
		s := startThreeRegions(t, 1, writerIndex)
		countBarriers := func() (count int) {
			for _, origin := range s.listNodes(topology.RoleOrigin) {
				if origin != s.writer && origin.tree.self.Region == s.writer.tree.self.Region {
					count += origin.receivedBarrierCount
				}
			}
			return count
		}
		s.writer.pausedUntil = time.Hour
		s.runFor(time.Second)
		for range 4 { // The writer acts on referrals that are at most 600 ms apart.
			previousCount := countBarriers()
			s.runFor(500 * time.Millisecond)
			require.Greater(t, countBarriers(), previousCount, "writerIndex=%d", writerIndex)
		}
	}
}
