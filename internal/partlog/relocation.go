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
	// maxOfferCount channels are offered to one peer in one step, because the node learns its load late.
	maxOfferCount = 2
	// offeredShare of a node's writers is offered in one step while most peers lack CPU time too.
	offeredShare = 0.02
	// minDelayRatio is a writer's queue delay over that of a peer that is clearly better.
	minDelayRatio = 2
	// A channel that only stalls delay moves if it has minViewersPerOrigin viewers for each origin. All origins share one etcd, so
	// a handover has to gain more in a larger cluster.
	minViewersPerOrigin = 2
)

// relocateChannels runs once per pingInterval.
func (n *Node) relocateChannels() {
	now, s := n.readClock(), &n.saturation
	hasSuspensions := n.shedding.suspendedCount > 0 && now-n.shedding.firstSuspendedAt >= sheddingInterval
	// The peers' reports must show whether they share the shortage.
	isSaturated := n.isSaturated() && now-s.busySince >= sheddingInterval+s.delay
	if !hasSuspensions && !isSaturated && !n.stalls.isSlow || !n.areStatesFresh() {
		return
	}
	running, suspended := n.rankWriters()
	running = slices.DeleteFunc(running, func(c *channel) bool { return now-c.writer.relocatedAt < RecoveryPeriod })
	switch {
	case (hasSuspensions || isSaturated) && n.isStarvedAlone():
		// Running channels move too, the most watched first, because a host can withhold CPU time whatever the node's load.
		if n.GetLoadDelay() >= SaturatedDelay && n.cpuState == cpuExhausted {
			suspended = append(running, suspended...)
		}
		n.offerChannels(suspended, maxSuspendedShare, maxRelocationBurst)
	case hasSuspensions:
		// The peers' loads must be recent, and must reflect a shortage that began at the same time as this node's.
		if s.delay < failureTimeout && now-n.shedding.firstSuspendedAt >= ProgressTimeout {
			n.offerChannels(suspended, offeredShare, maxSharedRelocationBurst)
		}
	case n.stalls.isSlow && !n.isOverloaded():
		n.offerChannels(slices.DeleteFunc(running, func(c *channel) bool { return c.roundViewerCount() < minViewersPerOrigin*len(n.origins) }),
			offeredShare, maxSharedRelocationBurst)
	}
}

// isStarvedAlone reports that most of the node's peers have had spare CPU time since its shortage began. Moving its channels then adds
// to no overload. The takeovers of a failover load the nodes unevenly, but end by themselves.
func (n *Node) isStarvedAlone() bool {
	if n.readClock()-n.shedding.recoveredAt < ProgressTimeout {
		return false
	}
	peerCount, idleCount := 0, 0
	for _, p := range n.peers {
		if p.isMonitored {
			if peerCount++; n.isResponsive(p) && p.isEligibleWriter && p.answeredUpTo > n.saturation.busySince+pingInterval {
				idleCount++
			}
		}
	}
	return 2*idleCount > peerCount
}

// offerChannels offers the first of channels, up to share of the node's writers and within a budget of burstCount, to the monitored peers
// that have spare CPU time, such as those of a zone that has returned. A peer that has not loaded a channel's state takes the next offer.
func (n *Node) offerChannels(channels []*channel, share float64, burstCount int) {
	now, interval := n.readClock(), time.Duration(float64(time.Second)/calculateOptionalRate(len(n.origins)))
	idle := slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool {
		// The numbers of writers say nothing about CPU time, since this node may have less of it than its peers.
		isFull := p.load.WriterCount >= n.load.WriterCount && p.load.WriterCount*copyCount >= p.capacity
		return !p.isRegistered || !p.isMonitored || !n.isResponsive(p) || p.health != HealthGood || p.cpuState != cpuSpare || isFull
	})
	offerCounts := map[*peer]int{}
	for _, c := range channels[:min(len(channels), calculateShare(share, n.load.WriterCount))] {
		w := c.writer
		isPaid := now-w.offeredAt < ProgressTimeout
		if c.takeover != nil || c.state.IsClosing || !isPaid && n.relocationsPaidAt-now > time.Duration(burstCount-1)*interval {
			continue
		}
		successor := w.selectIdlePeer(idle, offerCounts)
		if successor == nil {
			continue
		}
		if offerCounts[successor]++; !isPaid {
			w.offeredAt, n.relocationsPaidAt = now, max(n.relocationsPaidAt, now)+interval
		}
		n.send(successor.Name, &Message{Type: TypeHandover, Key: w.key, ViewerCount: c.roundViewerCount(), Reason: reasonCPU})
	}
}

// selectIdlePeer returns the peer with the shortest stalls, or nil if none is clearly better than this node. Among equal ones, a member
// comes first, because it has the window.
func (w *Writer) selectIdlePeer(idle []*peer, offerCounts map[*peer]int) (selected *peer) {
	c := w.channel
	for offset := range idle {
		p := idle[(c.seed+uint64(offset))%uint64(len(idle))]
		if offerCounts[p] >= maxOfferCount || !w.isSuspended && minDelayRatio*p.queueDelay > w.node.GetQueueDelay() {
			continue
		}
		if selected == nil || cmp.Or(cmp.Compare(p.queueDelay, selected.queueDelay), min(c.state.findMember(selected.Name), 0)-min(c.state.findMember(p.Name), 0)) < 0 {
			selected = p
		}
	}
	return selected
}
