package partlog

import (
	"fmt"
	"slices"
	"time"

	"vaselka/internal/media"
)

// Cause is the reason for a takeover.
type Cause string

// The causes of a takeover.
const (
	CauseEncoder   Cause = "encoder"
	CauseAbandoned Cause = "abandoned"
	CauseHandover  Cause = "handover"
	CauseStores    Cause = "stores"
)

// TakeoverTiming holds the time from the start of a takeover to the end of each step, or 0 for a step that it skipped.
type TakeoverTiming struct {
	Query, Intent, Seal, Copy, Total time.Duration
}

// takeover closes one generation and opens the next with this node as its writer. Takeovers may compete: each
// computes an end that covers every committed record, and the first compare-and-swap decides.
type takeover struct {
	channel   *channel
	node      *Node
	key       Key
	cause     Cause
	reason    Reason
	startedAt time.Duration
	timing    TakeoverTiming

	// isAdmitted reports that the takeover starts a broadcast, which counts towards the node's capacity.
	isAdmitted bool
	// isQueued reports that it waits for CPU time, and has sealed nothing.
	isQueued bool
	// delegatedAt is when an origin of the channel's region, which cannot replace the writer itself, last asked for this takeover, or 0.
	delegatedAt time.Duration
	// evacuatedAt is when this takeover first asked another region to replace it, or 0.
	evacuatedAt time.Duration

	writerQuery
	// reports has one entry per member, which is nil until it answers. It is empty until the first seals.
	reports    []*report
	sealSentAt time.Duration
	// firstReportAt is when the first member was known to refuse the writer.
	firstReportAt time.Duration
	leaseRevocation
	regionFence
	copier tailCopier
	// storedEnd is the end of a timeline whose state lacks EndHeader, or nil.
	storedEnd *media.Header
}

func (c *channel) startTakeover(cause Cause) {
	state := c.state
	t := &takeover{
		channel: c, node: c.node, key: state.key(c.name), cause: cause, startedAt: c.node.readClock(),
	}
	if state.lacksEndHeader() && isEnd(state.decodePreviousHeader()) {
		t.storedEnd = state.decodePreviousHeader()
	}
	c.takeover = t
	c.activate()
	// The pongs arrive before the intent has been written, and their connections then carry the seals.
	for _, member := range state.Members {
		if p := c.node.peersByName[member.Name]; p != nil && !p.isMonitored && !c.node.isDistant(p) {
			p.isMonitored = true
			c.node.sendPing(p)
		}
	}
	t.startQuery()
}

func (t *takeover) receive(message *Message) {
	c := t.channel
	// A member that cannot connect to this node could send it no report.
	if message.Type != TypeFenceReply && !message.IsReversed && c.state.findMember(message.Sender.Name) >= 0 {
		t.reachedAt = t.node.readClock()
	}
	switch message.Type {
	case TypeFenceReply:
		t.handleFenceReply(message)
	case TypeQueryReply, TypeWitnessReply:
		t.handleQueryReply(message)
	case TypeReport:
		// A refusal comes from a member that knows a later generation, which this node is about to observe.
		if index := c.state.findMember(message.Sender.Name); index >= 0 && t.reports != nil && message.Status != StatusRefused {
			t.addReport(index, decodeReport(message))
			t.recordRefusal(&t.memberRefusals, message)
		}
	case TypeListReply:
		if index := slices.IndexFunc(message.Headers, isEnd); index >= 0 && c.state.lacksEndHeader() {
			t.storedEnd = message.Headers[index]
		}
	case TypeLeaseRevoked:
		t.recordRefusal(&t.arbiterRefusals, message)
	default:
		t.copier.receive(message)
	}
}

func decodeReport(message *Message) *report {
	result := &report{status: message.Status, syncedCount: message.SyncedCount, committedCount: message.CommittedCount, discontinuityCount: message.DiscontinuityCount}
	if len(message.Headers) > 0 {
		result.last = message.Headers[0]
	}
	return result
}

func (t *takeover) addReport(memberIndex int, result *report) {
	if t.reports[memberIndex] == nil {
		t.reports[memberIndex] = result
	}
	if t.firstReportAt == 0 {
		t.firstReportAt = t.node.readClock()
	}
}

