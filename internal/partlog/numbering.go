package partlog

import (
	"time"

	"vaselka/internal/media"
)

const (
	// sequenceReserve is how far ahead of the writer the sequence limit is set.
	sequenceReserve = minSequenceReserve + 800
	// minSequenceReserve is the distance at which the limit is raised: 24 hours of the shortest segments, 0.5 s.
	minSequenceReserve = 172_800
	// shortSequenceReserve replaces sequenceReserve below Numbering.ShortReserveEnd, and lasts for 33 minutes. A lost timeline
	// skips its reserve, and a second restore of the same backup must start above what followed the first.
	shortSequenceReserve = 4800
)

// sequenceEpoch is the origin of the lower bound on a timeline's first sequence number. If etcd's data is lost, the
// bound keeps numbers increasing unless recent timelines have taken them ahead of it. It stays under 2^31 until 2094.
var sequenceEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Numbering holds the media and discontinuity sequence numbers of a channel's timeline, and their bounds.
type Numbering struct {
	Timeline media.TimelineID `json:"timeline,string"`
	// Epoch changes wherever a number may fall: in a recovery, and when the discontinuity numbers start again. With the
	// channel's ID, it selects the media.StreamID of each new Timeline.
	Epoch uint64 `json:"epoch,omitempty"`
	// RestoredEpoch is that of the newest restore that has followed the creation of this state. A later channel of the name takes it.
	RestoredEpoch uint64 `json:"restored_epoch,omitempty"`
	// ChannelFirstSequence exceeds the media sequence numbers of all deleted channels of the name, unless it is 0.
	ChannelFirstSequence uint64 `json:"channel_first_sequence,omitempty"`
	// FirstSequence is the media sequence number at which the timeline starts.
	FirstSequence uint64 `json:"first_sequence"`
	// FirstDiscontinuityCount is the discontinuity sequence number at which the timeline starts.
	FirstDiscontinuityCount uint64 `json:"first_discontinuity_count,omitempty"`
	// IsRestored reports that viewers may have seen timelines of which etcd has lost the record.
	IsRestored bool `json:"restored,omitempty"`
	// SequenceLimit is the highest media sequence number that a writer may send to a store.
	SequenceLimit uint64 `json:"sequence_limit"`
	// RestoredSequenceLimit is the floor of a restore that has followed the creation of this state, or 0. The next timeline starts above it.
	RestoredSequenceLimit uint64 `json:"restored_sequence_limit,omitempty"`
	// ShortReserveEnd is minSequenceReserve above the floor of the newest restore, or 0.
	ShortReserveEnd uint64 `json:"short_reserve_end,omitempty"`
	// DiscontinuityLimit is the highest discontinuity sequence number that a writer may send to a store. An earlier release may omit it.
	DiscontinuityLimit uint64 `json:"discontinuity_limit,omitempty"`
	// KnownDiscontinuityCount is the number of a record of the timeline, from which discontinuityReserve counts.
	KnownDiscontinuityCount uint64 `json:"known_discontinuity_count,omitempty"`
}

// startNumbering returns the numbers of the next timeline of the given channel, which are above all earlier ones of its stream.
func (s State) startNumbering(channelID uint64, random uint64, wallTime time.Time) Numbering {
	highestSequence := s.SequenceLimit
	if last := s.decodePreviousHeader(); isEnd(last) {
		highestSequence = last.Sequence
	}
	next := Numbering{Epoch: s.Epoch, RestoredEpoch: s.RestoredEpoch, ChannelFirstSequence: s.ChannelFirstSequence, ShortReserveEnd: s.ShortReserveEnd}
	next.FirstSequence = max(highestSequence+1, s.RestoredSequenceLimit+1, countSecondsSinceEpoch(wallTime))
	count, isRestarted := s.selectFirstDiscontinuityCount(next.FirstSequence)
	next.FirstDiscontinuityCount, next.KnownDiscontinuityCount, next.DiscontinuityLimit = count, count, count+discontinuityLimitReserve
	if channelID != s.ChannelID {
		next.Epoch = max(next.Epoch, s.RestoredEpoch)
	}
	if isRestarted {
		next.Epoch++
	}
	next.Timeline = media.NewTimelineID(channelID+next.Epoch, random)
	if channelID != s.ChannelID && !s.IsRestored { // A restored channel may continue the windows from before the restore.
		next.ChannelFirstSequence = next.FirstSequence
	}
	next.SequenceLimit = max(s.SequenceLimit, next.calculateSequenceLimit(next.FirstSequence))
	return next
}

// calculateSequenceLimit returns the SequenceLimit that a writer sets when it is at sequence.
func (n Numbering) calculateSequenceLimit(sequence uint64) uint64 {
	if sequence < n.ShortReserveEnd {
		return sequence + shortSequenceReserve
	}
	return sequence + sequenceReserve
}

// isSequenceLimitNear reports whether a writer at sequence must raise SequenceLimit.
func (n Numbering) isSequenceLimitNear(sequence uint64) bool {
	return n.calculateSequenceLimit(sequence) > n.SequenceLimit+sequenceReserve-minSequenceReserve
}

// releaseNumbers returns the numbers between broadcasts. last is the last committed record, or nil. The reserve is given
// back, so that sequence numbers do not outrun the clock.
func (n Numbering) releaseNumbers(last *media.Header) Numbering {
	released := Numbering{
		Epoch: n.Epoch, RestoredEpoch: n.RestoredEpoch, ChannelFirstSequence: n.ChannelFirstSequence, RestoredSequenceLimit: n.RestoredSequenceLimit,
		SequenceLimit: n.FirstSequence, DiscontinuityLimit: n.FirstDiscontinuityCount, ShortReserveEnd: n.ShortReserveEnd,
	}
	if last != nil {
		released.SequenceLimit, released.DiscontinuityLimit = last.Sequence, last.DiscontinuityCount
	}
	return released
}

func countSecondsSinceEpoch(wallTime time.Time) uint64 {
	return uint64(max(wallTime.Sub(sequenceEpoch), 0) / time.Second)
}
