package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

const upperRung media.RungSet = 1 << 1

func TestEdgeReceivesARungOnlyWhileItIsRequested(t *testing.T) {
	s := startCluster(t, 1, 0, 1, 1)
	edge := s.nodes["edge-000"]
	state := edge.channel()
	clear(state.rungLeases[:])
	s.runFor(5 * time.Second)
	assert.Equal(t, upperRung, state.window.Last().MissingRungs())
	assert.Equal(t, s.log.Records[state.window.Last().Index].PartPayload(0), state.window.Last().Payload)

	startIndex := len(state.window) - 4
	edge.tree.requestRungs(s.now, state, upperRung, state.window[startIndex].Position)
	s.runFor(RungLeaseDuration)
	assert.Equal(t, upperRung, state.window[startIndex-1].MissingRungs())
	for _, record := range state.window[startIndex:] {
		assert.Equal(t, s.log.Records[record.Index], record)
	}
	s.runFor(time.Second)
	assert.Equal(t, upperRung, state.window.Last().MissingRungs())
}

func TestPayloadsBeyondTheBudgetAreFetchedAgain(t *testing.T) {
	s := startCluster(t, 1, 0, 1, 1)
	edge, relay := s.nodes["edge-000"], s.nodes["relay-000"]
	budget := 20 * len(s.log.Records[0].Payload)
	edge.tree.memoryBudget, relay.tree.memoryBudget = budget, budget
	s.runFor(5 * time.Second)
	for _, node := range []*simulatedNode{edge, relay} {
		size := 0
		for _, record := range node.channel().window {
			size += len(record.Payload)
		}
		assert.Equal(t, budget, size)
	}
	var received []byte
	edge.tree.addWatcher(s.now, simulatedChannel, &watcher{notify: func(state *channel) {
		if oldest := state.window[0]; oldest.MissingRungs()&upperRung == 0 {
			received = oldest.PartPayload(1)
		}
	}})
	edge.tree.requestRungs(s.now, edge.channel(), upperRung, s.log.Records[0].Position)
	s.runFor(100 * time.Millisecond)
	assert.Equal(t, s.log.Records[0].PartPayload(1), received)
}

func TestRelayWithoutMemoryRefusesAChannel(t *testing.T) {
	for _, fullName := range []string{"relay-000", "relay-001"} {
		s := newSimulator(t, 1, 0, map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: 2, topology.RoleEdge: 1})
		s.nodes[fullName].tree.memoryBudget = minChannelMemory - 1
		s.runFor(time.Second)
		s.requireEdgesCurrent()
		assert.Empty(t, s.nodes[fullName].receivedRecordCount)
	}
}

func TestEdgeDropsAPlayedPayloadOnce(t *testing.T) {
	s := newSimulator(t, 1, 0, map[topology.Role]int{topology.RoleOrigin: 3, topology.RoleRelay: 1, topology.RoleEdge: 1})
	s.runFor(8 * time.Second)
	edge := s.nodes["edge-000"]
	state := edge.channel()
	assert.True(t, state.window[len(state.window)-25].HasPayload())
	old := state.window[len(state.window)-26]
	assert.Nil(t, old.Payload)
	for range 5 {
		edge.tree.requestRungs(s.now, state, media.AllRungs, old.Position)
		s.runFor(time.Second)
		assert.Equal(t, s.log.Records[old.Index], state.window.FindRecord(old.Position))
	}
	assert.Equal(t, 2, edge.receivedRecordCount[old.Position])
}

// TestRandomFaultsWithChangingRungs is TestRandomFaults for edges whose viewers come, go and seek.
func TestRandomFaultsWithChangingRungs(t *testing.T) {
	forEachSeed(t, 100, func(t *testing.T, seed uint64) {
		s := startCluster(t, seed, int(seed%3), 3, 4)
		requestRandomRungs := func() {
			for _, edge := range s.listNodes(topology.RoleEdge) {
				edge.schedule(s.now, func() {
					if state := edge.channel(); state != nil {
						state.rungLeases, state.lastPlayed = [media.MaxRungCount]time.Duration{}, media.Position{}
						start := s.log.Records[s.random.IntN(len(s.log.Records))].Position
						edge.tree.requestRungs(s.now, state, media.RungSet(s.random.IntN(4)), start)
						requirePartsMatchLog(s, state.window)
					}
				})
			}
		}
		for range 25 {
			injectRandomFault(s)
			requestRandomRungs()
			s.runFor(s.drawDuration(time.Second))
		}
		for _, node := range s.nodes {
			node.mediaDelay, node.barrierDelay = 0, 0
		}
		s.runFor(4 * time.Second)
		requestRandomRungs() // An edge that has just restarted holds every lease.
		s.runFor(4 * time.Second)
		for _, edge := range s.listNodes(topology.RoleEdge) {
			require.Equal(t, upperRung, edge.channel().window.Last().MissingRungs())
			edge.tree.requestRungs(s.now, edge.channel(), upperRung, media.Position{})
		}
		s.runFor(media.PartTarget) // A record that was in flight lacks the rung, and needs a request of its own.
		s.requireEdgesCurrent()
	})
}

func requirePartsMatchLog(s *simulator, window Window) {
	for _, record := range window {
		for index := range record.Parts {
			if !record.MissingRungs().Contains(index) {
				require.Equal(s.t, s.log.Records[record.Index].PartPayload(index), record.PartPayload(index))
			}
		}
	}
}

func TestArchiverReceivesOnlyItsSelectedRungsAndIsNoAudience(t *testing.T) {
	s := newSimulator(t, 1, 0, map[topology.Role]int{topology.RoleOrigin: 3})
	s.startNode(topology.Node{Name: "archiver", Role: topology.RoleArchiver}, 0)
	archiver := s.nodes["archiver"]
	state := archiver.watchChannel()
	s.runFor(time.Second)
	require.True(t, state.window.Last().HasPayload())
	for _, rungs := range []media.RungSet{upperRung, 0} {
		archiver.tree.selectRungs(s.now, state, rungs, 0)
		s.runFor(time.Second)
		require.Equal(t, (lowestRung|upperRung)&^rungs, state.window.Last().MissingRungs())
		require.Zero(t, s.writer.tree.sumDemand(s.now, s.writer.channel()))
	}
	archiver.tree.selectRungs(s.now, state, media.AllRungs, upperRung)
	s.runFor(time.Second)
	require.Equal(t, demand{watchedRungs: upperRung}, s.writer.tree.sumDemand(s.now, s.writer.channel()))
}
