package replication

import (
	"context"
	"time"

	"vaselka/internal/partlog"
)

// The floor of the table of states has the highest sequence and generation numbers of every state that etcd no longer
// holds. A channel name without a state starts from it, so numbers rise whatever the wall clocks say.

func buildInitialState(floor partlog.State) partlog.State {
	floor.Generation++
	return floor
}

func mergeIntoFloor(floor, state partlog.State) partlog.State {
	floor.SequenceLimit, floor.Generation = max(floor.SequenceLimit, state.SequenceLimit), max(floor.Generation, state.Generation)
	floor.DiscontinuityLimit = partlog.MergeDiscontinuityLimits(floor.DiscontinuityLimit, state.DiscontinuityLimit)
	return floor
}

// ReclaimStates deletes, until ctx ends, the states that have had no writer for retention. Only a test may pass less
// than partlog.StateRetention.
func ReclaimStates(ctx context.Context, states *States, retention time.Duration) {
	states.RunReclaimer(ctx, retention, func(state partlog.State) bool { return !state.HasWriter() }, mergeIntoFloor)
}

// ReadSequenceLimit returns numbers that no channel's media and discontinuity sequence numbers exceed.
func ReadSequenceLimit(ctx context.Context, states *States) (limit, discontinuityLimit uint64, err error) {
	entries, err := states.List(ctx)
	if err != nil {
		return 0, 0, err
	}
	floor, err := states.ReadFloor(ctx)
	for _, entry := range entries {
		floor.Value = mergeIntoFloor(floor.Value, entry.Value)
	}
	return floor.Value.SequenceLimit, floor.Value.DiscontinuityLimit, err
}

// RestoreSequenceLimit makes new timelines start above those of the cluster that had the given limits at backupTime.
func RestoreSequenceLimit(ctx context.Context, states *States, backupLimit, backupDiscontinuityLimit uint64, backupTime time.Time) error {
	limit := partlog.EstimateSequenceLimit(backupLimit, backupTime, time.Now())
	err := states.RaiseFloor(ctx, func(floor partlog.State) partlog.State {
		floor.SequenceLimit, floor.IsRestored = max(floor.SequenceLimit, limit), true
		floor.DiscontinuityLimit = max(floor.DiscontinuityLimit, partlog.EstimateDiscontinuityLimit(backupDiscontinuityLimit, limit))
		return floor
	})
	if err != nil {
		return err
	}
	// A state that exists no longer reads the floor.
	entries, err := states.List(ctx)
	for index := 0; index < len(entries) && err == nil; index++ {
		_, err = modifyState(ctx, states, entries[index], func(state partlog.State) (partlog.State, bool) {
			isChanged := state.RestoredSequenceLimit < limit
			state.RestoredSequenceLimit = limit
			return state, isChanged
		})
	}
	return err
}
