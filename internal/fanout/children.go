package fanout

import (
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/topology"
)

const (
	// minRelayDegree is the number of edges that a relay serves with one channel before it refuses more. At the full
	// ladder's 10.2 Mbit/s that is 330 Mbit/s.
	minRelayDegree = 32
	// maxFallbackEdgeCount is the number of further edges that a writer serves when relays fail them.
	maxFallbackEdgeCount = 16
	// maxDeferredFetchCount bounds the fetches that a parent remembers per subscription. It exceeds a window's length.
	maxDeferredFetchCount = 512
)

// subscription is one child's interest in one channel.
type subscription struct {
	child  link
	isEdge bool
	// deferredFetches are the positions that the child asked for before this node had their payloads.
	deferredFetches []media.Position
}

func (t *tree) handleChildMessage(now time.Duration, child link, received message) {
	switch received.messageType {
	case typeSubscribe:
		t.subscribeChild(t.useChannel(now, received.channel), child, received.request)
	case typeUnsubscribe:
		if state := t.channels[received.channel]; state != nil {
			state.removeSubscription(child)
		}
	case typeFetch:
		t.answerFetch(child, received.channel, received.position)
	case typeBarrierRequest:
		t.addBarrierWaiters(now, child, received)
	}
}

func (t *tree) handleChildFailure(child link) {
	for _, state := range t.channels {
		state.removeSubscription(child)
	}
}

func (c *channel) removeSubscription(child link) {
	c.subscriptions = slices.DeleteFunc(c.subscriptions, func(other *subscription) bool { return other.child == child })
}

func (t *tree) subscribeChild(state *channel, child link, request subscriptionRequest) {
	state.removeSubscription(child)
	if request.isEdge && !t.hasRoomForEdge(state.name, request.isFallback) {
		child.send(message{messageType: typeRefused, channel: state.name})
		return
	}
	added := &subscription{child: child, isEdge: request.isEdge}
	state.subscriptions = append(state.subscriptions, added)
	startIndex, _ := state.window.Search(request.knownStart)
	endIndex, _ := state.window.Search(request.knownEnd)
	added.forward(state, slices.Concat(state.window[:startIndex], state.window[endIndex:]), false)
	t.subscribeUpstream(state)
}

// hasRoomForEdge applies the degree bound. A writer takes a few edges, so that a small channel skips the relay.
// A relay's bound grows with the cluster, so that some relay always has room.
// Edges that found no relay may exceed the writer's bound, but must not overload it while there are relays.
func (t *tree) hasRoomForEdge(channelName string, isFallback bool) bool {
	edgeCount, relayCount := len(t.directory.ListNodes(topology.RoleEdge)), len(t.directory.ListNodes(topology.RoleRelay))
	limit := t.directEdgeLimit
	switch {
	case !t.isRoot():
		limit = max(minRelayDegree, 2*edgeCount/max(relayCount, 1))
	case isFallback && relayCount == 0:
		return true
	case isFallback:
		limit += maxFallbackEdgeCount
	}
	if state := t.channels[channelName]; state != nil {
		for _, subscription := range state.subscriptions {
			if subscription.isEdge {
				limit--
			}
		}
	}
	return limit > 0
}

// forward sends newly added records to the child, and the payloads of its deferred fetches that have arrived.
func (s *subscription) forward(state *channel, added []*media.Record, isLive bool) {
	switch {
	case isLive:
		for _, record := range added {
			s.sendRecord(state, record)
		}
	case len(added) > 0:
		s.child.send(message{messageType: typeHeaders, channel: state.name, records: added})
	}
	s.deferredFetches = slices.DeleteFunc(s.deferredFetches, func(position media.Position) bool {
		if record := state.window.FindRecord(position); record != nil && record.HasPayload() {
			if !isLive || !slices.Contains(added, record) {
				s.sendRecord(state, record)
			}
			return true
		}
		return false
	})
}

func (s *subscription) sendRecord(state *channel, record *media.Record) {
	s.child.send(message{messageType: typeRecord, channel: state.name, records: []*media.Record{record}})
}

func (t *tree) answerFetch(child link, name string, position media.Position) {
	if state := t.channels[name]; state != nil {
		for _, subscription := range state.subscriptions {
			if subscription.child == child {
				subscription.deferredFetches = appendBounded(subscription.deferredFetches, position, maxDeferredFetchCount)
				subscription.forward(state, nil, false)
				state.requestPayloads(position)
			}
		}
	}
	child.send(message{messageType: typeFetchDone, channel: name})
}
