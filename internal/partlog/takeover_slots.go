package partlog

import (
	"cmp"
	"slices"
)

// These bound the takeovers that a node runs at once, with and without spare CPU time.
const maxTakeoverCount, maxBusyTakeoverCount = 16, 2

// takeSlot reports whether the takeover may write to etcd. Those of running channels have been paid for by the changeBudget.
func (t *takeover) takeSlot() bool {
	n, s := t.node, &t.node.shedding
	if t.slotAt != 0 || t.channel.writer != nil || t.cause == CauseHandover {
		return true
	}
	if t.channel.state.HasWriter() {
		s.recoveredAt = n.readClock()
	}
	if t.isQueued = s.hasQueuedTakeovers || !t.hasFreeSlot(); t.isQueued {
		s.hasQueuedTakeovers = s.hasQueuedTakeovers || t.channel.state.HasWriter()
		return false
	}
	t.slotAt = n.readClock()
	s.takeoverCount++
	return true
}

func (t *takeover) hasFreeSlot() bool {
	n := t.node
	switch {
	case !t.channel.state.HasWriter() && (n.shedding.suspendedCount > 0 || n.saturation.saturatedSince != 0):
		return false
	case n.saturation.delay >= busyDelay:
		return n.shedding.takeoverCount < maxBusyTakeoverCount
	}
	return n.shedding.takeoverCount < maxTakeoverCount
}

// rankTakeover puts a broadcast whose encoder waits first, and a new one last.
func rankTakeover(c *channel) int {
	switch {
	case !c.state.HasWriter():
		return 2
	case len(c.acquisitions) == 0:
		return 1
	}
	return 0
}

// admitTakeovers gives the free slots to the queued takeovers. One that waits for etcd or for a lease takes no CPU time, so a
// slot lasts only for the time of a slow takeover.
func (n *Node) admitTakeovers() {
	now, s := n.readClock(), &n.shedding
	var queued []*channel
	s.takeoverCount, s.hasQueuedTakeovers = 0, false
	for _, c := range n.activeChannels {
		if t := c.takeover; t != nil && t.isQueued {
			queued = append(queued, c)
		} else if t != nil && now-t.slotAt < n.getSlotDuration()+n.commonDelay {
			s.takeoverCount++
		}
	}
	slices.SortFunc(queued, func(a, b *channel) int { return cmp.Or(rankTakeover(a)-rankTakeover(b), compareAudiences(a, b)) })
	for _, c := range queued {
		c.takeover.takeSlot()
	}
}
