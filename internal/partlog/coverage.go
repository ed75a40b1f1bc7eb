package partlog

import "time"

// A probe has two purposes. It proves that one replica is unsealed, which barriers and the lease need, and it shows that a node
// runs. The second is the same for all channels of a pair of nodes, so one probe per pair and probeInterval covers the others.
// Coverage only postpones timeouts: it confirms no barrier and extends no lease. See journal/channel-cost.md.

// coveredProbeInterval is the age from which a covered writer's round is renewed, with the next probes of its node. It leaves time to
// ask the arbiters within arbitratedLeaseDuration.
const coveredProbeInterval = probeInterval * 7 / 2

// updateCoverage reports whether every member has confirmed the last round, and has kept answering other requests.
func (w *Writer) updateCoverage() (isCovered bool) {
	if w.isSuspended || w.isFrozen() || w.channel.state.IsClosing || len(w.followers) != len(w.channel.state.Members) {
		return false
	}
	n := w.node
	isCovered = true
	for index, f := range w.followers {
		switch p := n.peersByName[f.Name]; {
		case f.isLost || f.confirmed.Round < w.round:
			isCovered = false
		case index == 0:
			f.coveredAt = n.tickedAt
		case p == nil || p.BootID != f.BootID || p.isDisconnected:
			isCovered = false
		default:
			f.coveredAt = p.answeredUpTo
			isCovered = isCovered && n.tickedAt-f.coveredAt < n.getRetryInterval()*3/2
		}
	}
	coveredAt := time.Duration(w.selectQuorumValue(func(f *follower) uint64 { return uint64(f.coveredAt) }))
	w.idleAt = max(w.idleAt, min(coveredAt, n.allowForLateGrants(w.findLeaseEnd())))
	return isCovered
}

// canSkipTick reports whether the writer was covered at its last tick or may omit a round, and has nothing to do until its node probes again.
func (w *Writer) canSkipTick() bool {
	c := w.channel
	// The encoder of a suspended channel always waits in an Acquire.
	hasDueAcquisition := len(c.acquisitions) > 0 && (!w.isSuspended || w.node.tickedAt-c.acquisitions[0].arrivedAt >= failureTimeout)
	return w.node.probedAt != w.node.tickedAt && (w.wasCovered || w.mayOmitRound()) && len(w.queue) == 0 && len(w.barriers) == 0 &&
		c.takeover == nil && !hasDueAcquisition && !c.state.IsClosing && !w.node.isDraining && !w.node.starvation.isFailure
}

// isCoveredRoundDue reports whether a covered writer must probe: for its lease, or for a member that no other has probed in this tick.
func (w *Writer) isCoveredRoundDue() bool {
	n := w.node
	if n.probedAt != n.tickedAt {
		return false
	}
	for _, f := range w.followers[1:] {
		if n.peersByName[f.Name].probedAt < n.probedAt {
			return true
		}
	}
	return n.tickedAt-w.probedAt >= coveredProbeInterval
}

// findWriterWorkedAt returns the arrival of the last probe that showed a working writer: the channel's own, or one that covers it.
func (c *channel) findWriterWorkedAt() time.Duration {
	r, p := c.replica, c.node.peersByName[c.state.WriterName()]
	switch {
	case r == nil || r.isSealed:
		return 0
	case p == nil || !r.isWriterWorking || c.state.IsClosing:
		return r.writerWorkedAt
	}
	return max(r.writerWorkedAt, min(p.workedAt, r.writerWorkedAt+coveredProbeInterval+probeInterval))
}
