package node

import (
	"sync"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/partlog/replication"
)

// endTimes has, for each channel, the time at which this node saw its last broadcast disappear. It is not stored, so
// a router cannot tell a show that ended before its own start from one that has not begun.
type endTimes struct {
	hasChannel func(name string) bool

	mutex sync.Mutex
	times map[string]time.Time
}

func watchEndTimes(broadcasts *replication.Broadcasts, catalog metadata.Catalog) *endTimes {
	e := &endTimes{hasChannel: func(name string) bool { return catalog.Cached(name).Exists() }, times: map[string]time.Time{}}
	broadcasts.Subscribe(e.handleBroadcastChange)
	catalog.Subscribe(e.handleChannelChange)
	return e
}

// handleBroadcastChange ignores a broadcast that had no media, and one that ends because its channel was deleted.
func (e *endTimes) handleBroadcastChange(change metadata.Change[replication.Broadcast]) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if (!change.Current.Exists() || change.Current.Value.IsUnlisted) && len(change.Previous.Value.Ladder) > 0 && e.hasChannel(change.Previous.Key) {
		e.times[change.Previous.Key] = time.Now()
	}
}

func (e *endTimes) handleChannelChange(change metadata.Change[metadata.CatalogEntry]) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !change.Current.Exists() {
		delete(e.times, change.Previous.Key)
	}
}

func (e *endTimes) getEndTime(channel string) time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.times[channel]
}
