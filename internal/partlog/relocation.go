package partlog

import (
	"cmp"
	"slices"
	"time"
)

// A working writer gives a channel away for lack of CPU time only if that shortens its viewers' delay by more than the handover
// costs: its own delay has lasted, and the successor has had none. See journal/steal.md.

const (
	// maxRelocationBurst channels can leave a node at once. The allowance returns at the node's share of clusterChangesPerSecond.
	maxRelocationBurst = 32
	// maxSharedRelocationBurst applies while most peers lack CPU time too.
	maxSharedRelocationBurst = 4
	// A node takes maxAdmissionBurst channels at once, and then one each admissionInterval.
	maxAdmissionBurst, admissionInterval = 8, 2 * pingInterval
	// startupDuration is the time in which the other nodes on the machine of a returned origin start and fill.
	startupDuration = HoldDownPeriod / 2
	// maxOfferCount channels are offered to one peer in one step, because the node learns its load late.
	maxOfferCount = 2
	// offeredShare of a node's writers is offered in one step while most peers lack CPU time too.
	offeredShare = 0.02
	// overfilledShare applies after a failover, while peers have far fewer writers.
	overfilledShare = 0.1
	// minDelayRatio is a writer's queue delay over that of a peer that is clearly better.
	minDelayRatio = 2
	// maxWriterRatio bounds the writers of a peer that evens a failover out, relative to those of the node.
	maxWriterRatio = 0.85
	// A channel that only stalls delay moves if it has minViewersPerOrigin viewers for each origin. All origins share one etcd, so
	// a handover has to gain more in a larger cluster.
	minViewersPerOrigin = 2
)

// rateLimit is a token bucket.
type rateLimit struct {
	fullAt time.Duration
}

// take reports whether a bucket of burstCount tokens, which gains one each interval, has given one.
func (l *rateLimit) take(burstCount int, interval, now time.Duration) bool {
	if l.fullAt-now > time.Duration(burstCount-1)*interval {
		return false
	}
	l.fullAt = max(l.fullAt, now) + interval
	return true
}

// relocateChannels runs once per pingInterval.
func (n *Node) relocateChannels() {
	now, s := n.readClock(), &n.saturation
	isResuming := n.shedding.resumedShare > minResumedShare && n.shedding.marginCount == 0 // The shortage may be over.
	hasSuspensions := n.shedding.suspendedCount > 0 && now-n.shedding.firstSuspendedAt >= sheddingInterval && !isResuming
	// The peers' reports must show whether they share the shortage.
	isSaturated := n.isSaturated() && now-s.busySince >= sheddingInterval+s.delay
	// Encoders choose their successors by chance, so a failover can give one survivor more channels than it can carry.
	isOverfilled := now-n.shedding.recoveredAt < HoldDownPeriod && n.cpuState >= cpuBusy && n.GetLoadDelay() >= SaturatedDelay &&
		now-s.busySince >= sheddingInterval && n.stalls.calculateDelay() == 0
	if !hasSuspensions && !isSaturated && !isOverfilled && !n.stalls.isSlow || !n.areStatesFresh() {
		return
	}
	running, suspended := n.rankWriters()
	running = slices.DeleteFunc(running, func(c *channel) bool { return now-c.writer.relocatedAt < RecoveryPeriod })
	// A peer whose machine is full has stalls before it has a queue.
	isIdle := func(p *peer) bool {
		return p.cpuState == cpuSpare && (hasSuspensions && p.queueDelay < SaturatedDelay || minDelayRatio*p.queueDelay <= n.GetQueueDelay())
	}
	switch {
	case (hasSuspensions || isSaturated) && n.isStarvedAlone():
		// Running channels move too, the most watched first, because a host can withhold CPU time whatever the node's load.
		if n.GetLoadDelay() >= SaturatedDelay && n.cpuState == cpuExhausted {
			suspended = append(running, suspended...)
		}
		n.offerChannels(suspended, isIdle, maxSuspendedShare, maxRelocationBurst)
	case isOverfilled:
		running = slices.DeleteFunc(running, func(c *channel) bool { return c.writer.Last == nil || now-c.writer.openedAt >= HoldDownPeriod })
		slices.Reverse(running)
		n.offerChannels(append(suspended, running...), func(p *peer) bool {
			return now-p.returnedAt >= HoldDownPeriod && hasFarFewerWriters(p.cpuState, p.load, n.load)
		}, overfilledShare, maxRelocationBurst/2)
	case hasSuspensions:
		// The peers' loads must be recent, and must reflect a shortage that began at the same time as this node's.
		if s.delay < failureTimeout && now-n.shedding.firstSuspendedAt >= ProgressTimeout {
			n.offerChannels(suspended, isIdle, offeredShare, maxSharedRelocationBurst)
		}
	case n.stalls.isSlow && !n.isOverloaded():
		n.offerChannels(slices.DeleteFunc(running, func(c *channel) bool { return c.roundViewerCount() < minViewersPerOrigin*len(n.origins) }),
			isIdle, offeredShare, maxSharedRelocationBurst)
	}
}

