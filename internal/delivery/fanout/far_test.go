package fanout

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// startFarNodes returns a running channel, and idle edges that are roundTrip away from the origins and relays.
func startFarNodes(t *testing.T, seed uint64, relayCount, edgeCount int, roundTrip time.Duration) *simulator {
	s := newSimulator(t, seed, 3, map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: relayCount})
	s.areEdgesIdle = true
	for index := range edgeCount {
		edge := topology.Node{Name: fmt.Sprintf("edge-%03d", index), Role: topology.RoleEdge}
		s.directory[topology.RoleEdge] = append(s.directory[topology.RoleEdge], edge)
		s.startNode(edge, 0)
		s.nodes[edge.Name].roundTrip = roundTrip
	}
	s.runFor(2*idleParentTimeout + s.drawDuration(time.Second))
	return s
}

func (n *simulatedNode) watchChannel() *channel {
	n.tree.addWatcher(n.simulator.now, simulatedChannel, &watcher{notify: n.checkView})
	n.armTimer()
	return n.channel()
}

// watchUpperRung requests the newest part of upperRung with each part, as a viewer does.
func (n *simulatedNode) watchUpperRung(duration time.Duration) {
	for range duration / media.PartTarget {
		n.tree.requestRungs(n.simulator.now, n.channel(), upperRung, n.channel().window.Last().Position)
		n.simulator.runFor(media.PartTarget)
	}
}

func TestFirstViewerOfAFarEdgeWaitsOneRoundTripToARelayAndTwoToAnOrigin(t *testing.T) {
	const roundTrip = 250 * time.Millisecond
	for relayCount, roundTripCount := range map[int]time.Duration{2: 1, 0: 2} {
		for seed := range uint64(6) {
			s := startFarNodes(t, seed, relayCount, 1, roundTrip)
			s.electWriter(s.listNodes(topology.RoleOrigin)[seed%3])
			s.runFor(time.Second)
			state := s.nodes["edge-000"].watchChannel()
			s.runFor(roundTripCount*roundTrip + 100*time.Millisecond)
			require.NotZero(t, state.confirmedAt, "relayCount=%d seed=%d", relayCount, seed)
		}
	}
}

func TestFarEdgeStaysCurrentWithOneParent(t *testing.T) {
	for _, roundTrip := range []time.Duration{80, 170, 250, 350} {
		for relayCount := range 3 {
			s := startFarNodes(t, 1, relayCount, 2, roundTrip*time.Millisecond)
			edge := s.nodes["edge-000"]
			state := edge.watchChannel()
			s.nodes["edge-001"].watchChannel()
			s.runFor(2 * time.Second)
			startedAt, connectionCount := state.route.startedAt, s.connectionCount
			s.resetStaleness()
			edge.watchUpperRung(45 * time.Second)
			require.Less(t, s.resetStaleness(), 480*time.Millisecond, "roundTrip=%d ms relayCount=%d", roundTrip, relayCount)
			require.Equal(t, startedAt, state.route.startedAt)
			require.Equal(t, connectionCount, s.connectionCount)
			require.Equal(t, relayCount > 0, state.route.parent.isRelay())
			require.Zero(t, state.getShedRungs())
			for _, record := range state.window[len(state.window)-20 : len(state.window)-1] {
				require.Equal(t, s.log.Records[record.Index], record)
			}
		}
	}
}

func TestFarEdgeLeavesAPausedRelay(t *testing.T) {
	s := startFarNodes(t, 1, 2, 1, 250*time.Millisecond)
	edge := s.nodes["edge-000"]
	edge.watchChannel()
	s.runFor(3 * time.Second)
	s.resetStaleness()
	s.nodes[edge.parentName()].pausedUntil = time.Hour
	s.runFor(5 * time.Second)
	require.Less(t, s.resetStaleness(), 1400*time.Millisecond)
}

