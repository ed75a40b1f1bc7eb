package fanout

import (
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

const (
	// staleAfter is the age of the last confirmation at which a node starts to probe other parents. It is two barrier
	// intervals, which leaves 200 ms to change parent before an edge must stop serving playlists.
	staleAfter = 2 * barrierInterval
	// maxStaleBackoff limits the doubling of staleAfter for an edge that changes parent repeatedly. The fault is then
	// its own load or link, and each change costs more traffic.
	maxStaleBackoff = 3
	// maxRoundTrip is the longest round trip that extends a timeout.
	maxRoundTrip = 500 * time.Millisecond
	// maxCongestionDuration leaves a child the time to shed rungs.
	maxCongestionDuration = 3 * time.Second
	// A far link has a backlog while a pushed or shed payload is backlogRecordCount records behind. That excuses late barriers for maxBacklogDuration.
	backlogRecordCount = 5
	maxBacklogDuration = 10 * time.Second
)

// routeState is the state of a channel's choice of parent. A probe is a barrier sent to a node that is not the parent.
type routeState uint8

const (
	// routeSearching has no parent, and adopts the first node that passes a probe.
	routeSearching routeState = iota
	// routeStable has a parent that passes its barriers.
	routeStable
	// routeRelocating has a working parent that it should leave: a draining relay, an origin of last resort, a
	// relay whose writer has room, or one that may duplicate a far link's traffic. It probes slowly, and adopts only a better node.
	routeRelocating
	// routeSuspect has a parent that passed no barrier for staleAfter, and probes as routeSearching does.
	routeSuspect
	// routeReplacing has a suspect relay and a node that passed, which it adopts after forwardingInterval. After a
	// change of writer all relays recover within that time, and no edge should move.
	routeReplacing
)

// route is a channel's attachment to its parent. Each change of parent starts a new one.
type route struct {
	// parent receives the periodic barriers. It is nil in routeSearching.
	parent    *parent
	startedAt time.Duration
	// subscribedTo is parent or nil. In routeSearching, it can be a far node that has not answered its probe yet.
	subscribedTo               *parent
	isEarlySubscriptionRefused bool
	// lastPushAt is the arrival of the newest pushed record, and parentShedRungs is from it.
	lastPushAt      time.Duration
	parentShedRungs media.RungSet
	// lastDroppedPayload is the newest position of a payload that found channel.earlyPayloads full. The parent will not push it again.
	lastDroppedPayload media.Position
	// roundTrip is the least time that a barrier takes. nextBarrierAt is used only if that shortens the interval.
	roundTrip, nextBarrierAt time.Duration
	// isFallback reports that an edge uses an origin only because no relay passed.
	isFallback bool
	// healthyAt is the start of the newest barrier that parent itself passed, and delivered the records for. A probe
	// that passes elsewhere can confirm the window, but says nothing about parent.
	healthyAt time.Duration
	// answeredAt is the arrival of parent's last result, and answeredStart the start of the newest barrier that it has answered.
	answeredAt, answeredStart time.Duration
	// excusedUntil is the time until which the writer's lack of CPU time explains that barriers are late.
	excusedUntil time.Duration
	// delayedUntil is the same for this node's own delay.
	delayedUntil time.Duration
	staleBackoff int
	// offeredWriter is the origin that, according to an edge's relay, has room for a direct subscription.
	offeredWriter string
	// So that a channel crosses to a region once, an edge moves to firstRelay if its own relay is in another region, or if
	// both receive the channel from a remote writer.
	isInOtherRegion, isCrossing bool
	firstRelay                  string
	// isDetour reports that a relay receives the channel from another region's relay, because it cannot reach the writer.
	isDetour bool
	// replacement is set in routeReplacing.
	replacement *passedProbe
}

// passedProbe is a node that passed a barrier. offeredWriter is the origin that accepts a direct subscription, if any.
type passedProbe struct {
	sender              *parent
	offeredWriter       string
	startedAt, passedAt time.Duration
	isCrossing          bool
	upstreamRoundTrip   time.Duration
}

func (r *route) state(now time.Duration) routeState {
	switch isSuspect := now >= r.outageStart(); {
	case r.parent == nil:
		return routeSearching
	case isSuspect && r.replacement != nil && r.replacement.sender.link != nil && r.isSlowerThan(r.replacement):
		return routeReplacing
	case isSuspect:
		return routeSuspect
	case r.needsAnotherRelay() || r.offeredWriter != "" || r.isCrossing || r.isInOtherRegion || r.isDetour:
		return routeRelocating
	}
	return routeStable
}

// outageStart returns the time from which the channel needs another parent, unless a barrier succeeds first.
func (r *route) outageStart() time.Duration {
	if r.parent == nil {
		return r.startedAt
	}
	// The second round trip is that of a retransmission.
	timeout := max(staleAfter, 2*r.roundTrip+selectBarrierInterval(r.roundTrip)+barrierInterval/2)
	return max(r.healthyAt+timeout, r.startedAt+timeout<<r.staleBackoff, r.excusedUntil, r.delayedUntil)
}

// updateRoundTrip limits the estimate to the longest round trip with which an edge can be current. A slower parent is faulty.
func (c *channel) updateRoundTrip() {
	c.route.roundTrip = min(max(2*c.upstream.getEstimate(), c.route.parent.roundTrip), maxRoundTrip)
}

// isCongested reports that a far parent still pushes records, although its barriers have lately been late. Other far parents share
// the bottleneck, and a second link would start by filling its queue.
func (c *channel) isCongested(now time.Duration) bool {
	r := &c.route
	return c.isBacklogged(now) || r.parent.hasLanes && now-r.lastPushAt < staleAfter+r.roundTrip && now-r.outageStart() < maxCongestionDuration
}

// isBacklogged reports that the queue of a far link explains why pushes and barriers are late. A former parent would keep sending
// that queue, and the next one would send the same payloads again.
func (c *channel) isBacklogged(now time.Duration) bool {
	r := &c.route
	if !r.parent.hasLanes || now-r.lastPushAt >= linkOptions.SilenceTimeout || now-r.outageStart() >= maxBacklogDuration || len(c.window) <= backlogRecordCount {
		return false
	}
	end := c.window[len(c.window)-backlogRecordCount].Position
	return slices.ContainsFunc(c.fetches, func(pending fetch) bool {
		return pending.isSent && pending.position.IsBefore(end) && (pending.promisedAt != 0 || pending.rungs&c.shedding.rungs != 0)
	})
}

// isSlowerThan reports that the parent has not passed the barrier that another node has. If it has, the delay is this node's or the
// writer's, and a second subscription would add to it.
func (r *route) isSlowerThan(passed *passedProbe) bool { return r.healthyAt < passed.startedAt }

func (r *route) hasParentWithRole(role topology.Role) bool {
	return r.parent != nil && r.parent.node.Role == role
}

func (r *route) needsAnotherRelay() bool {
	return r.isFallback || r.hasParentWithRole(topology.RoleRelay) && r.parent.node.IsDraining
}

// advanceRoute runs the timers of the route's state, and returns the nodes to probe now.
func (t *tree) advanceRoute(now time.Duration, state *channel) []topology.Node {
	route := &state.route
	switch route.state(now) {
	case routeReplacing:
		if adoptionAt := route.replacement.passedAt + forwardingInterval; now < adoptionAt {
			t.setTimer(state, adoptionAt)
			return t.selectOutageProbes(now, state)
		}
		if state.isCongested(now) {
			return t.selectOutageProbes(now, state)
		}
		t.adoptReplacement(now, state)
		return nil
	case routeSearching, routeSuspect:
		return t.selectOutageProbes(now, state)
	default:
		route.replacement = nil
		t.setTimer(state, route.outageStart())
		state.search.endOutage(!route.needsAnotherRelay() && route.healthyAt >= route.startedAt)
		return t.selectRelocationProbes(now, state)
	}
}

// handlePassedBarrier decides whether the node that passed a barrier becomes the parent.
func (t *tree) handlePassedBarrier(state *channel, passed passedProbe) {
	route, isRelay := &state.route, passed.sender.isRelay()
	isOfferAccepted := passed.sender.node.Name == passed.offeredWriter && route.offeredWriter == passed.offeredWriter
	switch {
	case passed.startedAt < route.startedAt:
		return
	case passed.sender == route.parent:
		if isRelay {
			route.offeredWriter, route.isCrossing = passed.offeredWriter, passed.isCrossing
		}
		return
	}
	isAdopted := isOfferAccepted
	switch route.state(passed.passedAt) {
	case routeSearching:
		isAdopted = true
	case routeStable:
	case routeRelocating:
		if route.isDetour {
			isAdopted = !isRelay
			break
		}
		isAdopted = isAdopted || isRelay && route.needsAnotherRelay() ||
			passed.sender.node.Name == route.firstRelay && (passed.isCrossing || route.isInOtherRegion)
	case routeSuspect:
		isAdopted = isAdopted || !route.parent.isRelay() && route.isSlowerThan(&passed) && (!isRelay || !state.isBacklogged(passed.passedAt))
		route.replacement = &passed
		t.setTimer(state, passed.passedAt+forwardingInterval)
	case routeReplacing:
		if prefersRelay := t.self.Role == topology.RoleEdge; isRelay == prefersRelay && route.replacement.sender.isRelay() != prefersRelay {
			route.replacement = &passed
		}
	}
	if isAdopted {
		t.adoptParent(passed.passedAt, state, passed)
	}
}

// handleMoved follows an origin's referral to the channel's writer.
func (t *tree) handleMoved(now time.Duration, state *channel, sender *parent, start time.Duration, referral partlog.Confirmation) {
	if sender == state.route.parent && start >= state.route.startedAt {
		t.dropParent(now, state)
	} else if state.route.parent == nil && sender == state.route.subscribedTo {
		t.unsubscribeUpstream(state)
	}
	if writer := referral.Writer; writer != state.search.writerHint {
		state.search.writerHint, state.search.lastWriter = writer, writer
		t.probeAt(now, state)
		t.prepareDirectSubscriptions(now, state, sender, referral)
	}
}

// prepareDirectSubscriptions overlaps two handshakes with a new writer. A relay passes the referral on to the few edges
// that wait for it, and they connect while the relay does.
func (t *tree) prepareDirectSubscriptions(now time.Duration, state *channel, sender *parent, referral partlog.Confirmation) {
	if t.isRemote(sender) {
		return
	}
	if t.self.Role == topology.RoleEdge {
		for _, writer := range t.selectOfferedWriter(now, state, referral.Writer) {
			t.useParent(now, writer)
		}
	}
	var edges []link
	for _, waiter := range state.barrierWaiters {
		if !waiter.isDetour && !slices.Contains(edges, waiter.answer.child) {
			if edges = append(edges, waiter.answer.child); len(edges) > maxOfferedEdgeCount {
				return
			}
		}
	}
	for _, edge := range edges {
		edge.send(message{messageType: typeBarrierResult, results: []barrierResult{{channel: state.name, Confirmation: referral}}})
	}
}

// handleRefusal looks for a parent with room.
func (t *tree) handleRefusal(now time.Duration, state *channel, skipCount int) {
	refused := state.route
	t.abandonParent(now, state)
	if refused.isFallback {
		state.search.nextProbeAt = now + maxProbeInterval
	} else if refused.parent.isRelay() {
		t.skipRelays(&state.search, skipCount)
	}
}

func (t *tree) adoptReplacement(now time.Duration, state *channel) {
	previous := state.route
	t.adoptParent(now, state, *previous.replacement)
	if now-previous.startedAt < avoidanceDuration {
		state.route.staleBackoff = min(previous.staleBackoff+1, maxStaleBackoff)
	}
}

func (t *tree) adoptParent(now time.Duration, state *channel, passed passedProbe) {
	route := &state.route
	if route.hasParentWithRole(topology.RoleOrigin) && !route.isFallback {
		state.search.avoid(now, route.parent)
	}
	early := route.subscribedTo
	if early == passed.sender && route.parent == nil {
		route.subscribedTo = nil
	} else {
		early = nil
	}
	t.dropParent(now, state)
	route.parent, route.subscribedTo = passed.sender, early
	if t.self.Role == topology.RoleEdge {
		if offered := t.selectOfferedWriter(now, state, passed.offeredWriter); len(offered) > 0 {
			route.parent = t.useParent(now, offered[0])
		} else {
			route.isFallback = !passed.sender.isRelay()
		}
	}
	if route.subscribedTo != route.parent {
		t.unsubscribeUpstream(state)
	}
	route.isInOtherRegion = route.parent.isRelay() && t.isInOtherRegion(route.parent.node)
	if !route.parent.isRelay() {
		state.search.lastWriter = route.parent.node.Name
	}
	route.isDetour = route.parent.isRelay() && t.self.Role == topology.RoleRelay
	if route.parent == passed.sender {
		state.upstream.pathRoundTrip = passed.upstreamRoundTrip
	}
	state.updateRoundTrip()
	t.metrics.parentChangeCount.Inc()
	t.subscribeUpstream(now, state)
}

// abandonParent drops a parent that failed or refused the channel, and avoids it for a while.
func (t *tree) abandonParent(now time.Duration, state *channel) {
	state.search.avoid(now, state.route.parent)
	t.dropParent(now, state)
}

func (t *tree) dropParent(now time.Duration, state *channel) {
	t.unsubscribeUpstream(state)
	state.route = route{startedAt: now}
	t.probeAt(now, state)
}
