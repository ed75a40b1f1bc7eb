package fanout

import (
	"math"
	"slices"

	"vaselka/internal/media"
)

const (
	// minChannelMemory is the least share of the budget that a channel gets. It holds 3 s of the reference ladder.
	minChannelMemory = 4 << 20
	// minKeptDuration is the newest media that is kept whatever its size, because viewers are waiting for it.
	minKeptDuration = 2 * media.Timescale
)

// ChannelCapacity returns the number of channels that fit into a Config.MemoryBudget.
func ChannelCapacity(memoryBudget int) int {
	if memoryBudget == 0 {
		return math.MaxInt32
	}
	return memoryBudget / minChannelMemory
}

// evictPayloads drops the oldest payloads that exceed the channel's equal share of the budget. A request fetches them
// again. It modifies the window, and so must precede its publication.
func (t *tree) evictPayloads(window Window) {
	if t.memoryBudget == 0 || t.isRoot() {
		return
	}
	room := t.memoryBudget / max(t.windowCount, 1)
	var newerDuration int64
	for index := len(window) - 1; index >= 0; index-- {
		record := window[index]
		if room -= len(record.Payload); room < 0 && record.Payload != nil && newerDuration >= minKeptDuration {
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
