package partlog

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// State is the etcd value of one channel name. Sequence and generation numbers must never decrease, so a name without
// a State starts from the highest ones of all deleted States. A State is immutable once it has been proposed.
type State struct {
	// ChannelID distinguishes a channel from a deleted one of the same name.
	ChannelID uint64           `json:"channel_id,string"`
	Timeline  media.TimelineID `json:"timeline,string"`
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
	// DiscontinuityLimit is the highest discontinuity sequence number that is possible up to SequenceLimit. A timeline may lack it.
	DiscontinuityLimit uint64 `json:"discontinuity_limit,omitempty"`

	// Generation numbers the open generation. It increases across timelines too.
	Generation uint64 `json:"generation"`
	// Members are the stores of the open generation, and the first is its writer. It is empty between broadcasts.
	Members []Member `json:"members,omitempty"`
	// RequiredStore names a member without which nothing is committed or confirmed, or is empty. It is the only member
	// outside the writer's zone, so its report alone ends the generation if that zone is lost.
	RequiredStore string `json:"required_store,omitempty"`
	// Arbiters are the names of the origins that can extend the writer's lease, or shorten it for a takeover.
	Arbiters []string `json:"arbiters,omitempty"`
	// LeaseDuration is that of the open generation's writer. A later version may have another.
	LeaseDuration time.Duration `json:"lease_nanoseconds,omitempty"`
	// FirstIndex is the index of the open generation's first record.
	FirstIndex uint64 `json:"first_index"`
	// PreviousHeader is the encoded header of the record before FirstIndex, if there is one, without InitSections.
	PreviousHeader []byte `json:"previous_header,omitempty"`
	// IsClosing is the takeover intent. No store is sealed before it is set, and only a new generation clears it.
	IsClosing bool `json:"closing,omitempty"`
	// History lists the earlier generations that may hold records of the window, newest first.
	History []ClosedGeneration `json:"history,omitempty"`
	// FormerStores names the nodes that have been members since the newest generation of History, and no longer are.
	FormerStores []string `json:"former_stores,omitempty"`
	// IncompleteStores names the members that may lack retained records of History. repair.go has the rules.
	IncompleteStores []string `json:"incomplete_stores,omitempty"`

	// Ladder is the ladder of the writer's newest record. It is empty until the broadcast has a record.
	Ladder media.Ladder `json:"ladder,omitempty"`
	// IsEnded reports that the timeline's last record is committed.
	IsEnded bool `json:"ended,omitempty"`
	// IsUnlisted reports that an ended timeline has no playlists any more. Its records stay retrievable until the release.
	IsUnlisted bool `json:"unlisted,omitempty"`
	// IsTimedOut reports that the last broadcast ended by the idle timeout, and that no operator has ended it since.
	IsTimedOut bool `json:"timed_out,omitempty"`
	// TimedOutBroadcastID is the result of findTimedOutBroadcastID before the release.
	TimedOutBroadcastID media.TimelineID `json:"timed_out_broadcast_id,omitempty,string"`
	// IsCanceled reports that the last broadcast lost its encoder before its first record, and that nobody ended it.
	IsCanceled bool `json:"canceled,omitempty"`
	// EndSequence is the media sequence number of the newest end of any broadcast, or 0.
	EndSequence uint64 `json:"end_sequence,omitempty"`
	// EndHeader is the encoded header of the end, so that the end outlasts the loss of the stores.
	EndHeader []byte `json:"end_header,omitempty"`
	// Predecessor is the ended timeline that this one directly follows, without its generations. It is served until
	// this one has a record, and is reinstated if this one is released without any.
	Predecessor *State `json:"predecessor,omitempty"`
	// AwaitsLadder reports that no writer of the timeline sends a record while Ladder is empty. Writers of earlier releases do, and
	// the write that makes one the writer drops this field.
	AwaitsLadder bool `json:"awaits_ladder,omitempty"`
	Summary
}

// Member is one process that stores a generation. A restarted process has another BootID, and is not a member.
type Member struct {
	Name   string `json:"name"`
	BootID uint64 `json:"boot_id,string"`
	// IsRemoved records that the process has stopped permanently, by its own last write or an operator's statement.
	IsRemoved bool `json:"removed,omitempty"`
}

// isSameProcess reports whether both values name one run of one node.
func (m Member) isSameProcess(other Member) bool {
	return m.Name == other.Name && m.BootID == other.BootID
}

// ClosedGeneration locates the records of an earlier generation.
type ClosedGeneration struct {
	Timeline   media.TimelineID `json:"timeline,string"`
	Generation uint64           `json:"generation"`
	// EndIndex is the index after the last record. Stores may hold later records, which were never committed.
	EndIndex uint64 `json:"end_index"`
	// IsAbandoned reports that too few stores survived to determine EndIndex, so the timeline ended here.
	IsAbandoned bool `json:"abandoned,omitempty"`
	// SegmentCount is the number of media sequence numbers that the generation completed.
	SegmentCount uint64 `json:"segment_count"`
	// Holders are the names of the members, of State.FormerStores, and of the nodes that received copies during the takeover.
	Holders []string `json:"holders"`
}

