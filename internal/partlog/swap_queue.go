package partlog

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"
)

// A node has a bounded number of requests to etcd in flight. The proposals that arise meanwhile share the next one, so a slow etcd
// gets fewer requests, and a zone's loss costs a few per origin whatever the number of channels. See journal/mass-takeover.md.

const (
	// MaxSwapCount swaps of up to four writes each stay within etcd's limit of 128 operations per transaction.
	MaxSwapCount = 32
	// maxSwapRequestCount requests of one class or a higher one are in flight at once. With regions, a request spends most of its time on the way to etcd's leader.
	maxSwapRequestCount, maxRegionalSwapRequestCount = 2, 8
	// maxSaturatedSwapCount applies while the node lacks CPU time. Each new writer adds its encoder's replay to the queues in which the
	// running channels and the more watched takeovers wait. The next request follows through those queues, so the rate adapts to them.
	// It also applies to overloadedClasses, so that etcd receives fewer bytes in vain, and only the most watched channels of each origin.
	maxSaturatedSwapCount = 8
	// The delay after a channel's failed swap doubles from the first of these to the second, and is up to half as long again at random.
	minSwapRetryDelay, maxSwapRetryDelay = probeInterval / 2, 4 * probeInterval
	// repairSwapInterval is the time between two requests with swaps of rankRepair while other requests are in flight.
	repairSwapInterval = 2 * pingInterval
	// eventSwapPause follows a channel's write of events, before the next. An auction far from etcd's leader would otherwise write without
	// a pause, so that a successor's intent lost every conflict, and the region lease, which is due once per probeInterval, was never proposed.
	eventSwapPause = probeInterval + TickInterval
)

// swapRank orders the queued swaps.
type swapRank int

const (
	// rankEncoderTakeover and rankOtherTakeover are those of running broadcasts, with and without a waiting encoder.
	rankEncoderTakeover swapRank = iota
	rankOtherTakeover
	// rankDueRepair is the position of rankRepair in the order once per repairSwapInterval.
	rankDueRepair
	rankChange
	rankStart
	// rankEvents is that of a write which no viewer waits for. A proposal of its channel with a lower rank replaces it.
	rankEvents
	// rankRepair waits for the end of all takeovers, and for an idle etcd or repairSwapInterval. Any other proposal of its channel replaces it.
	rankRepair
)

// SwapPriority is higher for a more urgent swap. The writes of other roles, such as an operator's, have 0.
type SwapPriority int8

// These are the classes of swaps. A request has swaps of one class, and never waits for one of a lower class, which an overloaded etcd may hold
// for over a second. A takeover adds the logarithm of its audience to PriorityTakeover.
const (
	PriorityEvents   SwapPriority = -2
	PriorityChange   SwapPriority = -1
	PriorityTakeover SwapPriority = 1
)

func (r swapRank) getClass() SwapPriority {
	switch r {
	case rankEncoderTakeover, rankOtherTakeover:
		return PriorityTakeover
	case rankEvents:
		return PriorityEvents
	}
	return PriorityChange
}

// swapQueue holds the channels whose proposal has not been sent.
type swapQueue struct {
	channels []*channel
	// requestClasses has the class of each request in flight.
	requestClasses []SwapPriority
	// overloadedClasses are those whose last request has timed out, or was refused after a wait. They have one request in flight.
	overloadedClasses []SwapPriority
	// isCollecting reports that sendQueuedSwaps is about to run, or is running.
	isCollecting bool
	// repairDueAt is repairSwapInterval after the last request with a swap of rankRepair.
	repairDueAt time.Duration
}

// swapProgress is a channel's share of the swapQueue.
type swapProgress struct {
	// queuedSwap is nil unless a proposal waits. isInSwapQueue can outlast it.
	queuedSwap    *queuedSwap
	isInSwapQueue bool
	// isSwapping reports that a request with the channel's proposal is in flight.
	isSwapping     bool
	swapRetryAt    time.Duration
	swapRetryDelay time.Duration
	// eventSwapDueAt is eventSwapPause after the result of the last writeEvents.
	eventSwapDueAt time.Duration
	// pausedGeneration is the last for which pauseEventsForHandover has postponed eventSwapDueAt.
	pausedGeneration uint64
}

