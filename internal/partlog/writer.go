package partlog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// copyCount is the number of stores that commit a record and confirm a barrier, and storeCount is the most that
	// a generation has.
	copyCount  = 2
	storeCount = 3
)

// Reasons for which a writer stops, besides ErrSuperseded.
var (
	ErrReleased      = errors.New("the writer was released")
	ErrInvalidRecord = errors.New("invalid record")
)

// WriterInfo is the immutable description of a writer.
type WriterInfo struct {
	Channel   string
	ChannelID uint64
	Timeline  media.TimelineID
	// PreviousTimeline is the one before Timeline if the window still has it, and otherwise 0.
	PreviousTimeline media.TimelineID
	// ChannelFirstSequence is that of the State.
	ChannelFirstSequence uint64
	// FirstSequence is the media sequence number at which the timeline starts.
	FirstSequence uint64
	// FirstDiscontinuityCount is the discontinuity sequence number at which it starts.
	FirstDiscontinuityCount uint64
	// Last is the last record that was committed before the writer started, or nil if the timeline is empty.
	// It has no InitSections.
	Last *media.Header
	// Broadcast is the state's when the writer started.
	Broadcast
	// ClockOffsets holds, by name, how far the wall clocks of origins were ahead of this node's, as far as it had measured them.
	ClockOffsets map[string]time.Duration
	// ProcessClocks is keyed by boot ID, and includes this process.
	ProcessClocks map[uint64]ProcessClock
	// Region is this node's.
	Region string
	// FencedDuration is a lower bound on the time from the last commit in a lost region to the start of this writer, or 0.
	FencedDuration time.Duration
}

// FirstIndex returns the index of the writer's first record.
func (i WriterInfo) FirstIndex() uint64 {
	if i.Last == nil {
		return 0
	}
	return i.Last.Index + 1
}

// Writer appends to one timeline, through consecutive generations of which this node is the writer.
type Writer struct {
	WriterInfo
	node    *Node
	channel *channel
	history *historyLoader

	// These describe the current generation. followers has one entry per member, this node's first.
	key        Key
	firstIndex uint64
	openedAt   time.Duration
	followers  []*follower
	// dropped is a follower that dropFollower has removed, or nil. While etcd lists it, the lease needs its confirmations.
	dropped *follower
	// historyEndSequence is above the sequence numbers of the earlier generations.
	historyEndSequence uint64

	// queue holds the records from queueStart on: those not yet committed, and those that a follower still needs.
	queue             []queuedRecord
	queueStart        uint64
	committedCount    uint64
	isWaiting         bool
	isSuspended       bool
	newestStreamKeyID string
	newestSource      media.Source
	endReason         EndReason
	isUnlisted        bool
	lastCommitted     *media.Header
	lastAppended      *media.Header
	// predecessorEnd is the last record of State.Predecessor, or nil.
	predecessorEnd *media.Header

	events   eventTracker
	captions captionTracker
	barrierState
	lease
	leaseProposal leaseProposal
	// changedAt is the time of the last attempt to change the members.
	changedAt time.Duration
	closingAt time.Duration
	// placedAt is the last time at which no other members were better.
	placedAt time.Duration
	// viewedAt is when a barrier last reported a viewer.
	viewedAt time.Duration
	// relocatedAt is when the writer started, if its predecessor lacked CPU time. offeredAt is when it last paid for such a handover itself.
	relocatedAt, offeredAt time.Duration
}

type queuedRecord struct {
	*media.Record
	appendedAt time.Duration
}

