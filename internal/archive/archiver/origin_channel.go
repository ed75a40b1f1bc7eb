package archiver

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
)

const (
	// spoolDelay is the age at which an unreported segment moves from memory to the spool. An archiver needs up to five seconds for
	// a chunk, its upload and the report.
	spoolDelay = 7 * reportInterval
	// unattendedSpoolDelay applies to a channel that no archiver reports. Its chunks then have two copies before the window drops their
	// payloads, so an archiver that returns fetches none from a store.
	unattendedSpoolDelay = 3 * reportInterval
	// historySpoolDelay lets archivers report to a new writer, whose history is older than spoolDelay at once.
	historySpoolDelay = 3 * reportInterval
	// maxHeldSegmentCount bounds the memory of a channel while the spool's disk hangs. It exceeds a writer's history.
	maxHeldSegmentCount = 2 * maxPendingCount
)

// heldSegment has the records of one segment that this origin has committed or loaded.
type heldSegment struct {
	segmentKey
	// records is sorted. Until the writer's history is loaded, it can have holes and lack payloads.
	records          []*media.Record
	previousSequence uint64
	// isClosed reports that the segment's last record is known.
	isClosed bool
	// extendedAt is when records last grew.
	extendedAt time.Time
}

// listLeadingRecords returns the consecutive records from part 0.
func (s *heldSegment) listLeadingRecords() []*media.Record {
	count := 0
	for count < len(s.records) && s.records[count].Part == count {
		count++
	}
	return s.records[:count:count]
}

func describeRecords(records []*media.Record) recordRange {
	return recordRange{records[0].Timeline, records[0].Index, records[len(records)-1].Index + 1}
}

// writtenChannel holds the records of a channel that this origin writes or has written, until an archiver reports them or they are
// spooled. It has no I/O and no clock.
type writtenChannel struct {
	name string
	// channel has the newest known settings, which outlast the channel's deletion.
	channel archive.Channel
	// firstSequence is above the records of a deleted channel of the same name.
	firstSequence uint64
	// adjacentTimelines is the result of listAdjacentTimelines for the last writer.
	adjacentTimelines []media.TimelineID
	// lastSequence is that of the newest record.
	lastSequence uint64
	// isWithdrawn reports that the writer has stopped, so that no further record or payload arrives.
	isWithdrawn bool
	// tail is nil unless the records are those of an earlier process, whose payloads are on the disk.
	tail *replication.StoredTail
	// isStoring reports that the result of takeDueSegments is being written.
	isStoring bool
	// segments is sorted by sequence number. covered has the records that need no further copy.
	segments []*heldSegment
	covered  coverage
	// reported is the part of covered that archivers have. isUnattended reports that it has not grown since segments were last spooled.
	reported     coverage
	isUnattended bool
}

// addRecord returns the number of uncovered segments that have exceeded maxHeldSegmentCount.
func (c *writtenChannel) addRecord(record *media.Record, now time.Time) (droppedCount int) {
	if record.Sequence < c.firstSequence {
		return 0
	}
	index, isFound := slices.BinarySearchFunc(c.segments, record.Sequence, func(segment *heldSegment, sequence uint64) int {
		return cmp.Compare(segment.sequence, sequence)
	})
	if !isFound {
		c.segments = slices.Insert(c.segments, index, &heldSegment{segmentKey: segmentKey{record.Timeline, record.Sequence}})
	}
	segment := c.segments[index]
	c.lastSequence = max(c.lastSequence, record.Sequence)
	index, isFound = slices.BinarySearchFunc(segment.records, record.Part, func(held *media.Record, part int) int { return held.Part - part })
	if isFound {
		segment.records[index] = segment.records[index].MergePayload(record)
	} else {
		segment.records, segment.extendedAt = slices.Insert(segment.records, index, record), now
	}
	for ; len(c.segments) > maxHeldSegmentCount; c.segments = slices.Delete(c.segments, 0, 1) {
		if !c.covered.containsRange(describeRecords(c.segments[0].records)) {
			droppedCount++
		}
	}
	return droppedCount
}

func (c *writtenChannel) addReport(report coverage) {
	for _, reported := range report {
		c.isUnattended = c.isUnattended && c.reported.containsRange(reported)
		c.covered, c.reported = c.covered.withRange(reported), c.reported.withRange(reported)
	}
}

// listIncompleteRecords returns those of a segment's leading records that lack a recorded rung.
func (c *writtenChannel) listIncompleteRecords(records []*media.Record) (incomplete []*media.Header) {
	for _, record := range records {
		if record.MissingRungs()&selectRecordedRungs(records[0], c.channel.Settings) != 0 {
			incomplete = append(incomplete, &record.Header)
		}
	}
	return incomplete
}

