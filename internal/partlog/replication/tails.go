package replication

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// StoredTail has the last records of a channel on this node's disk.
type StoredTail struct {
	Channel string
	// Records are of one timeline, are sorted, start with a part 0, and have no payloads.
	Records []*media.Record
	// CommittedCount is the index from which Records may never have been committed.
	CommittedCount uint64
	// ReadRecord returns one of Records with its payload, unless that has expired.
	ReadRecord func(index uint64) (*media.Record, error)
}

// ListStoredTails returns the last duration of each channel, extended to whole segments. Before Run, they are an earlier process's.
func (s *Service) ListStoredTails(duration time.Duration) (tails []StoredTail) {
	keysByChannel := map[string][]partlog.Key{}
	for _, key := range s.disk.store.ListKeys() {
		keysByChannel[key.Channel] = append(keysByChannel[key.Channel], key)
	}
	for name, keys := range keysByChannel {
		entries, committedCount := selectTail(keys, s.disk.store.ListEntries, duration)
		tail, keysByIndex := StoredTail{Channel: name, CommittedCount: committedCount}, map[uint64]partlog.Key{}
		for _, entry := range entries {
			tail.Records, keysByIndex[entry.Record.Index] = append(tail.Records, entry.Record), entry.Key
		}
		tail.ReadRecord = func(index uint64) (*media.Record, error) { return s.disk.store.ReadRecord(keysByIndex[index], index) }
		if len(entries) > 0 {
			tails = append(tails, tail)
		}
	}
	return tails
}

// selectTail takes the keys of one channel. Of an earlier generation, it returns only entries that are known to be committed.
func selectTail(keys []partlog.Key, listEntries func(partlog.Key) []partlog.Entry, duration time.Duration) (tail []partlog.Entry, committedCount uint64) {
	slices.SortFunc(keys, func(a, b partlog.Key) int { return cmp.Compare(b.Generation, a.Generation) })
	entriesByIndex := map[uint64]partlog.Entry{}
	// successorIndex is the first index of the generation that was visited last.
	var successorIndex uint64
	for keyIndex, key := range keys {
		entries := listEntries(key)
		if key.Timeline != keys[0].Timeline || len(entries) == 0 {
			break
		}
		endIndex := slices.MaxFunc(entries, func(a, b partlog.Entry) int { return cmp.Compare(a.CommittedCount, b.CommittedCount) }).CommittedCount
		if keyIndex == 0 {
			committedCount = endIndex
		} else if keys[keyIndex-1].Generation == key.Generation+1 {
			endIndex = successorIndex
		}
		successorIndex = entries[0].Record.Index
		for _, entry := range entries {
			if successorIndex = min(successorIndex, entry.Record.Index); keyIndex == 0 || entry.Record.Index < endIndex {
				entriesByIndex[entry.Record.Index] = entry
			}
		}
	}
	tail = slices.SortedFunc(maps.Values(entriesByIndex), func(a, b partlog.Entry) int { return cmp.Compare(a.Record.Index, b.Record.Index) })
	start, ticks := len(tail), int64(0)
	for index, entry := range slices.Backward(tail) {
		if entry.Record.Index < committedCount {
			ticks += entry.Record.Duration
		}
		if entry.Record.Part == 0 {
			if start = index; media.TicksToDuration(ticks) >= duration {
				break
			}
		}
	}
	return tail[start:], committedCount
}