func (c *channel) startWriter(fencedDuration time.Duration) {
	state, now := c.state, c.node.readClock()
	last := state.decodePreviousHeader()
	c.writer = &Writer{
		WriterInfo: WriterInfo{
			Channel: c.name, ChannelID: state.ChannelID, Timeline: state.Timeline, FirstSequence: state.FirstSequence, Last: last,
			ChannelFirstSequence: state.ChannelFirstSequence, ClockOffsets: c.node.listClockOffsets(), Region: state.Region, FencedDuration: fencedDuration,
			FirstDiscontinuityCount: state.FirstDiscontinuityCount, Broadcast: state.Broadcast, ProcessClocks: c.node.listProcessClocks(),
			PreviousTimeline: state.findPreviousTimeline(),
		},
		node: c.node, channel: c, newestStreamKeyID: state.StreamKeyID, newestSource: state.Source, isUnlisted: state.Phase == PhaseUnlisted,
		queueStart: state.FirstIndex, committedCount: state.FirstIndex, lastCommitted: last, lastAppended: last,
		barrierState: barrierState{confirmedAt: now, referralsIgnoredUntil: now + ProgressTimeout},
	}
	c.writer.events = newEventTracker(state.Broadcast, last)
	c.writer.captions.observeCommit(last)
	if state.Predecessor != nil {
		c.writer.predecessorEnd = decodeHeader(state.Predecessor.EndHeader)
	}
	c.activate()
	c.node.congestion.writerCount++
	c.node.observer.OnWriterStarted(c.writer)
	c.writer.suspendIfOutranked()
	c.writer.history = newHistoryLoader(c)
	c.writer.tickHistory()
}

// openGeneration sends the uncommitted records to the members of the state's generation.
func (w *Writer) openGeneration() {
	state := w.channel.state
	w.key, w.firstIndex, w.openedAt, w.closingAt = state.key(w.Channel), state.FirstIndex, w.node.readClock(), 0
	w.historyEndSequence = state.findClosedSequenceEnd()
	// No takeover of a generation can precede its proposal.
	if c := w.channel; c.proposedGeneration == state.Generation {
		w.leaseStart = max(w.leaseStart, c.proposedAt)
	}
	w.arbiters, w.grantTimes = state.Arbiters, [maxArbiterCount]time.Duration{}
	w.followers, w.dropped = make([]*follower, len(state.Members)), nil
	for index, member := range state.Members {
		w.followers[index] = &follower{Member: member, sentCount: w.firstIndex, syncedCount: w.firstIndex, isRequired: member.Name == state.RequiredStore}
	}
	w.trimQueue()
	w.sendRecords()
	w.startRound()
}

// Append sets a record's Events, BroadcastID and EndReason, and starts its replication. It must have the writer's timeline and the next index. An
// invalid record stops the writer. Append does nothing after the writer has stopped.
func (w *Writer) Append(record *media.Record) {
	if w.isStopped() {
		return
	}
	if err := w.validateRecord(record); err != nil {
		w.stop(fmt.Errorf("%w %v at index %d: %w", ErrInvalidRecord, record.Position, record.Index, err))
		return
	}
	w.events.setEvents(&record.Header, &w.channel.state, w.node.environment.WallTime)
	if record.Part == 0 {
		record.ChannelID, record.BroadcastID, record.PreviousEnd = w.ChannelID, w.channel.state.BroadcastID(), w.history.previousEnd
	}
	if record.Kind == media.KindEnd {
		record.EndReason = string(w.endReason)
	}
	w.queue = append(w.queue, queuedRecord{record, w.node.readClock()})
	w.lastAppended = &record.Header
	w.setSuspended(w.isSuspended && w.canBeSuspended())
	w.updateCongestion()
	w.sendRecords()
	w.channel.advance()
}

func (w *Writer) validateRecord(record *media.Record) error {
	switch {
	case record.Timeline != w.Timeline || record.Index != w.appendedCount():
		return fmt.Errorf("expected timeline %v and index %d", w.Timeline, w.appendedCount())
	case w.isEndAppended():
		return errors.New("the timeline has ended")
	case record.Sequence < w.FirstSequence:
		return fmt.Errorf("the timeline starts at sequence number %d", w.FirstSequence)
	case w.lastAppended != nil && !w.lastAppended.IsBefore(record.Position):
		return fmt.Errorf("the previous position is %v", w.lastAppended.Position)
	case !record.HasPayload() || len(record.Payload) > media.MaxPayloadSize:
		return fmt.Errorf("the payload has %d bytes, expected %d and at most %d",
			len(record.Payload), record.PayloadSize(), media.MaxPayloadSize)
	}
	return nil
}

