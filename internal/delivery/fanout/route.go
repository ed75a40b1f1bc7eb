package fanout

import (
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

const (
	// staleAfter is the age of the last confirmation at which a node starts to probe other parents. It is two barrier
	// intervals, which leaves 200 ms to change parent before an edge must stop serving playlists.
	staleAfter = 2 * barrierInterval
	// Probes start at the minimum interval, and slow down as an outage lasts. An edge probes less often than a relay,
	// because a relay holds a barrier until it has found the writer.
	minOriginProbeInterval = 25 * time.Millisecond
	minRelayProbeInterval  = 100 * time.Millisecond
	maxRelayProbeInterval  = time.Second
	// Probes rotate among the first minCandidateCount usable nodes of a channel's order, and one more for each
	// candidateGrowthInterval of trouble. Each new candidate costs two TLS handshakes, and a relay then probes origins
	// in turn, so rotating through all nodes makes an overload spread.
	minCandidateCount       = 2
	candidateGrowthInterval = 4 * time.Second
	// relayGracePeriod is how long an edge waits for its own relay after another parent passed. After a change of
	// writer all relays recover within milliseconds of each other, and no edge should move.
	relayGracePeriod = 50 * time.Millisecond
	// originFallbackDelay is how long an edge probes only relays before it also probes origins.
	originFallbackDelay = 1500 * time.Millisecond
	// relocationInterval separates the probes of an edge that works, but should leave its parent.
	relocationInterval = time.Second
	// avoidanceDuration is how long a channel avoids a parent that refused it or failed it.
	avoidanceDuration = 10 * time.Second
	// maxStaleBackoff limits the doubling of staleAfter for an edge that changes parent repeatedly. The fault is then
	// its own load or link, and each change costs more traffic.
	maxStaleBackoff = 3
)

// route is a channel's choice of parent.
type route struct {
	// parent receives the periodic barriers. It is nil until a probe passes.
	parent       *parent
	isSubscribed bool
	// isBroadcasting reports that the newest barrier result was partlog.BarrierConfirmed rather than partlog.BarrierAbsent.
	isBroadcasting bool
	// isFallback reports that an edge uses an origin only because no relay passed.
	isFallback bool
	// offeredWriter is the origin that, according to an edge's relay, has room for a direct subscription.
	offeredWriter string
	// changedAt is when parent was last set or cleared, and resultStart is the start of the newest passed barrier.
	changedAt, resultStart time.Duration
	// healthyAt is the start of the newest barrier that parent itself passed, and delivered the records for. A probe
	// that passes elsewhere can confirm the window, but says nothing about parent.
	healthyAt    time.Duration
	staleBackoff int
	// fetched lists the positions that have been requested from parent.
	fetched []media.Position

	// The remaining fields hold the search for another parent.
	nextProbeAt, nextRelocationAt time.Duration
	// skippedRelayCount is how far refusals have moved the start of the channel's order of relays.
	skippedRelayCount int
	refusalCount      int
	relayCursor       int
	originCursor      int
	lastProbed        *parent
	writerHint        string
	challenger        *challenger
	avoidUntil        map[string]time.Duration
}

// challenger is a parent that passed a barrier while the channel's own did not.
type challenger struct {
	parent   *parent
	writer   string
	passedAt time.Duration
}

// troubleStart returns the time from which the channel needs another parent, unless a barrier succeeds first.
func (c *channel) troubleStart() time.Duration {
	if c.route.parent == nil {
		return c.route.changedAt
	}
	return max(c.route.healthyAt+staleAfter, c.route.changedAt+staleAfter<<c.route.staleBackoff)
}

func (r *route) hasParentWithRole(role topology.Role) bool {
	return r.parent != nil && r.parent.node.Role == role
}

// needsAnotherRelay reports that an edge's parent works, but is an origin of last resort or a draining relay.
func (r *route) needsAnotherRelay() bool {
	return r.isFallback || r.hasParentWithRole(topology.RoleRelay) && r.parent.node.IsDraining
}

// selectProbeTargets returns the nodes that should receive a barrier for the channel now, besides its parent.
func (t *tree) selectProbeTargets(now time.Duration, state *channel) []topology.Node {
	route := &state.route
	troubleDuration := now - state.troubleStart()
	if troubleDuration < 0 {
		route.challenger, route.nextProbeAt = nil, 0
		t.wakeAt(now - troubleDuration)
		return t.selectRelocationTargets(now, state)
	}
	defer func() { t.wakeAt(route.nextProbeAt) }()
	if now < route.nextProbeAt {
		return nil
	}
	var targets []topology.Node
	interval := min(max(minOriginProbeInterval, troubleDuration/10), barrierInterval)
	if t.self.Role == topology.RoleEdge {
		if targets = t.selectCandidate(now, state, topology.RoleRelay, &route.relayCursor); len(targets) > 0 {
			interval = min(max(minRelayProbeInterval, troubleDuration/2), maxRelayProbeInterval)
		}
	}
	if len(targets) == 0 || troubleDuration >= originFallbackDelay {
		targets = append(targets, t.selectCandidate(now, state, topology.RoleOrigin, &route.originCursor)...)
		targets = append(targets, t.selectNamedNode(now, route.writerHint)...)
	}
	route.nextProbeAt = now + interval - time.Duration(t.random.Int64N(int64(interval/4)))
	return targets
}

// selectRelocationTargets returns a parent that would be better than the channel's own, which works, or none.
func (t *tree) selectRelocationTargets(now time.Duration, state *channel) []topology.Node {
	route := &state.route
	if !route.needsAnotherRelay() && route.healthyAt >= route.changedAt {
		route.relayCursor, route.skippedRelayCount, route.refusalCount = 0, 0, 0
	}
	if now < route.nextRelocationAt {
		return nil
	}
	var targets []topology.Node
	if route.needsAnotherRelay() {
		targets = t.selectCandidate(now, state, topology.RoleRelay, &route.relayCursor)
	} else if now >= route.avoidUntil[route.offeredWriter] {
		targets = t.selectNamedNode(now, route.offeredWriter)
	}
	if len(targets) > 0 {
		route.nextRelocationAt = now + relocationInterval
	}
	return targets
}

// selectNamedNode returns the node with the given name, or none if it is unknown or its connection just failed.
func (t *tree) selectNamedNode(now time.Duration, name string) []topology.Node {
	if node, isFound := t.findNode(name); isFound && t.isReachable(now, name) {
		return []topology.Node{node}
	}
	return nil
}

// selectCandidate returns the next of the first few usable nodes of a role in the channel's rendezvous order, or none.
// The order alternates zones, because a zone that is cut off would otherwise hold all candidates of some channels.
func (t *tree) selectCandidate(now time.Duration, state *channel, role topology.Role, cursor *int) []topology.Node {
	route := &state.route
	ranked := topology.RankNodes(state.name, t.directory.ListNodes(role))
	ranked = topology.InterleaveZones(ranked, func(node topology.Node) string { return node.Zone })
	candidates := slices.DeleteFunc(ranked, func(node topology.Node) bool {
		isParent := route.parent != nil && route.parent.node.Name == node.Name
		isUnsuitableRelay := role == topology.RoleRelay && (node.IsDraining || now < route.avoidUntil[node.Name])
		return isParent || isUnsuitableRelay || !t.isReachable(now, node.Name)
	})
	if len(candidates) == 0 {
		return nil
	}
	candidateCount := minCandidateCount + int(max(now-state.troubleStart(), 0)/candidateGrowthInterval)
	index := *cursor % candidateCount
	*cursor++
	if role == topology.RoleRelay {
		index += route.skippedRelayCount
	}
	return []topology.Node{candidates[index%len(candidates)]}
}

func (t *tree) probeSoon(now time.Duration, state *channel) {
	state.route.nextProbeAt = now
	t.wakeAt(now)
}

// handleMoved follows an origin's referral to the channel's writer.
func (t *tree) handleMoved(now time.Duration, state *channel, sender *parent, result message) {
	route := &state.route
	if sender == route.parent && result.barrierStart >= route.changedAt {
		t.dropParent(now, state)
	}
	if writer := result.confirmation.Writer; writer != route.writerHint {
		route.writerHint = writer
		t.probeSoon(now, state)
	}
}

// considerParent decides whether a node that passed a barrier replaces the channel's parent. writer is the origin
// that would accept a direct subscription, if any.
func (t *tree) considerParent(now time.Duration, state *channel, sender *parent, barrierStart time.Duration, writer string) {
	route := &state.route
	isTroubled := now >= state.troubleStart()
	isSenderRelay := sender.node.Role == topology.RoleRelay
	switch {
	case barrierStart < route.changedAt:
	case sender == route.parent:
		if isSenderRelay {
			route.offeredWriter = writer
		}
	case sender.node.Name == writer && route.offeredWriter == writer:
		t.adoptParent(now, state, sender, writer)
	case isTroubled && route.hasParentWithRole(topology.RoleRelay):
		if route.challenger == nil || isSenderRelay && route.challenger.parent.node.Role != topology.RoleRelay {
			route.challenger = &challenger{parent: sender, writer: writer, passedAt: now}
			t.wakeAt(now + relayGracePeriod)
		}
	case isTroubled || isSenderRelay && route.needsAnotherRelay():
		t.adoptParent(now, state, sender, writer)
	}
}

// promoteChallenger adopts the challenger if the channel's relay has not recovered within its grace period.
func (t *tree) promoteChallenger(now time.Duration, state *channel) {
	route := &state.route
	switch challenger := route.challenger; {
	case challenger == nil:
	case challenger.parent.link == nil || now < state.troubleStart():
		route.challenger = nil
	case now < challenger.passedAt+relayGracePeriod:
		t.wakeAt(challenger.passedAt + relayGracePeriod)
	default:
		staleBackoff := 0
		if now-route.changedAt < avoidanceDuration {
			staleBackoff = min(route.staleBackoff+1, maxStaleBackoff)
		}
		t.adoptParent(now, state, challenger.parent, challenger.writer)
		route.staleBackoff = staleBackoff
	}
}

func (t *tree) adoptParent(now time.Duration, state *channel, adopted *parent, writer string) {
	route := &state.route
	if route.hasParentWithRole(topology.RoleOrigin) && !route.isFallback {
		route.avoid(now, route.parent)
	}
	t.dropParent(now, state)
	if t.self.Role == topology.RoleEdge {
		if offered := t.selectNamedNode(now, writer); len(offered) > 0 && now >= route.avoidUntil[writer] {
			adopted = t.useParent(now, offered[0])
		} else {
			route.isFallback = adopted.node.Role == topology.RoleOrigin
		}
	}
	route.parent = adopted
	t.metrics.parentChangeCount.Inc()
	t.subscribeUpstream(state)
}

// handleRefusal looks for a parent with room.
func (t *tree) handleRefusal(now time.Duration, state *channel, skipCount int) {
	route := &state.route
	isFallback, isRelay := route.isFallback, route.hasParentWithRole(topology.RoleRelay)
	t.abandonParent(now, state)
	switch {
	case isFallback:
		route.nextProbeAt = now + maxRelayProbeInterval
	case isRelay:
		// A relay does not know how many later ones are full, so each further refusal also adds a growing random jump.
		relayCount := len(t.directory.ListNodes(topology.RoleRelay))
		route.relayCursor = 0
		route.skippedRelayCount = min(route.skippedRelayCount+skipCount+t.random.IntN(1<<min(route.refusalCount, 8)), relayCount)
		route.refusalCount++
	}
}

// abandonParent drops a parent that failed or refused the channel, and avoids it for a while.
func (t *tree) abandonParent(now time.Duration, state *channel) {
	state.route.avoid(now, state.route.parent)
	t.dropParent(now, state)
}

func (t *tree) dropParent(now time.Duration, state *channel) {
	t.unsubscribeUpstream(state)
	route := &state.route
	route.parent, route.challenger, route.offeredWriter = nil, nil, ""
	route.isFallback, route.staleBackoff, route.changedAt = false, 0, now
	t.probeSoon(now, state)
}

func (r *route) avoid(now time.Duration, avoided *parent) {
	if r.avoidUntil == nil {
		r.avoidUntil = map[string]time.Duration{}
	}
	r.avoidUntil[avoided.node.Name] = now + avoidanceDuration
}
