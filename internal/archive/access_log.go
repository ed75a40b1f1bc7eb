package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
)

// The access log outlasts etcd, so that a recovery lifts no restriction that followed its backup. A batch's key starts with its last
// position, and ends with its hash, so that the equal batches of several control nodes are one object.

const (
	accessLogPrefix = "v1/access-log/"
	// accessLogReadCount is the number of batches that are read at once.
	accessLogReadCount = 64
	// accessLogIdleTimeout is the time without an answer of the store after which a read fails.
	accessLogIdleTimeout = 3 * time.Second
)

type accessBatch struct {
	Changes []metadata.AccessChange `json:"changes"`
}

func formatAccessKeyPrefix(position metadata.Position) string {
	return fmt.Sprintf("%s%016x-%016x", accessLogPrefix, position.HistoryTime, position.Revision)
}

func compareAccessChanges(a, b metadata.AccessChange) int { return a.Position.Compare(b.Position) }

// AppendAccessChanges stores at least one change. It may be repeated.
func (a *Archive) AppendAccessChanges(ctx context.Context, changes []metadata.AccessChange) error {
	data := encodeJSON(accessBatch{changes})
	lastPosition := slices.MaxFunc(changes, compareAccessChanges).Position
	return a.store.Put(ctx, fmt.Sprintf("%s-%.8x", formatAccessKeyPrefix(lastPosition), sha256.Sum256(data)), data)
}

// ReadAccessChanges returns the changes that follow a position, in order and possibly repeated. With an error, it returns those that it
// has read.
func (a *Archive) ReadAccessChanges(ctx context.Context, after metadata.Position) (changes []metadata.AccessChange, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(accessLogIdleTimeout, func() { cancel(fmt.Errorf("the store has not answered for %v", accessLogIdleTimeout)) })
	defer idleTimer.Stop()
	var mutex sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(accessLogReadCount)
	for entry, err := range a.store.List(ctx, accessLogPrefix, formatAccessKeyPrefix(after)) {
		reads.Go(func() error {
			if err != nil {
				return err
			}
			data, _, err := a.store.Get(ctx, entry.Key)
			if err != nil {
				return err
			}
			idleTimer.Reset(accessLogIdleTimeout)
			batch, err := decodeJSON[accessBatch](data)
			if err != nil {
				return fmt.Errorf("%s: %w", entry.Key, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			changes = append(changes, slices.DeleteFunc(batch.Changes, func(change metadata.AccessChange) bool { return change.Position.Compare(after) <= 0 })...)
			return nil
		})
	}
	err := reads.Wait()
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	slices.SortFunc(changes, compareAccessChanges)
	return changes, err
}