// SetStreamKeyID changes the state's StreamKeyID.
func (w *Writer) SetStreamKeyID(id string) { w.newestStreamKeyID = id }

// SetSource changes the state's Source.
func (w *Writer) SetSource(source media.Source) { w.newestSource = source }

// SetEndReason gives the reason for the end that is appended next, or for a Release without one.
func (w *Writer) SetEndReason(reason EndReason) { w.endReason = reason }

// MarkUnlisted ends the playlists of a timeline whose end is committed.
func (w *Writer) MarkUnlisted() { w.isUnlisted = w.isEndCommitted() }

// Release stops the writer and ends its timeline, so that the channel is absent until the next Acquire.
// A timeline without a committed record reverts to State.Predecessor instead, if there is one.
func (w *Writer) Release() {
	if w.isStopped() {
		return
	}
	c := w.channel
	w.stop(ErrReleased)
	c.isReleasing, c.releaseReason, c.takeover = true, w.endReason, nil
	c.advance()
}

// commitRecords commits the records that copyCount members have synced. That needs no arbiter in the region: no playlist lists a record
// without a barrier, and a new timeline is numbered above the sequence limit.
func (w *Writer) commitRecords() {
	now := w.node.readClock()
	if w.updateLeaseStart(); w.isFrozen() || now >= w.findLongLeaseEnd() || now >= w.findRegionLeaseEnd() {
		return
	}
	end := w.selectQuorumValue(func(f *follower) uint64 { return f.syncedCount })
	for canCommit := w.committedCount < end && !w.mayBeFencedWithSuccessor(end-1); canCommit && w.committedCount < end; {
		record := w.queuedRecord(w.committedCount)
		w.committedCount++
		w.lastCommitted, w.node.congestion.committedAt = &record.Header, now
		w.captions.observeCommit(w.lastCommitted)
		if w.node.congestion.slowCommits.record(now); now-record.appendedAt < delayLimit {
			w.node.congestion.slowCommits = recurringCondition{}
		}
		w.node.observer.OnCommitted(w, record.Record, now-record.appendedAt)
	}
	w.updateCongestion()
	w.trimQueue()
}

// freeze ends the writer's commits and barriers in this generation, so that its report is final.
func (w *Writer) freeze() {
	if c := w.channel; !w.isFrozen() {
		c.frozenAt = w.node.readClock()
		c.finalReport = &report{status: StatusFinal, syncedCount: w.committedCount, committedCount: w.committedCount}
		if w.lastCommitted != nil {
			c.finalReport.last = new(*w.lastCommitted) // The copy does not keep the payload alive.
		}
	}
}

func (w *Writer) isFrozen() bool {
	return w.channel.finalReport != nil || w.key.Generation != w.channel.state.Generation
}

func (w *Writer) stop(reason error) {
	w.freeze()
	w.failBarriers(len(w.barriers))
	if w.isSuspended {
		w.node.shedding.suspendedCount--
	}
	w.channel.writer = nil
	w.node.congestion.writerCount--
	w.updateCongestion()
	w.node.observer.OnWriterStopped(w, reason)
}

// tick never stops a stalled writer: without etcd, no other could be started when its stores return.
func (w *Writer) tick() {
	w.tickBarriers()
	w.answerCaptionWaiters()
	w.sendRecords()
	w.probeForLoss()
	w.commitRecords()
	if w.isStalled() {
		w.node.observer.OnWriterStalled(w)
	}
	w.tickHistory()
}

