package replication

import (
	"context"

	"vaselka/internal/partlog"
)

// EndUnknownBroadcast applies partlog.State.EndUnknownBroadcast, also to a channel name that has no state.
func EndUnknownBroadcast(ctx context.Context, states *States, channelName string) error {
	entry, err := states.CreateFromFloor(ctx, channelName, buildInitialState)
	if err == nil {
		_, err = modifyState(ctx, states, entry, partlog.State.EndUnknownBroadcast)
	}
	return err
}