func TestRungThatDoesNotFitIsShedUntilItFits(t *testing.T) {
	s := startFarNodes(t, 1, 1, 1, 150*time.Millisecond)
	edge := s.nodes["edge-000"]
	state := edge.watchChannel()
	s.runFor(2 * time.Second)
	s.resetStaleness()
	edge.laneSendDurations[selectLane(upperRung, true)] = 2 * media.PartTarget
	shedCount := 0
	for range 300 {
		if edge.watchUpperRung(media.PartTarget); state.getShedRungs().Contains(1) {
			shedCount++
		}
		require.False(t, state.window[len(state.window)-2].MissingRungs().Contains(0))
		connection := state.route.parent.link.(*simulatedConnection)
		require.Less(t, connection.lastArrivalAt[1][selectLane(upperRung, true)]-s.now, 6*time.Second, "the backlog of the upper rung")
	}
	require.Greater(t, shedCount, 200)
	require.Less(t, s.resetStaleness(), staleAfter)

	// A listed part stays retrievable.
	s.runFor(2 * time.Second)
	position := state.window.Last().Position
	edge.tree.requestRungs(s.now, state, upperRung, position)
	s.runFor(time.Second)
	require.NotZero(t, state.getShedRungs())
	require.True(t, state.window.FindRecord(position).HasPayload())

	clear(edge.laneSendDurations[:])
	edge.watchUpperRung(maxSheddingDuration)
	require.Zero(t, state.getShedRungs())
	require.True(t, state.window[len(state.window)-2].HasPayload())
}

func TestOnlyWatchedRungsCrossToAFarRelayAndOnlyOnce(t *testing.T) {
	s := newSimulator(t, 1, 3, map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: 2, topology.RoleEdge: 3})
	for _, origin := range s.listNodes(topology.RoleOrigin) {
		origin.roundTrip = 170 * time.Millisecond
	}
	s.runFor(3 * time.Second)
	edge := s.nodes["edge-000"]
	for _, other := range s.listNodes(topology.RoleEdge) {
		clear(other.channel().rungLeases[:])
	}
	s.runFor(idleParentTimeout)
	require.Len(t, s.writer.channel().subscriptions, 1)
	require.Equal(t, lowestRung, s.writer.channel().subscriptions[0].liveRungs)

	edge.watchUpperRung(3 * time.Second)
	require.Equal(t, lowestRung|upperRung, s.writer.channel().subscriptions[0].liveRungs)
	for _, node := range []*simulatedNode{edge, s.nodes[edge.parentName()]} {
		record := node.channel().window[len(node.channel().window)-3]
		require.Equal(t, s.log.Records[record.Index], record)
		require.Equal(t, 3, node.receivedRecordCount[record.Position], "the header and each rung")
	}
}

func TestRandomFaultsOnFarLinks(t *testing.T) {
	forEachSeed(t, 60, func(t *testing.T, seed uint64) {
		s := newSimulator(t, seed, int(seed%3), map[topology.Role]int{topology.RoleOrigin: 4, topology.RoleRelay: int(seed % 4), topology.RoleEdge: 3})
		farRole := []topology.Role{topology.RoleOrigin, topology.RoleEdge}[s.random.IntN(2)]
		for range 25 {
			for _, node := range s.listNodes(farRole) {
				node.roundTrip = 80 * time.Millisecond
			}
			s.runFor(s.drawDuration(time.Second))
			if len(s.directory[topology.RoleRelay]) > 0 {
				injectRandomFault(s)
			} else {
				s.electWriter(s.listNodes(topology.RoleOrigin)[s.random.IntN(4)])
			}
		}
		for _, node := range s.nodes {
			node.mediaDelay, node.barrierDelay = 0, 0
		}
		s.runFor(2 * maxSheddingDuration)
		for _, edge := range s.listNodes(topology.RoleEdge) {
			state := edge.channel()
			require.Less(t, s.now-state.confirmedAt, staleAfter)
			for _, record := range state.window[len(state.window)-20 : len(state.window)-1] {
				require.Equal(t, s.log.Records[record.Index], record)
			}
		}
	})
}

func TestBarriersHaveTheirOwnConnectionOnlyDuringABacklog(t *testing.T) {
	s := startCluster(t, 1, 2, 1, 1)
	s.runFor(2 * idleParentTimeout)
	edge := s.nodes["edge-000"]
	require.Zero(t, s.isolationCount)
	require.Len(t, edge.tree.parents, 1)
	connection := edge.channel().route.parent.link.(*simulatedConnection)

	s.writer.mediaDelay = time.Second
	s.runFor(2 * isolationDuration)
	require.Equal(t, 1, s.isolationCount)
	require.NotZero(t, connection.isolatedAt)

	s.writer.mediaDelay = 0
	s.runFor(isolationDuration + 2*time.Second)
	require.Zero(t, connection.isolatedAt)
	require.False(t, connection.isClosed)
}

