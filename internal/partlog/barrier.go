package partlog

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/media"
)

// maxBarrierCount bounds the barriers that wait at one writer. Further ones are unavailable at once.
const maxBarrierCount = 4096

// minSheddingDelay is the least queue delay that children are told while a member has suspended channels. Such a node runs at its limit,
// so its delay can rise faster than it is reported, and every child's search for another parent would add to that.
const minSheddingDelay = 3 * SaturatedDelay

// barrierState is the part of a Writer that proves that it is still the writer. Barriers share rounds of probes, and
// only one round is started ahead of its interval, so the traffic to the stores does not grow with the requests.
type barrierState struct {
	round    uint64
	probedAt time.Duration
	// confirmedAt is the start of the last round that a quorum confirmed.
	confirmedAt time.Duration
	// omittedAt is the last time at which a suspended writer has omitted a round. Silence before it says nothing about the members.
	omittedAt time.Duration
	// idleAt is omittedAt, or a later time until which a quorum was covered.
	idleAt time.Duration
	// wasCovered is the result of updateCoverage at the last tick.
	wasCovered bool
	barriers   []barrier
	// barrierAt is the arrival of the last barrier.
	barrierAt time.Duration
	referrals recurringCondition
	// While barriers arrive, referrals that begin before referralsIgnoredUntil are a fault of the child: they have
	// outlasted a change of writer, or keep recurring.
	referralsIgnoredUntil time.Duration
}

type barrier struct {
	// round is the first round that starts after the request.
	round    uint64
	deadline time.Duration
	reply    func(Confirmation)
}

// Confirm runs a read barrier. reply is called once, possibly before Confirm returns, and must not call the Node.
func (n *Node) Confirm(channelName string, reply func(Confirmation)) {
	c := n.channelsByName[channelName]
	switch {
	case c != nil && c.writer != nil:
		c.writer.startBarrier(reply)
	case c == nil || !c.mayHaveWriter():
		n.startAbsenceCheck(channelName, reply)
	case c.isLoaded && c.state.HasWriter() && c.state.WriterName() != n.self.Name:
		c.watchState()
		c.reportReferral()
		reply(Confirmation{Status: BarrierMoved, Writer: c.state.WriterName(), QueueDelay: n.GetQueueDelay()})
	default:
		c.watchState()
		reply(Confirmation{Status: BarrierUnavailable})
	}
}

func (w *Writer) startBarrier(reply func(Confirmation)) {
	w.barrierAt = w.node.readClock()
	if isSuspended := w.isSuspended && !w.isFrozen() && !w.isStalled(); isSuspended || w.lacksQuorumAndSuccessor() {
		reply(Confirmation{
			Status: BarrierUnavailable, HasOnlyHistory: true, IsSuspended: isSuspended, QueueDelay: w.selectReportedDelay(),
			ChannelID: w.ChannelID, ChannelFirstSequence: w.ChannelFirstSequence,
		})
		return
	}
	if !w.canAnswerBarriers() && !w.hasOnlyHistory() || len(w.barriers) == maxBarrierCount {
		reply(Confirmation{Status: BarrierUnavailable, QueueDelay: w.selectReportedDelay()})
		return
	}
	w.barriers = append(w.barriers, barrier{round: w.round + 1, deadline: w.node.readClock() + barrierTimeout, reply: reply})
	w.answerBarriers()
}

func (w *Writer) selectReportedDelay() time.Duration {
	if w.node.starvation.hasIdleMajority && w.node.GetLoadDelay() > minSheddingDelay { // The children must soon find the next writer.
		return minSheddingDelay
	}
	isShedding := w.node.shedding.suspendedCount > 0 || slices.ContainsFunc(w.followers, func(f *follower) bool {
		p := w.node.peersByName[f.Name]
		return w.node.isSlowButAlive(p) && p.cpuState == cpuShedding
	})
	if isShedding {
		return max(w.getQueueDelay(), minSheddingDelay)
	}
	return w.getQueueDelay()
}

// findNewestServed returns the header of the channel's last committed record, or nil if the writer knows of none.
func (w *Writer) findNewestServed() *media.Header { return cmp.Or(w.lastCommitted, w.predecessorEnd) }