func (g ClosedGeneration) buildKey(channelName string) Key {
	return Key{Channel: channelName, Timeline: g.Timeline, Generation: g.Generation}
}

// HasWriter reports whether the channel has an open generation. It stays true for two windows after the end.
func (s State) HasWriter() bool { return len(s.Members) > 0 }

// IsOpen reports whether the channel has a broadcast that has not ended, with or without a record.
func (s State) IsOpen() bool { return s.HasWriter() && !s.IsEnded }

// IsLive reports whether the channel is broadcasting.
func (s State) IsLive() bool { return s.IsOpen() && len(s.Ladder) > 0 }

// isProvenEmpty reports whether no store can have a record of a timeline that has a Predecessor. Its writer sends none
// before etcd has the ladder, so that Predecessor can be served whichever stores are lost.
func (s State) isProvenEmpty() bool {
	return s.AwaitsLadder && s.Predecessor != nil && len(s.Ladder) == 0
}

// mayFollowBroadcast reports whether the channel can have had a broadcast since etcd was created. The first state of a
// name has generation 1, unless it continues the numbers of deleted states.
func (s State) mayFollowBroadcast() bool { return s.ChannelID != 0 || s.Generation > 1 }

// findTimedOutBroadcastID returns the broadcast that IsTimedOut describes. It returns 0 if that may continue a broadcast
// from before a restore, or if an earlier release has released it.
func (s State) findTimedOutBroadcastID() media.TimelineID {
	if !s.IsTimedOut || s.IsFirstBroadcast {
		return 0
	}
	return cmp.Or(s.BroadcastID(), s.TimedOutBroadcastID)
}

// WriterName returns the name of the writer's node, or "" if there is none.
func (s State) WriterName() string {
	if !s.HasWriter() {
		return ""
	}
	return s.Members[0].Name
}

// ListStoreNames returns the node names of the members, the writer's first.
func (s State) ListStoreNames() []string {
	names := make([]string, len(s.Members))
	for index, member := range s.Members {
		names[index] = member.Name
	}
	return names
}

// MarkRemoved returns the state with the named member marked as removed, and whether that changes it.
func (s State) MarkRemoved(nodeName string) (State, bool) {
	index := s.findMember(nodeName)
	if index < 0 || s.Members[index].IsRemoved {
		return s, false
	}
	s.Members = slices.Clone(s.Members)
	s.Members[index].IsRemoved = true
	return s, true
}

// findMember returns the index in Members of the named node, or -1.
func (s State) findMember(nodeName string) int {
	return slices.IndexFunc(s.Members, func(member Member) bool { return member.Name == nodeName })
}

// locateRecord returns the generation that committed a record, and the names of the nodes that may hold it.
func (s State) locateRecord(header *media.Header) (generation uint64, holders []string) {
	for index, closed := range slices.Backward(s.History) {
		if closed.Timeline == header.Timeline && (closed.IsAbandoned || header.Index < closed.EndIndex) {
			return closed.Generation, s.listHolders(index + 1)
		}
	}
	return s.Generation, s.listHolders(0)
}

// listHolders returns the nodes that have stored the open generation or one of the newest closedCount closed ones. Each may
// have copied the generations before its own.
func (s State) listHolders(closedCount int) []string {
	names := mergeNames(s.ListStoreNames(), s.FormerStores)
	for _, closed := range s.History[:closedCount] {
		names = mergeNames(names, closed.Holders)
	}
	return names
}

// findHistoryEnd returns a sequence number above those of all records in History.
func (s State) findHistoryEnd() uint64 {
	if previous := s.decodePreviousHeader(); previous != nil {
		return previous.Sequence + 1
	}
	return s.FirstSequence
}

// mergeNames returns names followed by those of added that it lacks. It changes neither.
func mergeNames(names, added []string) []string {
	names = slices.Clip(names)
	for _, name := range added {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// removeName returns a copy of names without removed.
func removeName(names []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == removed })
}

// key returns the key of the open generation.
func (s State) key(channelName string) Key {
	return Key{Channel: channelName, Timeline: s.Timeline, Generation: s.Generation}
}

// decodePreviousHeader returns the header of the record before FirstIndex, or nil if there is none.
func (s State) decodePreviousHeader() *media.Header { return decodeHeader(s.PreviousHeader) }

// encodeHeader omits the init sections and the events. They are most of a header's bytes, etcd sends the state to each
// watcher, and a successor reads none.
func encodeHeader(header *media.Header) []byte {
	stripped := *header
	stripped.InitSections, stripped.Events = nil, nil
	return stripped.MarshalHeader()
}

func decodeHeader(encoded []byte) *media.Header {
	decoder := codec.NewDecoder(encoded)
	header := media.DecodeHeader(decoder)
	if decoder.Err() != nil {
		return nil
	}
	return &header
}