// linkSegments gives each segment what its neighbours show, before those are released.
func (c *writtenChannel) linkSegments() {
	for index, segment := range c.segments {
		last := segment.records[len(segment.records)-1]
		segment.isClosed = segment.isClosed || last.NextPosition().Part == 0
		if index+1 < len(c.segments) {
			next := c.segments[index+1]
			if next.timeline == segment.timeline || !c.isEarlierTimeline(segment.timeline) {
				next.previousSequence = max(next.previousSequence, segment.sequence)
			}
			segment.isClosed = segment.isClosed || next.timeline == segment.timeline && next.records[0].Index == last.Index+1
		}
	}
}

// releaseSegments drops the segments that are covered, or whose start is lost. One that can still grow stays, because a longer copy
// needs its first records.
func (c *writtenChannel) releaseSegments(now time.Time) {
	c.linkSegments()
	c.segments = slices.DeleteFunc(c.segments, func(segment *heldSegment) bool {
		leading, isFinal := segment.listLeadingRecords(), c.isWithdrawn || now.Sub(segment.extendedAt) >= partlog.RecoveryPeriod
		if len(leading) > 0 && leading[0].BroadcastID == 0 { // A writer of an earlier release has named no recording.
			return true
		} else if c.covered.containsRange(describeRecords(segment.records)) {
			return segment.isClosed || c.isWithdrawn
		}
		return isFinal && len(leading) < len(segment.records) && (len(leading) == 0 || c.covered.containsRange(describeRecords(leading)))
	})
}

// takeDueSegments returns the uncovered segments that must be spooled, and the records whose payloads the others still lack. With
// isUrgent, every segment of a withdrawn channel is due.
func (c *writtenChannel) takeDueSegments(now time.Time, isUrgent bool) (taken []takenSegment, awaited []*media.Header) {
	var newerTicks int64
	for _, segment := range c.segments {
		newerTicks += sumDurations(segment.records)
	}
	// open is the chunk that the taken segments end with. Later ones complete it, so that it is the same object as an archiver's.
	var open chunk
	delay := spoolDelay
	if c.isUnattended {
		delay = unattendedSpoolDelay
	}
	for _, segment := range c.segments {
		newerTicks -= sumDurations(segment.records)
		records, heldDuration := segment.listLeadingRecords(), now.Sub(segment.extendedAt)
		isGrowing := segment.sequence == c.lastSequence && !segment.isClosed && !c.isWithdrawn
		if len(records) == 0 || isGrowing || c.covered.containsRange(describeRecords(records)) {
			continue
		}
		result := takenSegment{
			id:            archive.RecordingID{ChannelID: c.channel.ID, BroadcastID: records[0].BroadcastID},
			SourceSegment: archive.SourceSegment{Records: slices.Clone(records), PreviousSequence: segment.previousSequence},
		}
		result.IsClosed = segment.isClosed && len(records) == len(segment.records)
		continuesChunk := len(open.Segments) > 0 && open.isContinuedBy(result)
		isOld := heldDuration >= delay || c.tail == nil && heldDuration >= historySpoolDelay && media.TicksToDuration(newerTicks) >= spoolDelay
		if !isOld && (!isUrgent || !c.isWithdrawn) && (!continuesChunk || !segment.isClosed) {
			continue
		}
		incomplete := c.listIncompleteRecords(records)
		if result.IsMediaLost = len(incomplete) > 0; result.IsMediaLost && !c.isWithdrawn && heldDuration < partlog.RecoveryPeriod {
			awaited = append(awaited, incomplete...)
			continue
		}
		taken, c.covered = append(taken, result), c.covered.withRange(describeRecords(records))
		if open = (chunk{result.id.BroadcastID, archive.Batch{Channel: c.channel, Segments: []archive.SourceSegment{result.SourceSegment}}}); open.isComplete() {
			open = chunk{}
		}
	}
	c.isUnattended = c.isUnattended || len(taken) > 0
	return taken, awaited
}

func sumDurations(records []*media.Record) (ticks int64) {
	for _, record := range records {
		ticks += record.Duration
	}
	return ticks
}

// buildChunks groups the segments of a writtenChannel as an archiver does.
func buildChunks(channel archive.Channel, segments []takenSegment) (chunks []*chunk) {
	for _, segment := range segments {
		segment.keepRecordedRungs(selectRecordedRungs(segment.Records[0], channel.Settings))
		segment.Usage = measureUsage(segment.Records, Audience{ViewerCount: segment.Records[0].ViewerCount})
		if count := len(chunks); count == 0 || chunks[count-1].isComplete() || !chunks[count-1].isContinuedBy(segment) {
			chunks = append(chunks, &chunk{segment.id.BroadcastID, archive.Batch{Channel: channel}})
		}
		open := chunks[len(chunks)-1]
		open.Segments = append(open.Segments, segment.SourceSegment)
	}
	return chunks
}
