// Package content verifies and parses response bodies once per process, however many clients receive them.
package content

import (
	"cmp"
	"sync"
	"time"

	"vaselka/internal/media"
)

// Table is a cache that is safe for concurrent use, and whose zero value is empty. It keeps an entry for at least
// Retention, so its size is proportional to the rate of distinct keys. A lookup does not allocate.
type Table[V any] struct {
	// Retention is media.Retention by default.
	Retention time.Duration

	mutex             sync.RWMutex
	current, previous map[string]*V
	rotationTime      time.Time
}

// Find returns the value of key, or nil.
func (t *Table[V]) Find(key []byte) *V {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.findLocked(key)
}

func (t *Table[V]) findLocked(key []byte) *V {
	if value := t.current[string(key)]; value != nil {
		return value
	}
	return t.previous[string(key)]
}

// Insert stores value unless key has one already, and returns the value that key has afterwards.
func (t *Table[V]) Insert(key []byte, value *V) *V {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing := t.findLocked(key); existing != nil {
		return existing
	}
	if now := time.Now(); now.After(t.rotationTime) {
		t.current, t.previous, t.rotationTime = map[string]*V{}, t.current, now.Add(cmp.Or(t.Retention, media.Retention))
	}
	t.current[string(key)] = value
	return value
}
