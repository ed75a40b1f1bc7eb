package metadata

import (
	"context"
	"errors"
	"strings"
	"time"

	"vaselka/internal/transport/wait"
)

// A new etcd may be about to receive a backup, so it proves no absence until it is populated: until a restore has
// completed, or a channel has been created.

const (
	// emptyHistorySuffix follows the history ID, which every role may read, until etcd is populated. A restore replaces it.
	emptyHistorySuffix    = " empty"
	restoredHistorySuffix = " restored"
	// hostReturnTime is how long after a restore a channel without a broadcast may be one whose host is reconnecting.
	hostReturnTime = 3 * time.Second
)

var errNotPopulated = errors.New("the cluster is new, and waits for its first channel or for a restore")

// IsPopulated reports whether a probe has shown that etcd is populated. It does not block.
func (c *Client) IsPopulated() bool { return c.isPopulated.Load() }

func (c *Client) recordHistorySuffix(historySuffix string) {
	if strings.HasSuffix(historySuffix, emptyHistorySuffix) {
		c.lastEmptyTime.Store(new(time.Now()))
	}
	if historySuffix == restoredHistorySuffix {
		c.restoreTime.CompareAndSwap(nil, new(time.Now()))
	}
	lastEmptyTime := c.lastEmptyTime.Load()
	c.isPopulated.Store(historySuffix == "" || lastEmptyTime == nil || time.Since(*lastEmptyTime) > probeInterval+hostReturnTime)
}

func isPopulatedHistory(history Entry[string]) bool {
	return history.Exists() && !strings.HasSuffix(history.Value, emptyHistorySuffix)
}

// CheckPopulated fails unless etcd is populated. Unlike IsPopulated, it succeeds as soon as a restore has completed.
func (c *Channels) CheckPopulated(ctx context.Context) error {
	if c.client.IsPopulated() {
		return nil
	}
	entry, err := NewTable[string](c.client, historyTableName).Get(ctx, historyKey)
	if err == nil && !isPopulatedHistory(entry) {
		return errNotPopulated
	}
	return err
}

// WaitUntilSettled returns once IsPopulated is true. The nodes that have run through a recovery and reach etcd have then registered again.
func (c *Channels) WaitUntilSettled(ctx context.Context) error {
	for !c.client.IsPopulated() {
		if err := c.WaitUntilConfirmed(ctx); err != nil {
			return err
		}
	}
	// A client that has started after the restore cannot tell how recent that was.
	if restoreTime := c.client.restoreTime.Load(); restoreTime != nil && !wait.Sleep(ctx, hostReturnTime-time.Since(*restoreTime)) {
		return ctx.Err()
	}
	return nil
}

// GetHistoryID returns the ID of the etcd cluster that answered the last probe, or "".
func (c *Channels) GetHistoryID() string { return c.client.GetHistoryID() }

// MarkPopulated records that the channels and stores which a new etcd lacks do not exist.
func (c *Channels) MarkPopulated(ctx context.Context) error {
	write, err := NewStoreIdentities(c.client).BuildPut(noLegacyStoreKey, noLegacyStoreValue)
	if err != nil {
		return err
	}
	return c.client.replaceEmptySuffix(ctx, "", write)
}

func (c *Client) replaceEmptySuffix(ctx context.Context, suffix string, clauses ...Clause) error {
	if c.IsPopulated() {
		return nil
	}
	table := NewTable[string](c, historyTableName)
	current, err := c.sendProbe(ctx)
	if err != nil {
		return err
	}
	entry, err := table.Get(ctx, historyKey)
	if err == nil && entry.Value == current.historyID+emptyHistorySuffix {
		entry, _, err = table.CompareAndSwap(ctx, historyKey, entry.Revision, current.historyID+suffix, clauses...) // A conflict has replaced it too.
	}
	if strings.HasSuffix(entry.Value, withdrawnHistorySuffix) {
		return errWithdrawn
	}
	return err
}

// confirmAbsences returns nil once a key that the cache lacks is known not to have existed before the call.
func (t *Table[T]) confirmAbsences(ctx context.Context) error {
	wasPopulated := t.client.IsPopulated()
	switch err := t.WaitUntilConfirmed(ctx); {
	case err != nil:
		return err
	case !t.client.IsPopulated():
		return errNotPopulated
	case !wasPopulated:
		return t.WaitUntilConfirmed(ctx) // The first confirmation may predate the end of the restore.
	}
	return nil
}

// withdrawnHistorySuffix marks an etcd that can never be populated, and whose members stop. It ends with
// emptyHistorySuffix, and one comparison decides between it and the first channel.
const withdrawnHistorySuffix = " withdrawn" + emptyHistorySuffix

var errWithdrawn = errors.New("this control node has founded a second etcd cluster, and is stopping")

// WithdrawIfEmpty marks the etcd of a member in this process as withdrawn, unless it is populated.
func WithdrawIfEmpty(ctx context.Context, store LocalStore) error {
	table := NewTable[string](nil, historyTableName)
	entry, err := table.GetLocal(ctx, store, historyKey)
	historyID, _, _ := strings.Cut(entry.Value, " ")
	if err != nil || entry.Value != historyID+emptyHistorySuffix {
		return err
	}
	write, err := table.BuildPut(historyKey, historyID+withdrawnHistorySuffix)
	if err == nil {
		_, err = store.Txn(ctx, table.buildTransaction(historyKey, entry.Revision, []Clause{write}))
	}
	return err
}

// ReadLocalHistory returns what a member in this process has applied. It needs no quorum.
func ReadLocalHistory(ctx context.Context, store LocalStore) (isPopulated, isWithdrawn bool) {
	entry, _ := NewTable[string](nil, historyTableName).GetLocal(ctx, store, historyKey) // After an error, neither is known.
	return isPopulatedHistory(entry), strings.HasSuffix(entry.Value, withdrawnHistorySuffix)
}