// canAnswerBarriers is false between an unlisted broadcast and the next one's first commit, if etcd may already call that one live.
func (w *Writer) canAnswerBarriers() bool {
	awaitsFirstCommit := w.lastCommitted == nil && (w.lastAppended != nil || w.channel.state.IsLive())
	return w.findNewestServed() != nil && (!awaitsFirstCommit || !w.isNewestServedUnlisted())
}

// hasOnlyHistory reports whether full disks may delay the first commit of a timeline that follows a lost one indefinitely.
func (w *Writer) hasOnlyHistory() bool {
	return w.findNewestServed() == nil && len(w.channel.state.ClosedGenerations) > 0 && w.node.areDisksFull()
}

// lacksQuorumAndSuccessor reports whether the other stores have been lost for longer than a failover takes, and etcd has just
// shown that there is no other writer.
func (w *Writer) lacksQuorumAndSuccessor() bool {
	return w.measureQuorumSilence() > ProgressTimeout && w.node.readClock()-w.channel.confirmationTime() < failureTimeout
}

// buildConfirmation returns the result of a barrier whose round is confirmed.
func (w *Writer) buildConfirmation() Confirmation {
	result := Confirmation{QueueDelay: w.selectReportedDelay(), ChannelID: w.ChannelID, ChannelFirstSequence: w.ChannelFirstSequence}
	if newest := w.findNewestServed(); newest != nil {
		result.Status, result.Position, result.IsUnlisted = BarrierConfirmed, newest.Position, w.isNewestServedUnlisted()
	} else {
		result.Status, result.HasOnlyHistory = BarrierUnavailable, true
	}
	return result
}

func (w *Writer) isNewestServedUnlisted() bool {
	if predecessor := w.channel.state.Predecessor; w.lastCommitted == nil && predecessor != nil {
		return predecessor.Phase == PhaseUnlisted
	}
	return w.isUnlisted
}

func (w *Writer) startRound() {
	w.updateCoverage()
	w.round++
	w.probedAt = w.node.readClock()
	status, viewerCount := w.probeStatus(), w.channel.roundViewerCount()
	for _, f := range w.listProbedFollowers() {
		if p := w.node.peersByName[f.Name]; p != nil && status == StatusOK {
			p.probedAt = w.probedAt
		}
		w.sendToFollower(f, &Message{Type: TypeProbe, Status: status, ViewerCount: viewerCount, Probe: Probe{Round: w.round, SentAt: w.probedAt}})
	}
}

// answerBarriers answers the barriers whose round is confirmed, and starts a round for the others if none is in flight.
func (w *Writer) answerBarriers() {
	if w.isFrozen() {
		return
	}
	w.updateLeaseStart()
	confirmedRound := w.selectQuorumValue(func(f *follower) uint64 { return f.confirmed.Round })
	confirmedAt := w.selectQuorumValue(func(f *follower) uint64 { return uint64(f.confirmed.SentAt) })
	leaseEnd := w.findLeaseEnd()
	w.confirmedAt = max(w.confirmedAt, min(time.Duration(confirmedAt), w.node.allowForLateGrants(leaseEnd)))
	if w.node.readClock() >= leaseEnd {
		return
	}
	count := 0
	for ; count < len(w.barriers) && w.barriers[count].round <= confirmedRound; count++ {
		w.barriers[count].reply(w.buildConfirmation())
	}
	w.barriers = slices.Delete(w.barriers, 0, count)
	if len(w.barriers) > 0 && confirmedRound == w.round {
		w.startRound()
	}
}

func (w *Writer) tickBarriers() {
	now, expiredCount := w.node.readClock(), 0
	for expiredCount < len(w.barriers) && w.barriers[expiredCount].deadline <= now {
		expiredCount++
	}
	w.failBarriers(expiredCount)
	switch w.wasCovered = w.updateCoverage(); {
	case w.mayOmitRound():
		w.idleAt, w.omittedAt = now, now
	case w.wasCovered:
		if w.isCoveredRoundDue() {
			w.startRound()
		}
	case now-w.probedAt >= w.node.getRetryInterval():
		if w.startRound(); !w.isSuspended {
			w.renewLease()
		}
	}
}

// failBarriers answers the oldest count barriers as unavailable.
func (w *Writer) failBarriers(count int) {
	for _, pending := range w.barriers[:count] {
		pending.reply(Confirmation{Status: BarrierUnavailable, QueueDelay: w.selectReportedDelay()})
	}
	w.barriers = slices.Delete(w.barriers, 0, count)
}
