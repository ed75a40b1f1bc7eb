package fanout

import (
	"slices"
	"sync/atomic"
	"time"

	"vaselka/internal/media"
)

// View is an immutable snapshot of what a node knows about a channel.
type View struct {
	Window Window
	// ChannelID is that of the channel to which Window belongs, or 0 if it is not known.
	ChannelID uint64
	// ConfirmedAt is the start time of the newest successful read barrier that the view satisfies: Window holds
	// every record that was committed before then, or the channel was absent. It is zero until the first barrier.
	ConfirmedAt time.Time
	// UpstreamDelay estimates the time that a record needs from the writer to this node.
	UpstreamDelay time.Duration
	// IsAbsent reports that the channel does not exist or is not broadcasting. Window is then empty.
	IsAbsent bool
	// IsUnlisted reports that Window ends a broadcast which has only media left, and no playlists.
	IsUnlisted bool
	// These are those of a partlog.Confirmation that is no older than ConfirmedAt.
	RequiresToken, IsPrivate, IsDeleted, IsTakenDown bool
	RevocationID                                     uint64
	WriterLacksEtcd                                  bool
	// IsSuspended reports that the channel's writer takes no frames because it lacks CPU time.
	IsSuspended bool
	// WriterBusyAt is the arrival of the last barrier result in which the writer reported a lack of CPU time, or zero.
	WriterBusyAt time.Time
	// ShedRungs are the upper rungs that a far link on the path cannot carry in time. An edge must not list them.
	ShedRungs media.RungSet
	// ViewerCount is where an edge stores the channel's audience, by which writers rank their channels. It is nil in the zero View.
	ViewerCount *atomic.Int64

	requestRungs func(rungs media.RungSet, start media.Position)
	// FetchPayload makes an edge fetch rungs of the one record at position. It is nil in the zero View.
	FetchPayload func(rungs media.RungSet, position media.Position)
	// SelectRungs makes a node that is neither an edge nor a relay get only the received rungs, which may be none, of each new record.
	// A transcoder encodes the demanded ones as if they had a viewer. It is nil in the zero View.
	SelectRungs func(received, demanded media.RungSet)
}

// RequestRungs makes an edge receive rungs for RungLeaseDuration, and fetch what it lacks of them in the few seconds
// from start on. A later view holds those payloads. Without a request, an edge receives only the lowest rung.
func (v View) RequestRungs(rungs media.RungSet, start media.Position) {
	if v.requestRungs != nil {
		v.requestRungs(rungs, start)
	}
}

// Window holds a channel's newest committed records, sorted by position, for media.Retention. It may span timelines.
// A window is immutable. A record may lack rungs. Once one has been fetched, a later window holds a new Record for
// that position.
type Window []*media.Record

// Last returns the newest record, or nil if the window is empty.
func (w Window) Last() *media.Record {
	if len(w) == 0 {
		return nil
	}
	return w[len(w)-1]
}

// Search returns the index of the first record at or after position, and whether that record is at position.
func (w Window) Search(position media.Position) (index int, isFound bool) {
	// Nearly every search is for the newest record or the next.
	if last := w.Last(); last == nil || last.IsBefore(position) {
		return len(w), false
	} else if last.Position == position {
		return len(w) - 1, true
	}
	return slices.BinarySearchFunc(w, position, func(record *media.Record, position media.Position) int {
		return record.Compare(position)
	})
}

// FindRecord returns the record at position, or nil.
func (w Window) FindRecord(position media.Position) *media.Record {
	if index, isFound := w.Search(position); isFound {
		return w[index]
	}
	return nil
}

// listedSuffix caches media.SelectListedRecords for a channel's window, whose records are seldom in the processor's cache.
type listedSuffix struct {
	isValid, isComplete bool
	count               int
}

func (s *listedSuffix) load(w Window) *listedSuffix {
	if !s.isValid {
		listed, isComplete := media.SelectListedRecords(w)
		*s = listedSuffix{true, isComplete, len(listed)}
	}
	return s
}

// update follows the addition of records to previous. The start of a complete suffix moves only when a segment ends.
func (s *listedSuffix) update(previous Window, added []*media.Record) {
	if len(added) == 0 {
		return
	}
	last, record := previous.Last(), added[0]
	s.isValid = s.isValid && s.isComplete && len(added) == 1 && last != nil && record.Timeline == last.Timeline && record.Index == last.Index+1 &&
		record.NextPosition().Sequence == last.NextPosition().Sequence
	s.count++
}

// hasReached reports whether the window can render the playlist of position, or of a later one. Being past
// position is not enough: after etcd is restored, a window from before the restore is past every new position, and a
// parent that has not noticed yet can deliver it again.
func (w Window) hasReached(position media.Position, listed *listedSuffix) bool {
	record := w.FindRecord(position)
	return record != nil && record.Timeline == w.Last().Timeline && listed.load(w).isComplete
}

// merge returns a window that also holds records, and those of them whose position was new. Every record is a
// committed fact, so records from any parent can be merged in any order.
func (w Window) merge(lastExpired media.Position, records ...*media.Record) (merged Window, added []*media.Record) {
	merged = append(make(Window, 0, len(w)+len(records)), w...)
	for _, record := range records {
		index, isFound := merged.Search(record.Position)
		switch {
		case !isFound:
			merged = slices.Insert(merged, index, record)
			added = append(added, record)
		default:
			merged[index] = merged[index].MergePayload(record)
		}
	}
	merged = merged.trim(lastExpired)
	return merged, slices.DeleteFunc(added, func(record *media.Record) bool { return record.IsBefore(merged[0].Position) })
}
