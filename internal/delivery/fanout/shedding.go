package fanout

import (
	"math/bits"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// maxPayloadLag is how long after its header, and two round trips for retransmissions, a pushed payload may arrive. One
	// that takes longer is of no use to a player at the live edge.
	maxPayloadLag = 1500 * time.Millisecond
	// A shed rung is tried again after minSheddingDuration. Each further failure doubles that time.
	minSheddingDuration = 5 * time.Second
	maxSheddingDuration = 80 * time.Second
)

// shedding removes the upper rungs of a channel from a far link that cannot carry them. The parent then pushes none of
// their payloads, and a request fetches one only while its lane is otherwise idle.
type shedding struct {
	// rungs is a rung above the lowest and all higher ones, or empty.
	rungs   media.RungSet
	retryAt time.Duration
	// failures holds the last one of each rung.
	failures [media.MaxRungCount]rungFailure
}

type rungFailure struct {
	at, sheddingDuration time.Duration
}

// getShedRungs returns the rungs that this node or its parent has shed.
func (c *channel) getShedRungs() media.RungSet { return c.shedding.rungs | c.route.parentShedRungs }

// updateShedding runs with each periodic barrier.
func (c *channel) updateShedding(now time.Duration) {
	s, source := &c.shedding, c.route.subscribedTo
	if source == nil {
		return
	}
	if !source.hasLanes {
		*s = shedding{}
		return
	}
	var lateRungs media.RungSet
	for index := range c.fetches {
		switch pending := &c.fetches[index]; {
		case pending.promisedAt == 0:
		case now-c.route.lastPushAt > maxPayloadLag/2:
			pending.promisedAt = now // An outage of the whole link says nothing about its capacity.
		case now-pending.promisedAt > maxPayloadLag+2*source.roundTrip:
			lateRungs, pending.promisedAt = lateRungs|pending.rungs, 0
		}
	}
	firstLateRung := max(bits.TrailingZeros8(uint8(lateRungs)), 1)
	switch failedRungs := media.AllRungs << firstLateRung; {
	case failedRungs&^s.rungs != 0:
		failure := &s.failures[firstLateRung]
		if now-failure.at > 2*maxSheddingDuration {
			failure.sheddingDuration = 0
		}
		*failure = rungFailure{now, min(max(2*failure.sheddingDuration, minSheddingDuration), maxSheddingDuration)}
		s.rungs, s.retryAt = failedRungs, now+failure.sheddingDuration
	case s.rungs != 0 && now >= s.retryAt:
		s.rungs, s.retryAt = s.rungs<<1, now+minSheddingDuration
		if last := c.window.Last(); last == nil || s.rungs&(1<<len(last.Ladder)-1) == 0 {
			s.rungs = 0
		} else {
			next := s.failures[bits.TrailingZeros8(uint8(s.rungs))]
			s.retryAt = max(s.retryAt, next.at+next.sheddingDuration)
		}
	}
	// A request that still waits adds its fetch again.
	c.fetches = slices.DeleteFunc(c.fetches, func(pending fetch) bool { return !pending.isSent && pending.rungs&s.rungs != 0 })
}