func (t *takeover) advance() {
	c, age := t.channel, t.node.readClock()-max(t.startedAt, t.delegatedAt)
	if t.reports != nil && len(t.reports) != len(c.state.Members) { // The writer has dropped a member, which an intent would have prevented.
		t.reports, t.firstReportAt, t.sealSentAt = make([]*report, len(c.state.Members)), 0, 0
	}
	isFenced := t.advanceFence()
	if t.advanceQuery(); (isFenced || t.isWriterUnavailable) && t.node.isEvacuating() {
		t.delegate()
		return
	}
	if !isFenced && (t.awaitsDistantMembers() || !t.isWriterUnavailable) {
		return
	}
	if t.timing.Query == 0 {
		t.reason = t.findReason()
	}
	if t.endStep(&t.timing.Query); !t.isDistant() { // Queue delays can make every query last longer than the timeouts below.
		age = min(age, t.node.readClock()-t.startedAt-t.timing.Query)
	}
	if c.writer == nil && c.state.HasWriter() && t.cause != CauseHandover && age < ProgressTimeout {
		t.node.shedding.recoveredAt = t.node.readClock()
	}
	switch {
	case c.writer == nil && !t.node.canBecomeWriter():
		c.cancelTakeover(fmt.Errorf("%w: origin %q is draining or unregistered, or its disk has failed", ErrUnavailable, t.node.self.Name))
	case isFenced:
		t.endStep(&t.timing.Seal)
		t.openGeneration(t.abandonGeneration())
	case c.state.IsClosing || t.reports != nil:
		t.isQueued = false
		t.endStep(&t.timing.Intent)
		t.sealMembers()
		t.closeGeneration()
	case c.findRequest(c.state) == nil && (age > failureTimeout || !c.state.HasWriter()):
		c.takeover = nil // Nothing is sealed, and the reason for the takeover may have passed.
	case !c.state.HasWriter():
		t.startBroadcast()
	case t.yieldsToWatchedChannels():
	case c.canPropose() && t.placeMembers() != nil:
		switch {
		case t.maySkipIntent() || t.isWriterProvenStopped() || c.finalReport != nil:
			t.sealMembers()
		case t.replacesIntentWithRead():
			t.node.environment.RequestStateConfirmation()
		case !t.awaitsWitnesses():
			t.proposeIntent()
		}
	}
}

// yieldsToWatchedChannels reports that the new writer would be suspended at once. A member that has CPU time adopts the channel
// meanwhile. The wait is bounded, because only a writer learns of new viewers.
func (t *takeover) yieldsToWatchedChannels() bool {
	c := t.channel
	t.isQueued = t.node.shedding.suspendedCount > 0 && c.writer == nil && t.cause != CauseHandover && c.roundViewerCount() == 0 &&
		t.node.readClock()-c.writerSeenAt < HoldDownPeriod && !slices.ContainsFunc(c.acquisitions, func(a acquisition) bool { return a.IsEndRequest })
	return t.isQueued
}

// proposeIntent shows that etcd is reachable, without which a seal would stop a channel that could have continued. It also ends
// the renewals of the writer's lease by etcd. A writer that another takeover has sealed has nothing to lose, and proposes none.
func (t *takeover) proposeIntent() {
	state := t.channel.state
	state.IsClosing = true
	t.channel.propose(state, writeIntent)
}

func (t *takeover) startBroadcast() {
	if !t.isAdmitted {
		if err := t.node.checkAdmission(); err != nil {
			t.channel.cancelTakeover(err)
			return
		}
		t.isAdmitted = true
	}
	if t.isQueued = !t.node.getPermissions().startsBroadcasts; !t.isQueued {
		t.openGeneration(t.channel.state, true)
	}
}

func (t *takeover) sealMembers() {
	c, now := t.channel, t.node.readClock()
	if t.reports == nil {
		t.reports = make([]*report, len(c.state.Members))
	}
	if c.writer != nil {
		c.writer.freeze()
	}
	if c.finalReport != nil {
		t.addReport(0, c.finalReport)
		return
	}
	isDue := now-t.sealSentAt >= t.node.getRetryInterval()
	if isDue {
		if t.sealSentAt != 0 && t.canRevokeLease() { // Most takeovers need only one round of seals, and no connection to an arbiter.
			t.revokeLease()
		}
		t.sealSentAt = now
	}
	for index, member := range c.state.Members {
		if member.IsRemoved {
			t.addReport(index, &report{status: StatusRestarted})
		} else if isDue && (t.reports[index] == nil || !t.intersectsEveryQuorum(isAnyReport)) {
			if c.state.lacksEndHeader() { // The list arrives before the report.
				t.node.send(member.Name, &Message{Type: TypeList, Key: t.key})
			}
			t.node.send(member.Name, &Message{Type: TypeSeal, Key: t.key, TargetBootID: member.BootID, FirstIndex: c.state.FirstIndex, Probe: Probe{SentAt: now}})
		}
	}
}

// closeGeneration proposes the next generation as soon as the reports allow it.
func (t *takeover) closeGeneration() {
	c := t.channel
	sourceIndex, committedCount, isDetermined := t.determineEnd()
	if !isDetermined {
		t.fenceWriter()
		if t.shouldAbandon() {
			t.openGeneration(t.abandonGeneration())
		} else if !c.state.IsClosing && t.firstReportAt != 0 && t.node.measureSilence(t.firstReportAt) >= probeInterval {
			t.proposeIntent()
		}
		return
	}
	t.endStep(&t.timing.Seal)
	source := t.reports[sourceIndex]
	if !t.copier.ensureCopies(t, c.state.Members[sourceIndex].Name, max(committedCount, t.countReplicatedRecords(sourceIndex)), source.syncedCount) {
		return
	}
	t.endStep(&t.timing.Copy)
	t.openGeneration(c.state.closeAt(source.last, t.copier.listHolders()), false)
}

