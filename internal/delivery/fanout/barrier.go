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
	// suspendedBarrierInterval applies to a suspended channel, whose next record ends it.
	suspendedBarrierInterval = 4 * barrierInterval
	// forwardingInterval is the least time between the barriers that a relay sends for its children, which bounds
	// the load on an origin whatever the number of edges.
	forwardingInterval = 50 * time.Millisecond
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
	nextPeriodicAt   time.Duration
	nextForwardingAt time.Duration
}

// checkpoint is a passed barrier. It confirms the channel once the window has reached position.
type checkpoint struct {
	start        time.Duration
	position     media.Position
	isFromParent bool
}

// barrierWaiter is a child's barrier at a relay. Only a barrier that the relay starts after arrivedAt can answer it.
type barrierWaiter struct {
	child      link
	childStart time.Duration
	arrivedAt  time.Duration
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

func (t *tree) addBarrierWaiters(now time.Duration, child link, request message) {
	for _, query := range request.queries {
		state := t.useChannel(now, query.channel)
		state.barrierWaiters = append(state.barrierWaiters, barrierWaiter{child, request.barrierStart, now})
		t.setTimer(state, max(now, t.schedule.nextForwardingAt))
	}
}

// sendBarriers sends the periodic barriers, the children's barriers and the probes that are due.
func (t *tree) sendBarriers(now time.Duration, channels []*channel, isPeriodicDue bool) {
	isForwardingDue := now >= t.schedule.nextForwardingAt
	batches := barrierBatches{queries: map[*parent][]barrierQuery{}}
	for _, state := range channels {
		t.updateLiveRungs(now, state)
		probeTargets := t.advanceRoute(now, state)
		for _, node := range probeTargets {
			state.search.lastProbed = t.useParent(now, node)
			batches.add(state.search.lastProbed, barrierQuery{state.name, t.sumDemand(now, state)})
		}
		hasNewWaiters := state.updateBarrierWaiters(now)
		isDue := isPeriodicDue && (!state.isSuspended || now-state.lastBarrierAt >= suspendedBarrierInterval) || len(probeTargets) > 0 || hasNewWaiters && isForwardingDue
		if isDue && state.route.parent != nil {
			batches.add(state.route.parent, barrierQuery{state.name, t.sumDemand(now, state)})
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
		target.link.send(message{messageType: typeBarrierRequest, barrierStart: now, queries: batches.queries[target]})
	}
}

// updateBarrierWaiters drops the waiters that timed out, and reports whether one arrived after the last barrier.
func (c *channel) updateBarrierWaiters(now time.Duration) (hasNewWaiters bool) {
	c.barrierWaiters = slices.DeleteFunc(c.barrierWaiters, func(waiter barrierWaiter) bool {
		return now-waiter.arrivedAt > barrierTimeout
	})
	return len(c.barrierWaiters) > 0 && c.barrierWaiters[len(c.barrierWaiters)-1].arrivedAt >= c.lastBarrierAt
}

func (t *tree) handleBarrierResult(now time.Duration, state *channel, sender *parent, result message) {
	confirmation := result.confirmation
	state.observeQueueDelay(now, sender, confirmation)
	switch confirmation.Status {
	case partlog.BarrierUnavailable:
		if !confirmation.HasOnlyHistory {
			if confirmation.QueueDelay > 0 && sender == state.route.parent { // The edges must not suspect their relay either.
				state.answerBarrierWaiters(result.barrierStart, confirmation)
			}
			return
		}
	case partlog.BarrierMoved:
		t.handleMoved(now, state, sender, result)
		return
	}
	state.answerBarrierWaiters(result.barrierStart, confirmation)
	if result.barrierStart >= state.resultStart {
		state.resultStart = result.barrierStart
		state.isBroadcasting = confirmation.Status != partlog.BarrierAbsent
		if state.isSuspended != confirmation.IsSuspended || confirmation.IsSuspended {
			state.isSuspended = confirmation.IsSuspended
			state.notifyWatchers()
		}
		state.id, state.firstSequence = confirmation.ChannelID, confirmation.ChannelFirstSequence
		isAccessChanged := state.updateAccess(confirmation)
		if confirmation.IsUnlisted {
			state.unlistedEnd = confirmation.Position
		}
		if len(state.window) > 0 && state.isOfDeletedChannel(state.window[0]) {
			t.discardWindow(state)
			state.notifyWatchers()
		}
		if passed := (checkpoint{result.barrierStart, confirmation.Position, sender == state.route.parent}); confirmation.HasOnlyHistory {
			state.route.recordHealth(passed)
			t.subscribeUpstream(state)
		} else {
			t.applyResult(state, passed)
		}
		if isAccessChanged { // Only now has the window lost the records to which the new access does not apply.
			state.notifyWatchers()
		}
	}
	t.handlePassedBarrier(state, passedProbe{sender, confirmation.Writer, result.barrierStart, now})
}

// updateAccess applies what a barrier says of the channel's privacy. A writer that has only history may have been replaced,
// so it cannot lift a restriction.
func (c *channel) updateAccess(confirmation partlog.Confirmation) (isChanged bool) {
	requiresToken := confirmation.RequiresToken || confirmation.HasOnlyHistory && c.requiresToken
	isChanged = requiresToken != c.requiresToken || confirmation.IsDeleted != c.isDeleted
	c.requiresToken, c.isDeleted = requiresToken, confirmation.IsDeleted
	return isChanged
}

// applyResult updates a channel with the newest barrier that passed, from whichever parent.
func (t *tree) applyResult(state *channel, passed checkpoint) {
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
		t.subscribeUpstream(state)
		if state.applyCheckpoints() {
			state.notifyWatchers()
		}
	}
}

// discardWindow also ends the subscription. The next one delivers the whole window again, so no hole can remain.
func (t *tree) discardWindow(state *channel) {
	t.unsubscribeUpstream(state)
	state.window, state.listings, state.checkpoints, state.windowEnd = nil, nil, nil, media.Position{}
	state.lastPlayed = media.Position{}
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

func (c *channel) answerBarrierWaiters(start time.Duration, confirmation partlog.Confirmation) {
	if len(c.subscriptions) > maxOfferedEdgeCount {
		confirmation.Writer = ""
	}
	c.barrierWaiters = slices.DeleteFunc(c.barrierWaiters, func(waiter barrierWaiter) bool {
		if waiter.arrivedAt >= start {
			return false
		}
		waiter.child.send(newBarrierResult(c.name, waiter.childStart, confirmation))
		return true
	})
}

func newBarrierResult(channel string, start time.Duration, confirmation partlog.Confirmation) message {
	return message{messageType: typeBarrierResult, channel: channel, barrierStart: start, confirmation: confirmation}
}

// applyCheckpoints removes the checkpoints that the window has reached, and reports whether confirmedAt advanced.
func (c *channel) applyCheckpoints() (isAdvanced bool) {
	c.checkpoints = slices.DeleteFunc(c.checkpoints, func(passed checkpoint) bool {
		if !c.window.hasReached(passed.position) {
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

// startRootBarrier returns the function that sends a Source's results to the child that asked for a barrier. The
// function may be called from any goroutine.
func (t *tree) startRootBarrier(child link, request message) func(channel string, confirmation partlog.Confirmation) {
	acceptsEdge := make(map[string]bool, len(request.queries))
	for _, query := range request.queries {
		acceptsEdge[query.channel] = t.canAcceptEdge(query.channel, subscriptionRequest{})
	}
	return func(channel string, confirmation partlog.Confirmation) {
		if confirmation.Status != partlog.BarrierMoved {
			confirmation.Writer = ""
			if acceptsEdge[channel] {
				confirmation.Writer = t.self.Name
			}
		}
		child.send(newBarrierResult(channel, request.barrierStart, confirmation))
	}
}
