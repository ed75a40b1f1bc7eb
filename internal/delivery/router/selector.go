package router

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/cluster/topology"
)

const (
	// refreshInterval is how long a fleet and a set's members are used. It is short against the 500 ms
	// between reports, so that a dead edge leaves the answers promptly.
	refreshInterval = 100 * time.Millisecond
	// sweptShardCount shards are searched for unused sets in each refresh.
	sweptShardCount = 16
)

type edgeSetKey struct{ channel, location string }

// selector chooses edges for viewers. It has no I/O and no clock, and all of its state can be lost without harm. Selections run
// concurrently, and wait only for those of the same shard.
type selector struct {
	config *Config
	fleet  atomic.Pointer[fleet]
	shards [shardCount]setShard
	// refreshMutex keeps two refreshes from starting at one fleet.
	refreshMutex sync.Mutex
}

type setShard struct {
	mutex  sync.Mutex
	random *rand.Rand
	sets   map[edgeSetKey]*edgeSet
}

func newSelector(config *Config, seeds *rand.Rand) *selector {
	s := &selector{config: config}
	for index := range s.shards {
		s.shards[index].random, s.shards[index].sets = rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64())), map[edgeSetKey]*edgeSet{}
	}
	s.fleet.Store(&fleet{membership: newMembership(config, nil)})
	return s
}

// selectEdges returns a primary, usually a backup, and with regions an edge elsewhere; or nothing if no edge is usable. A location
// that has no edge is treated as none, which also bounds the number of sets.
func (s *selector) selectEdges(now time.Time, channel, location string) []topology.Node {
	return s.selectEdgesFrom(now, channel, location, "")
}

// selectEdgesFrom is selectEdges for a viewer who has a connection to the edge at fromURL, unless that is empty.
func (s *selector) selectEdgesFrom(now time.Time, channel, location, fromURL string) []topology.Node {
	shard := &s.shards[findShardIndex(channel)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	edges := s.fleet.Load()
	if edges.rankingsByLocation[location] == nil {
		location = ""
	}
	set := shard.sets[edgeSetKey{channel, location}]
	if set == nil {
		set = &edgeSet{channel: strings.Clone(channel), location: strings.Clone(location)} // They are substrings of a request.
		shard.sets[edgeSetKey{set.channel, set.location}] = set
	}
	set.recordJoin(now)
	if set.fleet != edges {
		set.resize(now, edges)
	}
	nodes := make([]topology.Node, 0, maxPathwayCount)
	for _, edge := range set.addRemoteEdge(set.keepEdge(set.drawEdges(shard.random), fromURL, shard.random), shard.random) {
		nodes = append(nodes, *edge.node)
	}
	return nodes
}

// refresh replaces the fleet. The owner calls it every refreshInterval.
func (s *selector) refresh(now time.Time) {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	edges := s.fleet.Load().buildSuccessor(s.config)
	s.fleet.Store(edges)
	for offset := range sweptShardCount {
		s.shards[(edges.version*sweptShardCount+offset)%shardCount].sweepSets(now)
	}
}

// sweepSets deletes the sets that have had no join for long, and makes the others release their fleets.
func (s *setShard) sweepSets(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, set := range s.sets {
		if set.selection = (selection{}); now.Sub(set.lastJoinAt) > 2*shrinkDelay {
			delete(s.sets, key)
		}
	}
}
