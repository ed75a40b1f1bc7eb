package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// recurringCondition is a condition that counts only while it keeps recurring.
type recurringCondition struct {
	firstAt, lastAt time.Duration
}

func (s *recurringCondition) record(now time.Duration) {
	if now-s.lastAt > barrierTimeout {
		s.firstAt = now
	}
	s.lastAt = now
}

func (s *recurringCondition) hasLasted(duration, now time.Duration) bool {
	return now-s.lastAt <= barrierTimeout && s.lastAt-s.firstAt >= duration
}

// writerEligibility is a node's evidence that it makes a poor writer, although it can commit. A writer acts on it only if a
// member has no such evidence, so a fault that all nodes share moves nothing.
type writerEligibility struct {
	// isolation is the loss of etcd, which hides revocations, or slow round trips to most peers.
	isolation recurringCondition
	// lateConfirmationAt is the last time at which the states were too old.
	lateConfirmationAt time.Duration
	// unreachableAt is the last time that fan-out children kept looking elsewhere for most of the node's watched channels.
	unreachableAt time.Duration
	// referredMajority is the number of watched channels with referrals less that of those without, at referralsCountedAt.
	referredMajority   int
	referralsCountedAt time.Duration
}

func (n *Node) isEligibleWriter() bool {
	return n.readClock()-max(n.isolation.lastAt, n.lateConfirmationAt, n.unreachableAt, n.overload.observedAt) > HoldDownPeriod && n.cpuState == cpuSpare
}

// calculateEligibleShare returns the share of the monitored peers that have answered a request, sent after since, as eligible writers. A
// fault that most of them have is not this node's.
func (n *Node) calculateEligibleShare(since time.Duration) float64 {
	peerCount, eligibleCount := 0, 0
	for _, p := range n.peers {
		if p.isMonitored {
			if peerCount++; n.isResponsive(p) && p.isEligibleWriter && p.answeredUpTo > since {
				eligibleCount++
			}
		}
	}
	return float64(eligibleCount) / float64(max(peerCount, 1))
}

// reportReferral tells the writer that a fan-out child has asked this node for it. A child does that once when it
// subscribes, and repeatedly while its barriers through the writer fail or are late. A child that reaches only another region would
// find a successor no easier.
func (c *channel) reportReferral() {
	if now := c.node.readClock(); now-c.referredAt >= c.node.getRetryInterval() && !c.isDistant() {
		c.referredAt = now
		c.node.send(c.state.WriterName(), &Message{Type: TypeReferral, Key: c.state.key(c.name)})
	}
}

func (w *Writer) handleReferral() {
	// A writer without a record or a quorum passes no barrier, and one without CPU time passes them late, however well it is connected.
	if w.updateCoverage(); w.lastCommitted == nil || w.probeStatus() != StatusOK || w.lacksCPU() {
		return
	}
	now := w.node.readClock()
	if previous := w.referrals; now-previous.lastAt > barrierTimeout && previous.lastAt-previous.firstAt >= failureTimeout {
		w.referralsIgnoredUntil = previous.lastAt + HoldDownPeriod
	}
	// A queue in the region's egress would delay a successor's results too, so only a writer that gets no barrier is replaced then.
	if w.referrals.record(now); w.referrals.hasLasted(barrierTimeout, now) && !w.node.isEgressCongested() && w.node.areMostChannelsReferred() {
		w.node.unreachableAt = now
	}
}

// areMostChannelsReferred tells a fault of this node's links, which all of its watched channels share, from one of a child.
func (n *Node) areMostChannelsReferred() bool {
	if now := n.readClock(); now-n.referralsCountedAt >= probeInterval {
		n.referralsCountedAt, n.referredMajority = now, 0
		for _, c := range n.activeChannels {
			if w := c.writer; w != nil && w.referrals.hasLasted(0, now) {
				n.referredMajority++
			} else if w != nil && now-min(w.barrierAt, w.viewedAt) < barrierTimeout { // An archiver sends barriers for channels without viewers too.
				n.referredMajority--
			}
		}
	}
	return n.referredMajority > 0
}

// findSuccessor returns the member that must become the writer, or nil.
func (w *Writer) findSuccessor() *follower {
	n, now := w.node, w.node.readClock()
	isUnreachable := w.referrals.hasLasted(failureTimeout, now)
	switch {
	case n.isDraining:
		return w.selectFollower(func(p *peer) bool { return p.health <= HealthDegraded })
	case w.followers[0].isLost, n.IsDiskBlocked(), w.isWaitingForOwnDisk(), isUnreachable && n.measureSilence(max(w.barrierAt, w.openedAt)) > barrierTimeout:
		return w.selectFollower(func(p *peer) bool { return p.health == HealthGood })
	case isUnreachable && w.referrals.firstAt > w.referralsIgnoredUntil && now-n.unreachableAt <= barrierTimeout,
		n.isolation.hasLasted(failureTimeout, now) && n.calculateEligibleShare(0) >= 0.5 && !n.isEgressCongested():
		return w.selectFollower(func(p *peer) bool { return p.health == HealthGood && p.isEligibleWriter })
	}
	return nil
}

// isWaitingForOwnDisk reports whether a commit is overdue, and would have happened if this node's disk were as fast as a member's.
func (w *Writer) isWaitingForOwnDisk() bool {
	n := w.node
	if w.uncommittedCount() == 0 || w.followers[0].syncedCount > w.committedCount || n.health() == HealthGood {
		return false
	}
	return (n.health() == HealthFailed || !n.isOverloaded()) && n.measureSilence(w.queuedRecord(w.committedCount).appendedAt) > failureTimeout &&
		slices.ContainsFunc(w.followers, func(f *follower) bool { return f.syncedCount > w.committedCount })
}

// findIdleSuccessor returns a member with far fewer writers, or nil. A handover makes the encoder reconnect, so it is
// worth only a large difference. It waits until the successor has the whole window on its own disk.
func (w *Writer) findIdleSuccessor() *follower {
	n := w.node
	if n.readClock()-w.openedAt <= media.Retention {
		return nil
	}
	return w.selectFollower(func(p *peer) bool {
		return p.health == HealthGood && p.isEligibleWriter && n.load.WriterCount > 2*p.load.WriterCount+16
	})
}

// selectFollower returns the eligible member with the fewest writers, or nil. An eligible writer comes before any other.
func (w *Writer) selectFollower(isEligible func(*peer) bool) (selected *follower) {
	var best *peer
	for _, f := range w.followers[1:] {
		p := w.node.peersByName[f.Name]
		if p == nil || !p.isRegistered || w.assessMember(f.Member) != HealthGood || !isEligible(p) {
			continue
		}
		if best == nil || p.isEligibleWriter && !best.isEligibleWriter || p.isEligibleWriter == best.isEligibleWriter && p.load.WriterCount < best.load.WriterCount {
			selected, best = f, p
		}
	}
	return selected
}

func (c *channel) handleHandover(request *Message) {
	n := c.node
	if !c.isLoaded || !c.state.HasWriter() || request.Key.Generation != c.state.Generation || !n.canBecomeWriter() || !n.areStatesFresh() ||
		c.isDistant() && n.refusesDistantChannels() || request.Reason == reasonCPU && c.takeover == nil && !n.admitRelocation(request) {
		return
	}
	if c.takeover == nil && request.Sender.isSameProcess(c.state.Members[0]) {
		c.startTakeover(CauseHandover)
		c.takeover.reason = request.Reason
	} else if c.takeover == nil {
		c.startTakeover(CauseAbandoned)
	}
	if c.isDistant() {
		c.takeover.acceptRequest(request)
	}
	c.advance()
}
