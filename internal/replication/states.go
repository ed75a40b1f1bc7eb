package replication

import (
	"context"
	"fmt"

	"vaselka/internal/metadata"
	"vaselka/internal/partlog"
)

// States is the etcd table of log states, keyed by channel name.
type States = metadata.Table[partlog.State]

// NewStates returns the table of log states. The caller runs it.
func NewStates(client *metadata.Client) *States {
	return metadata.NewTable[partlog.State](client, "logs")
}

// RemoveStore records that the named origin has stopped permanently, and returns the number of channels that it
// stored. A channel that has lost all of its stores waits for this, because unreachable stores may still be serving it.
func RemoveStore(ctx context.Context, states *States, nodeName string) (channelCount int, err error) {
	entries, err := states.List(ctx)
	if err != nil {
		return 0, fmt.Errorf("list log states: %w", err)
	}
	for _, entry := range entries {
		for {
			state, isChanged := entry.Value.MarkRemoved(nodeName)
			if !isChanged {
				break
			}
			current, isSwapped, err := states.CompareAndSwap(ctx, entry.Key, entry.Revision, state)
			if err != nil {
				return channelCount, fmt.Errorf("remove store %q of channel %q: %w", nodeName, entry.Key, err)
			}
			if isSwapped {
				channelCount++
			}
			entry = current
		}
	}
	return channelCount, nil
}
