package partlog

import (
	"cmp"
	"time"
)

// witnessedAge is the age up to which a writer's last confirmed round, and then its probe, shows that it works.
const witnessedAge = probeInterval * 3 / 2

// writerQuery decides whether a takeover is needed. On a loaded machine the connections for a query can take longer
// than probeInterval, and a needless takeover adds to the load. So the other members, which are already connected to
// the writer, are asked as witnesses.
type writerQuery struct {
	isWriterUnavailable bool
	witnessesAskedAt    time.Duration
	witnessReplyCount   int
	// firstWitnessAt is the arrival of the first TypeWitnessReply.
	firstWitnessAt time.Duration
	// witnessedAt is when a member last reported that the writer works.
	witnessedAt time.Duration
	// isWriterRefusing reports that a connection to the writer has failed during the query.
	isWriterRefusing bool
	// concurringWitnesses names the members that have lost the writer too.
	concurringWitnesses []string
}

func (t *takeover) startQuery() {
	state := t.channel.state
	t.isWriterUnavailable = !state.HasWriter() || state.WriterName() == t.node.self.Name || t.cause == CauseHandover ||
		t.channel.requestedChannelID() != state.ChannelID
	if !t.isWriterUnavailable || t.isDistant() {
		t.sendQuery()
	}
}

func (t *takeover) sendQuery() {
	writer := t.channel.state.Members[0]
	t.node.send(writer.Name, &Message{Type: TypeQuery, Key: t.key, TargetBootID: writer.BootID})
}

func (t *takeover) advanceQuery() {
	now := t.node.readClock()
	t.isWriterUnavailable = t.isWriterUnavailable || t.isQueryOverdue()
	if t.isWriterUnavailable && (!t.isDistant() && !t.awaitsWitnesses() || t.reports != nil) || now-t.witnessesAskedAt < t.node.getRetryInterval() {
		return
	}
	if t.isDistant() && t.witnessesAskedAt != 0 { // The writer may recover while the takeover waits.
		t.sendQuery()
	}
	t.witnessesAskedAt = now
	for _, member := range t.channel.state.Members[1:] {
		t.node.send(member.Name, &Message{Type: TypeWitnessQuery, Key: t.key, IsRegionUnfit: t.delegatedAt != 0})
	}
}

// isQueryOverdue counts an unanswered ping as a query. By the time that an encoder has given its writer up, one is
// usually overdue already, and the takeover starts as soon as a witness has answered.
func (t *takeover) isQueryOverdue() bool {
	n, askedAt := t.node, t.startedAt
	p := n.peersByName[t.channel.state.WriterName()]
	if n.isSlowButAlive(p) && p.queueDelay > 0 && p.answeredUpTo <= t.startedAt { // The query is still in its queues.
		return false
	}
	if t.isDistant() {
		// The writer's answer may need two more handshakes than that of the member which has asked for the takeover.
		isReportedLost := t.delegatedAt != 0 && t.witnessReplyCount > 0 && t.witnessedAt == 0 && n.measureSilence(t.firstWitnessAt) >= regionSilenceTimeout
		return isReportedLost || n.measureSilence(t.startedAt) >= distantQueryTimeout
	}
	// The first ping proves nothing: it goes unanswered if it arrives before this node's registration does.
	if p != nil && p.roundTrip != 0 && p.unansweredSince != 0 {
		askedAt = min(askedAt, p.unansweredSince)
	}
	age := n.measureSilence(t.startedAt)
	// Until a member has answered, the delay may be this node's own. While one hears the writer, this node may be cut off.
	isUndecided := t.witnessReplyCount == 0 && age < suspicionTimeout || n.measureSilence(t.witnessedAt) < witnessedAge && t.witnessedAt != 0
	// The query and its reply may each have to open a connection, which takes several round trips.
	return n.measureSilence(askedAt) >= probeInterval+2*n.commonDelay && (!isUndecided || age >= barrierTimeout)
}

