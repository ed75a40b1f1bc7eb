package edge

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
)

// channel is the part of a channel's state that all shards share.
type channel struct {
	name          string
	snapshot      atomic.Pointer[snapshot]
	viewers       viewerCounter
	playerReports playerReportCounter
	// waitLists is replaced, never modified, and only with the registry's lock held.
	waitLists atomic.Pointer[[]*waitList]

	// oldestRequest is the earliest position passed to requestPayloads and not yet to the fan-out node, or nil.
	oldestRequest     atomic.Pointer[media.Position]
	payloadsRequested chan struct{}
	closed            chan struct{}
}

func newChannel(name string) *channel {
	// The name is a substring of a request, which must not stay in memory.
	created := &channel{name: strings.Clone(name), payloadsRequested: make(chan struct{}, 1), closed: make(chan struct{})}
	created.snapshot.Store(&snapshot{})
	created.waitLists.Store(new([]*waitList))
	return created
}

// runSubscription makes all calls to the fan-out node. They take its lock, for which a worker must not wait: on a busy
// machine, its holder may be descheduled.
func (c *channel) runSubscription(watcher Watcher) {
	defer watcher.Watch(c.name, c.update)()
	for {
		select {
		case <-c.closed:
			return
		case <-c.payloadsRequested:
			if start := c.oldestRequest.Swap(nil); start != nil {
				c.snapshot.Load().RequestPayloads(*start)
			}
		}
	}
}

// requestPayloads makes the fan-out node fetch the payloads that it lacks from start on.
func (c *channel) requestPayloads(start media.Position) {
	for {
		previous := c.oldestRequest.Load()
		if previous != nil && !start.IsBefore(*previous) {
			return
		}
		if c.oldestRequest.CompareAndSwap(previous, new(start)) {
			break
		}
	}
	select {
	case c.payloadsRequested <- struct{}{}:
	default:
	}
}

// update runs with the fan-out node's lock held, so it leaves all rendering to the first shard that needs it.
func (c *channel) update(view fanout.View) {
	c.snapshot.Store(newSnapshot(c, view, c.snapshot.Load()))
	for _, list := range *c.waitLists.Load() {
		list.scheduleEvaluation()
	}
}

// channelRegistry holds one subscription for each channel that some shard uses.
type channelRegistry struct {
	watcher Watcher

	mutex         sync.Mutex
	channels      map[string]*channel
	isClosed      bool
	subscriptions sync.WaitGroup
}

func newChannelRegistry(watcher Watcher) *channelRegistry {
	return &channelRegistry{watcher: watcher, channels: map[string]*channel{}}
}

// attach sets list.channel, and subscribes to the channel if no other list uses it.
func (r *channelRegistry) attach(name string, list *waitList) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	shared := r.channels[name]
	isNew := shared == nil
	if isNew {
		shared = newChannel(name)
	}
	list.channel = shared
	shared.waitLists.Store(new(append(slices.Clip(*shared.waitLists.Load()), list)))
	if isNew && !r.isClosed {
		r.channels[shared.name] = shared
		r.subscriptions.Go(func() { shared.runSubscription(r.watcher) })
	}
}

func (r *channelRegistry) detach(list *waitList) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	shared := list.channel
	remaining := slices.DeleteFunc(slices.Clone(*shared.waitLists.Load()), func(other *waitList) bool { return other == list })
	shared.waitLists.Store(&remaining)
	if len(remaining) == 0 && !r.isClosed {
		close(shared.closed)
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
	for _, shared := range r.channels {
		close(shared.closed)
	}
	r.channels, r.isClosed = nil, true
	r.mutex.Unlock()
	r.subscriptions.Wait()
}
