package partlog

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A generation's members are in its writer's region, so no commit waits for another. Origins elsewhere are peers that a node does not
// monitor, because the log's timeouts assume the round trips within a region.

const (
	// distantQueryTimeout covers the handshakes of a query and of its reply between regions, and a takeover by a member.
	distantQueryTimeout = ProgressTimeout
	// distantAdoptionDelay lets every origin in a channel's region have its turn first.
	distantAdoptionDelay = 2 * ProgressTimeout
)

// ErrRegionCutOff is wrapped by the error of an Acquire on an origin that reaches neither another region nor etcd.
var ErrRegionCutOff = fmt.Errorf("%w: the region is cut off from the others", ErrUnavailable)

// ErrRegionMayBeCutOff is ErrRegionCutOff while the loss of one other region, with etcd's leader, would explain the silence too.
var ErrRegionMayBeCutOff = fmt.Errorf("%w, unless etcd is electing a leader", ErrRegionCutOff)

// SelectLane is Lane for a message that may go to another region. A window's headers take several round trips to get there, and the
// requests and grants of region leases must not wait behind them.
func (t MessageType) SelectLane(isDistant bool) Lane {
	if isDistant && t == TypeListReply {
		return LaneRecovery
	}
	return t.Lane()
}

// isDistant reports whether p, which may be nil, is in another region.
func (n *Node) isDistant(p *peer) bool { return p != nil && p.Region != n.config.Self.Region }

// isDistant reports whether the open generation is in another region.
func (c *channel) isDistant() bool {
	return c.state.HasWriter() && c.state.Region != "" && c.state.Region != c.node.config.Self.Region
}

func (t *takeover) isDistant() bool { return t.channel.isDistant() }

// findAdoptionDelay returns how much longer than the origins in the channel's region this node waits before it adopts the channel.
func (c *channel) findAdoptionDelay() time.Duration {
	if c.isDistant() {
		return distantAdoptionDelay
	}
	return 0
}

// awaitsDistantMembers reports whether a takeover from another region must not seal yet. It needs a connection to a member, or it would
// only disturb a writer beyond a failed link. Unless it has asked for the takeover, the channel's own region goes first.
func (t *takeover) awaitsDistantMembers() bool {
	if !t.isDistant() || t.reports != nil {
		return false
	}
	if name := t.findDetour(); name != "" && !t.reachesMember() {
		t.channel.failAcquisitions(&RemoteWriterError{NodeName: name, IsDetour: true})
	}
	isOverdue := t.node.measureSilence(t.startedAt) >= distantQueryTimeout
	isRemoved := slices.ContainsFunc(t.channel.state.Members, func(member Member) bool { return member.IsRemoved })
	if isOverdue && !t.reachesMember() && !isRemoved && !t.areMembersSilent() {
		t.channel.writerSeenAt = t.node.readClock()
		t.channel.cancelTakeover(fmt.Errorf("%w: origin %q does not reach the stores in region %q", ErrUnavailable, t.node.self.Name, t.channel.state.Region))
		return true
	}
	return !t.reachesMember() && !isRemoved || !isOverdue && t.cause != CauseHandover && t.delegatedAt == 0 && t.channel.requestedChannelID() == t.channel.state.ChannelID
}

// replacesIntentWithRead reports whether a confirmation from etcd takes the place of the intent. Between regions, either takes as long as all
// other steps of the takeover, but the read can start before them. The writer has failed or has asked for it, and etcd has answered lately.
func (t *takeover) replacesIntentWithRead() bool {
	n := t.node
	return n.config.Self.Region != "" && t.channel.writer == nil && (t.cause != CauseHandover || t.isDistant()) && n.areStatesFresh()
}

// maySkipIntent reports whether the writer refuses connections, as after its exit, or etcd has answered since the writer last worked. Nothing undoes a seal, so
// a writer that is only late must keep its stores if etcd has failed first.
func (t *takeover) maySkipIntent() bool {
	workedAt := min(t.startedAt, cmp.Or(t.channel.findWriterWorkedAt(), t.startedAt))
	return t.replacesIntentWithRead() && (t.isWriterRefusing || t.node.stateConfirmedAt >= workedAt)
}

// confirmStatesAfterSilence starts the read of maySkipIntent while a writer's encoders still wait for it.
func (n *Node) confirmStatesAfterSilence() {
	isOverdue := func(p *peer) bool { return p.workedAt > n.stateConfirmedAt && n.tickedAt-p.workedAt >= witnessedAge }
	if n.config.Self.Region != "" && n.areStatesFresh() && slices.ContainsFunc(n.peers, isOverdue) {
		n.environment.RequestStateConfirmation()
	}
}

// getIsolationTimeout returns the age of etcd's last confirmation from which a node is a poor writer. With regions, it outlasts an election.
func (n *Node) getIsolationTimeout() time.Duration {
	if n.config.Self.Region != "" {
		return 2 * ProgressTimeout
	}
	return ProgressTimeout
}
