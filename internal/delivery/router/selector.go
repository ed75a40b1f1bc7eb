package router

import (
	"maps"
	"math/rand/v2"
	"time"

	"vaselka/internal/cluster/topology"
)

// refreshInterval is how long the fleet's loads and a set's members are reused. It is short against the 500 ms
// between reports, so that a dead edge leaves the answers promptly.
const refreshInterval = 100 * time.Millisecond

type edgeSetKey struct{ channel, location string }

// selector chooses edges for viewers. It has no I/O and no clock, and all of its state can be lost without harm.
type selector struct {
	config      *Config
	random      *rand.Rand
	fleet       fleet
	refreshedAt time.Time
	sets        map[edgeSetKey]*edgeSet
}

func newSelector(config *Config, random *rand.Rand) *selector {
	return &selector{config: config, random: random, sets: map[edgeSetKey]*edgeSet{}}
}

// selectEdges returns a primary and usually a backup for one viewer, or nothing if no edge is usable. A location
// that has no edge is treated as none, which also bounds the number of sets.
func (s *selector) selectEdges(now time.Time, channel, location string) []topology.Node {
	s.refresh(now)
	if !s.fleet.locations[location] {
		location = ""
	}
	set := s.sets[edgeSetKey{channel, location}]
	if set == nil {
		set = &edgeSet{channel: channel, location: location}
		s.sets[edgeSetKey{channel, location}] = set
	}
	set.recordJoin(now)
	if set.resizedAt.Before(s.refreshedAt) {
		set.resize(now, &s.fleet)
	}
	nodes := make([]topology.Node, 0, 2)
	for _, edge := range set.drawEdges(s.random) {
		nodes = append(nodes, edge.node)
	}
	return nodes
}

func (s *selector) refresh(now time.Time) {
	if now.Sub(s.refreshedAt) >= refreshInterval {
		s.fleet.update(s.config)
		maps.DeleteFunc(s.sets, func(_ edgeSetKey, set *edgeSet) bool { return now.Sub(set.lastJoinAt) > 2*shrinkDelay })
		s.refreshedAt = now
	}
}
