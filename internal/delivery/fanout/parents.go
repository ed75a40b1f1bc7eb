package fanout

import (
	"maps"
	"slices"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// idleParentTimeout closes the link to a parent that has been sent no barrier.
const idleParentTimeout = 10 * time.Second

// parent is a node that this one sends barriers or subscriptions to.
type parent struct {
	node topology.Node
	// link is nil after a failure. The entry then only delays the next attempt.
	link       link
	lastUsedAt time.Duration
	fetchCount int
	// backfillQueue holds the channels that may lack payloads, which take turns.
	backfillQueue []*channel
}

func (p *parent) isRelay() bool { return p.node.Role == topology.RoleRelay }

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
	used.lastUsedAt = now
	return used
}

// refreshParents closes the links to parents that are idle or have restarted, and notes which are draining.
func (t *tree) refreshParents(now time.Duration) {
	for _, name := range slices.Sorted(maps.Keys(t.parents)) {
		known := t.parents[name]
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
	if received.messageType == typeFetchDone {
		sender.fetchCount--
		sender.fetchPayloads()
		return
	}
	state := t.channels[received.channel]
	if state == nil {
		return
	}
	if received.messageType == typeBarrierResult {
		t.handleBarrierResult(now, state, sender, received)
		if received.confirmation.Status == partlog.BarrierConfirmed && sender == state.route.parent {
			state.upstream.addRoundTrip(now, now-received.barrierStart)
		}
		return
	}
	if state.route.parent != sender || !state.route.isSubscribed {
		return
	}
	received.records = slices.DeleteFunc(received.records, state.isOfDeletedChannel)
	state.window.shareLadder(received.records)
	switch received.messageType {
	case typeHeaders:
		t.addRecords(state, received.records, false)
		state.requestNewestPayloads()
		state.requestDeferredPayloads()
	case typeRecord, typePartialRecord:
		t.addRecords(state, received.records, true)
	case typeRefused:
		t.handleRefusal(now, state, received.skipCount)
	case typeWithdrawn:
		t.dropParent(now, state)
	}
}

// subscribeUpstream subscribes at the channel's parent, if it has one and needs to.
func (t *tree) subscribeUpstream(state *channel) {
	route := &state.route
	if route.parent == nil || route.isSubscribed || !state.isBroadcasting || !state.needsMedia() {
		return
	}
	request := subscriptionRequest{isEdge: t.self.Role == topology.RoleEdge, isFallback: route.isFallback}
	if listed, _ := media.SelectListedRecords(state.window); len(listed) > 0 {
		last := listed[len(listed)-1]
		request.knownStart, request.knownEnd = listed[0].Position, media.Position{Sequence: last.Sequence, Part: last.Part + 1}
	}
	route.isSubscribed, state.fetches = true, nil
	route.parent.link.send(message{messageType: typeSubscribe, channel: state.name, request: request, liveRungs: state.liveRungs})
	state.requestNewestPayloads()
	state.requestDeferredPayloads()
}

func (t *tree) unsubscribeUpstream(state *channel) {
	route := &state.route
	if route.isSubscribed && route.parent.link != nil {
		route.parent.link.send(message{messageType: typeUnsubscribe, channel: state.name})
	}
	route.isSubscribed = false
}
