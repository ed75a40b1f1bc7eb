package replication

import (
	"context"
	"fmt"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// OutboxTableName names the etcd table of undelivered events. A key is a channel's name, a slash and a unique suffix.
// Each is written once, which orders a channel's batches, and deleted when its events have been delivered. HistoryKeyPrefix starts the other keys.
const OutboxTableName = "webhook-events"

// EventBatch holds the events of one change of a log state.
type EventBatch struct {
	Events []media.Event `json:"events"`
	// ChannelID is that of the broadcast that the first event belongs to. It is 0 in the batches of earlier releases.
	ChannelID uint64 `json:"channel_id,string,omitempty"`
}

// BuildOutboxWrites returns the writes, if any, that add a swap's events and captions to the outbox. They belong in the swap's transaction.
func BuildOutboxWrites(states *States, swap partlog.StateSwap) ([]metadata.Clause, error) {
	writes, err := buildHistoryWrites(states, swap)
	if len(swap.Events) == 0 || err != nil {
		return writes, err
	}
	// Only one swap replaces a revision. The letter orders the key after those of earlier releases and of their migration.
	key := fmt.Sprintf("%s/r%019d", swap.Channel, swap.Revision)
	batch := EventBatch{Events: swap.Events, ChannelID: swap.Next.ChannelID}
	if swap.Events[0].BroadcastID == swap.Previous.BroadcastID() {
		batch.ChannelID = swap.Previous.ChannelID
	}
	write, err := metadata.NewTable[EventBatch](states.GetClient(), OutboxTableName).BuildPut(key, batch)
	return append(writes, write), err
}

// SetOutboxFull changes a state's IsOutboxFull.
func SetOutboxFull(ctx context.Context, states *States, entry metadata.Entry[partlog.State], isFull bool) error {
	_, err := modifyState(ctx, states, entry, func(state partlog.State) (partlog.State, bool) {
		isChanged := state.IsOutboxFull != isFull
		state.IsOutboxFull = isFull
		return state, isChanged
	})
	return err
}
