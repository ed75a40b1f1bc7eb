package replication

import (
	"cmp"
	"fmt"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// HistoryKeyPrefix starts the outbox's keys whose value is a media.ConfirmedChanges. It sorts after every channel's name. They are deleted
// when the recording has their changes. A control node of an earlier release lets origins write no other table, and discards them.
const HistoryKeyPrefix = "~"

const historyKeyFormat = HistoryKeyPrefix + "%016x-%016x/%020d-%019d-%t"

// HistoryKey is such a key. Those of one broadcast sort in the order of their writes.
type HistoryKey struct {
	ChannelID   uint64
	BroadcastID media.TimelineID
	// Sequence is at least that of each record whose changes the value has.
	Sequence uint64
	// Revision is that of the log state which the write has replaced.
	Revision int64
	// StartsTimeline reports that no further record of an earlier timeline is certain to arrive.
	StartsTimeline bool
}

// String returns the key in the outbox's table.
func (k HistoryKey) String() string {
	return fmt.Sprintf(historyKeyFormat, k.ChannelID, uint64(k.BroadcastID), k.Sequence, k.Revision, k.StartsTimeline)
}

// ParseHistoryKey is the inverse of HistoryKey.String.
func ParseHistoryKey(text string) (key HistoryKey, isValid bool) {
	_, err := fmt.Sscanf(text, historyKeyFormat, &key.ChannelID, &key.BroadcastID, &key.Sequence, &key.Revision, &key.StartsTimeline)
	return key, err == nil && key.String() == text
}

// buildHistoryWrites returns the write, if any, that queues a swap's changes of cues and captions for the recording. They all belong to the
// broadcast of swap.Previous, because a broadcast has a state before it has a record.
func buildHistoryWrites(states *States, swap partlog.StateSwap) ([]metadata.Clause, error) {
	previous, next := swap.Previous, swap.Next
	key := HistoryKey{ChannelID: previous.ChannelID, BroadcastID: previous.BroadcastID(), Revision: swap.Revision}
	key.Sequence = max(next.EventPosition.Sequence, next.CaptionPosition.Sequence, previous.CaptionPosition.Sequence)
	changes := media.ConfirmedChanges{Captions: swap.Captions}
	for _, event := range swap.Events {
		if event.Cue.ID != "" && event.Cue.EndReason != media.CueExpired {
			// A change that no record has made follows them all.
			position := cmp.Or(event.Position, media.Position{Sequence: previous.SequenceLimit + 1})
			changes.Cues = append(changes.Cues, media.CueChange{Position: position, Cue: event.Cue})
		}
	}
	if key.StartsTimeline = next.IsOpen() && next.BroadcastID() == key.BroadcastID && next.Timeline != previous.Timeline; key.StartsTimeline {
		changes.Undone = media.PositionRange{After: next.EventPosition, Before: media.Position{Sequence: next.FirstSequence}}
	}
	if len(changes.Cues)+len(changes.Captions) == 0 && !key.StartsTimeline {
		return nil, nil
	}
	write, err := metadata.NewTable[media.ConfirmedChanges](states.GetClient(), OutboxTableName).BuildPut(key.String(), changes)
	return []metadata.Clause{write}, err
}