// updateState proposes a change of the members, the sequence limit, the ladder or the end mark, if one is due.
func (w *Writer) updateState() {
	w.answerCaptionWaiters()
	state, last := w.channel.state, w.lastAppended
	if !state.IsClosing && len(w.followers) < len(state.Members) {
		state = state.retainHolders().setMembers(slices.DeleteFunc(slices.Clone(state.Members), func(member Member) bool {
			return !slices.ContainsFunc(w.followers, func(f *follower) bool { return f.isSameProcess(member) })
		}))
		w.channel.propose(state, writeDropMember) // The proposal below can replace this one, and so includes it.
	}
	if last == nil || state.IsClosing {
		return
	}
	isLimitNear := state.isSequenceLimitNear(last.Sequence) || !w.canSendDiscontinuity(last.DiscontinuityCount)
	isCurrent := state.IsEnded() == w.isEndCommitted() && state.StreamKeyID == w.newestStreamKeyID && slices.Equal(state.Ladder, last.Ladder)
	isCurrent = isCurrent && w.captions.isRecorded(state)
	if !isLimitNear && isCurrent && (state.Phase == PhaseUnlisted) == w.isUnlisted && state.Source == w.newestSource && !state.hasUnrecordedEvents(w.lastCommitted) {
		return
	}
	state.SequenceLimit = max(state.SequenceLimit, state.calculateSequenceLimit(last.Sequence))
	state.KnownDiscontinuityCount = max(state.KnownDiscontinuityCount, last.DiscontinuityCount)
	next := state.changeBroadcast(inputDescribed{last.Ladder, w.newestSource, w.newestStreamKeyID}).recordCommit(w.lastCommitted)
	if !state.IsEnded() { // An operator may have replaced the reason of a recorded end.
		next = next.changeBroadcast(endExplained{w.endReason})
	}
	if w.isUnlisted {
		next = next.changeBroadcast(playlistsUnlisted{})
	}
	cause := writeBroadcast
	if isCurrent && isLimitNear { // The channel stops at the limit, so the write must not have the priority of events.
		cause = writeLimit
	} else if isCurrent && state.hasUnrecordedEvents(w.lastCommitted) {
		cause = writeEvents
	}
	w.channel.propose(w.captions.recordCaptions(w.removeRepairedStores(next)), cause)
}

// isStalled reports whether another origin would be a better writer. One that can replace its stores gets longer,
// because a successor would need the same writes to etcd and the whole window besides. A node that commits slowly keeps
// its encoders, because moving them adds to the load.
func (w *Writer) isStalled() bool {
	if w.awaitsDistantSuccessor() {
		return false
	}
	if w.node.starvation.isFailure || w.isCutOff() {
		return true
	}
	if silence := w.measureQuorumSilence(); silence > failureTimeout || silence > suspicionTimeout && !w.canReplaceStores() {
		return true
	}
	return w.uncommittedCount() > 0 &&
		w.node.measureSilence(max(w.node.congestion.committedAt, w.queuedRecord(w.committedCount).appendedAt)) > ProgressTimeout && !w.isWaitingForCPU()
}

// isCutOff reports whether a partition has ended the writer's lease. More CPU time would not renew it, and a successor may exist already.
func (w *Writer) isCutOff() bool {
	n := w.node
	isSilent := func(f *follower) bool { return w.measureSilence(f) > failureTimeout }
	isExpired := func(leaseEnd time.Duration) bool {
		return n.measureSilence(n.allowForLateGrants(leaseEnd)) > suspicionTimeout
	}
	return n.isRegionCutOff() && isExpired(w.findRegionLeaseEnd()) ||
		!n.areStatesFresh() && slices.ContainsFunc(w.followers[1:], isSilent) && isExpired(w.findLeaseEnd())
}

// canReplaceStores reports whether the writer reaches peers and etcd, and no other node has begun to take over.
func (w *Writer) canReplaceStores() bool {
	n, c := w.node, w.channel
	hasEtcd := n.areStatesFresh() && n.measureSilence(w.findLeaseEnd()) < 0
	return n.measureSilence(n.answeredPingAt) < suspicionTimeout && hasEtcd && (c.takeover != nil || !c.state.IsClosing)
}

func (w *Writer) isStopped() bool      { return w.channel.writer != w }
func (w *Writer) isEndAppended() bool  { return isEnd(w.lastAppended) }
func (w *Writer) isEndCommitted() bool { return isEnd(w.lastCommitted) }

func isEnd(header *media.Header) bool { return header != nil && header.Kind == media.KindEnd }

func (w *Writer) appendedCount() uint64 { return w.queueStart + uint64(len(w.queue)) }

func (w *Writer) uncommittedCount() uint64 { return w.appendedCount() - w.committedCount }

func (w *Writer) queuedRecord(index uint64) queuedRecord { return w.queue[index-w.queueStart] }