// startRegions puts the origins and the first relay into one region, and the other relays and all edges into another.
func startRegions(t *testing.T, seed uint64, relayCount int, roundTrip time.Duration) *simulator {
	s := newSimulator(t, seed, 3, map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: relayCount, topology.RoleEdge: 4})
	for role, nodes := range s.directory {
		for index := range nodes {
			node := s.nodes[nodes[index].Name]
			if nodes[index].Region = "region-1"; role == topology.RoleEdge || role == topology.RoleRelay && index > 0 {
				nodes[index].Region, node.roundTrip = "region-2", roundTrip
			}
			node.tree.self = nodes[index]
		}
	}
	return s
}

func TestChannelCrossesToARegionOnceAlsoAfterItsRelaysReturn(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond, 250 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			forEachSeed(t, 6, func(t *testing.T, seed uint64) {
				s := startRegions(t, seed, 2+int(seed%3), roundTrip)
				requireOneCrossing := func() {
					s.runFor(2 * avoidanceDuration)
					require.Len(t, s.writer.channel().subscriptions, 1)
					for _, edge := range s.listNodes(topology.RoleEdge) {
						require.Equal(t, "region-2", edge.channel().route.parent.node.Region)
						require.Less(t, s.now-edge.confirmedAt, freshnessLimit)
					}
				}
				requireOneCrossing()
				for _, relay := range s.listNodes(topology.RoleRelay)[1:] {
					relay.pausedUntil = s.now + 8*time.Second
				}
				s.runFor(5 * time.Second)
				require.Less(t, s.now-s.nodes["edge-000"].confirmedAt, freshnessLimit)
				requireOneCrossing()
			})
		})
	}
}

func TestOutageOfAFarLinkShedsNoRung(t *testing.T) {
	s := startFarNodes(t, 1, 1, 1, 150*time.Millisecond)
	edge := s.nodes["edge-000"]
	state := edge.watchChannel()
	s.runFor(time.Second)
	edge.watchUpperRung(time.Second)
	edge.tree.directory = staticDirectory{topology.RoleRelay: s.directory[topology.RoleRelay]} // No other parent can pass.
	// The outage begins between a header and its payloads, whose connections recover last.
	connection := state.route.parent.link.(*simulatedConnection)
	for lane := 1; lane < laneCount; lane++ {
		connection.lastArrivalAt[1][lane] = s.now + 3500*time.Millisecond
	}
	edge.watchUpperRung(2 * media.PartTarget)
	connection.lastArrivalAt[1][controlLane] = s.now + 2500*time.Millisecond
	for range 20 {
		edge.watchUpperRung(media.PartTarget)
		require.Zero(t, state.getShedRungs())
	}
}

func TestEarlySubscriptionEndsIfTheEdgeTakesTheWritersOffer(t *testing.T) {
	s := startFarNodes(t, 1, 1, 1, 0)
	edge := s.nodes["edge-000"]
	relay := edge.tree.useParent(s.now, s.directory[topology.RoleRelay][0])
	s.runFor(barrierInterval)
	relay.roundTrip, relay.hasLanes = time.Second, true // The handshake has met a queue.
	s.nodes["relay-000"].watchChannel()
	s.runFor(barrierInterval)
	state := edge.watchChannel()
	s.runFor(time.Second)
	require.Equal(t, s.writerName, edge.parentName())
	require.Same(t, state.route.parent, state.route.subscribedTo)
}

func TestFarEdgeLeavesARelayThatPushesRecordsOnlyIfItsBarriersStayLate(t *testing.T) {
	s := startFarNodes(t, 1, 2, 1, 250*time.Millisecond)
	edge := s.nodes["edge-000"]
	edge.watchChannel()
	s.runFor(3 * time.Second)
	relayName := edge.parentName()
	s.nodes[relayName].barrierDelay = time.Second
	s.runFor(maxCongestionDuration - time.Second)
	require.Equal(t, relayName, edge.parentName())
	s.nodes[relayName].barrierDelay = time.Hour
	s.runFor(2 * maxCongestionDuration)
	require.NotEqual(t, relayName, edge.parentName())
}

