package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// followerTimeout is the silence after which a member is presumed dead.
	followerTimeout = 300 * time.Millisecond
	// repairInterval is the shortest time between two attempts of a writer to restore its quorum or to hand over.
	// It doubles up to maxRepairDelay while the quorum keeps failing.
	repairInterval = 300 * time.Millisecond
	maxRepairDelay = 2400 * time.Millisecond
	// settlingPeriod is how long a generation, and a fault of its spare member, must last before a change that is not
	// urgent. It exceeds pingTimeout, so that a member which was presumed dead is not chosen again at once.
	settlingPeriod = time.Second
	// maintenanceInterval limits a node to 10 changes per second that are not urgent. clusterChangeInterval limits all
	// origins together to about 50, so that loads are known between placements and new copies are added gradually.
	maintenanceInterval   = 100 * time.Millisecond
	clusterChangeInterval = 20 * time.Millisecond
	// maxRemovalInterval bounds a node's wait before it removes the next failed member, whatever the cluster's size.
	// Until then, the loss of the writer would end the channel's timeline.
	maxRemovalInterval = 400 * time.Millisecond
	// massFailureDelay leaves etcd and the network to the channels without a writer after many peers have failed.
	massFailureDelay = 4 * time.Second
	// zoneReturnDelay lets a lost zone's etcd members rejoin, and its other nodes start, before it receives stores.
	zoneReturnDelay = 10 * time.Second
	// A change stops its channel for one write to etcd, so a slow write delays those that are not urgent.
	slowSwapThreshold = 100 * time.Millisecond
	slowSwapDelay     = 2 * time.Second
	// costlyChangeInterval applies instead to a writer with more than maxResendCount uncommitted records, since a new
	// generation sends them again.
	costlyChangeInterval = time.Second
	maxResendCount       = 2

	// adoptionDelay is the writer's silence after which a member takes a channel over without an encoder. It exceeds
	// settlingPeriod, so that a writer which cannot reach one member replaces that member first.
	adoptionDelay = 1500 * time.Millisecond
	// fastAdoptionDelay applies when the connection to the writer has failed.
	fastAdoptionDelay = 400 * time.Millisecond
)

// assessMember returns what the writer knows about the health of a process. Late acknowledgements do not count: the
// writer cannot tell a slow member from its own saturated link, and a member with a slow disk reports that itself.
func (w *Writer) assessMember(member Member) Health {
	for _, f := range w.followers {
		switch {
		case !f.isSameProcess(member):
		case f.isLost:
			return HealthDegraded
		case w.node.isDisconnected(f.Name), w.measureSilence(f) > followerTimeout:
			return HealthFailed
		}
	}
	return HealthGood
}

// repairQuorum starts a takeover at once if the writer cannot commit without one, or if another node has left its
// takeover unfinished.
func (w *Writer) repairQuorum() {
	c, now := w.channel, w.node.readClock()
	if w.closingAt == 0 && c.state.IsClosing {
		w.closingAt = now
	}
	if c.takeover != nil || now-w.repairedAt < w.repairDelay {
		return
	}
	if c.state.IsClosing {
		if now-w.closingAt >= repairInterval {
			w.replaceStores()
		}
		return
	}
	goodCount := 0
	for _, f := range w.followers {
		// A new generation is quicker than sending a starved spare all that it has missed.
		if w.assessMember(f.Member) == HealthGood && f.syncedCount+maxInFlightCount >= w.committedCount {
			goodCount++
		}
	}
	if goodCount < copyCount && w.hasBetterPlacement() {
		if w.repairDelay = min(max(2*w.repairDelay, repairInterval), maxRepairDelay); now-w.repairedAt > 2*maxRepairDelay {
			w.repairDelay = repairInterval
		}
		w.replaceStores()
	}
}

func (w *Writer) replaceStores() {
	w.repairedAt = w.node.readClock()
	w.channel.startTakeover(CauseStores)
}

// hasBetterPlacement reports whether a new generation would have other members, or would bring a lost one back.
func (w *Writer) hasBetterPlacement() bool {
	members := w.channel.placeMembers(w.assessMember)
	isChanged := func(f *follower) bool { return f.isLost || !slices.ContainsFunc(members, f.isSameProcess) }
	return members != nil && (len(members) != len(w.followers) || slices.ContainsFunc(w.followers, isChanged))
}

// maintainOneWriter makes at most one change that is not urgent. A draining node hands over all of its channels.
func (n *Node) maintainOneWriter() {
	if !n.areStatesFresh() {
		return
	}
	for range n.activeChannels {
		n.maintenanceIndex = (n.maintenanceIndex + 1) % len(n.activeChannels)
		c := n.activeChannels[n.maintenanceIndex]
		if c.writer != nil && c.takeover == nil && !c.state.IsClosing && c.writer.isChangeDue() && c.writer.maintain() && !n.isDraining {
			n.changedAt = n.readClock()
			return
		}
	}
}

