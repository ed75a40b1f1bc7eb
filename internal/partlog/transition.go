package partlog

import (
	"math"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// sequenceReserve is how far ahead of the writer the sequence limit is set.
	sequenceReserve = 4800
	// minSequenceReserve is the distance at which the limit is raised: 33 minutes of the shortest segments, 0.5 s.
	minSequenceReserve = 4000
	// historySegmentCount is how many segments State.History covers. A playlist and its retention are 60 of the shortest, 0.5 s.
	historySegmentCount = 64
	// maxHistoryLength is above the number of records in a window, and an empty generation is not listed.
	maxHistoryLength = 100
)

// sequenceEpoch is the origin of the lower bound on a timeline's first sequence number. If etcd's data is lost, the
// bound keeps numbers increasing unless recent timelines have taken them ahead of it. It stays under 2^31 until 2094.
var sequenceEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// closeAt returns the state after the open generation has ended with the record last, which is nil for an empty
// timeline. copyHolders are the nodes that received copies of its last records.
func (s State) closeAt(last *media.Header, copyHolders []string) State {
	if last == nil || last.Index < s.FirstIndex {
		return s.retainHolders()
	}
	closed := ClosedGeneration{EndIndex: last.Index + 1, SegmentCount: last.Sequence - s.FirstSequence}
	if previous := s.decodePreviousHeader(); previous != nil {
		closed.SegmentCount = last.Sequence - previous.Sequence
	}
	s.History, s.FormerStores = s.extendHistory(closed, copyHolders), nil
	s.FirstIndex, s.PreviousHeader = closed.EndIndex, encodeHeader(last)
	return s.recordCommit(last)
}

// recordCommit returns the state with the summary and the end mark of the last committed record, which may be nil.
func (s State) recordCommit(committed *media.Header) State {
	if committed != nil {
		s.Predecessor = nil
		s.DiscontinuityLimit = committed.DiscontinuityCount + s.SequenceLimit - committed.Sequence
	}
	if s.Summary = s.advanceTo(committed); isEnd(committed) {
		s.IsEnded, s.EndHeader, s.EndSequence = true, encodeHeader(committed), committed.Sequence
	}
	return s
}

// lacksEndHeader reports whether one of the first two releases has ended the timeline.
func (s State) lacksEndHeader() bool { return s.IsEnded && len(s.EndHeader) == 0 }

// closeWithoutReports returns the state after too few members have survived to report the generation's last record.
// A new timeline must follow, unless etcd shows that the broadcast has ended or has no record.
func (s State) closeWithoutReports() (closed State, needsTimeline bool) {
	if end := decodeHeader(s.EndHeader); end != nil {
		return s.closeAt(end, nil), false
	}
	if s.isProvenEmpty() {
		return s.retainHolders(), false
	}
	s.History, s.FormerStores = s.extendHistory(ClosedGeneration{IsAbandoned: true}, nil), nil
	return s, true
}

// retainHolders returns the state with the members in FormerStores. It precedes a setMembers that adds nothing to History.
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

// extendHistory returns History with the open generation added, and without the generations beyond the window.
func (s State) extendHistory(closed ClosedGeneration, copyHolders []string) []ClosedGeneration {
	closed.Timeline, closed.Generation = s.Timeline, s.Generation
	closed.Holders = append(s.listHolders(0), copyHolders...)
	slices.Sort(closed.Holders)
	closed.Holders = slices.Compact(closed.Holders)

	history, segmentCount := []ClosedGeneration{closed}, closed.SegmentCount
	for _, older := range s.History {
		if segmentCount >= historySegmentCount || len(history) == maxHistoryLength {
			break
		}
		history, segmentCount = append(history, older), segmentCount+older.SegmentCount
	}
	return history
}

