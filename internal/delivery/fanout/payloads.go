package fanout

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// maxEarlyPayloadCount bounds the payloads of a channel that wait for their headers. It is 2 s of five rungs.
// Further ones are dropped, and fetched once their headers have arrived.
const maxEarlyPayloadCount = 50

// handleRecord adds a pushed record. The rungs that it lacks follow in typePayload, or need a fetch.
func (t *tree) handleRecord(now time.Duration, state *channel, received message) {
	record, source := received.records[0], state.route.subscribedTo
	if received.isAbbreviated && !state.window.expand(&record.Header, received.cueRuns) {
		// The record belongs to a subscription that ended with its window. The next one starts with full headers.
		t.sendSubscription(now, state, source)
		return
	}
	state.route.parentShedRungs, state.route.lastPushAt = received.shedRungs, now
	if !state.route.lastDroppedPayload.IsBefore(record.Position) {
		received.promisedRungs = 0
	}
	for rungs := range splitRungs(received.promisedRungs, source.hasLanes) {
		state.fetches = append(state.fetches, fetch{payloadID: payloadID{record.Position, rungs}, isSent: true, promisedAt: now})
	}
	t.addRecords(state, received.records, true)
	t.attachEarlyPayloads(now, state)
	if record = state.window.FindRecord(record.Position); record != nil && record.MissingRungs() != 0 {
		state.addFetch(record, state.liveRungs&^received.shedRungs)
		state.requestDeferredPayloads()
	}
}

func (t *tree) handlePayload(now time.Duration, state *channel, received message) {
	position := received.payload.position
	if last := state.window.Last(); last == nil || last.IsBefore(position) {
		if len(state.earlyPayloads) < maxEarlyPayloadCount {
			state.earlyPayloads = append(state.earlyPayloads, received)
		} else if state.route.lastDroppedPayload.IsBefore(position) {
			state.route.lastDroppedPayload = position
		}
		return
	}
	known := state.window.FindRecord(position)
	if known == nil || known.Timeline != received.timeline {
		return
	}
	record := &media.Record{Header: known.Header}
	if err := record.AttachPayload(received.payloadBytes, received.omittedRungs); err != nil {
		t.logger.Error("invalid payload from a parent", "channel", state.name, "error", err)
		if source := state.route.subscribedTo; source != nil {
			t.handleParentFailure(now, source)
		}
		return
	}
	t.addRecords(state, []*media.Record{record}, false)
}

// attachEarlyPayloads adds the payloads that overtook their headers on another lane.
func (t *tree) attachEarlyPayloads(now time.Duration, state *channel) {
	early := slices.Clip(state.earlyPayloads)
	state.earlyPayloads = nil
	for _, received := range early {
		t.handlePayload(now, state, received)
	}
}
