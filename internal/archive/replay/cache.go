package replay

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// entryOverhead estimates the memory of an entry besides its value.
const entryOverhead = 1 << 10

// cache evicts the least recently used values beyond a total size. Concurrent misses of one key share one load.
type cache struct {
	maxSize int
	// lifetime counts from the end of a load. With 0, values do not expire.
	lifetime time.Duration

	mutex   sync.Mutex
	entries map[any]*cacheEntry
	// order holds the loaded entries, from the most recently used.
	order list.List
	size  int
}

type cacheEntry struct {
	key any
	// loaded is closed once the remaining members are set.
	loaded  chan struct{}
	value   any
	err     error
	size    int
	expiry  time.Time
	element *list.Element
}

func newCache(maxSize int, lifetime time.Duration) *cache {
	return &cache{maxSize: maxSize, lifetime: lifetime, entries: map[any]*cacheEntry{}}
}

// loadCached returns the value for key, which load creates with its size in bytes. An error is not cached.
// If a value has a method Release, that is called when the value leaves the cache.
func loadCached[Value any](ctx context.Context, c *cache, key any, load func(context.Context) (Value, int, error)) (Value, error) {
	entry, isNew := c.findOrAddEntry(key)
	if isNew {
		// Other requests share the result, so only the deadline of ctx ends the load.
		loadContext := context.WithoutCancel(ctx)
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			var cancel context.CancelFunc
			loadContext, cancel = context.WithDeadline(loadContext, deadline)
			defer cancel()
		}
		entry.value, entry.size, entry.err = load(loadContext)
		c.completeEntry(entry)
	}
	select {
	case <-entry.loaded:
		return entry.value.(Value), entry.err
	case <-ctx.Done():
		return *new(Value), ctx.Err()
	}
}

func (c *cache) findOrAddEntry(key any) (_ *cacheEntry, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch entry := c.entries[key]; {
	case entry == nil:
	case entry.element == nil:
		return entry, false
	case c.lifetime == 0 || time.Now().Before(entry.expiry):
		c.order.MoveToFront(entry.element)
		return entry, false
	default:
		c.removeEntry(entry)
	}
	c.entries[key] = &cacheEntry{key: key, loaded: make(chan struct{})}
	return c.entries[key], true
}

func (c *cache) completeEntry(entry *cacheEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer close(entry.loaded)
	if entry.err != nil {
		delete(c.entries, entry.key)
		return
	}
	now := time.Now()
	entry.size, entry.expiry, entry.element = entry.size+entryOverhead, now.Add(c.lifetime), c.order.PushFront(entry)
	for c.size += entry.size; c.order.Len() > 0; {
		oldest := c.order.Back().Value.(*cacheEntry)
		if c.size <= c.maxSize && (c.lifetime == 0 || now.Before(oldest.expiry)) {
			return
		}
		c.removeEntry(oldest)
	}
}

// expireEntry removes the value for key if it is older than maxAge.
func (c *cache) expireEntry(key any, maxAge time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key]; entry != nil && entry.element != nil && time.Until(entry.expiry) < c.lifetime-maxAge {
		c.removeEntry(entry)
	}
}

func (c *cache) removeEntry(entry *cacheEntry) {
	c.order.Remove(entry.element)
	c.size -= entry.size
	delete(c.entries, entry.key)
	if value, isReleasable := entry.value.(interface{ Release() }); isReleasable {
		value.Release()
	}
}