// startTimeline returns the state of an empty timeline that is numbered above everything before it.
func (s State) startTimeline(channelID uint64, timeline media.TimelineID, wallTime time.Time) State {
	highestSequence := s.SequenceLimit
	if last := s.decodePreviousHeader(); isEnd(last) {
		highestSequence = last.Sequence
	}
	firstSequence := max(highestSequence+1, s.RestoredSequenceLimit+1, countSecondsSinceEpoch(wallTime))
	firstDiscontinuityCount := s.selectFirstDiscontinuityCount(channelID, firstSequence)
	if channelID != s.ChannelID && !s.IsRestored { // A restored channel may continue the windows from before the restore.
		s.ChannelFirstSequence = firstSequence
	}
	s.Predecessor, s.Summary = s.buildPredecessor(channelID), s.inheritSummary(channelID)
	if s.FirstTimeline == 0 {
		s.StartTime = wallTime.UTC().Truncate(time.Microsecond)
	}
	s.IsFirstBroadcast = s.IsFirstBroadcast || !s.mayFollowBroadcast()
	if channelID != s.ChannelID {
		s.History, s.FormerStores, s.IncompleteStores = nil, nil, nil
	}
	if channelID != s.ChannelID || s.IsEnded {
		s.Ladder = nil
	}
	s.ChannelID, s.Timeline, s.AwaitsLadder = channelID, timeline, s.Predecessor != nil
	s.FirstSequence, s.RestoredSequenceLimit = firstSequence, 0
	s.FirstDiscontinuityCount, s.DiscontinuityLimit = firstDiscontinuityCount, 0
	s.SequenceLimit = max(s.SequenceLimit, s.FirstSequence+sequenceReserve)
	s.FirstIndex, s.PreviousHeader, s.EndHeader, s.TimedOutBroadcastID = 0, nil, nil, 0
	s.IsEnded, s.IsUnlisted, s.IsTimedOut, s.IsCanceled, s.IsRestored = false, false, false, false, false
	return s
}

// buildPredecessor returns the Predecessor of the next timeline of the given channel, which may be nil.
func (s State) buildPredecessor(channelID uint64) *State {
	if channelID != s.ChannelID || !s.IsEnded || !isEnd(s.decodePreviousHeader()) {
		return nil
	}
	s.EndHeader = s.PreviousHeader
	s.Members, s.Arbiters, s.History, s.FormerStores, s.IncompleteStores = nil, nil, nil, nil, nil
	return &s
}

// revertTimeline returns the state in which the same members serve Predecessor. The timeline must have no commit.
func (s State) revertTimeline() State {
	ended := *s.Predecessor
	ended.Generation, ended.SequenceLimit, ended.History, ended.IsTimedOut = s.Generation, s.SequenceLimit, s.History, s.IsTimedOut
	ended.FormerStores, ended.IncompleteStores, ended.RestoredSequenceLimit = s.FormerStores, s.IncompleteStores, max(ended.RestoredSequenceLimit, s.RestoredSequenceLimit)
	return ended.openGeneration(s.Members, s.RequiredStore, s.Arbiters)
}

// openGeneration returns the state in which members store the next generation.
func (s State) openGeneration(members []Member, requiredStore string, arbiters []string) State {
	s.Generation++
	s.IsClosing, s.LeaseDuration = false, leaseDuration
	s.RequiredStore, s.Arbiters = requiredStore, arbiters
	return s.setMembers(members)
}

// release returns the state between broadcasts. last is the last committed record, or nil. The reserve is given back,
// so that sequence numbers do not outrun the clock.
func (s State) release(last *media.Header) State {
	released := State{ChannelID: s.ChannelID, SequenceLimit: s.FirstSequence, Generation: s.Generation + 1, IsTimedOut: s.IsTimedOut}
	released.Events, released.ChannelFirstSequence = s.advanceTo(last).Events, s.ChannelFirstSequence
	released.DiscontinuityLimit, released.RestoredSequenceLimit = s.FirstDiscontinuityCount, s.RestoredSequenceLimit
	if last != nil {
		released.SequenceLimit, released.DiscontinuityLimit = last.Sequence, last.DiscontinuityCount
	}
	released.TimedOutBroadcastID = s.findTimedOutBroadcastID()
	released.EndSequence, released.IsUnlisted = s.recordCommit(last).EndSequence, s.IsUnlisted
	return released
}

func countSecondsSinceEpoch(wallTime time.Time) uint64 {
	return uint64(max(wallTime.Sub(sequenceEpoch), 0) / time.Second)
}

// CanSequenceLimitFollow reports whether a cluster that had the limit earlier can have the limit later without a loss. The end of
// a broadcast gives its reserve back.
func CanSequenceLimitFollow(later, earlier uint64) bool { return later+sequenceReserve >= earlier }

// EstimateSequenceLimit returns a bound on the sequence numbers of a cluster whose highest limit was backupLimit at
// backupTime. The fixed margin covers 115 days of segments or 2,000 abandoned timelines, whatever the clocks say. The
// second one grows with the backup's age, so that a repeated restore starts above what followed the previous one. It
// grows as a square root, because some players need numbers below 2^31.
func EstimateSequenceLimit(backupLimit uint64, backupTime, now time.Time) uint64 {
	const fixedMargin, ageFactor = 10_000_000, 50_000
	ageSeconds := max(now.Sub(backupTime).Seconds(), 0)
	return max(backupLimit+uint64(ageSeconds), countSecondsSinceEpoch(now)) + fixedMargin + uint64(ageFactor*math.Sqrt(ageSeconds))
}
