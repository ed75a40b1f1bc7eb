package archive

import (
	"context"
	"hash/crc32"
	"slices"
	"time"

	"vaselka/internal/media"
)

// maxMissingSegmentCount bounds the segments that mark one gap. The dates after a longer gap show its length.
const maxMissingSegmentCount = 3600

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Batch is one upload.
type Batch struct {
	ChannelName string
	// Segments are in ascending order.
	Segments []SourceSegment
	// End is the broadcast's last record, or nil.
	End *media.Header
}

// SourceSegment is one segment as an archiver has received it.
type SourceSegment struct {
	// Records are consecutive, start with part 0, and are not of media.KindEnd. A rung that any of them lacks is not recorded.
	Records []*media.Record
	Usage   Usage
}

// GetEndSequence returns a media sequence number above those of all segments, or 0 if the recording has never had one.
func (r *Recording) GetEndSequence() uint64 {
	if last := r.getLastSegment(); last != nil {
		return last.Sequence + 1
	}
	return 0
}

// IsContinuedBy reports whether first is known to be the record that directly follows the recording.
func (r *Recording) IsContinuedBy(first *media.Header) bool {
	last := r.getLastSegment()
	if last == nil {
		return first.Index == 0 && first.Timeline == r.ID.BroadcastID
	}
	return first.Timeline == last.Timeline && first.Index == last.firstIndex+last.recordCount
}

func (r *Recording) getLastSegment() *Segment {
	if len(r.root.segments) == 0 {
		return nil
	}
	return r.root.segments[len(r.root.segments)-1]
}

// NeedsSegment reports whether Append would store the segment that has the given numbers and count of records.
func (r *Recording) NeedsSegment(ctx context.Context, timeline media.TimelineID, sequence uint64, recordCount int) (bool, error) {
	if sequence >= r.GetEndSequence() {
		return true, nil
	}
	for stored, err := range r.selectSegments(ctx, matchSequences(sequence, sequence)) {
		return err == nil && (stored.IsMissing || stored.Timeline == timeline && stored.recordCount < uint64(recordCount)), err
	}
	return false, nil
}

func matchSequences(first, last uint64) func(span) bool {
	return func(s span) bool { return s.endSequence > first && s.firstSequence <= last }
}

// Append adds what the recording lacks of batch, and returns the new state. It is idempotent. Segments between the recording's
// end and batch become Segment.IsMissing, until another call supplies them.
func (r *Recording) Append(ctx context.Context, batch Batch) (*Recording, error) {
	var sources []SourceSegment
	for _, source := range batch.Segments {
		if isNeeded, err := r.NeedsSegment(ctx, source.Records[0].Timeline, source.Records[0].Sequence, len(source.Records)); err != nil {
			return nil, err
		} else if isNeeded {
			sources = append(sources, source)
		}
	}
	if len(sources) == 0 && (batch.End == nil || r.IsEnded) {
		return r, nil
	}
	object := newObjectID()
	segments, content := layOutObject(object, sources)
	if len(content) > 0 {
		if err := r.archive.store.Put(ctx, r.ID.getObjectKey(object), content...); err != nil {
			return nil, err
		}
	}
	return r.update(ctx, func(next *Recording) error {
		isChanged := false
		for index, segment := range segments {
			isAdded, err := next.addSegment(ctx, segment, sources[index])
			if err != nil {
				return err
			}
			isChanged = isChanged || isAdded
		}
		if batch.End != nil && !next.IsEnded {
			next.addEnd(batch.End)
		} else if !isChanged {
			return errUnchanged
		}
		if next.version != "" {
			return nil
		}
		next.ChannelName = batch.ChannelName
		return next.register(ctx)
	})
}

// register makes a recording that is about to be created appear in listings.
func (r *Recording) register(ctx context.Context) error {
	return r.archive.store.Put(ctx, r.ID.getHistoryKey(r.StartDate))
}

// layOutObject returns the segments without their numbers, and the content of their object, which is ordered by rung.
func layOutObject(object ObjectID, sources []SourceSegment) (segments []*Segment, content [][]byte) {
	for _, source := range sources {
		first := source.Records[0]
		segment := describeSegment(&first.Header)
		segment.recordCount = uint64(len(source.Records))
		for _, record := range source.Records {
			segment.Duration += record.Duration
		}
		segments = append(segments, segment)
	}
	offset := 0
	for rungIndex := range media.MaxRungCount {
		for index, source := range sources {
			segment, extent := segments[index], Extent{Object: object, Offset: offset}
			if rungIndex >= len(segment.Format.Ladder) {
				continue
			}
			for _, part := range source.listParts(segment.Format.Ladder[rungIndex].Name, &extent.IsIndependent) {
				content, extent.Size, extent.Checksum = append(content, part), extent.Size+len(part), crc32.Update(extent.Checksum, castagnoliTable, part)
			}
			if extent.Size > 0 {
				segment.Extents = append(segment.Extents, make([]Extent, len(segment.Format.Ladder)-len(segment.Extents))...)
				segment.Extents[rungIndex], offset = extent, offset+extent.Size
			}
		}
	}
	return segments, content
}

func describeSegment(first *media.Header) *Segment {
	return &Segment{
		Timeline: first.Timeline, Sequence: first.Sequence, DiscontinuityCount: first.DiscontinuityCount, Date: first.CaptureDate,
		MediaTime: first.MediaTime, Format: &Format{InitID: first.InitID, Ladder: first.Ladder, InitSections: first.InitSections}, firstIndex: first.Index,
	}
}

