package archiver

import (
	"context"
	"slices"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/partlog/replication"
)

// RecoveredDuration covers what a writer can have had only in memory: spoolDelay, and the write that follows it.
const RecoveredDuration = spoolDelay + 2*time.Second

// RecoverTails holds the last records that an earlier process has stored, since their writer may have failed with it, and its
// successor may not ask for them. Their payloads are read only if no archiver reports them. It must precede Run.
func (s *OriginSpool) RecoverTails(tails []replication.StoredTail) {
	if !s.hasArchivers.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, tail := range tails {
		if channelID := tail.Records[0].ChannelID; channelID != 0 {
			recovered := &writtenChannel{name: tail.Channel, channel: archive.Channel{ID: channelID, Name: tail.Channel}, isWithdrawn: true, tail: &tail}
			for _, record := range tail.Records {
				recovered.addRecord(record, time.Now())
			}
			s.channels[tail.Channel] = append(s.channels[tail.Channel], recovered)
		}
	}
}

// readSegment gives a segment of tail its payloads, and reports whether the disk still has them.
func readSegment(tail *replication.StoredTail, segment *takenSegment) bool {
	for index, header := range segment.Records {
		record, err := tail.ReadRecord(header.Index)
		if err != nil {
			return false
		}
		segment.Records[index] = record
	}
	lastIndex := segment.Records[len(segment.Records)-1].Index
	segment.IsMediaLost, segment.IsUnproven, segment.IsClosed = false, lastIndex >= tail.CommittedCount, segment.IsClosed && lastIndex+1 < tail.CommittedCount
	return true
}

// storeSegments spools the result of writtenChannel.takeDueSegments. tail is that of the writtenChannel.
func (s *OriginSpool) storeSegments(ctx context.Context, channel archive.Channel, segments []takenSegment, tail *replication.StoredTail) {
	size := 0
	for _, segment := range segments {
		for _, record := range segment.Records {
			size += record.PayloadSize()
		}
	}
	defer s.acquireWriteSlot(size)()
	if tail != nil {
		for index := range segments {
			if !readSegment(tail, &segments[index]) {
				segments[index].Records = nil // Another store can have it.
			}
		}
		segments = slices.DeleteFunc(segments, func(segment takenSegment) bool { return segment.Records == nil })
	}
	for _, built := range buildChunks(channel, segments) {
		s.storeChunk(ctx, built)
	}
}

// screenUnprovenChunk reports whether a chunk of records that may never have been committed can be uploaded. Otherwise it has
// removed the chunk from the queue: for good if the timeline has continued, and for a time if the recording does not show that yet.
func (u *uploader) screenUnprovenChunk(ctx context.Context, entry *spoolEntry) (isAccepted bool, _ error) {
	if u.readAt.Before(entry.createdAt) {
		if err := u.readRecording(ctx); err != nil {
			return false, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	isAccepted, isDecided, err := u.recording.AcceptsUnproven(ctx, entry.segments[0])
	if err != nil || isAccepted {
		return isAccepted, err
	}
	if isDecided {
		u.removeChunk(ctx, entry)
	} else {
		u.dequeueChunk(entry)
		u.spool.deferEntry(entry)
	}
	return false, nil
}
