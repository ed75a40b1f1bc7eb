package archiver

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
)

const (
	// timelineChangeDelay is how long a new timeline waits for the last records of the lost one, which its writer loads in the background.
	timelineChangeDelay = 3 * time.Second
	// orderTimeout is how long an incomplete segment holds back the later ones.
	orderTimeout = 5 * time.Second
	// fetchedSegmentCount is the number of segments whose payloads are requested at once.
	fetchedSegmentCount = 3
	// maxPendingCount bounds the memory of a channel while the spool's disk hangs.
	maxPendingCount = 64
)

type segmentKey struct {
	timeline media.TimelineID
	sequence uint64
}

// pendingSegment is a segment of the window that has not been taken.
type pendingSegment struct {
	segmentKey
	channelID uint64
	// records are consecutive from part 0, and keep each payload that the window has had.
	records          []*media.Record
	previousSequence uint64
	// successor is the header that follows records in the window, or nil.
	successor  *media.Header
	isInWindow bool
	// isLate reports that a later record was in the window when the segment was first seen.
	isLate bool
	// delayStart is when the segment was first seen next to a change of the timeline, and blockStart when it first waited with a successor.
	delayStart, blockStart time.Time
}

// assembler turns the windows of a channel into whole segments. A window can gain records and payloads at any position, so it
// treats them as a set and keeps no cursor. It has no I/O and no clock.
type assembler struct {
	// pending is sorted by sequence number.
	pending []*pendingSegment
	// takenCounts has the number of records of each taken segment of the window.
	takenCounts map[segmentKey]int
	// kept has the records that two origins have in their spools.
	kept coverage
	// hasHistory reports that a window has brought more segments than are fetched at once, as after an absence.
	hasHistory bool
}

// takenSegment is a segment with the recording that it belongs to.
type takenSegment struct {
	id archive.RecordingID
	archive.SourceSegment
	// isLate is that of the pendingSegment.
	isLate bool
}

// selectRecordedRungs follows the writer's description in first, which is a part 0. Only without one does it use settings.
func selectRecordedRungs(first *media.Record, settings metadata.RecordingSettings) media.RungSet {
	if first.IsDescribed {
		return media.AllRungs &^ first.UnrecordedRungs
	}
	return settings.SelectRecordedRungs(first.Ladder)
}

// keepRecordedRungs replaces the records with copies that have only what a recording needs.
func (s takenSegment) keepRecordedRungs(rungs media.RungSet) {
	for index, record := range s.Records {
		if s.Records[index] = selectRecord(record, rungs, s.IsMediaLost); rungs == 0 {
			s.Records[index].Captions = nil // A channel that records no media records no captions either.
		}
	}
}

// payloadRequest names rungs of one record.
type payloadRequest struct {
	position media.Position
	rungs    media.RungSet
}

func newAssembler() *assembler { return &assembler{takenCounts: map[segmentKey]int{}} }

// observe takes references to the window's new records and payloads, before the window drops the payloads.
func (a *assembler) observe(channelID uint64, window fanout.Window) {
	for _, segment := range a.pending {
		segment.isInWindow = false
	}
	previousCount := len(a.pending)
	for start, end := 0, 0; start < len(window); start = end {
		first := window[start]
		for end = start + 1; end < len(window) && window[end].Sequence == first.Sequence && window[end].Index == window[end-1].Index+1; {
			end++
		}
		key := segmentKey{first.Timeline, first.Sequence}
		if first.BroadcastID == 0 || first.Part != 0 || channelID == 0 || end-start <= a.takenCounts[key] {
			continue
		}
		segment := a.usePending(key, channelID)
		segment.isInWindow, segment.successor = true, nil
		if start > 0 {
			segment.previousSequence = window[start-1].Sequence
		}
		if end < len(window) {
			segment.successor, segment.isLate = &window[end].Header, segment.isLate || len(segment.records) == 0
		}
		for index, record := range window[start:end] {
			if index == len(segment.records) {
				segment.records = append(segment.records, record)
			} else if segment.records[index].MissingRungs() != 0 {
				segment.records[index] = segment.records[index].MergePayload(record)
			}
		}
	}
	a.hasHistory = a.hasHistory || len(a.pending)-previousCount > fetchedSegmentCount
	a.pending = slices.Delete(a.pending, 0, max(len(a.pending)-maxPendingCount, 0))
	if len(a.takenCounts) > len(window) {
		maps.DeleteFunc(a.takenCounts, func(key segmentKey, _ int) bool {
			return window.FindRecord(media.Position{Sequence: key.sequence}) == nil
		})
	}
}

func (a *assembler) usePending(key segmentKey, channelID uint64) *pendingSegment {
	index, isFound := slices.BinarySearchFunc(a.pending, key, func(segment *pendingSegment, key segmentKey) int {
		return cmp.Or(cmp.Compare(segment.sequence, key.sequence), cmp.Compare(segment.timeline, key.timeline))
	})
	if !isFound {
		a.pending = slices.Insert(a.pending, index, &pendingSegment{segmentKey: key, channelID: channelID})
	}
	return a.pending[index]
}

