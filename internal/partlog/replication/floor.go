package replication

import (
	"context"
	"math/rand/v2"
	"time"

	"vaselka/internal/partlog"
)

func buildInitialState(floor partlog.State) partlog.State {
	floor.Generation++
	return floor
}

// ReclaimStates deletes, until ctx ends, the states that have had no writer for retention. Only a test may pass less
// than partlog.StateRetention.
func ReclaimStates(ctx context.Context, states *States, retention time.Duration) {
	states.RunReclaimer(ctx, retention, func(state partlog.State) bool { return !state.HasWriter() }, partlog.MergeIntoFloor)
}

// ReadSequenceLimit returns numbers that no channel's media and discontinuity sequence numbers exceed.
func ReadSequenceLimit(ctx context.Context, states *States) (limit, discontinuityLimit uint64, err error) {
	entries, err := states.List(ctx)
	if err != nil {
		return 0, 0, err
	}
	floor, err := states.ReadFloor(ctx)
	for _, entry := range entries {
		floor.Value = partlog.MergeIntoFloor(floor.Value, entry.Value)
	}
	return floor.Value.SequenceLimit, floor.Value.DiscontinuityLimit, err
}

// RestoreSequenceLimit makes new timelines start above those of the cluster that had the given limits at backupTime, in new streams.
func RestoreSequenceLimit(ctx context.Context, states *States, backupLimit, backupDiscontinuityLimit uint64, backupTime time.Time) error {
	var restored partlog.State
	err := states.RaiseFloor(ctx, func(floor partlog.State) partlog.State {
		backup := partlog.Numbering{SequenceLimit: backupLimit, DiscontinuityLimit: backupDiscontinuityLimit}
		restored = partlog.RestoreFloor(floor, backup, backupTime, time.Now(), rand.Uint32())
		return restored
	})
	if err != nil {
		return err
	}
	// A state that exists no longer reads the floor.
	entries, err := states.List(ctx)
	for index := 0; index < len(entries) && err == nil; index++ {
		_, err = modifyState(ctx, states, entries[index], func(state partlog.State) (partlog.State, bool) {
			return state.ApplyRestoredFloor(restored)
		})
	}
	return err
}
