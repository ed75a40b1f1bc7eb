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
	// trialDuration is how long a shed rung must arrive in time before it is listed again. Players start within that much media.
	trialDuration = playedSegmentCount * time.Second
)

// shedding removes the upper rungs of a channel from a far link that cannot carry them. The parent then pushes none of
// their payloads, and edges serve no playlist of them.
type shedding struct {
	// rungs is a rung above the lowest and all higher ones, or empty.
	rungs media.RungSet
	// trialRung is the lowest of rungs while the parent pushes it as a test, and otherwise empty.
	trialRung media.RungSet
	// nextStepAt is the end of the trial, or the start of the next.
	nextStepAt time.Duration
	// lastListed holds, for each of rungs, the window's last position when it was shed.
	lastListed [media.MaxRungCount]media.Position
	// failures holds the last one of each rung.
	failures [media.MaxRungCount]rungFailure
}

type rungFailure struct {
	at, sheddingDuration time.Duration
}

// getShedRungs returns the rungs that this node or its parent has shed.
func (c *channel) getShedRungs() media.RungSet { return c.shedding.rungs | c.route.parentShedRungs }

// isUnlisted reports that no edge at or below this node has listed payload, which has one rung.
func (s *shedding) isUnlisted(payload payloadID) bool {
	return payload.rungs&s.rungs != 0 && s.lastListed[findLowestRung(payload.rungs&s.rungs)].IsBefore(payload.position)
}

func findLowestRung(rungs media.RungSet) int { return bits.TrailingZeros8(uint8(rungs)) }

// updateShedding runs with each periodic barrier.
func (c *channel) updateShedding(now time.Duration) {
	s, source, last := &c.shedding, c.route.subscribedTo, c.window.Last()
	if source == nil || last == nil {
		return
	}
	if !source.hasLanes {
		*s = shedding{}
		return
	}
	firstLateRung := max(findLowestRung(c.takeLateRungs(now)), 1)
	switch failedRungs := media.AllRungs << firstLateRung; {
	case failedRungs&^(s.rungs&^s.trialRung) != 0:
		s.shed(now, firstLateRung, last.Position)
	case s.trialRung != 0 && now-c.route.lastPushAt > maxPayloadLag/2:
		s.nextStepAt = now + trialDuration // No payload is late in an outage of the whole link.
	case s.rungs == 0 || now < s.nextStepAt:
	case s.trialRung == 0 && c.hasQueuedShedPayload(last.Position):
	case s.trialRung == 0:
		s.trialRung, s.nextStepAt = s.rungs&-s.rungs, now+trialDuration
	case c.hasTrialBacklog(now):
	default:
		if s.rungs, s.trialRung = s.rungs<<1, 0; s.rungs&(1<<len(last.Ladder)-1) == 0 {
			s.rungs = 0
		} else {
			next := s.failures[findLowestRung(s.rungs)]
			s.nextStepAt = next.at + next.sheddingDuration
		}
	}
	// A request that still waits adds its fetch again.
	c.fetches = slices.DeleteFunc(c.fetches, func(pending fetch) bool { return !pending.isSent && pending.rungs&s.rungs != 0 })
}

// hasTrialBacklog prolongs the trial of a rung that falls behind only slowly.
func (c *channel) hasTrialBacklog(now time.Duration) bool {
	return slices.ContainsFunc(c.fetches, func(pending fetch) bool {
		return pending.rungs&c.shedding.trialRung != 0 && pending.promisedAt != 0 && now-pending.promisedAt > media.PartTarget+c.route.subscribedTo.roundTrip
	})
}

// takeLateRungs returns the rungs with a pushed payload that has exceeded maxPayloadLag since the last call.
func (c *channel) takeLateRungs(now time.Duration) (lateRungs media.RungSet) {
	for index := range c.fetches {
		switch pending := &c.fetches[index]; {
		case pending.promisedAt == 0:
		case now-c.route.lastPushAt > maxPayloadLag/2:
			pending.promisedAt = now // An outage of the whole link says nothing about its capacity.
		case now-pending.promisedAt > maxPayloadLag+2*c.route.subscribedTo.roundTrip:
			lateRungs, pending.promisedAt = lateRungs|pending.rungs, 0
		}
	}
	return lateRungs
}

// shed removes the rung with rungIndex and all higher ones.
func (s *shedding) shed(now time.Duration, rungIndex int, lastListed media.Position) {
	failure := &s.failures[rungIndex]
	if now-failure.at > 2*maxSheddingDuration {
		failure.sheddingDuration = 0
	}
	*failure = rungFailure{now, min(max(2*failure.sheddingDuration, minSheddingDuration), maxSheddingDuration)}
	for index := rungIndex; index < media.MaxRungCount && !s.rungs.Contains(index); index++ {
		s.lastListed[index] = lastListed
	}
	s.rungs, s.trialRung, s.nextStepAt = media.AllRungs<<rungIndex, 0, now+failure.sheddingDuration
}
