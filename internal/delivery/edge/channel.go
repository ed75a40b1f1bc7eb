package edge

import (
	"strings"
	"sync/atomic"
	"time"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/cmcd"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
)

// channel is the part of a channel's state that all shards share.
type channel struct {
	name          string
	config        *Config
	createdAt     time.Time
	snapshot      atomic.Pointer[snapshot]
	viewers       viewerCounter
	playerReports cmcd.Counter
	headCache     headCache
	cdnAudience   cdn.Audience
	viewingTime   viewingTimeMeter
	// cacheIdleTime is the time after createdAt from which no cache counts as playing the channel.
	cacheIdleTime atomic.Int64
	// waitLists is replaced, never modified, and only with the registry's lock held.
	waitLists atomic.Pointer[[]*waitList]

	// rungRequests waits for runSubscription. A request that finds it full is repeated at the channel's next update.
	rungRequests chan rungRequest
	closed       chan struct{}
	// access belongs to the calls of trackDeletion.
	access knownAccess
	// isPublic reports that access is that of the current window, and has no restriction.
	isPublic atomic.Bool
	// unended is nil unless the last window that the edge had lacks an end record.
	unended atomic.Pointer[unendedBroadcast]
	// deletedEntry is nil until the catalog has lost the channel, and is then its last entry.
	deletedEntry atomic.Pointer[CatalogEntry]
}

// rungRequest holds the arguments of fanout.View.RequestRungs, or without isLeased those of FetchPayload.
type rungRequest struct {
	rungs    media.RungSet
	start    media.Position
	isLeased bool
}

func newChannel(name string, config *Config) *channel {
	// The name is a substring of a request, which must not stay in memory.
	created := &channel{
		name: strings.Clone(name), config: config, rungRequests: make(chan rungRequest, 64), closed: make(chan struct{}),
		createdAt: time.Now(),
	}
	created.snapshot.Store(&snapshot{channel: created})
	created.waitLists.Store(new([]*waitList))
	return created
}

// runSubscription makes all calls to the fan-out node. They take its lock, for which a worker must not wait: on a busy
// machine, its holder may be descheduled.
func (c *channel) runSubscription(watcher Watcher, deleted *deletedChannelTable) {
	// An unsent playlist keeps the channel alive, and must not keep its window.
	defer func() { c.snapshot.Store(newSnapshot(c, fanout.View{}, c.snapshot.Load())) }()
	defer watcher.Watch(c.name, func(view fanout.View) {
		c.trackDeletion(view, deleted)
		c.update(view)
	})()
	for {
		select {
		case <-c.closed:
			return
		case request := <-c.rungRequests:
			if view := c.snapshot.Load().View; request.isLeased {
				view.RequestRungs(request.rungs, request.start)
			} else if view.FetchPayload != nil {
				view.FetchPayload(request.rungs, request.start)
			}
		}
	}
}

func (c *channel) storeViewerCount(view fanout.View, now time.Time) {
	if view.ViewerCount != nil {
		view.ViewerCount.Store(int64(c.estimateDemand(now)))
	}
}

// update runs with the fan-out node's lock held, so it leaves all rendering to the first shard that needs it.
func (c *channel) update(view fanout.View) {
	c.storeViewerCount(view, time.Now())
	c.snapshot.Store(newSnapshot(c, view, c.snapshot.Load()))
	for _, list := range *c.waitLists.Load() {
		list.scheduleEvaluation()
	}
}
