package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// sequenceReserve is how far ahead of the writer the sequence limit is set: an hour of 1 s segments.
	sequenceReserve = 3600
	// historySegmentCount is how many segments State.History covers. It is twice the window of 1 s segments.
	historySegmentCount = 32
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
		return s
	}
	closed := ClosedGeneration{EndIndex: last.Index + 1, SegmentCount: last.Sequence - s.FirstSequence}
	if previous := s.decodePreviousHeader(); previous != nil {
		closed.SegmentCount = last.Sequence - previous.Sequence
	}
	s.History = s.extendHistory(closed, copyHolders)
	// Init sections are most of a header's bytes, etcd sends the state to each watcher, and a successor reads none.
	previous := *last
	previous.InitSections = nil
	s.FirstIndex, s.PreviousHeader, s.IsEnded = closed.EndIndex, previous.MarshalHeader(), last.Kind == media.KindEnd
	return s
}

// abandon returns the state after the open generation has ended at an unknown index. A new timeline must follow.
func (s State) abandon() State {
	s.History = s.extendHistory(ClosedGeneration{IsAbandoned: true}, nil)
	return s
}

// extendHistory returns History with the open generation added, and without the generations beyond the window.
func (s State) extendHistory(closed ClosedGeneration, copyHolders []string) []ClosedGeneration {
	closed.Timeline, closed.Generation = s.Timeline, s.Generation
	closed.Holders = append(s.ListStoreNames(), copyHolders...)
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
	s.Summary = s.inheritSummary(channelID)
	if channelID != s.ChannelID {
		s.History = nil
	}
	if channelID != s.ChannelID || s.IsEnded {
		s.Ladder = nil
	}
	s.ChannelID, s.Timeline = channelID, timeline
	s.FirstSequence = max(s.SequenceLimit+1, uint64(max(wallTime.Sub(sequenceEpoch), 0)/time.Second))
	s.SequenceLimit = s.FirstSequence + sequenceReserve
	s.FirstIndex, s.PreviousHeader, s.IsEnded = 0, nil, false
	return s
}

// openGeneration returns the state in which members store the next generation.
func (s State) openGeneration(members []Member) State {
	s.Generation++
	s.Members, s.IsClosing = members, false
	return s
}

// release returns the state between broadcasts.
func (s State) release() State {
	return State{ChannelID: s.ChannelID, SequenceLimit: s.SequenceLimit, Generation: s.Generation + 1}
}