// determineEnd selects the member whose last synced record ends the generation, and the number of records that are
// known to be committed.
func (t *takeover) determineEnd() (sourceIndex int, committedCount uint64, isDetermined bool) {
	if writerReport := t.reports[0]; writerReport != nil && writerReport.status == StatusFinal {
		return 0, writerReport.committedCount, true
	}
	isTrusted := func(result *report) bool { return result.status == StatusOK }
	sourceIndex = -1
	for index, result := range t.reports {
		if result == nil || !isTrusted(result) {
			continue
		}
		if sourceIndex < 0 || result.syncedCount > t.reports[sourceIndex].syncedCount {
			sourceIndex = index
		}
		committedCount = max(committedCount, result.committedCount)
	}
	// A source that has died since its report cannot supply the tail, and no other report can replace it.
	return sourceIndex, committedCount, t.intersectsEveryQuorum(isTrusted) && !t.copier.isSourceLost(t) && !t.copier.isBlockedByFullDisks(t)
}

// countReplicatedRecords returns the number of records that a member besides the source has synced. They are on two machines already.
func (t *takeover) countReplicatedRecords(sourceIndex int) (count uint64) {
	for index, result := range t.reports {
		if index != sourceIndex && result != nil && result.status == StatusOK {
			count = max(count, result.syncedCount)
		}
	}
	return count
}

// intersectsEveryQuorum reports whether each commit and barrier needs one of the members whose report is selected.
func (t *takeover) intersectsEveryQuorum(isSelected func(*report) bool) bool {
	selectedCount, state := 0, &t.channel.state
	for index, result := range t.reports {
		if result != nil && isSelected(result) {
			if selectedCount++; state.Members[index].Name == state.RequiredStore {
				return true
			}
		}
	}
	return selectedCount > len(t.reports)-copyCount
}

func isAnyReport(*report) bool { return true }

// shouldAbandon reports whether the old writer is fenced, and no further report is worth waiting for.
func (t *takeover) shouldAbandon() bool {
	restartedCount := 0
	for index, result := range t.reports {
		if result != nil && result.status == StatusRestarted {
			restartedCount++
		}
		if p := t.node.peersByName[t.channel.state.Members[index].Name]; result == nil && t.node.isSlowButAlive(p) {
			return false // Its report is in a queue, and saves the timeline.
		}
	}
	if t.firstReportAt == 0 {
		return false
	}
	isWriterGone := t.reports[0] != nil && t.reports[0].status == StatusRestarted
	isFenced := isWriterGone || t.intersectsEveryQuorum(isAnyReport) || t.isLeaseExpired() || t.isRegionLeaseExpired()
	return isFenced && (restartedCount >= copyCount || t.node.measureSilence(t.firstReportAt) >= failureTimeout)
}

// openGeneration starts a new timeline if closed needs one, or if a request starts the next broadcast.
func (t *takeover) openGeneration(closed State, needsTimeline bool) {
	c := t.channel
	if !c.canPropose() {
		return
	}
	members := t.placeMembers()
	if members == nil {
		return
	}
	if len(closed.ClosedGenerations) > 0 {
		closed.IncompleteStores = t.listIncompleteStores(closed, members, needsTimeline)
	}
	channelID := closed.ChannelID
	if request := c.findRequest(closed); request != nil {
		channelID, needsTimeline = request.ChannelID, needsTimeline || closed.IsEnded() || request.ChannelID != closed.ChannelID
	}
	if needsTimeline {
		timeline := media.TimelineID(t.node.config.Random.Uint64())
		closed = closed.startTimeline(channelID, timeline, t.node.environment.WallTime())
	}
	opened := closed.openGeneration(members, t.node.selectRequiredStore(members), t.node.selectArbiters(members, closed))
	opened.Region, opened.RegionLease = t.node.config.Self.Region, t.node.selectRegionLease(t.findOwnLease())
	if opened.ProposedAt = 0; opened.Region != "" {
		opened.ProposedAt = t.node.readClock()
	}
	c.propose(opened, writeGeneration)
}

// endStep records the first time that a step was complete.
func (t *takeover) endStep(elapsed *time.Duration) {
	if *elapsed == 0 {
		*elapsed = t.node.readClock() - t.startedAt
	}
}

func (t *takeover) finishTiming() TakeoverTiming {
	t.endStep(&t.timing.Total)
	return t.timing
}

// placeMembers chooses the next generation's members. A writer that has not reported is presumed dead, even if its
// last pong is recent.
func (t *takeover) placeMembers() []Member {
	c := t.channel
	if c.writer != nil {
		return c.placeMembers(c.writer.assessMember)
	}
	return c.placeMembers(func(member Member) Health {
		if t.reports != nil && c.state.Members[0].isSameProcess(member) && t.reports[0] == nil && !t.isHandoverFromTimelyWriter() {
			return HealthFailed
		}
		return HealthGood
	})
}

// isHandoverFromTimelyWriter reports whether the writer's report is missing only because the other member's own suffices.
func (t *takeover) isHandoverFromTimelyWriter() bool {
	state := &t.channel.state
	p := t.node.peersByName[state.WriterName()]
	return t.cause == CauseHandover && len(state.Members) == copyCount && p != nil && p.roundTrip <= delayLimit && !t.node.isSuspected(p)
}