// isWriterProvenStopped reports that the writer refuses this node's connections and those of every member, and that etcd has answered
// since. A firewall can refuse for a running writer, whose channel a seal would stop until etcd returned. The takeover then needs no intent.
func (t *takeover) isWriterProvenStopped() bool {
	return t.isWriterRefusing && len(t.concurringWitnesses) >= len(t.channel.state.Members)-1 && t.hasEtcdAnsweredSinceRefusal()
}

func (t *takeover) hasEtcdAnsweredSinceRefusal() bool {
	n, refusedAt := t.node, t.startedAt
	if p := n.peersByName[t.channel.state.WriterName()]; p != nil && p.isDisconnected {
		refusedAt = p.disconnectedAt
	}
	return n.stateConfirmedAt >= refusedAt && n.areStatesFresh()
}

// awaitsWitnesses reports whether replies that would save the intent are outstanding, from members or from etcd. The takeover needs both anyway.
func (t *takeover) awaitsWitnesses() bool {
	isOutstanding := t.witnessReplyCount < len(t.channel.state.Members)-1 || !t.hasEtcdAnsweredSinceRefusal()
	return t.isWriterRefusing && t.witnessReplyCount == len(t.concurringWitnesses) && isOutstanding && t.node.measureSilence(t.startedAt) < probeInterval
}

func (t *takeover) handleQueryReply(message *Message) {
	c := t.channel
	switch {
	case message.Type == TypeWitnessReply:
		t.firstWitnessAt = cmp.Or(t.firstWitnessAt, t.node.readClock())
		if t.witnessReplyCount++; message.Status == StatusOK {
			t.witnessedAt = t.node.readClock()
		}
		if message.IsWriterDisconnected {
			t.concurringWitnesses = mergeNames(t.concurringWitnesses, []string{message.Sender.Name})
		}
	case message.Status != StatusOK:
		t.isWriterUnavailable, t.reason = true, cmp.Or(t.reason, reasonWriterStalled)
	case (!t.isWriterUnavailable || t.isDistant() && t.cause != CauseHandover && t.reports == nil) && c.requestedChannelID() == c.state.ChannelID:
		c.writerSeenAt = t.node.readClock()
		c.cancelTakeover(&RemoteWriterError{NodeName: message.Sender.Name})
	}
}

func (c *channel) handleQuery(request *Message) {
	response := &Message{Type: TypeQueryReply, Status: StatusRefused}
	// A query can overtake the state that makes this node the writer.
	isStarting := request.TargetBootID == c.node.self.BootID && request.Key.Generation > c.state.Generation
	// A writer that has just replaced its stores has not had the time to hear from them.
	if w := c.writer; isStarting || w != nil && (!w.isStalled() || !w.isFrozen() && c.node.measureSilence(w.openedAt) < probeInterval) {
		response.Status = StatusOK
	}
	c.node.reply(request, response)
}

func (c *channel) handleWitnessQuery(request *Message) {
	response := &Message{Type: TypeWitnessReply, Status: StatusRefused, ViewerCount: c.roundViewerCount()}
	response.IsWriterDisconnected = c.node.isDisconnected(c.state.WriterName()) && c.state.Generation == request.Key.Generation
	maxAge := witnessedAge + c.node.commonDelay
	if p := c.node.peersByName[c.state.WriterName()]; p != nil && !p.isDisconnected {
		maxAge += calculateAllowance(p.queueDelay)
	}
	if c.node.readClock()-c.findWriterWorkedAt() < maxAge {
		response.Status = StatusOK
	}
	c.node.reply(request, response)
}

// probeStatus tells the members whether to report, as witnesses, that the writer works.
func (w *Writer) probeStatus() Status {
	if (w.node.readClock()-max(w.confirmedAt, w.idleAt) < witnessedAge+w.node.commonDelay || w.isWaitingForCPU()) && !w.isStalled() {
		return StatusOK
	}
	return StatusRefused
}
