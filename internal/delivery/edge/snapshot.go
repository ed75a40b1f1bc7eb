package edge

import (
	"sync/atomic"
	"time"

	"vaselka/internal/delivery/edge/admission"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
	"vaselka/internal/transport/httpserver"
)

// freshnessLimit is the age at which a read barrier stops justifying a playlist. The promised bound is 600 ms; the
// margin covers the time from the check to the write.
const freshnessLimit = 580 * time.Millisecond

// snapshot is a view of a channel together with the responses that have been built from it.
type snapshot struct {
	fanout.View
	channel *channel
	// playlists is nil while the window lacks a record that playlists list.
	playlists *playlistSet
	// ladder is parallel to that of the last record.
	ladder admission.Ladder
	// lastPartAt is when the newest record with media arrived.
	lastPartAt time.Time
	// responses is parallel to Window.
	responses []*recordResponses
}

// recordResponses holds a record's responses, by rung index. A response is built on first use; two shards may both
// do so, which is cheaper than a lock. Only part 0 of a segment uses more than parts.
type recordResponses struct {
	// payload stands for the record's payload, which the unsent part of any rung keeps alive.
	payload                       *httpserver.SharedBuffer
	parts, segments, initSections [media.MaxRungCount]atomic.Pointer[httpserver.Response]
	gaps                          [media.MaxRungCount]atomic.Pointer[gapResponses]
	captionPart, captionSegment   atomic.Pointer[httpserver.Response]
}

// newSnapshot carries over the responses of previous that are still valid.
func newSnapshot(owner *channel, view fanout.View, previous *snapshot) *snapshot {
	next := &snapshot{View: view, channel: owner, playlists: previous.playlists, ladder: previous.ladder, responses: previous.responses}
	if next.lastPartAt = previous.lastPartAt; isSameWindow(view.Window, previous.Window) {
		return next
	}
	if last := view.Window.Last(); last != nil && last.Kind == media.KindPart && previous.Window.FindRecord(last.Position) == nil {
		next.lastPartAt = time.Now()
	}
	if last := view.Window.Last(); last == nil || next.playlists == nil || next.playlists.last.Position != last.Position {
		next.playlists = newPlaylistSet(owner, view)
	}
	if last := view.Window.Last(); last != nil && (last.EndsSegment || previous.playlists == nil || len(last.Ladder) != len(next.ladder)) {
		next.ladder = measureLadder(view.Window)
	}
	next.responses = make([]*recordResponses, len(view.Window))
	previousIndex := 0
	for index, record := range view.Window {
		for previousIndex < len(previous.Window) && previous.Window[previousIndex] != record &&
			!record.IsBefore(previous.Window[previousIndex].Position) {
			previous.responses[previousIndex].payload.Release()
			previousIndex++
		}
		if previousIndex < len(previous.Window) && previous.Window[previousIndex] == record {
			next.responses[index] = previous.responses[previousIndex]
			previousIndex++
		} else {
			next.responses[index] = &recordResponses{payload: &httpserver.SharedBuffer{Size: len(record.Payload)}}
		}
	}
	for _, dropped := range previous.responses[previousIndex:] {
		dropped.payload.Release()
	}
	return next
}

// isSameWindow compares identity, which suffices because windows are immutable.
func isSameWindow(a, b fanout.Window) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0])
}

// isStalled reports that the viewers of an open broadcast have no new media to load.
func (s *snapshot) isStalled(now time.Time) bool {
	last := s.Window.Last()
	return now.Sub(s.lastPartAt) > 2*media.PartTarget && last != nil && last.Kind != media.KindEnd
}

// isFresh reports whether a barrier that the snapshot satisfies started recently enough.
func (s *snapshot) isFresh(now time.Time) bool {
	return s.channel.config.isRecent(s.ConfirmedAt, now, freshnessLimit)
}

// isRecent reports that confirmedAt is at most maxAge old. Its age is unknown if the machine has been suspended since.
func (c *Config) isRecent(confirmedAt, now time.Time, maxAge time.Duration) bool {
	return !confirmedAt.IsZero() && now.Sub(confirmedAt) <= maxAge &&
		(c.Suspensions == nil || confirmedAt.After(c.Suspensions.ReadHistory(now).ResumedAt))
}

// isConfirmedAfter reports whether the snapshot holds everything that was committed at the given time, and so
// everything that a client could have seen at another edge by then.
func (s *snapshot) isConfirmedAfter(arrival time.Time) bool { return s.ConfirmedAt.After(arrival) }

// isFull reports whether the window is one unbroken run of records as long as the retention, so that whatever it
// lacks has expired or never existed. Nothing shows where an interrupted timeline ended, or whether another one
// preceded the current one: the nodes that hold those records may be unreachable for now.
func (s *snapshot) isFull() bool {
	var duration int64
	for index, record := range s.Window {
		if index > 0 && !isSuccessor(s.Window[index-1], record) {
			return false
		}
		duration += record.Duration
	}
	return media.TicksToDuration(duration) >= media.Retention
}

func isSuccessor(record, next *media.Record) bool {
	return next.Timeline == record.Timeline && next.Index == record.Index+1
}