// hasFarFewerWriters reports whether a node in the given state can even out the load of another, even if it is busy.
func hasFarFewerWriters(state CPUState, load, otherLoad Load) bool {
	return state <= cpuBusy && float64(load.WriterCount) < maxWriterRatio*float64(otherLoad.WriterCount)
}

// admitRelocation reports whether the node takes a channel from a peer that lacks CPU time. Many peers choose it at once, and the load
// of a channel shows only after seconds.
func (n *Node) admitRelocation(offer *Message) bool {
	now := n.readClock()
	sharesFailover := now-n.shedding.recoveredAt < HoldDownPeriod && hasFarFewerWriters(n.cpuState, n.load, offer.Load)
	return (n.getPermissions().acceptsHandovers || sharesFailover) && n.admissions.take(maxAdmissionBurst, admissionInterval, now)
}

// isStarvedAlone reports that most of the node's peers have had spare CPU time since its shortage began. Moving its channels then adds
// to no overload. The takeovers of a failover load the nodes unevenly, but end by themselves.
func (n *Node) isStarvedAlone() bool {
	if n.readClock()-n.shedding.recoveredAt < ProgressTimeout {
		return false
	}
	return n.calculateEligibleShare(n.saturation.busySince+pingInterval) > 0.5
}

// offerChannels offers the first of channels, up to share of the node's writers and within a budget of burstCount, to the monitored peers
// for which isIdle holds, such as those of a zone that has returned. A peer that has not loaded a channel's state takes the next offer.
func (n *Node) offerChannels(channels []*channel, isIdle func(*peer) bool, share float64, burstCount int) {
	// Only the origins that lack CPU time share the cluster's rate.
	offeringCount := max(calculateShare(1-n.calculateEligibleShare(0), len(n.origins)), 1)
	now, interval := n.readClock(), time.Duration(float64(time.Second)/calculateOptionalRate(offeringCount))
	idle := slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool {
		// The numbers of writers say nothing about CPU time, since this node may have less of it than its peers.
		isFull := p.load.WriterCount >= n.load.WriterCount && p.load.WriterCount*copyCount >= p.capacity
		isStarting := now-p.returnedAt < startupDuration
		return isStarting || !p.isRegistered || !p.isMonitored || !n.isResponsive(p) || p.health != HealthGood || !isIdle(p) || isFull
	})
	offerCounts := map[*peer]int{}
	for _, c := range channels[:min(len(channels), calculateShare(share, n.load.WriterCount))] {
		w := c.writer
		successor := w.selectIdlePeer(idle, offerCounts)
		if successor == nil || c.takeover != nil || c.state.IsClosing {
			continue
		}
		if now-w.offeredAt >= ProgressTimeout {
			if !n.offers.take(burstCount, interval, now) {
				continue
			}
			w.offeredAt = now
		}
		offerCounts[successor]++
		n.send(successor.Name, &Message{Type: TypeHandover, Key: w.key, ViewerCount: c.roundViewerCount(), Reason: reasonCPU, Load: n.load})
	}
}

// selectIdlePeer returns the peer with the shortest stalls, or nil if all have had enough offers. Among equal ones, a member
// comes first, because it has the window.
func (w *Writer) selectIdlePeer(idle []*peer, offerCounts map[*peer]int) (selected *peer) {
	c := w.channel
	for offset := range idle {
		p := idle[(c.seed+uint64(offset))%uint64(len(idle))]
		if offerCounts[p] >= maxOfferCount {
			continue
		}
		if selected == nil || cmp.Or(cmp.Compare(p.queueDelay, selected.queueDelay), min(c.state.findMember(selected.Name), 0)-min(c.state.findMember(p.Name), 0)) < 0 {
			selected = p
		}
	}
	return selected
}
