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
	// maxFarFetchCount applies to each rung's lane of a far link. It lets a viewer's start or switch take one round trip. The
	// lowest rung's payloads are small, and every new channel needs them.
	maxFarFetchCount, maxLowestFarFetchCount = 16, 64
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
	// promisedAt is the arrival of the header if the parent pushes the payload unasked.
	promisedAt time.Duration
}

// selectLiveRungs returns the rungs that the parent should push. A relay takes all from a near parent, so that an edge gets any
// rung in one round trip, and from a remote one those that its children take.
func (t *tree) selectLiveRungs(now time.Duration, state *channel) media.RungSet {
	rungs := media.AllRungs &^ state.unselectedRungs
	if source := state.route.subscribedTo; t.self.Role == topology.RoleEdge {
		rungs = state.selectLeasedRungs(now)
	} else if source != nil && t.isRemote(source) && len(state.watchers) == 0 {
		rungs = lowestRung
		for _, subscription := range state.subscriptions {
			rungs |= subscription.liveRungs
		}
	}
	return rungs&^state.shedding.rungs | state.shedding.trialRung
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
	if state.liveRungs = rungs; isChanged && state.route.subscribedTo != nil {
		state.route.subscribedTo.sendFetch(state, payloadID{})
	}
}

func (t *tree) selectRungs(now time.Duration, state *channel, received, demanded media.RungSet) {
	state.unselectedRungs, state.demandedRungs = ^received, demanded
	t.updateLiveRungs(now, state)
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
	endIndex := state.findPrefetchEnd(startIndex)
	for index := startIndex; index < endIndex && duration < backfillDuration; index++ {
		state.addFetch(state.window[index], rungs&^state.getShedRungs())
		duration += state.window[index].Duration
	}
	state.fetchPayload(rungs, start)
}

// findPrefetchEnd returns the index before which the records from startIndex on may be fetched unasked. Behind a far link, media that is
// older than players start gets only the rest of its segment, because a lane delivers in order and later requests would wait for it.
func (c *channel) findPrefetchEnd(startIndex int) int {
	if c.upstream.pathRoundTrip == 0 || startIndex == len(c.window) || c.lastPlayed.IsBefore(c.window[startIndex].Position) {
		return len(c.window)
	}
	endIndex, _ := c.window.Search(media.Position{Sequence: c.window[startIndex].Sequence + 1})
	return endIndex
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

// requestNewestPayloads fetches what the end of the window lacks of the live rungs. It starts with the newest, unless all
// fetches leave at once: a lane's slow start should then deliver the keyframe at which a player starts.
func (c *channel) requestNewestPayloads() {
	start := len(c.window)
	for duration := int64(0); start > 0 && duration < backfillDuration; duration += c.window[start].Duration {
		start--
	}
	records := slices.Clone(c.window[start:])
	if source := c.route.subscribedTo; source == nil || !source.hasLanes {
		slices.Reverse(records)
	} else if index := slices.IndexFunc(records, func(record *media.Record) bool { return record.Part == 0 }); index > 0 {
		records = slices.Concat(records[index:], records[:index])
	}
	for _, record := range records {
		c.addFetch(record, c.liveRungs&^c.getShedRungs())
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
	for rungs := range splitRungs(rungs, c.route.subscribedTo != nil && c.route.subscribedTo.hasLanes) {
		c.fetches = append(c.fetches, fetch{payloadID: payloadID{record.Position, rungs}})
	}
}

// removeFinishedFetches removes the rungs that have arrived, and the fetches whose record has left the window. It must precede
// an eviction, because a rung that stays in a sent fetch is never requested again.
func (c *channel) removeFinishedFetches() {
	for index := range c.fetches {
		pending := &c.fetches[index]
		if record := c.window.FindRecord(pending.position); record != nil {
			pending.rungs &= record.MissingRungs()
		} else {
			pending.rungs = 0
		}
	}
	c.fetches = slices.DeleteFunc(c.fetches, func(pending fetch) bool { return pending.rungs == 0 })
}

// startBackfill puts the channel first in its parent's queue, because viewers may be waiting for its next payload.
func (c *channel) startBackfill() {
	if source := c.route.subscribedTo; source != nil && c.hasUnsentFetch() {
		source.backfillQueue = slices.DeleteFunc(source.backfillQueue, func(other *channel) bool { return other == c })
		source.backfillQueue = slices.Insert(source.backfillQueue, 0, c)
		source.fetchPayloads()
	}
}

func (c *channel) hasUnsentFetch() bool {
	return slices.ContainsFunc(c.fetches, func(pending fetch) bool { return !pending.isSent })
}

// findUnsentFetch returns the next fetch for which source has room, or nil.
func (c *channel) findUnsentFetch(source *parent) (first *fetch) {
	for index := range c.fetches {
		pending, limit := &c.fetches[index], maxFetchCount
		if pending.isSent {
			continue
		}
		lane := c.selectFetchLane(source, pending.payloadID)
		switch {
		case c.shedding.isUnlisted(pending.payloadID):
			limit = 1
		case lane == selectLane(lowestRung, true):
			limit = maxLowestFarFetchCount
		case source.hasLanes:
			limit = maxFarFetchCount
		}
		if source.fetchCounts[lane] < limit && (first == nil || pending.isAwaited && !first.isAwaited) {
			first = pending
		}
	}
	return first
}

func (p *parent) fetchPayloads() {
	for blockedCount := 0; blockedCount < len(p.backfillQueue) && (p.hasLanes || p.fetchCounts[controlLane] < maxFetchCount); {
		state := p.backfillQueue[0]
		if p.backfillQueue = p.backfillQueue[1:]; state.route.subscribedTo != p || !state.hasUnsentFetch() {
			continue
		}
		blockedCount++
		if next := state.findUnsentFetch(p); next != nil {
			next.isSent, blockedCount = true, 0
			p.sendFetch(state, next.payloadID)
		}
		p.backfillQueue = append(p.backfillQueue, state)
	}
}

func (p *parent) sendFetch(state *channel, payload payloadID) {
	lane := state.selectFetchLane(p, payload)
	p.link.send(message{messageType: typeFetch, channel: state.name, payload: payload, liveRungs: state.liveRungs, lane: lane})
	p.fetchCounts[lane]++
}
