package metadata

import (
	"context"
	"slices"
	"strings"
	"time"

	"vaselka/internal/transport/wait"
)

const (
	reclaimPageSize = 1000
	// reclaimBatchSize leaves room for the floor within maxOperationCount.
	reclaimBatchSize = 100
	// reclaimBatchInterval lets a creation succeed between two changes of the floor.
	reclaimBatchInterval = 50 * time.Millisecond
)

// A table's floor is one key that stands for all of its reclaimed keys. A creation that depends on the floor's revision
// cannot take a reclaimed key for one that never existed.

// floors returns the table that holds t's floor, and the floor's key.
func (t *Table[T]) floors() (table *Table[T], key string) {
	return &Table[T]{client: t.client, prefix: keyPrefix + "floors/"}, strings.Trim(t.prefix[len(keyPrefix):], "/")
}

// ReadFloor returns the table's floor, which does not exist until it is first raised.
func (t *Table[T]) ReadFloor(ctx context.Context) (Entry[T], error) {
	floors, key := t.floors()
	return floors.Get(ctx, key)
}

// RaiseFloor replaces the table's floor with the result of raise.
func (t *Table[T]) RaiseFloor(ctx context.Context, raise func(floor T) T) error {
	floors, key := t.floors()
	_, err := floors.Update(ctx, key, func(floor Entry[T]) (T, error) { return raise(floor.Value), nil })
	return err
}

// CreateFromFloor gives a key that does not exist the value that build derives from the floor. It returns the key's entry.
func (t *Table[T]) CreateFromFloor(ctx context.Context, key string, build func(floor T) T) (current Entry[T], err error) {
	floors, floorKey := t.floors()
	for err == nil && !current.Exists() {
		var floor Entry[T]
		if floor, err = t.ReadFloor(ctx); err == nil {
			transaction := t.buildTransaction(key, 0, nil)
			transaction.Compare = append(transaction.Compare, floors.buildComparison(floorKey, floor.Revision))
			current, _, err = t.swapValue(ctx, key, build(floor.Value), 0, transaction)
		}
	}
	return current, err
}

// RunReclaimer deletes, until ctx ends, the unused values that have not changed for retention, and merges them into
// the floor. Any number of nodes may run it.
func (t *Table[T]) RunReclaimer(ctx context.Context, retention time.Duration, isUnused func(T) bool, merge func(floor, value T) T) {
	for oldRevision := int64(0); ctx.Err() == nil; {
		var err error
		if oldRevision, err = t.reclaimKeys(ctx, oldRevision, isUnused, merge); err != nil {
			t.client.logger.Debug("unused keys were not reclaimed", "prefix", t.prefix, "error", err)
		}
		wait.Sleep(ctx, retention)
	}
}

// reclaimKeys deletes the unused values that were written by oldRevision, and returns the current revision.
func (t *Table[T]) reclaimKeys(ctx context.Context, oldRevision int64, isUnused func(T) bool, merge func(floor, value T) T) (int64, error) {
	request := t.buildListRequest()
	request.Limit = reclaimPageSize
	for {
		page, err := t.client.readRange(ctx, request)
		if err != nil {
			return 0, err
		}
		var unused []Entry[T]
		for _, pair := range page.Kvs {
			if entry, err := t.decodeEntry(pair); err == nil && entry.Revision <= oldRevision && isUnused(entry.Value) {
				unused = append(unused, entry)
			}
		}
		for batch := range slices.Chunk(unused, reclaimBatchSize) {
			if err := t.reclaimBatch(ctx, batch, merge); err != nil {
				return 0, err
			}
			sleepWithJitter(ctx, reclaimBatchInterval)
		}
		if !page.More {
			return page.Header.Revision, nil
		}
		request = t.buildListRequest()
		request.Key, request.Limit = slices.Concat(page.Kvs[len(page.Kvs)-1].Key, []byte{0}), reclaimPageSize
	}
}

// reclaimBatch deletes nothing if any of the entries has changed. The next round then finds the others again.
func (t *Table[T]) reclaimBatch(ctx context.Context, entries []Entry[T], merge func(floor, value T) T) error {
	floor, err := t.ReadFloor(ctx)
	if err != nil {
		return err
	}
	floors, floorKey := t.floors()
	transaction := floors.buildTransaction(floorKey, floor.Revision, nil)
	for _, entry := range entries {
		floor.Value = merge(floor.Value, entry.Value)
		transaction.Compare = append(transaction.Compare, t.buildComparison(entry.Key, entry.Revision))
		transaction.Success = append(transaction.Success, t.BuildDeletion(entry.Key).operation)
	}
	_, _, err = floors.swapValue(ctx, floorKey, floor.Value, 0, transaction)
	return err
}
