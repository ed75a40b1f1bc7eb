package metadata

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// stalenessLimit is the age of its last confirmation at which a cache stops being current.
const stalenessLimit = 3 * time.Second

// Change is a write or a deletion of one key. Previous does not exist for a creation, nor Current for a deletion.
type Change[T any] struct {
	Previous Entry[T]
	Current  Entry[T]
}

// cache is the local copy of a Table.
type cache[T any] struct {
	loaded               chan struct{}
	confirmationRequests chan struct{}
	// revision is the etcd revision that the cache has reached, or 0 if the table must be read.
	revision atomic.Int64
	// changeRevision is that of the event or the reading that is being applied.
	changeRevision atomic.Int64
	// notifyMutex serializes changes with their callbacks. It is taken before mutex, which callbacks may take.
	notifyMutex sync.Mutex
	subscribers []func(Change[T])

	mutex        sync.RWMutex
	entries      map[string]Entry[T]
	confirmedAt  time.Time
	currentSince time.Time
	// sortedKeys is nil, or has the keys of entries and some that have been deleted. It changes under mutex, which readers share.
	sortedKeys atomic.Pointer[[]string]
	// nextConfirmation is closed and replaced when confirmedAt advances.
	nextConfirmation chan struct{}
}

// Cached returns the cached entry of a key.
func (c *cache[T]) Cached(key string) Entry[T] {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.entries[key]
	entry.Key = key
	return entry
}

// ListCached returns the cached entries in key order.
func (c *cache[T]) ListCached() []Entry[T] {
	return c.FilterCached(func(Entry[T]) bool { return true })
}

// FilterCached returns the cached entries that isSelected accepts, in key order. isSelected must not block, or use the cache.
func (c *cache[T]) FilterCached(isSelected func(Entry[T]) bool) []Entry[T] {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	var keys []string
	for key, entry := range c.entries {
		if isSelected(entry) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	entries := make([]Entry[T], len(keys))
	for index, key := range keys {
		entries[index] = c.entries[key]
	}
	return entries
}

// ListCachedAfter yields the cached entries whose keys sort after afterKey, in key order. It includes each key that exists throughout
// the iteration, and costs a sort only after a key has been created.
func (c *cache[T]) ListCachedAfter(afterKey string) iter.Seq[Entry[T]] {
	return func(yield func(Entry[T]) bool) {
		keys := c.getSortedKeys()
		start, _ := slices.BinarySearch(keys, afterKey+"\x00")
		for _, key := range keys[start:] {
			if entry := c.Cached(key); entry.Exists() && !yield(entry) {
				return
			}
		}
	}
}

func (c *cache[T]) getSortedKeys() []string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	keys := c.sortedKeys.Load()
	if keys == nil {
		keys = new(slices.Sorted(maps.Keys(c.entries)))
		c.sortedKeys.Store(keys)
	}
	return *keys
}

// Subscribe calls onChange for each cached entry, and then for each change after it has been applied to the cache.
// Changes that happen while the watch is broken are coalesced. onChange must not block.
func (c *cache[T]) Subscribe(onChange func(Change[T])) {
	c.notifyMutex.Lock()
	defer c.notifyMutex.Unlock()
	c.subscribers = append(c.subscribers, onChange)
	for _, entry := range c.ListCached() {
		onChange(Change[T]{Previous: Entry[T]{Key: entry.Key}, Current: entry})
	}
}

// WaitUntilLoaded returns once the cache has been filled for the first time.
func (c *cache[T]) WaitUntilLoaded(ctx context.Context) error {
	select {
	case <-c.loaded:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ConfirmationTime returns a time, on the monotonic clock, such that the cache reflects every write that
// completed before it. It advances about once a second while etcd has a quorum and is reachable.
func (c *cache[T]) ConfirmationTime() time.Time {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.confirmedAt
}

// Revision returns an etcd revision up to which the cache reflects every write, or 0.
func (c *cache[T]) Revision() int64 { return c.revision.Load() }

// GetChangeRevision gives a callback of Subscribe the revision of its deletion, or a later one if the watch has missed that.
func (c *cache[T]) GetChangeRevision() int64 { return c.changeRevision.Load() }

// RequestConfirmation makes the confirmation time pass the present soon. It does not block, and all requests together
// cost at most ten small reads a second.
func (c *cache[T]) RequestConfirmation() { signal(c.confirmationRequests) }

// WaitUntilConfirmed returns once the cache reflects every write that completed before the call.
func (c *cache[T]) WaitUntilConfirmed(ctx context.Context) error {
	calledAt := time.Now()
	c.RequestConfirmation()
	for {
		c.mutex.RLock()
		confirmedAt, nextConfirmation := c.confirmedAt, c.nextConfirmation
		c.mutex.RUnlock()
		if !confirmedAt.Before(calledAt) {
			return nil
		}
		select {
		case <-nextConfirmation:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// IsCurrent reports whether the cache reflects every write that completed more than 3 s ago.
func (c *cache[T]) IsCurrent() bool { return time.Since(c.ConfirmationTime()) < stalenessLimit }

// IsCurrentForALease reports whether IsCurrent has been true for so long that a node without etcd has lost its registration.
func (c *cache[T]) IsCurrentForALease() bool { return c.currentDuration() >= leaseDuration }

// currentDuration returns how long IsCurrent has been true without interruption.
func (c *cache[T]) currentDuration() time.Duration {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if time.Since(c.confirmedAt) >= stalenessLimit {
		return 0
	}
	return time.Since(c.currentSince)
}

func (c *cache[T]) confirm(readStart time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.confirmedAt.IsZero() {
		close(c.loaded)
	}
	if time.Since(c.confirmedAt) >= stalenessLimit {
		c.currentSince = time.Now()
	}
	if readStart.After(c.confirmedAt) {
		close(c.nextConfirmation)
		c.confirmedAt, c.nextConfirmation = readStart, make(chan struct{})
	}
}

// applyEntry stores entry, or removes its key if it does not exist.
func (c *cache[T]) applyEntry(entry Entry[T]) {
	c.notifyMutex.Lock()
	defer c.notifyMutex.Unlock()
	previous := c.Cached(entry.Key)
	// After etcd has been rebuilt, the same revision can have another value.
	if previous.Revision == entry.Revision && reflect.DeepEqual(previous.Value, entry.Value) {
		return
	}
	c.mutex.Lock()
	if entry.Exists() {
		if c.entries[entry.Key] = entry; !previous.Exists() {
			c.sortedKeys.Store(nil)
		}
	} else {
		delete(c.entries, entry.Key)
	}
	c.mutex.Unlock()
	for _, onChange := range c.subscribers {
		onChange(Change[T]{Previous: previous, Current: entry})
	}
}
