package fanout

import (
	"math"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

const (
	// minRelayDegree is the number of edges that a relay serves with one channel before it refuses more. At the full
	// ladder's 10.2 Mbit/s that is 200 Mbit/s.
	minRelayDegree = 20
	// refusalCountDuration is how long a relay counts refusals as one crowd.
	refusalCountDuration = time.Minute
	// maxFallbackEdgeCount is the number of further edges that a writer serves when relays fail them.
	maxFallbackEdgeCount = 16
	// maxDeferredFetchCount bounds the fetches that a parent remembers per subscription. It exceeds a window's length.
	maxDeferredFetchCount = 512
)

// subscription is one child's interest in one channel.
type subscription struct {
	child                         link
	isEdge, hasLanes, expandsCues bool
	liveRungs                     media.RungSet
	// deferredFetches are the payloads that the child asked for before this node had them.
	deferredFetches []payloadID
}

func (t *tree) handleChildMessage(now time.Duration, child link, received message) {
	switch received.messageType {
	case typeSubscribe:
		t.subscribeChild(now, t.useChannel(now, received.channel), child, received.request, received.liveRungs)
	case typeUnsubscribe:
		if state := t.channels[received.channel]; state != nil {
			state.removeSubscription(child)
		}
	case typeFetch:
		t.answerFetch(now, child, received)
	case typeBarrierRequest:
		t.addBarrierWaiters(now, child, received)
		t.recordDemands(now, child, received)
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

func (t *tree) subscribeChild(now time.Duration, state *channel, child link, request subscriptionRequest, liveRungs media.RungSet) {
	state.removeSubscription(child)
	if request.isEdge && !t.canAcceptEdge(state.name, request) {
		child.send(message{messageType: typeRefused, channel: state.name, skipCount: t.countRefusal(now, state)})
		return
	}
	added := &subscription{child: child, isEdge: request.isEdge, hasLanes: request.hasLanes, expandsCues: request.expandsCues, liveRungs: liveRungs}
	state.subscriptions = append(state.subscriptions, added)
	startIndex, _ := state.window.Search(request.knownStart)
	endIndex, _ := state.window.Search(request.knownEnd)
	added.sendHeaders(state, slices.Concat(state.window[:startIndex], state.window[endIndex:]))
	t.updateLiveRungs(now, state)
	t.subscribeUpstream(now, state)
}

// countRefusal returns the number of relays that a refused edge should skip. A crowd of edges, which all ask the same
// relay first, thereby fills the next relays in one step. Each is left a fifth of its degree for edges that collide.
func (t *tree) countRefusal(now time.Duration, state *channel) (skipCount int) {
	if now-state.firstRefusalAt > refusalCountDuration {
		state.firstRefusalAt, state.refusalCount = now, 0
	}
	state.refusalCount++
	return (state.refusalCount - 1) / (t.relayDegree() * 4 / 5)
}

// relayDegree returns the number of edges that a relay serves with one channel. It grows with the cluster: so that
// some relay always has room, and so that a writer has about as many relays as a relay has edges, at most.
func (t *tree) relayDegree() int {
	edgeCount, relayCount := len(t.directory.ListNodes(topology.RoleEdge)), len(t.directory.ListNodes(topology.RoleRelay))
	return max(minRelayDegree, int(math.Sqrt(float64(edgeCount))), 2*edgeCount/max(relayCount, 1))
}

// canAcceptEdge applies the degree bound and the memory budget. A writer takes a few edges, so that a small channel
// skips the relay. Edges that found no relay may exceed the writer's bound, but must not overload it while there are relays.
func (t *tree) canAcceptEdge(channelName string, request subscriptionRequest) bool {
	limit, state := t.directEdgeLimit, t.channels[channelName]
	switch {
	case !t.isRoot() && len(state.window) == 0 && t.windowCount >= ChannelCapacity(t.memoryBudget):
		return false
	case !t.isRoot() && request.knownEnd != media.Position{}:
		// The edge has lost its parent, and each refusal would delay its viewers by a connection and a barrier.
		limit = 2 * t.relayDegree()
	case !t.isRoot():
		limit = t.relayDegree()
	case request.isFallback && !t.hasRelays():
		return true
	case request.isFallback:
		limit += maxFallbackEdgeCount
	}
	if state != nil {
		for _, subscription := range state.subscriptions {
			if subscription.isEdge {
				limit--
			}
		}
	}
	return limit > 0
}

// forwardRecords sends newly added records to each child, and the payloads of its deferred fetches that have arrived.
func (c *channel) forwardRecords(added []*media.Record, isLive bool) {
	if len(c.subscriptions) == 0 {
		return
	}
	if isLive {
		for _, record := range added {
			c.pushRecord(record)
		}
	}
	for _, subscription := range c.subscriptions {
		if !isLive {
			subscription.sendHeaders(c, added)
		}
		subscription.sendDeferredPayloads(c)
	}
}

// pushRecord sends a record with the live rungs that may share its message, and defers the others.
func (c *channel) pushRecord(record *media.Record) {
	withAllCues := message{messageType: typeRecord, channel: c.name, records: []*media.Record{record}, shedRungs: c.getShedRungs()}
	withChangedCues := withAllCues
	if header := c.window.abbreviate(&record.Header); header != nil {
		withAllCues.records[0], withAllCues.isAbbreviated = &media.Record{Header: *header, Payload: record.Payload, OmittedRungs: record.OmittedRungs}, true
		withChangedCues = c.window.omitKnownCues(withAllCues)
	}
	missingRungs, allRungs := record.MissingRungs(), (&media.Record{Header: record.Header}).MissingRungs()
	for _, s := range c.subscriptions {
		pushed := withAllCues
		if s.expandsCues {
			pushed = withChangedCues
		}
		rungs := s.liveRungs & allRungs &^ (missingRungs & pushed.shedRungs)
		if pushed.promisedRungs = rungs; !s.hasLanes {
			pushed.promisedRungs &= missingRungs
		}
		pushed.payload.rungs = rungs &^ pushed.promisedRungs
		s.child.send(pushed)
		for rung := range splitRungs(pushed.promisedRungs, true) {
			s.deferredFetches = appendBounded(s.deferredFetches, payloadID{record.Position, rung}, maxDeferredFetchCount)
		}
	}
}

func (s *subscription) sendHeaders(state *channel, records []*media.Record) {
	if len(records) > 0 {
		s.child.send(message{messageType: typeHeaders, channel: state.name, records: records})
	}
}

// sendDeferredPayloads sends each deferred rung that has arrived, so that none waits for a higher one.
func (s *subscription) sendDeferredPayloads(state *channel) {
	remaining := s.deferredFetches[:0]
	for _, payload := range s.deferredFetches {
		if record := state.window.FindRecord(payload.position); record != nil {
			for rungs := range splitRungs(payload.rungs&^record.MissingRungs(), s.hasLanes) {
				s.child.send(message{
					messageType: typePayload, channel: state.name, records: []*media.Record{record}, payload: payloadID{rungs: rungs},
					lane: selectLadderLane(record.Ladder, rungs, s.hasLanes),
				})
			}
			payload.rungs &= record.MissingRungs()
		}
		if payload.rungs != 0 {
			remaining = append(remaining, payload)
		}
	}
	s.deferredFetches = remaining
}

func (t *tree) answerFetch(now time.Duration, child link, request message) {
	if state := t.channels[request.channel]; state != nil {
		for _, subscription := range state.subscriptions {
			if subscription.child != child {
				continue
			}
			subscription.liveRungs = request.liveRungs
			if t.updateLiveRungs(now, state); request.payload.rungs != 0 {
				subscription.deferredFetches = appendBounded(subscription.deferredFetches, request.payload, maxDeferredFetchCount)
				subscription.sendDeferredPayloads(state)
				state.requestDeferredPayloads()
			}
		}
	}
	child.send(message{messageType: typeFetchDone, channel: request.channel, lane: request.lane})
}

// requestDeferredPayloads fetches what the children are waiting for.
func (c *channel) requestDeferredPayloads() {
	for _, subscription := range c.subscriptions {
		for _, payload := range subscription.deferredFetches {
			if record := c.window.FindRecord(payload.position); record != nil {
				c.addFetch(record, payload.rungs)
			}
		}
	}
	c.startBackfill()
}
