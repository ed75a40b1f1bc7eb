package fanout

import (
	"math"
	"slices"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

const (
	// minChannelMemory is the least share of the budget that a channel gets. It holds 3 s of the reference ladder.
	minChannelMemory = 4 << 20
	// minKeptDuration is the newest media that is kept whatever its size, because viewers are waiting for it.
	minKeptDuration = 2 * media.Timescale
	// playedSegmentCount is the age, in target durations, of media that players have fetched. They start three back.
	playedSegmentCount = 5
)

// ChannelCapacity returns the number of channels that fit into a Config.MemoryBudget.
func ChannelCapacity(memoryBudget int) int {
	if memoryBudget == 0 {
		return math.MaxInt32
	}
	return memoryBudget / minChannelMemory
}

// evictPlayedPayloads drops each payload that reaches the age of playedSegmentCount at an edge or at the root, whose
// stores have it, or that a confirmed edge no longer needs at a relay. One that a late viewer has fetched again stays, so that
// no client can make the node fetch it more than twice. Below the root, so does one of an earlier timeline, whose stores may be lost.
func (t *tree) evictPlayedPayloads(state *channel) {
	window, index := state.window, len(state.window)-1
	keptTicks := int64(playedSegmentCount * window.Last().TargetDuration * media.Timescale)
	if t.self.Role == topology.RoleRelay {
		keptTicks = media.DurationToTicks(media.Retention + media.MaxListingDelay)
	}
	for ; index >= 0 && keptTicks > 0; index-- {
		keptTicks -= window[index].Duration
	}
	previous := state.lastPlayed
	if index < 0 || !previous.IsBefore(window[index].Position) {
		return
	}
	for state.lastPlayed = window[index].Position; index >= 0 && previous.IsBefore(window[index].Position); index-- {
		if t.isRoot() || window[index].Timeline == window.Last().Timeline {
			window[index] = &media.Record{Header: window[index].Header}
		}
	}
}

// findMissingRecord returns the window's record if it lacks a part of payload, and otherwise nil.
func (t *tree) findMissingRecord(name string, payload payloadID) *media.Record {
	if state := t.channels[name]; state != nil {
		if record := state.window.FindRecord(payload.position); record != nil && record.MissingRungs()&payload.rungs != 0 {
			return record
		}
	}
	return nil
}

// listAwaitedRecords returns the window's copies of those records of which a child has fetched a payload that is still missing.
func (t *tree) listAwaitedRecords(state *channel, records []*media.Record) (awaited []*media.Record) {
	for _, subscription := range state.subscriptions {
		for _, payload := range subscription.deferredFetches {
			missing := t.findMissingRecord(state.name, payload)
			if missing != nil && !slices.Contains(awaited, missing) &&
				slices.ContainsFunc(records, func(record *media.Record) bool { return record.Position == payload.position }) {
				awaited = append(awaited, missing)
			}
		}
	}
	return awaited
}

// evictPayloads drops the oldest payloads that exceed the channel's equal share of the budget. A request fetches them
// again. It modifies the window, and so must precede its publication.
func (t *tree) evictPayloads(window Window) {
	if t.memoryBudget == 0 || t.isRoot() {
		return
	}
	freeSize := t.memoryBudget / max(t.windowCount, 1)
	var newerDuration int64
	for index := len(window) - 1; index >= 0; index-- {
		record := window[index]
		if freeSize -= len(record.Payload); freeSize < 0 && record.Payload != nil && newerDuration >= minKeptDuration {
			window[index] = &media.Record{Header: record.Header}
		}
		newerDuration += record.Duration
	}
}

// shareLadder makes records that have just been decoded use one copy of an unchanged ladder. Rendering a playlist
// reads the ladder of every record, and would otherwise miss the processor's cache for each.
func (w Window) shareLadder(records []*media.Record) {
	previous := w.Last()
	for _, record := range records {
		if previous != nil && slices.Equal(record.Ladder, previous.Ladder) {
			record.Ladder = previous.Ladder
		}
		previous = record
	}
}