func TestPayloadsThatOvertakeTooManyHeadersAreFetchedAgain(t *testing.T) {
	s := startFarNodes(t, 1, 1, 1, 250*time.Millisecond)
	edge := s.nodes["edge-000"]
	state := edge.watchChannel()
	s.runFor(time.Second)
	edge.watchUpperRung(time.Second)
	edge.tree.directory = staticDirectory{topology.RoleRelay: s.directory[topology.RoleRelay]} // No other parent can pass.
	// After an outage, the connections of the payloads can recover before those of the headers.
	connection := state.route.parent.link.(*simulatedConnection)
	connection.lastArrivalAt[1][controlLane] = s.now + time.Second
	firstIndex := len(s.log.Records)
	for range maxEarlyPayloadCount {
		s.commitPart()
	}
	edge.watchUpperRung(2 * time.Second)
	state.lastPlayed = media.Position{Sequence: math.MaxUint64} // The edge keeps what it obtains.
	for _, record := range s.log.Records[firstIndex:][:maxEarlyPayloadCount] {
		edge.tree.requestRungs(s.now, state, lowestRung|upperRung, record.Position)
	}
	s.runFor(2 * time.Second)
	for _, record := range s.log.Records[firstIndex:][:maxEarlyPayloadCount] {
		require.Equal(t, record, state.window.FindRecord(record.Position))
	}
}

func TestShedRungIsListedAgainOnlyWithItsNewestPayloads(t *testing.T) {
	s := startFarNodes(t, 1, 1, 1, 150*time.Millisecond)
	edge := s.nodes["edge-000"]
	state := edge.watchChannel()
	s.runFor(2 * time.Second)
	edge.laneSendDurations[selectLane(upperRung, true)] = 2 * media.PartTarget
	for state.getShedRungs() == 0 {
		edge.watchUpperRung(media.PartTarget)
	}
	lastListed := state.window.Last().Position
	for step := range 2 * maxSheddingDuration / media.PartTarget {
		s.runFor(media.PartTarget)
		require.NotZero(t, state.getShedRungs(), "a trial that fails must list nothing")
		if step == 21 {
			require.True(t, state.window.FindRecord(lastListed).HasPayload())
		}
	}
	clear(edge.laneSendDurations[:])
	for deadline := s.now + 2*maxSheddingDuration; state.getShedRungs() != 0; s.runFor(media.PartTarget) {
		require.Less(t, s.now, deadline)
	}
	for _, record := range state.window[len(state.window)-20 : len(state.window)-2] {
		require.True(t, record.HasPayload(), record.Position)
	}
}

func TestRequestForOldMediaFetchesOnlyItsSegmentOverAFarLink(t *testing.T) {
	s := startFarNodes(t, 1, 1, 1, 250*time.Millisecond)
	edge := s.nodes["edge-000"]
	state := edge.watchChannel()
	s.runFor(15 * time.Second)
	old := state.window[len(state.window)-60].Sequence
	edge.tree.requestRungs(s.now, state, upperRung, media.Position{Sequence: old})
	s.runFor(time.Second)
	require.False(t, state.window.FindRecord(media.Position{Sequence: old, Part: 4}).MissingRungs().Contains(1))
	require.True(t, state.window.FindRecord(media.Position{Sequence: old + 1}).MissingRungs().Contains(1))
}

func TestEvictedPayloadIsFetchedAgainAfterAnotherRungOfItsRecordWasLate(t *testing.T) {
	s := newSimulator(t, 1, 3, map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: 1, topology.RoleEdge: 1})
	for _, origin := range s.listNodes(topology.RoleOrigin) {
		origin.roundTrip = 170 * time.Millisecond
	}
	s.runFor(3 * time.Second)
	edge := s.nodes["edge-000"]
	edge.watchUpperRung(3 * time.Second)
	state, relay := edge.channel(), s.nodes[edge.parentName()]
	require.Equal(t, topology.RoleRelay, relay.tree.self.Role)
	// The relay promises both rungs, and receives upperRung only after the edge has evicted lowestRung.
	relay.channel().route.parent.link.(*simulatedConnection).lastArrivalAt[1][selectLane(upperRung, true)] = s.now + 8*time.Second
	edge.watchUpperRung(time.Second)
	position := state.window[len(state.window)-2].Position
	require.Equal(t, upperRung, state.window.FindRecord(position).MissingRungs())
	s.runFor(6 * time.Second)
	require.Equal(t, lowestRung|upperRung, state.window.FindRecord(position).MissingRungs())

	edge.tree.requestRungs(s.now, state, lowestRung, position)
	s.runFor(media.PartTarget)
	require.Equal(t, upperRung, state.window.FindRecord(position).MissingRungs())
	s.runFor(2 * time.Second)
	require.Zero(t, state.window.FindRecord(position).MissingRungs())
}