type queuedSwap struct {
	StateSwap
	rank swapRank
}

func (c *channel) rankSwap(cause WriteCause) swapRank {
	switch {
	case cause == writeDropMember || cause == writeRepairDone:
		return rankRepair
	case cause == writeEvents:
		return rankEvents
	case cause != writeIntent && cause != writeGeneration:
		return rankChange
	case !c.state.HasWriter():
		return rankStart
	case len(c.acquisitions) == 0 && c.writer == nil:
		return rankOtherTakeover
	}
	return rankEncoderTakeover
}

func (c *channel) canPropose() bool {
	return !c.isSwapping && (c.queuedSwap == nil || c.queuedSwap.rank >= rankEvents) && c.node.readClock() >= c.swapRetryAt
}

// propose replaces the observed state, unless a proposal is in progress. advance repeats it until it is observed.
func (c *channel) propose(state State, cause WriteCause) {
	rank := c.rankSwap(cause)
	if !c.canPropose() || cause == writeEvents && c.node.readClock() < c.eventSwapDueAt || rank >= rankEvents && c.queuedSwap != nil && c.queuedSwap.rank == rankEvents {
		return
	}
	n, q := c.node, &c.node.swaps
	if state.Generation > max(c.state.Generation, c.proposedGeneration) {
		c.proposedGeneration, c.proposedAt = state.Generation, n.readClock()
	}
	swap := StateSwap{Channel: c.name, Cause: cause, Revision: c.revision, Previous: c.state, Captions: state.unqueuedCaptions, ChannelRevision: c.findOldestChannelRevision()}
	swap.Next, swap.Events = state.takeEvents(n.environment.WallTime())
	if swap.Priority = rank.getClass(); rank == rankEncoderTakeover {
		swap.Priority += SwapPriority(1 + bits.Len(uint(c.roundViewerCount())))
	}
	c.queuedSwap = &queuedSwap{swap, rank}
	if !q.isCollecting && n.maySendSwap(c.queuedSwap.rank) {
		n.sendSwaps([]*channel{c})
	} else if !c.isInSwapQueue {
		c.isInSwapQueue, q.channels = true, append(q.channels, c)
	}
}

// pauseEventsForHandover lets the successor's intent win, which would otherwise conflict with an auction's writes for several round trips.
func (c *channel) pauseEventsForHandover() {
	if c.pausedGeneration != c.state.Generation {
		c.pausedGeneration, c.eventSwapDueAt = c.state.Generation, c.node.readClock()+failureTimeout
	}
}

func (n *Node) maySendSwap(rank swapRank) bool {
	requestCount := 0
	for _, class := range n.swaps.requestClasses {
		if class >= rank.getClass() {
			requestCount++
		}
	}
	switch {
	case rank == rankRepair && (n.shedding.hasUrgentTakeovers || len(n.swaps.requestClasses) > 0 && n.readClock() < n.swaps.repairDueAt):
		return false
	case n.saturation.delay >= SaturatedDelay && n.config.Self.Region == "", slices.Contains(n.swaps.overloadedClasses, rank.getClass()):
		return requestCount == 0
	case n.config.Self.Region != "":
		return requestCount < maxRegionalSwapRequestCount
	}
	return requestCount < maxSwapRequestCount
}

