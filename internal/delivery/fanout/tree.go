// Package fanout pushes committed records from a channel's writer, through relays, to edges.
//
// Origin, relay and edge run the same code. A child subscribes to a channel once, receives the headers of the window
// and then each new record with the rungs that it needs, and fetches other payloads on demand. It proves that it is
// current with a read barrier every 200 ms, or more often far from the writer.
// When barriers stop succeeding it sends them to other parents too, and moves to one that passes.
//
// The protocol is the tree type, which has no I/O and no clock. Node runs it on sockets.
package fanout

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// idleChannelTimeout is how long a relay keeps a channel that no child subscribes to or asks about.
const idleChannelTimeout = 2 * time.Second

// link sends messages to one peer without blocking.
type link interface {
	send(message)
	close()
}

// tree is one node's part of the fan-out tree. Its times are readings of a monotonic clock that start above zero,
// so zero means never.
type tree struct {
	self              topology.Node
	directory         topology.Directory
	listRosterOrigins func() []topology.Node
	directEdgeLimit   int
	memoryBudget      int
	random            *rand.Rand
	metrics           *metrics
	logger            *slog.Logger
	// connect opens a link to a parent. Its round-trip time goes to handleParentConnected, its messages to
	// handleParentMessage, and its end to handleParentFailure.
	connect func(*parent) link

	channels map[string]*channel
	// channelList is in order of creation, which makes a simulation repeatable.
	channelList []*channel
	parents     map[string]*parent
	// rankings caches the result of rankNodes for each role.
	rankings map[topology.Role]*ranking
	// nearAddresses holds the candidates for a standby link that need none.
	nearAddresses map[string]bool
	// fallbackPassedAt is when an origin last passed, in time, the probe of a channel that relays had failed.
	fallbackPassedAt time.Duration
	// unansweredParents have answered no part of the last periodic barrier.
	unansweredParents []*parent
	unsentAnswers     []*barrierAnswer
	// windowCount and absentCount are the numbers of channels that had media, and that were absent, at the last periodic barrier.
	windowCount, absentCount int
	ownDelay                 ownDelay
	timers                   timerHeap
	schedule                 barrierSchedule
}

// channel is a node's state for one channel.
type channel struct {
	name   string
	window Window
	listed listedSuffix
	// retainedUntil postpones the expiry of records; see MaxShedRetention.
	retainedUntil time.Duration
	listings      listingHistory
	isAbsent      bool
	// isSuspended is from the newest barrier that the writer answered.
	isSuspended bool
	// suspension is that barrier's result while isSuspended, except at the root.
	suspension *partlog.Confirmation
	// writerBusyAt is the arrival of the last result with the writer's queue delay, and busyRoundTrip the time that it took.
	writerBusyAt, busyRoundTrip time.Duration
	audience                    audience
	// unlistedEnd is the newest position that a barrier has reported as unlisted, or zero.
	unlistedEnd media.Position
	// id and firstSequence are from the newest barrier that passed. Earlier records belong to a deleted channel.
	id, firstSequence uint64
	// These are from that barrier too, and so are no older than confirmedAt.
	requiresToken, isPrivate, isDeleted, isTakenDown bool
	revocationID                                     uint64
	writerLacksEtcd                                  bool
	// resultStart is the start of the newest barrier that passed, and isBroadcasting whether it found the channel.
	resultStart    time.Duration
	isBroadcasting bool
	// confirmedAt is the start of the newest barrier that the window satisfies.
	confirmedAt time.Duration
	// checkpoints are the barriers that passed, with positions that the window has not reached.
	checkpoints   []checkpoint
	lastBarrierAt time.Duration
	lastUsedAt    time.Duration
	// lastEdgeBarrierAt is when an edge last asked this relay about the channel.
	lastEdgeBarrierAt time.Duration
	// windowEnd is the window's last position at the newest barrier, and windowEndAt the first barrier that saw it.
	windowEnd   media.Position
	windowEndAt time.Duration

	watchers []*watcher
	// boundView is Node's cache.
	boundView     *View
	subscriptions []*subscription
	// refusalCount is the number of subscriptions refused since firstRefusalAt.
	refusalCount   int
	firstRefusalAt time.Duration
	// barrierWaiters are the children's barriers that a relay has not answered.
	barrierWaiters []barrierWaiter

	route  route
	search search
	// upstream follows the barriers that the parent has passed.
	upstream upstreamDelay
	// timerAt is zero unless the channel is in tree.timers, at timerIndex.
	timerAt    time.Duration
	timerIndex int

	// rungLeases holds the time until which each rung is watched, and liveRungs the rungs that the parent pushes.
	rungLeases [media.MaxRungCount]time.Duration
	liveRungs  media.RungSet
	// unselectedRungs and demandedRungs are set by View.SelectRungs.
	unselectedRungs, demandedRungs media.RungSet
	// lastPlayed is the newest position whose payload an edge has dropped for its age.
	lastPlayed media.Position
	fetches    []fetch
	// earlyPayloads are the messages of typePayload that are ahead of the window.
	earlyPayloads []message
	shedding      shedding
}

