package fanout

import (
	"maps"
	"slices"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// idleParentTimeout closes the link to a parent that has been sent no barrier.
const idleParentTimeout = 10 * time.Second

// parent is a node that this one sends barriers or subscriptions to.
type parent struct {
	node topology.Node
	// link is nil after a failure. The entry then only delays the next attempt.
	link       link
	lastUsedAt time.Duration
	// roundTrip is the least that was measured on the link, or 0 until it is connected. hasLanes reports that it was far then.
	roundTrip time.Duration
	hasLanes  bool
	// isOnlyStandby reports that no channel has used the link yet.
	isOnlyStandby bool
	// lastPeriodicAt is the start of the last periodic barrier that was sent for a subscription.
	lastPeriodicAt time.Duration
	// Barriers have their own connection from isolatedAt to isolatedUntil.
	isolatedAt, isolatedUntil time.Duration
	// answeredStart is the start of the newest barrier that has a result, for any channel.
	answeredStart time.Duration
	// queueDelay is the last that an origin has reported for any channel. It explains late results until busyUntil.
	queueDelay, busyUntil time.Duration
	// recentSize is the number of bytes received. It halves with each periodic barrier.
	recentSize int
	// nextSubscriptionAt paces an archiver's subscriptions.
	nextSubscriptionAt time.Duration
	// fetchCounts holds the unanswered fetches of each lane.
	fetchCounts [laneCount]int
	// backfillQueue holds the channels that may lack payloads, which take turns.
	backfillQueue []*channel
}

func (p *parent) isRelay() bool { return p.node.Role == topology.RoleRelay }

// isQueued reports that a barrier which was sent to an origin at sentAt, and has no result, is probably still waiting there. An origin
// answers each barrier, at most barrierTimeout after it has reached it.
func (p *parent) isQueued(now, sentAt time.Duration) bool {
	return now-sentAt < barrierTimeout || p.answeredStart <= sentAt && now-sentAt < maxQueuedDuration
}

func (t *tree) hasRelays() bool { return len(t.directory.ListNodes(topology.RoleRelay)) > 0 }

// findNode looks a name up among the roles that can be a parent.
func (t *tree) findNode(name string) (topology.Node, bool) {
	for _, role := range []topology.Role{topology.RoleRelay, topology.RoleOrigin} {
		if node, isFound := searchNodes(t.directory.ListNodes(role), name); isFound {
			return node, true
		}
	}
	return topology.Node{}, false
}

func searchNodes(sorted []topology.Node, name string) (topology.Node, bool) {
	index, isFound := slices.BinarySearchFunc(sorted, name, func(node topology.Node, name string) int {
		return strings.Compare(node.Name, name)
	})
	if isFound {
		return sorted[index], true
	}
	return topology.Node{}, false
}

// isReachable keeps a parent whose connection has failed out of the next round of probes.
func (t *tree) isReachable(now time.Duration, name string) bool {
	known := t.parents[name]
	return known == nil || known.link != nil || now-known.lastUsedAt >= minRelayProbeInterval
}

// useParent returns the parent for a node, and connects to it if necessary.
func (t *tree) useParent(now time.Duration, node topology.Node) *parent {
	used := t.parents[node.Name]
	if used == nil || used.link == nil {
		used = &parent{node: node}
		used.link = t.connect(used)
		t.parents[node.Name] = used
	}
	used.lastUsedAt, used.isOnlyStandby = now, false
	return used
}

// refreshParents closes the links to parents that are idle or have restarted, and notes which are draining.
func (t *tree) refreshParents(now time.Duration) {
	for _, name := range slices.Sorted(maps.Keys(t.parents)) {
		known := t.parents[name]
		known.recentSize /= 2
		registered, isRegistered := t.findNode(name)
		hasNewAddress := isRegistered && registered.PeerAddress != known.node.PeerAddress
		if hasNewAddress || now-known.lastUsedAt > idleParentTimeout {
			t.handleParentFailure(now, known)
			delete(t.parents, name)
		} else if isRegistered {
			known.node = registered
		}
	}
}

func (t *tree) handleParentFailure(now time.Duration, failed *parent) {
	if failed.link == nil {
		return
	}
	failed.link.close()
	failed.link, failed.lastUsedAt, failed.backfillQueue = nil, now, nil
	for _, state := range t.channelList {
		if state.route.subscribedTo == failed {
			state.route.subscribedTo = nil
		}
		switch {
		case state.route.parent == failed:
			if t.abandonParent(now, state); failed.isRelay() {
				// An edge that the writer refuses probes again after this time. The relay may be back, and the only node with room.
				state.search.avoidUntil[failed.node.Name] = now + maxProbeInterval
			}
		case state.route.parent == nil && state.search.lastProbed == failed:
			t.probeAt(now, state)
		}
	}
}

func (t *tree) handleParentMessage(now time.Duration, sender *parent, received message) {
	if sender.link == nil {
		return
	}
	sender.recentSize += received.size
	switch received.messageType {
	case typeFetchDone:
		sender.fetchCounts[received.lane]--
		sender.fetchPayloads()
		return
	case typeBarrierResult:
		t.handleBarrierResults(now, sender, received)
		return
	}
	state := t.channels[received.channel]
	if state == nil || state.route.subscribedTo != sender {
		return
	}
	received.records = slices.DeleteFunc(received.records, state.isOfDeletedChannel)
	switch messageType := received.messageType; {
	case messageType == typeHeaders:
		state.window.shareLadder(received.records)
		t.addRecords(state, received.records, false)
		t.attachEarlyPayloads(now, state)
		state.requestNewestPayloads()
		state.requestDeferredPayloads()
	case messageType == typeRecord && len(received.records) == 1:
		t.handleRecord(now, state, received)
	case messageType == typePayload:
		t.handlePayload(now, state, received)
	case messageType != typeRefused && messageType != typeWithdrawn:
	case state.route.parent == nil:
		state.route.subscribedTo, state.route.isEarlySubscriptionRefused = nil, true
	case messageType == typeRefused:
		t.handleRefusal(now, state, received.skipCount)
	default:
		t.dropParent(now, state)
	}
}

// subscribeUpstream subscribes at the channel's parent, if it has one and needs to.
func (t *tree) subscribeUpstream(now time.Duration, state *channel) {
	if route := &state.route; route.parent != nil && route.subscribedTo == nil && state.isBroadcasting && state.needsMedia() && t.admitSubscription(now, state) {
		t.sendSubscription(now, state, route.parent)
	}
}

// subscribeEarly makes a new channel subscribe at a far node together with the probe, which saves its first viewer a round trip.
func (t *tree) subscribeEarly(now time.Duration, state *channel) {
	route, probed := &state.route, state.search.lastProbed
	isFirstChoice := t.self.Role != topology.RoleArchiver && (probed.isRelay() || t.self.Role != topology.RoleEdge || !t.hasRelays())
	if route.parent == nil && route.subscribedTo == nil && !route.isEarlySubscriptionRefused && state.resultStart == 0 && state.needsMedia() &&
		probed.isFar() && isFirstChoice {
		t.sendSubscription(now, state, probed)
	}
}

func (t *tree) sendSubscription(now time.Duration, state *channel, target *parent) {
	isEdge := t.self.Role == topology.RoleEdge
	request := subscriptionRequest{isEdge: isEdge, isFallback: state.route.isFallback || isEdge && state.route.parent == nil && !target.isRelay(), hasLanes: target.hasLanes, expandsCues: true}
	if listed, _ := media.SelectListedRecords(state.window); len(listed) > 0 {
		last := listed[len(listed)-1]
		request.knownStart, request.knownEnd = listed[0].Position, media.Position{Sequence: last.Sequence, Part: last.Part + 1}
	}
	state.route.subscribedTo, state.fetches = target, nil
	state.liveRungs = t.selectLiveRungs(now, state)
	target.link.send(message{messageType: typeSubscribe, channel: state.name, request: request, liveRungs: state.liveRungs})
	state.requestNewestPayloads()
	state.requestDeferredPayloads()
}

func (t *tree) unsubscribeUpstream(state *channel) {
	if source := state.route.subscribedTo; source != nil {
		source.link.send(message{messageType: typeUnsubscribe, channel: state.name})
	}
	state.route.subscribedTo = nil
}