// sendQueuedSwaps fills the free requests, in the order of rank and then of audience.
func (n *Node) sendQueuedSwaps() {
	q := &n.swaps
	defer func() { q.isCollecting = false }()
	q.isCollecting = true
	q.channels = slices.DeleteFunc(q.channels, func(c *channel) bool {
		c.isInSwapQueue = c.queuedSwap != nil
		return !c.isInSwapQueue
	})
	if len(q.channels) == 0 || !n.maySendSwap(rankEncoderTakeover) {
		return
	}
	isRepairDue := n.readClock() >= q.repairDueAt
	getRank := func(c *channel) swapRank {
		if isRepairDue && c.queuedSwap.rank == rankRepair {
			return rankDueRepair
		}
		return c.queuedSwap.rank
	}
	slices.SortFunc(q.channels, func(a, b *channel) int { return cmp.Or(cmp.Compare(getRank(a), getRank(b)), compareAudiences(a, b)) })
	var batch []*channel
	for _, c := range q.channels {
		if len(batch) > 0 && batch[0].queuedSwap.rank.getClass() != c.queuedSwap.rank.getClass() {
			n.sendSwaps(batch)
			batch = nil
		}
		if !n.maySendSwap(c.queuedSwap.rank) {
			continue
		}
		if c.renewQueuedSwap(); c.queuedSwap != nil {
			batch = append(batch, c)
			// The placements that follow must not all choose the peer that had the least load before this one.
			swap := c.queuedSwap
			n.addSwapLoad(swap, 1)
			defer n.addSwapLoad(swap, -1)
		}
		if len(batch) == MaxSwapCount || len(batch) >= maxSaturatedSwapCount && (n.saturation.delay >= SaturatedDelay || slices.Contains(q.overloadedClasses, batch[0].queuedSwap.rank.getClass())) {
			n.sendSwaps(batch)
			batch = nil
		}
	}
	if len(batch) > 0 {
		n.sendSwaps(batch)
	}
}

func (n *Node) addSwapLoad(swap *queuedSwap, delta int) {
	n.addLoad(swap.Previous.Members, -delta, true)
	n.addLoad(swap.Next.Members, delta, true)
}

// renewQueuedSwap repeats the decision of a takeover, because its writer may have recovered or its encoder left while it waited.
func (c *channel) renewQueuedSwap() {
	if cause := c.queuedSwap.Cause; cause == writeIntent || cause == writeGeneration {
		c.queuedSwap = nil
		c.advance()
	}
}

func (n *Node) sendSwaps(channels []*channel) {
	swaps, startedAt := make([]StateSwap, len(channels)), n.readClock()
	class := channels[0].queuedSwap.rank.getClass()
	for index, c := range channels {
		if c.queuedSwap.rank == rankRepair {
			n.swaps.repairDueAt = startedAt + repairSwapInterval
		}
		swaps[index], c.queuedSwap, c.isSwapping = c.queuedSwap.StateSwap, nil, true
	}
	n.swaps.requestClasses = append(n.swaps.requestClasses, class)
	n.environment.SwapStates(swaps, func(results []SwapResult) {
		requestIndex := slices.Index(n.swaps.requestClasses, class)
		n.swaps.requestClasses = slices.Delete(n.swaps.requestClasses, requestIndex, requestIndex+1)
		if now := n.readClock(); now-startedAt > probeInterval {
			n.budget.slowUntil = now + slowSwapPeriod
		}
		n.swaps.overloadedClasses = slices.DeleteFunc(n.swaps.overloadedClasses, func(other SwapPriority) bool { return other == class })
		if n.readClock()-startedAt >= failureTimeout && !slices.ContainsFunc(results, func(result SwapResult) bool { return result.Err == nil }) {
			n.swaps.overloadedClasses = append(n.swaps.overloadedClasses, class)
		}
		n.swaps.isCollecting = true
		for index, c := range channels {
			if swaps[index].Cause == writeEvents {
				c.eventSwapDueAt = max(c.eventSwapDueAt, n.readClock()+eventSwapPause)
			}
			c.handleSwapResult(results[index])
		}
		n.sendQueuedSwaps()
	})
}

func (c *channel) handleSwapResult(result SwapResult) {
	c.isSwapping = false
	if result.Err == nil && result.Revision >= c.revision {
		c.swapRetryDelay = 0
	} else {
		c.swapRetryDelay = min(max(2*c.swapRetryDelay, minSwapRetryDelay), maxSwapRetryDelay)
		c.swapRetryAt = c.node.readClock() + c.swapRetryDelay + time.Duration(c.seed%uint64(c.swapRetryDelay/2))
	}
	if result.Err == nil {
		c.observeState(result.Current, result.Revision)
	} else if errors.Is(result.Err, ErrStaleChannel) {
		c.failAcquisitions(result.Err)
	}
	c.advance()
}

// hasUrgentTakeover reports whether the channel has been stopped by a takeover that is likely to finish soon.
func (c *channel) hasUrgentTakeover() bool {
	t := c.takeover
	return t != nil && c.state.HasWriter() && (t.reports != nil || c.writer == nil && !c.canPropose()) && c.node.readClock()-t.startedAt < ProgressTimeout
}
