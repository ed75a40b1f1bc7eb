package edge

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"vaselka/internal/fanout"
)

// channel is the part of a channel's state that all shards share.
type channel struct {
	name          string
	snapshot      atomic.Pointer[snapshot]
	viewers       viewerCounter
	playerReports playerReportCounter
	cancelWatch   func()

	mutex     sync.Mutex
	waitLists []*waitList
}

// update runs with the fan-out node's lock held, so it leaves all rendering to the first shard that needs it.
func (c *channel) update(view fanout.View) {
	c.snapshot.Store(newSnapshot(c, view, c.snapshot.Load()))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, list := range c.waitLists {
		list.scheduleEvaluation()
	}
}

// channelRegistry holds one subscription for each channel that some shard uses.
type channelRegistry struct {
	watcher Watcher

	mutex    sync.Mutex
	channels map[string]*channel
	isClosed bool
}

func newChannelRegistry(watcher Watcher) *channelRegistry {
	return &channelRegistry{watcher: watcher, channels: map[string]*channel{}}
}

// attach sets list.channel, and subscribes to the channel if no other list uses it.
func (r *channelRegistry) attach(name string, list *waitList) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	shared := r.channels[name]
	if shared == nil {
		// The name is a substring of a request, which must not stay in memory.
		shared = &channel{name: strings.Clone(name)}
		shared.snapshot.Store(&snapshot{})
		if !r.isClosed {
			shared.cancelWatch = r.watcher.Watch(shared.name, shared.update)
			r.channels[shared.name] = shared
		}
	}
	list.channel = shared
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	shared.waitLists = append(shared.waitLists, list)
}

func (r *channelRegistry) detach(list *waitList) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	shared := list.channel
	shared.mutex.Lock()
	shared.waitLists = slices.DeleteFunc(shared.waitLists, func(other *waitList) bool { return other == list })
	isUnused := len(shared.waitLists) == 0
	shared.mutex.Unlock()
	if isUnused && !r.isClosed {
		shared.cancelWatch()
		delete(r.channels, shared.name)
	}
}

func (r *channelRegistry) list() []*channel {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.channels))
}

func (r *channelRegistry) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, shared := range r.channels {
		shared.cancelWatch()
	}
	r.channels, r.isClosed = nil, true
}
