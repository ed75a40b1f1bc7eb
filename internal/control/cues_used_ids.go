package control

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/origin"
)

const (
	cueIDReclaimInterval = time.Minute
	// cueIDCopyInterval is far below the 8 s in which a channel's rate limit lets its log state forget an ID.
	cueIDCopyInterval = time.Second
	// cueIDReclaimBatchSize is within etcd's limit on the operations of a transaction.
	cueIDReclaimBatchSize    = 100
	maxCueIDTransactionCount = 16
)

// recordCueID creates a key of UsedCueIDs. The only error says that the change is pending.
func (a *API) recordCueID(ctx context.Context, key string) error {
	if a.UsedCueIDs.Cached(key).Exists() {
		return nil
	}
	if _, _, err := a.UsedCueIDs.CompareAndSwap(ctx, key, 0, struct{}{}); err != nil {
		return newPendingError("viewers get the change, but etcd has not recorded the cue's ID; repeat the request: %v", err)
	}
	return nil
}

// ReclaimCueIDs keeps UsedCueIDs in step with the log states, until ctx ends. It deletes the IDs of ended broadcasts, and adds
// those of encoders' cues, which pass no control node.
func (a *API) ReclaimCueIDs(ctx context.Context) {
	for copyTicks, reclaimTicks := time.Tick(cueIDCopyInterval), time.Tick(cueIDReclaimInterval); ; {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-copyTicks:
			err = a.copyRecentCueIDs(ctx)
		case <-reclaimTicks:
			err = a.deleteEndedCueIDs(ctx)
		}
		if err != nil {
			a.Logger.Debug("the used cue IDs were not updated", "error", err)
		}
	}
}

func (a *API) copyRecentCueIDs(ctx context.Context) error {
	if !a.UsedCueIDs.IsCurrent() {
		return metadata.ErrUnavailable
	}
	var keys []string
	for _, entry := range a.States.FilterCached(func(entry stateEntry) bool { return len(entry.Value.RecentCueIDs) > 0 }) {
		for _, id := range entry.Value.RecentCueIDs {
			if key := origin.FormatCueKey(entry.Key, entry.Value.BroadcastID(), id); entry.Value.IsOpen() && !a.UsedCueIDs.Cached(key).Exists() {
				keys = append(keys, key)
			}
		}
	}
	// A pass must end before a state forgets an ID, however many channels there are and however long a commit takes.
	var group errgroup.Group
	group.SetLimit(maxCueIDTransactionCount)
	for batch := range slices.Chunk(keys, cueIDReclaimBatchSize) {
		group.Go(func() error { return a.createCueIDs(ctx, batch) })
	}
	return group.Wait()
}

// createCueIDs writes keys of UsedCueIDs in one transaction. If another node has created the first, it continues with the others that
// the cache still lacks.
func (a *API) createCueIDs(ctx context.Context, keys []string) error {
	for len(keys) > 0 {
		var others []metadata.Clause
		for _, key := range keys[1:] {
			write, err := a.UsedCueIDs.BuildPut(key, struct{}{})
			if others = append(others, write); err != nil {
				return err
			}
		}
		if _, isSwapped, err := a.UsedCueIDs.CompareAndSwap(ctx, keys[0], 0, struct{}{}, others...); isSwapped || err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys[1:], func(key string) bool { return a.UsedCueIDs.Cached(key).Exists() })
	}
	return nil
}

func (a *API) deleteEndedCueIDs(ctx context.Context) error {
	entries := a.UsedCueIDs.ListCached()
	if err := a.States.WaitUntilConfirmed(ctx); err != nil {
		return err
	}
	ended := slices.DeleteFunc(entries, func(entry metadata.Entry[struct{}]) bool {
		channelName, _, _ := strings.Cut(entry.Key, "/")
		state := a.States.Cached(channelName).Value
		return state.IsOpen() && strings.HasPrefix(entry.Key, origin.FormatCueKey(channelName, state.BroadcastID(), ""))
	})
	return deleteEntries(ctx, a.UsedCueIDs, ended)
}

// deleteEntries deletes keys in few transactions. It skips those of one whose first entry has changed.
func deleteEntries(ctx context.Context, table *metadata.Table[struct{}], entries []metadata.Entry[struct{}]) error {
	for batch := range slices.Chunk(entries, cueIDReclaimBatchSize) {
		var others []metadata.Clause
		for _, entry := range batch[1:] {
			others = append(others, table.BuildDeletion(entry.Key))
		}
		if _, err := table.CompareAndDelete(ctx, batch[0].Key, batch[0].Revision, others...); err != nil {
			return err
		}
	}
	return nil
}
