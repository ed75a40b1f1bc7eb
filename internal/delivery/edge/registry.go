package edge

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// maxUnknownChannelCount bounds the subscriptions to names that Config.IsBroadcasting denies. Each lasts at least
	// absentChannelTimeout, so this also bounds their rate.
	maxUnknownChannelCount = 128
	// maxChannelsPerConnection bounds the subscriptions that one connection causes once half of the memory is taken.
	maxChannelsPerConnection = 8
)

// channelRegistry holds one subscription for each channel that some shard uses.
type channelRegistry struct {
	config  *Config
	deleted deletedChannelTable
	stale   staleChannelTable

	mutex    sync.Mutex
	channels map[string]*channel
	// unknown holds the channels that were not known to be broadcasting when they were created.
	unknown       []*channel
	isClosed      bool
	subscriptions sync.WaitGroup
}

func newChannelRegistry(config *Config) *channelRegistry {
	return &channelRegistry{config: config, channels: map[string]*channel{}}
}

// attach sets list.channel, and subscribes to the channel if no other list uses it. It returns false if that would
// exceed a limit.
func (r *channelRegistry) attach(name string, list *waitList) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if list.channel = r.channels[name]; list.channel == nil {
		isKnown := r.config.IsBroadcasting == nil || r.config.IsBroadcasting(name)
		if r.isClosed || !r.hasMemory(list.opener.countChargedLists()) || !isKnown && len(r.unknown) >= maxUnknownChannelCount {
			return false
		}
		created := newChannel(name, r.config)
		list.channel, r.channels[created.name] = created, created
		if !isKnown {
			r.unknown = append(r.unknown, created)
		}
		r.subscriptions.Go(func() { created.runSubscription(r.config.Watcher, &r.deleted) })
	}
	list.channel.waitLists.Store(new(append(slices.Clip(*list.channel.waitLists.Load()), list)))
	return true
}

// hasMemory reports whether a connection that has opened openedCount channels may open another.
func (r *channelRegistry) hasMemory(openedCount int) bool {
	limit := r.config.MaxChannelCount
	if openedCount >= maxChannelsPerConnection {
		limit /= 2
	}
	r.removeStartedChannels()
	if len(r.channels)-len(r.unknown) < limit {
		return true
	}
	// Config.IsBroadcasting also accepts channels that are off the air, which must not displace live ones.
	for _, other := range r.channels {
		current := other.snapshot.Load()
		if len(current.Window) > 0 || !current.IsAbsent && time.Since(other.createdAt) < absentChannelTimeout && !slices.Contains(r.unknown, other) {
			limit--
		}
	}
	return limit > 0
}

func (r *channelRegistry) removeStartedChannels() {
	r.unknown = slices.DeleteFunc(r.unknown, func(other *channel) bool { return len(other.snapshot.Load().Window) > 0 })
}

func (r *channelRegistry) isFull() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.hasMemory(0)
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
		r.unknown = slices.DeleteFunc(r.unknown, func(other *channel) bool { return other == shared })
	}
}

// find returns nil unless the edge is subscribed to the named channel.
func (r *channelRegistry) find(name string) *channel {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.channels[name]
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