func TestRecordStaysUntilItsShedRungHasCrossedANarrowLink(t *testing.T) {
	s := startFarNodes(t, 1, 1, 1, 150*time.Millisecond)
	edge := s.nodes["edge-000"]
	state := edge.watchChannel()
	s.runFor(2 * time.Second)
	edge.watchUpperRung(2 * time.Second)
	edge.laneSendDurations[selectLane(upperRung, true)] = 6 * time.Second
	var listed []media.Position
	for state.getShedRungs() == 0 {
		listed = append(listed, state.window.Last().Position)
		edge.watchUpperRung(media.PartTarget)
	}
	start := s.now
	for ; len(listed) > 0; s.runFor(media.PartTarget) {
		require.True(t, len(listed) == 1 || state.shedding.trialRung == 0, "a trial adds to the queue")
		record := state.window.FindRecord(listed[0])
		require.NotNil(t, record, "%v has expired %v after its rung was shed", listed[0], s.now-start)
		if !record.MissingRungs().Contains(1) {
			listed = listed[1:]
		}
	}
	require.Greater(t, s.now-start, 2*media.Retention)

	clear(edge.laneSendDurations[:])
	s.runFor(MaxShedRetention)
	require.Less(t, len(state.window), int((media.Retention+4*time.Second)/media.PartTarget))
}

func TestFarEdgeKeepsARelayWhoseLinkHasABacklog(t *testing.T) {
	s := startFarNodes(t, 1, 2, 1, 150*time.Millisecond)
	edge := s.nodes["edge-000"]
	edge.watchChannel()
	s.runFor(2 * time.Second)
	edge.watchUpperRung(3 * time.Second)
	relayName := edge.parentName()
	edge.laneSendDurations[selectLane(upperRung, true)] = 6 * time.Second
	edge.watchUpperRung(2 * time.Second)
	s.nodes[relayName].barrierDelay = time.Hour
	s.runFor(2 * maxCongestionDuration)
	require.Equal(t, relayName, edge.parentName())
	s.runFor(maxBacklogDuration)
	require.NotEqual(t, relayName, edge.parentName())
}

func TestTrialDoesNotPassWhileNothingIsPushed(t *testing.T) {
	s := startFarNodes(t, 1, 1, 1, 150*time.Millisecond)
	state := s.nodes["edge-000"].watchChannel()
	s.runFor(3 * time.Second)
	state.shedding = shedding{rungs: media.AllRungs &^ lowestRung, trialRung: upperRung, nextStepAt: s.now + trialDuration}
	state.updateShedding(s.now + 2*trialDuration)
	require.True(t, state.getShedRungs().Contains(1))
}

func TestKnownIssueLowestRungThatDoesNotFitIsNeverShed(t *testing.T) {
	s := startFarNodes(t, 1, 1, 1, 150*time.Millisecond)
	edge := s.nodes["edge-000"]
	state := edge.watchChannel()
	s.runFor(2 * time.Second)
	lane := selectLane(lowestRung, true)
	edge.laneSendDurations[lane] = 2 * media.PartTarget
	s.runFor(10 * time.Second)
	require.False(t, state.getShedRungs().Contains(0), "if the lowest rung is shed, make this test assert that")
	backlog := state.route.parent.link.(*simulatedConnection).lastArrivalAt[1][lane] - s.now
	require.Greater(t, backlog, 6*time.Second, "if the backlog is bounded like that of an upper rung, make this test assert that")
	t.Skipf("expected failure of HANG-610: the lane of all lowest rungs has a backlog of %v", backlog)
}
