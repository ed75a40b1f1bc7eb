package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// closeAt returns the state after the open generation has ended with the record last, which is nil for an empty
// timeline. copyHolders are the nodes that received copies of its last records.
func (s State) closeAt(last *media.Header, copyHolders []string) State {
	if last == nil || last.Index < s.FirstIndex {
		return s.retainHolders()
	}
	closed := ClosedGeneration{Timeline: s.Timeline, EndIndex: last.Index + 1, SegmentCount: last.Sequence - s.FirstSequence}
	if previous := s.decodePreviousHeader(); previous != nil {
		closed.SegmentCount = last.Sequence - previous.Sequence
	}
	s.ClosedGenerations, s.FormerStores = s.addClosedGeneration(closed, copyHolders), nil
	s.FirstIndex, s.PreviousHeader = closed.EndIndex, encodeHeader(last)
	return s.recordCommit(last)
}

// recordCommit returns the state that includes the last committed record, which may be nil.
func (s State) recordCommit(committed *media.Header) State {
	if committed == nil {
		return s
	}
	s.Predecessor = nil
	s.KnownDiscontinuityCount = max(s.KnownDiscontinuityCount, committed.DiscontinuityCount)
	s.DiscontinuityLimit = max(s.DiscontinuityLimit, s.KnownDiscontinuityCount+discontinuityLimitReserve)
	events := media.SelectEventsAfter(committed.Events, s.EventPosition)
	if len(events) > 0 {
		s.EventPosition = events[len(events)-1].Position
	}
	return s.changeBroadcast(recordCommitted{committed, events, s.WriterName()})
}

// changeBroadcast returns the state after a change of its Broadcast, with the events that the change causes.
func (s State) changeBroadcast(change broadcastChange) State {
	var events []media.Event
	s.Broadcast, events = s.applyChange(change)
	s.unqueuedEvents = slices.Concat(s.unqueuedEvents, events)
	return s
}

// ConfirmEnd returns the state after an operator has ended a broadcast that was over already, and whether that changes it.
// No earlier session starts a broadcast afterwards.
func (s State) ConfirmEnd() (State, bool) {
	if s.EndReason != EndTimedOut && s.EndReason != EndCanceled {
		return s, false
	}
	return s.changeBroadcast(endExplained{EndRequested}), true
}

// lacksEndHeader reports whether one of the first two releases has ended the timeline.
func (s State) lacksEndHeader() bool { return s.IsEnded() && len(s.EndHeader) == 0 }

// closeWithoutReports returns the state after too few members have survived to report the generation's last record.
// A new timeline must follow, unless etcd shows that the broadcast has ended or has no record.
func (s State) closeWithoutReports() (closed State, needsTimeline bool) {
	if end := decodeHeader(s.EndHeader); end != nil {
		return s.closeAt(end, nil), false
	}
	if s.isProvenEmpty() {
		return s.retainHolders(), false
	}
	s.ClosedGenerations, s.FormerStores = s.addClosedGeneration(ClosedGeneration{Timeline: s.Timeline, IsAbandoned: true}, nil), nil
	return s, true
}

// retainHolders returns the state with the members in FormerStores. It precedes a setMembers that adds nothing to ClosedGenerations.
func (s State) retainHolders() State {
	s.FormerStores = s.listHolders(0)
	return s
}

func (s State) setMembers(members []Member) State {
	s.Members = members
	s.FormerStores = slices.DeleteFunc(slices.Clone(s.FormerStores), func(name string) bool { return s.findMember(name) >= 0 })
	s.IncompleteStores = slices.DeleteFunc(slices.Clone(s.IncompleteStores), func(name string) bool { return s.findMember(name) < 0 })
	return s
}

// startTimeline returns the state of an empty timeline. It continues the channel's open broadcast, or starts one. random
// supplies the low bits of its ID.
func (s State) startTimeline(channelID uint64, random media.TimelineID, wallTime time.Time) State {
	next := s
	next.ChannelID, next.Numbering, next.Predecessor = channelID, s.startNumbering(channelID, uint64(random), wallTime), s.buildPredecessor(channelID)
	next.FirstIndex, next.PreviousHeader = 0, nil
	if channelID != s.ChannelID {
		next.ClosedGenerations, next.FormerStores, next.IncompleteStores = nil, nil, nil
	} else if s.IsOpen() {
		return next.changeBroadcast(timelineLost{})
	}
	return next.changeBroadcast(broadcastOpened{id: next.Timeline, startTime: wallTime, isFirst: !s.mayFollowBroadcast()})
}

// buildPredecessor returns the Predecessor of the next timeline of the given channel, which may be nil.
func (s State) buildPredecessor(channelID uint64) *State {
	if channelID != s.ChannelID || !s.IsEnded() || !isEnd(s.decodePreviousHeader()) {
		return nil
	}
	membership := Membership{FirstIndex: s.FirstIndex, PreviousHeader: s.PreviousHeader}
	return &State{ChannelID: s.ChannelID, Membership: membership, Numbering: s.Numbering, Broadcast: s.Broadcast}
}

// revertTimeline returns the state in which the same members serve Predecessor. The timeline must have no commit.
func (s State) revertTimeline(reason EndReason) State {
	ended := s.Predecessor
	numbering := ended.Numbering
	numbering.SequenceLimit, numbering.RestoredSequenceLimit = s.SequenceLimit, max(ended.RestoredSequenceLimit, s.RestoredSequenceLimit)
	numbering.RestoredEpoch, numbering.ShortReserveEnd = s.RestoredEpoch, s.ShortReserveEnd
	s.Numbering, s.FirstIndex, s.PreviousHeader, s.Predecessor = numbering, ended.FirstIndex, ended.PreviousHeader, nil
	return s.changeBroadcast(predecessorReinstated{ended.Broadcast, reason}).openGeneration(s.Members, s.RequiredStore, s.Arbiters)
}

// openGeneration returns the state in which members store the next generation.
func (s State) openGeneration(members []Member, requiredStore string, arbiters []string) State {
	s.Generation++
	s.IsClosing, s.LeaseDuration = false, leaseDuration
	s.RequiredStore, s.Arbiters = requiredStore, arbiters
	return s.setMembers(members)
}

// release returns the state between broadcasts. last is the last committed record, or nil. reason applies if the broadcast is open.
func (s State) release(last *media.Header, reason EndReason) State {
	s = s.recordCommit(last).changeBroadcast(writerReleased{reason})
	s.Membership, s.Numbering, s.Predecessor = Membership{Generation: s.Generation + 1}, s.releaseNumbers(last), nil
	return s
}