// watcher receives the state of a channel after each change.
type watcher struct {
	notify func(*channel)
}

func (c *channel) needsMedia() bool { return len(c.watchers) > 0 || len(c.subscriptions) > 0 }

func (c *channel) isOfDeletedChannel(record *media.Record) bool {
	return record.Sequence < c.firstSequence
}

func (c *channel) notifyWatchers() {
	for _, watcher := range c.watchers {
		watcher.notify(c)
	}
}

func (t *tree) isRoot() bool { return t.self.Role == topology.RoleOrigin }

// useChannel returns a channel's state, and creates it if necessary.
func (t *tree) useChannel(now time.Duration, name string) *channel {
	state := t.channels[name]
	if state == nil {
		state = &channel{name: name, route: route{startedAt: now}}
		state.liveRungs = t.selectLiveRungs(now, state)
		t.channels[name], t.channelList = state, append(t.channelList, state)
		t.metrics.channelCount.Inc()
		t.setTimer(state, now)
	}
	state.lastUsedAt = now
	return state
}

func (t *tree) addWatcher(now time.Duration, name string, added *watcher) {
	state := t.useChannel(now, name)
	state.watchers = append(state.watchers, added)
	t.subscribeUpstream(now, state)
	added.notify(state)
}

func (t *tree) removeWatcher(name string, removed *watcher) {
	if state := t.channels[name]; state != nil {
		state.watchers = slices.DeleteFunc(state.watchers, func(other *watcher) bool { return other == removed })
	}
}

// addRecords merges records into the window and passes what is new to children and watchers. isLive selects a push
// of the payloads; otherwise children get headers and fetch payloads at their own rate.
func (t *tree) addRecords(state *channel, records []*media.Record, isLive bool) {
	merged, added := state.window.merge(state.listings.lastExpired(), records...)
	state.listed.update(state.window, added)
	state.window = merged
	if state.isSuspended && len(added) > 0 && isLive {
		state.isSuspended, state.lastBarrierAt = false, 0
	}
	state.removeFinishedFetches()
	if len(added) > 0 {
		t.evictPlayedPayloads(state)
		t.evictPayloads(state.window)
	}
	state.forwardRecords(added, isLive)
	state.applyCheckpoints()
	state.notifyWatchers()
}

// withdraw drops a channel's window at the root, and sends its children to look for the next writer.
func (t *tree) withdraw(name string) {
	state := t.channels[name]
	if state == nil {
		return
	}
	for _, subscription := range state.subscriptions {
		subscription.child.send(message{messageType: typeWithdrawn, channel: name})
	}
	state.window, state.listed, state.listings, state.subscriptions = nil, listedSuffix{}, nil, nil
}

// advance runs the timers that are due. It visits every channel once per barrierInterval.
func (t *tree) advance(now time.Duration) {
	channels, isPeriodic := t.takeDueChannels(now), now >= t.schedule.nextPeriodicAt
	if t.isolateBarriers(now) {
		channels = t.channelList
	}
	t.flushAnswers(now)
	if isPeriodic {
		t.observeOwnDelay(now)
		t.schedule.lastPeriodicAt, t.schedule.nextPeriodicAt = now, t.findNextPeriod(now)
		t.channelList = slices.DeleteFunc(t.channelList, func(state *channel) bool { return t.removeIfIdle(now, state) })
		t.refreshParents(now)
		t.connectStandbyParents(now)
		if !t.isRoot() {
			t.rankSearches(now)
		}
		channels, t.windowCount, t.absentCount = t.channelList, 0, 0
		shedCount, detourCount := 0, 0
		for _, state := range channels {
			if state.shedding.rungs != 0 {
				shedCount++
			}
			if state.route.isDetour {
				detourCount++
			}
			if len(state.window) > 0 {
				t.windowCount++
				t.recordListing(now, state)
			} else if state.isAbsent {
				t.absentCount++
			}
		}
		t.metrics.shedChannelCount.Set(float64(shedCount))
		t.metrics.detourCount.Set(float64(detourCount))
	}
	if !t.isRoot() && len(channels) > 0 {
		t.sendBarriers(now, channels, isPeriodic)
	}
}

func (t *tree) removeIfIdle(now time.Duration, state *channel) bool {
	if state.needsMedia() || (t.isRoot() && len(state.window) > 0) || now-state.lastUsedAt < idleChannelTimeout {
		return false
	}
	t.unsubscribeUpstream(state)
	delete(t.channels, state.name)
	t.metrics.channelCount.Dec()
	return true
}

// appendBounded appends item, and drops the oldest item if there would be more than limit.
func appendBounded[T any](items []T, item T, limit int) []T {
	return append(items[max(0, len(items)+1-limit):], item)
}