// isChangeDue applies the rate limits. A drain has a timeout, so none applies to it.
func (w *Writer) isChangeDue() bool {
	n, now := w.node, w.node.readClock()
	interval := time.Duration(len(n.peers)) * clusterChangeInterval
	if slices.ContainsFunc(w.followers, func(f *follower) bool { return w.assessMember(f.Member) != HealthGood }) {
		interval = min(interval, maxRemovalInterval)
	}
	return w.hasDrainingMember() || now >= n.nextChangeAt && now-n.changedAt >= interval
}

// hasDrainingMember includes the writer's own node.
func (w *Writer) hasDrainingMember() bool {
	return w.node.isDraining || slices.ContainsFunc(w.followers, func(f *follower) bool {
		p := w.node.peersByName[f.Name]
		return p != nil && p.health == HealthDraining && w.node.isResponsive(p)
	})
}

// delayChanges postpones the changes that are not urgent.
func (n *Node) delayChanges(delay time.Duration) {
	n.nextChangeAt = max(n.nextChangeAt, n.readClock()+delay)
}

// maintain hands the channel over or replaces a store if that is due, and reports whether it did.
func (w *Writer) maintain() bool {
	now := w.node.readClock()
	if now-w.repairedAt < repairInterval || !w.node.isDraining && !w.isSettled() {
		return false
	}
	isCostly := w.uncommittedCount() > maxResendCount && !w.hasDrainingMember()
	if isCostly && now-w.node.costlyChangeAt < costlyChangeInterval {
		return false
	}
	if successor := w.chooseSuccessor(); successor != nil {
		w.repairedAt = now
		w.sendToFollower(successor, &Message{Type: TypeHandover})
	} else if w.hasBetterPlacement() {
		w.replaceStores()
		w.channel.advance()
	} else {
		return false
	}
	if isCostly {
		w.node.costlyChangeAt = now
	}
	return true
}

// isSettled reports whether the generation is not new, and no member has a silence that may be about to pass.
func (w *Writer) isSettled() bool {
	return w.node.readClock()-w.openedAt >= settlingPeriod && !slices.ContainsFunc(w.followers, func(f *follower) bool {
		silence := w.measureSilence(f)
		return !f.isLost && silence > followerTimeout && silence < settlingPeriod
	})
}

// chooseSuccessor returns the member that should become the writer, or nil if this node should remain it.
func (w *Writer) chooseSuccessor() (successor *follower) {
	n := w.node
	var successorLoad Load
	for _, f := range w.followers[1:] {
		p := n.peersByName[f.Name]
		if p == nil || !p.isRegistered || w.assessMember(f.Member) != HealthGood {
			continue
		}
		if isFit := p.health == HealthGood || p.health == HealthDegraded && n.isDraining; !isFit {
			continue
		}
		if successor == nil || p.load.WriterCount < successorLoad.WriterCount {
			successor, successorLoad = f, p.load
		}
	}
	if successor == nil || n.isDraining || w.assessMember(n.self) != HealthGood {
		return successor
	}
	// A handover makes the encoder reconnect, so it is worth only a large difference. It waits until the successor has
	// the whole window on its own disk.
	if n.load.WriterCount > 2*successorLoad.WriterCount+16 && n.readClock()-w.openedAt > media.Retention && !n.isOverloaded() {
		return successor
	}
	return nil
}

func (c *channel) handleHandover(request *Message) {
	if request.Key.Generation == c.state.Generation && c.takeover == nil && c.node.canBecomeWriter() {
		c.startTakeover(CauseHandover)
		c.advance()
	}
}

// adoptAbandonedChannels takes over the channels whose writer is gone and whose encoder has not come back, so that
// viewers see the loss marked and the broadcast end.
func (n *Node) adoptAbandonedChannels() {
	if !n.areStatesFresh() || !n.canBecomeWriter() {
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
	silence := n.measureSilence(c.writerSeenAt)
	if rank := slices.IndexFunc(c.state.Members, n.self.isSameProcess); rank >= 0 {
		delay := adoptionDelay
		if n.isDisconnected(writer.Name) {
			delay = fastAdoptionDelay
		}
		return rank == 0 || silence > delay+time.Duration(rank-1)*pingInterval
	}
	// Other nodes hear nothing from a healthy writer. They act only on the directory, which a partition between two
	// origins does not affect, so those two do not take the channel from each other in turns.
	if p := n.peersByName[writer.Name]; p != nil && p.isRegistered && p.BootID == writer.BootID {
		c.writerSeenAt = n.readClock()
		return false
	}
	return silence > adoptionDelay+time.Duration(c.seed%uint64(time.Second))
}

// StartDrain makes the node hand over its channels and refuse new ones.
func (n *Node) StartDrain() {
	n.isDraining = true
	n.pingPeers()
}

// IsDrained reports whether the node is in no open generation, or too few healthy peers remain to replace it.
func (n *Node) IsDrained() bool {
	machines := map[string]bool{}
	for _, p := range n.peers {
		if n.isResponsive(p) && p.health <= HealthDegraded {
			machines[p.Machine] = true
		}
	}
	return len(machines) < copyCount || !slices.ContainsFunc(n.channels, func(c *channel) bool {
		return c.isMember() || c.replica != nil && c.replica.key.Generation > c.state.Generation
	})
}
