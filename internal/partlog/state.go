package partlog

import (
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// State is the etcd value of one channel name. Sequence and generation numbers must never decrease, so a name without
// a State starts from the highest ones of all deleted States. A State is immutable once it has been proposed.
type State struct {
	// ChannelID distinguishes a channel from a deleted one of the same name.
	ChannelID uint64 `json:"channel_id,string"`
	Membership
	Numbering
	Broadcast
	Outbox
	// Predecessor is the ended timeline that this one directly follows, without its generations. It is served until
	// this one has a record, and is reinstated if this one is released without any.
	Predecessor *State `json:"predecessor,omitempty"`
}

// isProvenEmpty reports whether no store can have a record of a timeline that has a Predecessor. Its writer sends none
// before etcd has the ladder, so that Predecessor can be served whichever stores are lost.
func (s State) isProvenEmpty() bool { return s.Predecessor != nil && s.Phase == PhaseStarting }

// mayFollowBroadcast reports whether the channel can have had a broadcast since etcd was created. The first state of a
// name has generation 1, unless it continues the numbers of deleted states.
func (s State) mayFollowBroadcast() bool {
	return s.ChannelID != 0 || s.Phase != PhaseNone || s.Generation > 1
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

// findClosedSequenceEnd returns a sequence number above those of all records in ClosedGenerations.
func (s State) findClosedSequenceEnd() uint64 {
	if previous := s.decodePreviousHeader(); previous != nil {
		return previous.Sequence + 1
	}
	return s.FirstSequence
}

// key returns the key of the open generation.
func (s State) key(channelName string) Key {
	return Key{Channel: channelName, Timeline: s.Timeline, Generation: s.Generation}
}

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