func (s *pendingSegment) toTaken() takenSegment {
	return takenSegment{
		archive.RecordingID{ChannelID: s.channelID, BroadcastID: s.records[0].BroadcastID},
		archive.SourceSegment{Records: slices.Clone(s.records), PreviousSequence: s.previousSequence, IsClosed: s.isClosed()},
		s.isLate,
	}
}

// isClosed returns archive.SourceSegment.IsClosed.
func (s *pendingSegment) isClosed() bool {
	return s.successor != nil && s.successor.Timeline == s.timeline && s.successor.Index == s.records[len(s.records)-1].Index+1
}

// takeHistory returns, once after hasHistory was set, what take would return if every pending segment were complete.
func (a *assembler) takeHistory() (segments []takenSegment) {
	if !a.hasHistory {
		return nil
	}
	a.hasHistory = false
	for _, segment := range a.pending {
		segments = append(segments, segment.toTaken())
	}
	return segments
}

// markStored skips a segment that the archive or the spool has already, unless it has more records by now.
func (a *assembler) markStored(stored archive.Descriptor) {
	key := segmentKey{stored.Timeline, stored.Sequence}
	a.takenCounts[key] = int(stored.RecordCount)
	a.pending = slices.DeleteFunc(a.pending, func(segment *pendingSegment) bool {
		return segment.segmentKey == key && len(segment.records) <= int(stored.RecordCount)
	})
}

// hasAllRecords reports whether no further record of the segment is expected.
func (s *pendingSegment) hasAllRecords(now time.Time) bool {
	first, last := s.records[0], s.records[len(s.records)-1]
	isCut := last.NextPosition().Part > 0
	endsTimeline := isCut && s.successor != nil && s.successor.Timeline != s.timeline
	if endsTimeline || first.Index == 0 && first.Timeline != first.BroadcastID {
		if s.delayStart.IsZero() {
			s.delayStart = now
		}
		if now.Sub(s.delayStart) < timelineChangeDelay {
			return false
		}
	}
	return !isCut || endsTimeline || s.isClosed()
}

func (s *pendingSegment) listMissingPayloads(recordedRungs media.RungSet) (requests []payloadRequest) {
	for _, record := range s.records {
		if rungs := record.MissingRungs() & recordedRungs; rungs != 0 {
			requests = append(requests, payloadRequest{record.Position, rungs})
		}
	}
	return requests
}

// take returns the segments that are complete or can no longer become so, and the payloads that the next ones lack. It skips
// the incomplete ones that an origin keeps. findSettings takes a channel ID.
func (a *assembler) take(now time.Time, findSettings func(uint64) metadata.RecordingSettings) (taken []takenSegment, requests []payloadRequest) {
	if a.hasHistory { // The window has arrived since takeHistory.
		return nil, nil
	}
	isBlocked, fetchedCount := false, 0
	a.pending = slices.DeleteFunc(a.pending, func(segment *pendingSegment) bool {
		rungs := selectRecordedRungs(segment.records[0], findSettings(segment.channelID))
		missing, hasAllRecords := segment.listMissingPayloads(rungs), segment.hasAllRecords(now)
		if len(missing) > 0 && hasAllRecords && a.kept.containsRange(describeRecords(segment.records)) {
			a.takenCounts[segment.segmentKey] = len(segment.records)
			return true
		}
		if segment.isInWindow && (isBlocked || !hasAllRecords || len(missing) > 0) {
			if segment.blockStart.IsZero() && segment.successor != nil {
				segment.blockStart = now
			}
			isOverdue := !segment.blockStart.IsZero() && now.Sub(segment.blockStart) >= orderTimeout
			if len(missing) > 0 && fetchedCount < fetchedSegmentCount {
				if requests = append(requests, missing...); !isOverdue {
					fetchedCount++
				}
			}
			isBlocked = isBlocked || !isOverdue
			return false
		}
		result := segment.toTaken()
		// The last records of a broadcast that has vanished are all that there is. Those before a hole are not.
		result.IsMediaLost = len(missing) > 0 || !hasAllRecords && segment.successor != nil && segment.successor.Timeline == segment.timeline
		result.keepRecordedRungs(rungs)
		taken, a.takenCounts[segment.segmentKey] = append(taken, result), len(segment.records)
		return true
	})
	return taken, requests
}

// selectRecord returns a copy of the record with only what a recording needs.
func selectRecord(record *media.Record, rungs media.RungSet, isMediaLost bool) *media.Record {
	if isMediaLost {
		rungs = 0
	}
	selected := &media.Record{Header: record.Header}
	selected.ResumeState, selected.Events = nil, nil
	parts, omittedRungs := record.SelectPayload(rungs)
	if selected.OmittedRungs = omittedRungs; len(parts) == 1 {
		selected.Payload = parts[0]
	} else if len(parts) > 1 {
		selected.Payload = slices.Concat(parts...)
	}
	return selected
}