// listParts returns the parts of the named rung, or none if a record lacks its bytes.
func (s SourceSegment) listParts(rungName string, isIndependent *bool) (parts [][]byte) {
	for _, record := range s.Records {
		index := record.Ladder.FindRung(rungName)
		if index < 0 || record.Kind != media.KindPart || record.Parts[index].Size == 0 {
			continue
		}
		if record.MissingRungs().Contains(index) {
			return nil
		}
		if len(parts) == 0 {
			*isIndependent = record.Parts[index].IsIndependent
		}
		parts = append(parts, record.PartPayload(index))
	}
	return parts
}

// addSegment appends a copy of template, or puts it in the place of a missing or shorter segment.
func (r *Recording) addSegment(ctx context.Context, template *Segment, source SourceSegment) (isAdded bool, err error) {
	segment, isCounted := *template, false
	if segment.Sequence >= r.GetEndSequence() {
		r.markMissingSegments(&segment)
		segment.Number = r.GetEndNumber()
		if last := r.getLastSegment(); last != nil && last.Format.isEqual(segment.Format) {
			segment.Format = last.Format
		}
		r.root.segments, isAdded = append(r.root.segments, &segment), true
	} else {
		isAdded, err = r.rewriteSegments(ctx, &r.root, matchSequences(segment.Sequence, segment.Sequence), func(stored []*Segment) error {
			if stored[0].IsMissing {
				r.MissingSegmentCount--
			} else if isCounted = true; stored[0].Timeline != segment.Timeline || stored[0].recordCount >= segment.recordCount {
				return nil
			}
			segment.Number, stored[0] = stored[0].Number, &segment
			return nil
		})
	}
	if !isAdded || err != nil {
		return false, err
	}
	if !isCounted {
		r.addUsage(segment.Date, source.Usage)
	}
	r.extendDates(segment.Date, segment.GetEndDate())
	r.addRungs(&segment)
	r.TargetDuration = max(r.TargetDuration, source.Records[0].TargetDuration)
	for _, record := range source.Records {
		r.addCues(record.Cues)
	}
	return true, nil
}

func (r *Recording) addEnd(end *media.Header) {
	r.markMissingSegments(describeSegment(end))
	r.extendDates(end.CaptureDate, end.CaptureDate)
	r.addCues(end.Cues)
	r.IsEnded = true
}

func (r *Recording) extendDates(startDate, endDate time.Time) {
	if r.StartDate.IsZero() {
		r.StartDate = startDate
	}
	if endDate.After(r.EndDate) {
		r.EndDate = endDate
	}
}

func (r *Recording) addCues(cues []media.Cue) {
	if slices.ContainsFunc(cues, func(cue media.Cue) bool { return !slices.ContainsFunc(r.root.cues, cue.HasSameState) }) {
		var set cueSet
		set.add(r.root.cues)
		set.add(cues)
		r.root.cues = set.cues
	}
}

// markMissingSegments appends a missing segment for each one that is known to lie between the recording's end and next.
// Within a timeline their number is exact. Otherwise it follows from the dates or, at the start, from the count of records.
func (r *Recording) markMissingSegments(next *Segment) {
	last := r.getLastSegment()
	missing := Segment{IsMissing: true, Timeline: next.Timeline, DiscontinuityCount: next.DiscontinuityCount, Format: next.Format, Duration: media.Timescale}
	var count uint64
	switch {
	case next.firstIndex == 0:
		return
	case last == nil:
		count = min(next.Sequence, uint64((time.Duration(next.firstIndex)*media.PartTarget+time.Second-1)/time.Second), maxMissingSegmentCount)
		missing.Sequence, missing.Date = next.Sequence-count, next.Date.Add(-time.Duration(count)*time.Second)
		missing.MediaTime = next.MediaTime - int64(count)*media.Timescale
	default:
		count = next.Sequence - last.Sequence - 1
		duration := media.DurationToTicks(next.Date.Sub(last.GetEndDate()))
		if next.Timeline != last.Timeline {
			count = min(count, uint64(max(duration/media.Timescale, 1)))
		} else if next.DiscontinuityCount == last.DiscontinuityCount {
			duration = next.MediaTime - last.MediaTime - last.Duration
		}
		if count > 0 {
			missing.Duration = min(max(duration/int64(count), media.DurationToTicks(media.PartTarget)), int64(max(r.TargetDuration, 1))*media.Timescale)
		}
		missing.Timeline, missing.DiscontinuityCount, missing.Format = last.Timeline, last.DiscontinuityCount, last.Format
		missing.Sequence, missing.Date, missing.MediaTime = last.Sequence+1, last.GetEndDate(), last.MediaTime+last.Duration
	}
	for range min(count, maxMissingSegmentCount) {
		added := missing
		added.Number = r.GetEndNumber()
		r.root.segments = append(r.root.segments, &added)
		r.extendDates(added.Date, added.GetEndDate())
		r.MissingSegmentCount++
		missing.Sequence, missing.Date, missing.MediaTime = missing.Sequence+1, missing.GetEndDate(), missing.MediaTime+missing.Duration
	}
}

// BuildBatch groups consecutive records, of which the first is a part 0, into segments.
func BuildBatch(channelName string, records []*media.Record) Batch {
	batch := Batch{ChannelName: channelName}
	for _, record := range records {
		if record.Kind == media.KindEnd {
			batch.End = &record.Header
			continue
		}
		if record.Part == 0 {
			batch.Segments = append(batch.Segments, SourceSegment{})
		}
		segment := &batch.Segments[len(batch.Segments)-1]
		segment.Records = append(segment.Records, record)
		segment.Usage.Duration += media.TicksToDuration(record.Duration)
	}
	return batch
}
