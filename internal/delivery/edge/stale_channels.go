package edge

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// staleChannelTimeout keeps a channel in the reports of a cut-off edge after routers have sent its viewers elsewhere.
const staleChannelTimeout = time.Minute

// staleChannelTable holds the channels that were stale when their last viewer left. Routers keep avoiding the edge for them, and
// they cost no barrier or probe.
type staleChannelTable struct {
	mutex   sync.Mutex
	entries map[string]staleChannel
}

type staleChannel struct {
	closedAt, expiresAt time.Time
}

func (t *staleChannelTable) add(name string, entry staleChannel) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[string]staleChannel{}
	}
	t.entries[name] = entry
}

// removeBefore follows the confirmation of any channel, which shows that the edge is not cut off.
func (t *staleChannelTable) removeBefore(confirmedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(_ string, entry staleChannel) bool { return entry.closedAt.Before(confirmedAt) })
}

// listNames also removes the expired entries.
func (t *staleChannelTable) listNames(now time.Time) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(_ string, entry staleChannel) bool { return now.After(entry.expiresAt) })
	return slices.Collect(maps.Keys(t.entries))
}
