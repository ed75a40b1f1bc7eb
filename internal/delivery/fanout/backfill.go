package fanout

import (
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

const (
	// maxFetchCount bounds the unanswered fetches per parent. It limits the rate of backfill, and the bytes that can
	// be queued ahead of a live record to about 1 MB.
	maxFetchCount = 4
	// backfillDuration is how much media is fetched unasked: before the live edge by a new subscriber, which reaches
	// the keyframe at which a low-latency player starts, and after a requested part. Fetching the whole window would
	// quadruple the traffic that follows a zone loss.
	backfillDuration = 3 * media.Timescale
	// RungLeaseDuration is how long an edge receives a rung after the last View.RequestRungs that named it.
	RungLeaseDuration = 3 * time.Second
	// lowestRung is always received, because players start on it and fall back to it.
	lowestRung media.RungSet = 1
)

// payloadID names some rungs of one record.
type payloadID struct {
	position media.Position
	rungs    media.RungSet
}

// fetch is a payload that the window lacks.
type fetch struct {
	payloadID
	// isSent reports that the present parent has been asked for it.
	isSent bool
	// isAwaited reports that a request needs this payload, and not only an earlier one.
	isAwaited bool
}

// selectLiveRungs returns the rungs that the parent should push. A relay takes all, so that an edge gets any rung in
// one round trip.
func (t *tree) selectLiveRungs(now time.Duration, state *channel) media.RungSet {
	if t.self.Role != topology.RoleEdge {
		return media.AllRungs
	}
	return state.selectLeasedRungs(now)
}

func (c *channel) selectLeasedRungs(now time.Duration) media.RungSet {
	rungs := lowestRung
	for index, expiresAt := range c.rungLeases {
		if now < expiresAt {
			rungs |= 1 << index
		}
	}
	return rungs
}

func (t *tree) updateLiveRungs(now time.Duration, state *channel) {
	rungs := t.selectLiveRungs(now, state)
	isChanged := rungs != state.liveRungs
	if state.liveRungs = rungs; isChanged && state.route.isSubscribed {
		state.route.parent.sendFetch(state, payloadID{})
	}
}

// requestRungs renews the leases of rungs, and fetches what the window lacks of them shortly after start.
func (t *tree) requestRungs(now time.Duration, state *channel, rungs media.RungSet, start media.Position) {
	for index := range state.rungLeases {
		if rungs.Contains(index) {
			state.rungLeases[index] = max(state.rungLeases[index], now+RungLeaseDuration)
		}
	}
	t.updateLiveRungs(now, state)
	startIndex, _ := state.window.Search(start)
	var duration int64
	for index := startIndex; index < len(state.window) && duration < backfillDuration; index++ {
		state.addFetch(state.window[index], rungs)
		duration += state.window[index].Duration
	}
	state.fetchPayload(rungs, start)
}

// fetchPayload fetches what the window lacks of rungs in one record, ahead of prefetches, and takes no lease.
func (c *channel) fetchPayload(rungs media.RungSet, position media.Position) {
	if record := c.window.FindRecord(position); record != nil {
		c.addFetch(record, rungs)
	}
	for index := range c.fetches {
		if pending := &c.fetches[index]; pending.position == position && pending.rungs&rungs != 0 {
			pending.isAwaited = true
		}
	}
	c.startBackfill()
}

// requestNewestPayloads fetches, newest first, what the end of the window lacks of the live rungs.
func (c *channel) requestNewestPayloads() {
	var duration int64
	for index := len(c.window) - 1; index >= 0 && duration < backfillDuration; index-- {
		c.addFetch(c.window[index], c.liveRungs)
		duration += c.window[index].Duration
	}
	c.startBackfill()
}

func (c *channel) addFetch(record *media.Record, rungs media.RungSet) {
	rungs &= record.MissingRungs()
	for index := 0; index < len(c.fetches) && rungs != 0; index++ {
		if c.fetches[index].position == record.Position {
			rungs &^= c.fetches[index].rungs
		}
	}
	if rungs != 0 {
		c.fetches = append(c.fetches, fetch{payloadID: payloadID{record.Position, rungs}})
	}
}

// removeFinishedFetches removes those whose payload has arrived, or whose record has left the window.
func (c *channel) removeFinishedFetches() {
	c.fetches = slices.DeleteFunc(c.fetches, func(pending fetch) bool {
		record := c.window.FindRecord(pending.position)
		return record == nil || record.MissingRungs()&pending.rungs == 0
	})
}

// startBackfill puts the channel first in its parent's queue, because viewers may be waiting for its next payload.
func (c *channel) startBackfill() {
	if source := c.route.parent; c.route.isSubscribed && c.findUnsentFetch() != nil {
		source.backfillQueue = slices.DeleteFunc(source.backfillQueue, func(other *channel) bool { return other == c })
		source.backfillQueue = slices.Insert(source.backfillQueue, 0, c)
		source.fetchPayloads()
	}
}

func (c *channel) findUnsentFetch() (first *fetch) {
	for index := range c.fetches {
		if pending := &c.fetches[index]; !pending.isSent && (first == nil || pending.isAwaited && !first.isAwaited) {
			first = pending
		}
	}
	return first
}

func (p *parent) fetchPayloads() {
	for p.fetchCount < maxFetchCount && len(p.backfillQueue) > 0 {
		state := p.backfillQueue[0]
		p.backfillQueue = p.backfillQueue[1:]
		if next := state.findUnsentFetch(); next != nil && state.route.parent == p && state.route.isSubscribed {
			next.isSent = true
			p.sendFetch(state, next.payloadID)
			p.backfillQueue = append(p.backfillQueue, state)
		}
	}
}

func (p *parent) sendFetch(state *channel, payload payloadID) {
	p.link.send(message{messageType: typeFetch, channel: state.name, payload: payload, liveRungs: state.liveRungs})
	p.fetchCount++
}
