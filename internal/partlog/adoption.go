package partlog

import (
	"slices"
	"time"
)

// adoptionDelay is the writer's silence after which a member takes a channel over without an encoder. It exceeds
// failureTimeout, so that a writer which cannot reach one member replaces that member first.
const adoptionDelay = failureTimeout * 3 / 2

// adoptAbandonedChannels takes over the channels whose writer is gone and whose encoder has not come back, so that
// viewers see the loss marked and the broadcast end.
func (n *Node) adoptAbandonedChannels() {
	if !n.areStatesFresh() || !n.hasRegistered || !n.canBecomeWriter() && !n.isEvacuating() {
		return
	}
	for _, c := range n.channels {
		if c.isLoaded && c.state.HasWriter() && c.writer == nil && c.takeover == nil && !c.isReleasing && c.isAbandoned() {
			c.startTakeover(CauseAbandoned)
		}
	}
}

// isAbandoned reports whether it is this node's turn to query the writer. Members go first, since they hold the window.
func (c *channel) isAbandoned() bool {
	n, writer := c.node, c.state.Members[0]
	if !c.state.IsClosing {
		c.writerSeenAt = max(c.writerSeenAt, c.findWriterWorkedAt())
	}
	silence := n.measureSilence(c.writerSeenAt)
	if rank := slices.IndexFunc(c.state.Members, n.self.isSameProcess); rank >= 0 {
		delay := adoptionDelay
		// A takeover without an intent is waiting for a distant etcd, and has the encoder.
		isTakenOver := c.replica != nil && c.replica.isSealed && !c.state.IsClosing
		if p := n.peersByName[writer.Name]; p != nil && p.isDisconnected && !isTakenOver {
			delay = suspicionTimeout
		} else if p != nil {
			delay += calculateAllowance(p.queueDelay)
		}
		if rank-1 != c.state.selectFirstSuccessor() {
			delay += pingInterval
		}
		return rank == 0 || silence > delay
	}
	// Other nodes hear nothing from a healthy writer. They act only on the directory, which a partition between two
	// origins does not affect, so those two do not take the channel from each other in turns.
	if p := n.peersByName[writer.Name]; p != nil && p.isRegistered && p.BootID == writer.BootID {
		c.writerSeenAt = n.readClock()
		return false
	}
	return silence > adoptionDelay+c.findAdoptionDelay()+time.Duration(c.seed%uint64(time.Second))
}
