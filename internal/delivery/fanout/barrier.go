package fanout

import (
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

const (
	// barrierInterval separates the periodic barriers of a node. Their rate does not depend on its viewers.
	barrierInterval = 200 * time.Millisecond
	// forwardingInterval is the least time between the barriers that a relay sends for its children, which bounds
	// the load on an origin whatever the number of edges.
	forwardingInterval = 50 * time.Millisecond
	// relayPhase delays a relay's periodic barrier, so that it also answers those of its edges.
	relayPhase = 10 * time.Millisecond
	// barrierTimeout is how long a relay holds a child's barrier. The child has sent newer ones by then.
	barrierTimeout = time.Second
	// maxCheckpointCount bounds the passed barriers that wait for the window. The oldest is dropped.
	maxCheckpointCount = 32
	// maxOfferedEdgeCount is the number of edges up to which a relay passes on the writer's offer of a direct
	// subscription. Above it, the channel needs the relay anyway, and a crowd would race for one place.
	maxOfferedEdgeCount = 4
)

// barrierSchedule aligns the barriers of all channels, so that each parent receives one batch.
type barrierSchedule struct {
	lastPeriodicAt, nextPeriodicAt, nextForwardingAt, nextStandbyAt time.Duration
	// nextFlushAt applies while the tree has unsent answers.
	nextFlushAt time.Duration
}

func (s *barrierSchedule) getIsolationTime() time.Duration {
	return s.lastPeriodicAt + isolationDelay
}

// findNextPeriod returns the time of the next periodic barrier. Barriers that reach an origin together share their rounds and system calls.
func (t *tree) findNextPeriod(now time.Duration) time.Duration {
	var phase time.Duration
	if t.self.Role == topology.RoleRelay {
		phase = relayPhase
	}
	return (now - phase).Truncate(barrierInterval) + barrierInterval + phase
}

// findForwardingTime returns when a relay sends a barrier for a child's that has just arrived.
func (s *barrierSchedule) findForwardingTime(now time.Duration) time.Duration {
	if s.nextPeriodicAt-now <= relayPhase {
		return s.nextPeriodicAt
	}
	return max(now, s.nextForwardingAt)
}

// findNextMultiple returns the first time after now that is a multiple of interval before the next periodic barrier.
func (s *barrierSchedule) findNextMultiple(now, interval time.Duration) time.Duration {
	return s.nextPeriodicAt - (s.nextPeriodicAt-now-1)/interval*interval
}

// selectBarrierInterval returns an edge's interval for a barrier's round trip. A confirmation reaches the age of their sum,
// and of a relay's forwardingInterval, which must stay well below the 600 ms for which it justifies a playlist.
func selectBarrierInterval(roundTrip time.Duration) time.Duration {
	switch {
	case roundTrip < 150*time.Millisecond:
		return barrierInterval
	case roundTrip < 300*time.Millisecond:
		return barrierInterval / 2
	}
	return barrierInterval / 4
}

// checkpoint is a passed barrier. It confirms the channel once the window has reached position.
type checkpoint struct {
	start        time.Duration
	position     media.Position
	isFromParent bool
}

// barrierBatches collects one request per parent, in order of first use.
type barrierBatches struct {
	parents []*parent
	queries map[*parent][]barrierQuery
}

func (b *barrierBatches) add(target *parent, query barrierQuery) {
	queries := b.queries[target]
	if len(queries) == 0 {
		b.parents = append(b.parents, target)
	}
	if len(queries) == 0 || queries[len(queries)-1].channel != query.channel {
		b.queries[target] = append(queries, query)
	}
}

// sendBarriers sends the periodic barriers, the children's barriers and the probes that are due.
func (t *tree) sendBarriers(now time.Duration, channels []*channel, isPeriodicDue bool) {
	isForwardingDue := now >= t.schedule.nextForwardingAt
	batches := barrierBatches{queries: map[*parent][]barrierQuery{}}
	for _, state := range channels {
		if isPeriodicDue {
			state.updateShedding(now)
		}
		t.updateLiveRungs(now, state)
		probeTargets := t.advanceRoute(now, state)
		query := barrierQuery{channel: state.name, demand: t.sumDemand(now, state), isDetour: t.self.Role == topology.RoleRelay}
		isProbing, isProbingRelay := false, false
		for _, node := range probeTargets {
			if target := t.useParent(now, node); target != state.route.parent && state.search.startProbe(now, target) {
				state.search.lastProbed, isProbing, isProbingRelay = target, true, isProbingRelay || target.isRelay()
				batches.add(target, query)
			}
		}
		if isProbing {
			t.subscribeEarly(now, state)
		}
		t.expireBarrierWaiters(now, state)
		hasNewWaiters := state.hasNewWaiters()
		isDue := t.scheduleOwnBarriers(now, state, isPeriodicDue) || isProbing || hasNewWaiters && (isForwardingDue || state.hasNewDetourWaiter())
		// A race with a relay needs barriers that start together, unless the writer is known to be the slow one.
		isRacing := isProbingRelay && state.route.parent != nil && now >= state.route.parent.busyUntil
		isDue = isDue && (isRacing || !state.isBarrierRedundant(now))
		if isDue && state.route.parent != nil {
			if batches.add(state.route.parent, query); isPeriodicDue {
				t.watchForBacklog(now, state)
			}
		}
		if isDue {
			state.lastBarrierAt = now
			state.recordWindowEnd(now)
		}
		if hasNewWaiters {
			if isForwardingDue {
				t.schedule.nextForwardingAt = now + forwardingInterval
			}
			t.setTimer(state, t.schedule.nextForwardingAt)
		}
	}
	for _, target := range batches.parents {
		target.lastUsedAt = now
		target.link.send(message{
			messageType: typeBarrierRequest, barrierStart: now, queries: batches.queries[target], isIsolated: now < target.isolatedUntil && !target.hasLanes,
		})
	}
}

// scheduleOwnBarriers reports whether a barrier that this node needs for itself is due.
func (t *tree) scheduleOwnBarriers(now time.Duration, state *channel, isPeriodicDue bool) (isDue bool) {
	route := &state.route
	if state.isSuspended {
		return isPeriodicDue && now-state.lastBarrierAt >= state.getSuspendedBarrierInterval()-barrierInterval/2
	}
	isDue = isPeriodicDue || route.parent != nil && route.parent.isolatedAt == now
	// More barriers would add to the load of an origin that lacks CPU time.
	if interval := selectBarrierInterval(route.roundTrip); interval < barrierInterval && t.self.Role == topology.RoleEdge && now >= route.excusedUntil {
		isDue = isDue || now >= route.nextBarrierAt
		route.nextBarrierAt = t.schedule.findNextMultiple(now, interval)
		t.setTimer(state, route.nextBarrierAt)
	}
	return isDue
}

func (t *tree) handleBarrierResults(now time.Duration, sender *parent, received message) {
	sender.roundTrip = min(sender.roundTrip, now-received.barrierStart) // The handshake may have met a queue.
	sender.answeredStart = max(sender.answeredStart, received.barrierStart)
	if received.barrierStart >= sender.lastPeriodicAt {
		t.unansweredParents = slices.DeleteFunc(t.unansweredParents, func(other *parent) bool { return other == sender })
	}
	for _, result := range received.results {
		state := t.channels[result.channel]
		if state == nil {
			continue
		}
		if state.search.finishProbe(sender); sender.isRelay() {
			state.search.relayAnsweredAt = now
		} else if result.QueueDelay > 0 {
			sender.queueDelay, sender.busyUntil = result.QueueDelay, now+barrierInterval+calculateAllowance(result.QueueDelay, now-received.barrierStart)
		}
		if sender.isFar() {
			result.upstreamRoundTrip += sender.roundTrip
		}
		if t.isRemote(sender) && result.Status != partlog.BarrierMoved && (t.self.Role != topology.RoleEdge || t.hasRelays()) {
			result.Writer = "" // A direct subscription would need another far link, and carry the channel across it again.
		}
		t.observeFallback(now, state, sender, received.barrierStart, result.Confirmation)
		t.handleBarrierResult(now, state, sender, received.barrierStart, result)
		if result.Status == partlog.BarrierConfirmed && sender == state.route.parent {
			state.upstream.addRoundTrip(now, now-received.barrierStart)
			state.upstream.pathRoundTrip = result.upstreamRoundTrip
			state.updateRoundTrip()
		}
	}
}

func (t *tree) handleBarrierResult(now time.Duration, state *channel, sender *parent, start time.Duration, result barrierResult) {
	confirmation := result.Confirmation
	isWriterBusy := confirmation.Status == partlog.BarrierUnavailable && !confirmation.HasOnlyHistory && confirmation.QueueDelay > 0
	if isWriterBusy && isOverloaded(confirmation) && state.route.parent == nil && start >= state.route.startedAt { // No other node would pass the barrier.
		t.adoptParent(now, state, passedProbe{sender: sender, offeredWriter: confirmation.Writer, upstreamRoundTrip: result.upstreamRoundTrip})
	}
	if route := &state.route; sender == route.parent {
		route.answeredAt, route.answeredStart = now, max(route.answeredStart, start)
		t.allowOwnDelay(now, route)
	}
	state.observeQueueDelay(now, start, sender, confirmation)
	switch confirmation.Status {
	case partlog.BarrierUnavailable:
		if !confirmation.HasOnlyHistory {
			if isWriterBusy && sender == state.route.parent { // The edges must not suspect their relay either.
				t.answerBarrierWaiters(now, state, sender, start, result)
				state.notifyWatchers()
			}
			return
		}
	case partlog.BarrierMoved:
		t.handleMoved(now, state, sender, start, confirmation)
		return
	}
	t.answerBarrierWaiters(now, state, sender, start, result)
	if start >= state.resultStart {
		isFirst := state.resultStart == 0
		state.resultStart = start
		state.isBroadcasting = confirmation.Status != partlog.BarrierAbsent
		if state.isSuspended != confirmation.IsSuspended || confirmation.IsSuspended {
			state.isSuspended, state.suspension = confirmation.IsSuspended, new(confirmation)
			state.notifyWatchers()
		}
		state.id, state.firstSequence = confirmation.ChannelID, confirmation.ChannelFirstSequence
		state.writerLacksEtcd = confirmation.WriterLacksEtcd
		isAccessChanged := state.updateAccess(confirmation)
		if confirmation.IsUnlisted {
			state.unlistedEnd = confirmation.Position
		}
		if len(state.window) > 0 && state.isOfDeletedChannel(state.window[0]) {
			t.discardWindow(state)
			state.notifyWatchers()
		}
		if passed := (checkpoint{start, confirmation.Position, sender == state.route.parent}); confirmation.HasOnlyHistory {
			state.route.recordHealth(passed)
			t.subscribeUpstream(now, state)
		} else {
			t.applyResult(now, state, passed)
		}
		if isAccessChanged || isFirst { // Only now has the window lost the records to which the new access does not apply.
			state.notifyWatchers()
		}
	}
	t.handlePassedBarrier(state, passedProbe{sender, confirmation.Writer, start, now, result.isCrossing, result.upstreamRoundTrip})
}

// updateAccess applies what a barrier says of the channel's access rules. A writer that has only history may have been replaced,
// so it cannot lift a restriction.
func (c *channel) updateAccess(confirmation partlog.Confirmation) (isChanged bool) {
	requiresToken := confirmation.RequiresToken || confirmation.HasOnlyHistory && c.requiresToken
	isTakenDown := confirmation.IsTakenDown || confirmation.HasOnlyHistory && c.isTakenDown
	isPrivate := confirmation.IsPrivate || confirmation.HasOnlyHistory && c.isPrivate
	isChanged = requiresToken != c.requiresToken || isPrivate != c.isPrivate || confirmation.IsDeleted != c.isDeleted || isTakenDown != c.isTakenDown
	c.requiresToken, c.isPrivate, c.isDeleted, c.isTakenDown = requiresToken, isPrivate, confirmation.IsDeleted, isTakenDown
	if !confirmation.HasOnlyHistory && confirmation.RevocationID != c.revocationID {
		c.revocationID, isChanged = confirmation.RevocationID, true
	}
	return isChanged
}

// applyResult updates a channel with the newest barrier that passed, from whichever parent.
func (t *tree) applyResult(now time.Duration, state *channel, passed checkpoint) {
	// Records that are late from the writer itself would be later still through a relay, at a cost to the writer.
	if !state.isBroadcasting || !state.needsMedia() || state.route.hasParentWithRole(topology.RoleOrigin) {
		state.route.recordHealth(passed)
	}
	switch {
	case !state.isBroadcasting:
		t.discardWindow(state)
		state.isAbsent, state.confirmedAt = true, passed.start
		state.notifyWatchers()
	case state.needsMedia():
		if passed.start >= state.windowEndAt && passed.position.IsBefore(state.windowEnd) {
			// The log is behind what it had committed before this barrier, so etcd was restored or rebuilt. The window
			// would satisfy every barrier, and its retention would drop the new records.
			t.discardWindow(state)
			state.notifyWatchers()
		}
		state.checkpoints = appendBounded(state.checkpoints, passed, maxCheckpointCount)
		t.subscribeUpstream(now, state)
		if state.applyCheckpoints() {
			state.notifyWatchers()
		}
	}
}

// discardWindow also ends the subscription. The next one delivers the whole window again, so no hole can remain.
func (t *tree) discardWindow(state *channel) {
	t.unsubscribeUpstream(state)
	state.window, state.listings, state.checkpoints, state.windowEnd = nil, nil, nil, media.Position{}
	state.lastPlayed, state.earlyPayloads, state.listed = media.Position{}, nil, listedSuffix{}
	state.route.lastDroppedPayload = media.Position{}
}

func (c *channel) recordWindowEnd(barrierStart time.Duration) {
	if last := c.window.Last(); last != nil && last.Position != c.windowEnd {
		c.windowEnd, c.windowEndAt = last.Position, barrierStart
	}
}

func (r *route) recordHealth(satisfied checkpoint) {
	if satisfied.isFromParent {
		r.healthyAt = max(r.healthyAt, satisfied.start)
	}
}

// applyCheckpoints removes the checkpoints that the window has reached, and reports whether confirmedAt advanced.
func (c *channel) applyCheckpoints() (isAdvanced bool) {
	c.checkpoints = slices.DeleteFunc(c.checkpoints, func(passed checkpoint) bool {
		if !c.window.hasReached(passed.position, &c.listed) {
			return false
		}
		c.route.recordHealth(passed)
		if passed.start > c.confirmedAt {
			c.confirmedAt, c.isAbsent, isAdvanced = passed.start, false, true
		}
		return true
	})
	return isAdvanced
}
