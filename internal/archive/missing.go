package archive

import (
	"context"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// maxMissingSegmentCount bounds the marks on each side of a timeline's start, whose count is an estimate. The dates after a longer gap
	// show its length, and spares reserve its other numbers.
	maxMissingSegmentCount = 3600
	// maxReservedCount bounds the numbers that one gap reserves. It is 12 hours of the shortest segments.
	maxReservedCount = 86_400
	// openStartNumber is the first number of a recording whose first archiver joined late, and so cannot know how much it has missed.
	openStartNumber = 1_000_000
)

func (r *Recording) isBeforeOpenStart(sequence uint64) bool {
	return r.isStartOpen && r.FirstNumber > maxReservedCount+1 && sequence < r.root.getSpan().firstSequence
}

// prependSegment makes segment the recording's first, followed by missing segments up to the one that was.
func (r *Recording) prependSegment(ctx context.Context, segment Segment) error {
	following, err := r.FindSegment(ctx, r.FirstNumber)
	if err != nil {
		return err
	}
	prefix := &Recording{Summary: Summary{TargetDuration: r.TargetDuration}, timelineLinks: r.timelineLinks}
	prefix.appendSegment(segment)
	next := following
	if following.isPlaceholder() && following.Timeline != segment.Timeline {
		// The marks at the start of the next timeline are an estimate, and have no spares yet.
		if leading, err := r.findGap(ctx, r.FirstNumber); err != nil {
			return err
		} else if leading.following != nil && leading.following.Timeline == following.Timeline {
			next = leading.following
		}
	}
	prefix.markMissingSegments(next, 0)
	added := slices.DeleteFunc(prefix.root.segments, func(mark *Segment) bool { return next != following && mark.Sequence >= following.Sequence })
	if err := r.prependSegments(ctx, added); err != nil {
		return err
	}
	r.StartDate = segment.Date
	return r.archive.store.Put(ctx, r.getHistoryKey())
}

// prependSegments numbers the segments, and puts them before the recording's first.
func (r *Recording) prependSegments(ctx context.Context, segments []*Segment) error {
	r.FirstNumber -= uint64(len(segments))
	for index, added := range segments {
		if added.Number = r.FirstNumber + uint64(index); added.IsMissing {
			r.MissingSegmentCount++
		}
	}
	if len(r.root.children) == 0 {
		r.root.segments = append(segments, r.root.segments...)
		return nil
	}
	prefix, writer := &page{segments: segments}, r.newPageWriter(ctx)
	if len(segments) > maxSegmentCount { // Each segment that fills a placeholder rewrites its page.
		prefix = new(page)
		for chunk := range slices.Chunk(segments, maxSegmentCount) {
			prefix.children = append(prefix.children, writer.startWrite(&page{segments: chunk}, 0))
		}
	}
	r.root.children = slices.Insert(r.root.children, 0, writer.startWrite(prefix, r.root.children[0].level))
	return writer.group.Wait()
}

// markMissingSegments reserves a number for each segment between the recording's end and next, so that another archiver can supply
// it. Within a timeline their count is exact. Otherwise it is estimated, from the dates and from the count of records before next.
// The estimate is one a second, and spares double it, because a segment lasts at least half a second.
func (r *Recording) markMissingSegments(next *Segment, previousSequence uint64) {
	last := r.getLastSegment()
	if last != nil && last.Timeline == next.Timeline {
		ticks := next.MediaTime - last.MediaTime - last.Duration
		if next.DiscontinuityCount != last.DiscontinuityCount {
			ticks = media.DurationToTicks(next.Date.Sub(last.GetEndDate()))
		}
		if next.Sequence > last.Sequence+1 {
			r.markMissingAfter(last, next.Sequence-last.Sequence-1, maxReservedCount, ticks)
		} else if !last.IsMissing && last.getEndIndex() < next.firstIndex {
			r.markUnknownEnd()
		}
		return
	}
	if last == nil && (next.firstIndex > 0 || next.Timeline != r.ID.BroadcastID) {
		r.FirstNumber, r.isStartOpen = openStartNumber, true
	}
	freeCount := next.Sequence - r.GetEndSequence()
	headCount := min(estimateSegmentCount(next.firstIndex), freeCount, maxMissingSegmentCount)
	headDate := next.Date.Add(-time.Duration(headCount) * time.Second)
	if last != nil {
		ticks := media.DurationToTicks(headDate.Sub(last.GetEndDate()))
		tailCount := min(uint64(max(ticks/media.Timescale, 0))+1, freeCount-headCount)
		reservedCount := 2 * (tailCount + headCount)
		// Only the previous timeline's end shows that previousSequence is of last's timeline, and that no later one is lost.
		if end := r.findPreviousEnd(next.Timeline); end.Timeline == last.Timeline && !last.isPlaceholder() {
			recordCount := end.EndIndex - min(last.getEndIndex(), end.EndIndex)
			if count := previousSequence - last.Sequence; next.firstIndex == 0 && previousSequence > last.Sequence && count <= recordCount {
				tailCount = min(count, freeCount)
			}
			// Each segment has a record, and one of a host's absence has no other.
			tailCount, reservedCount = min(tailCount, recordCount), min(max(reservedCount, tailCount+reservedCount/2), recordCount+next.firstIndex)
		}
		r.markMissingAfter(last, tailCount, maxMissingSegmentCount, ticks)
		markCount := min(tailCount, maxMissingSegmentCount) + headCount
		for range max(min(reservedCount, freeCount, maxReservedCount), markCount) - markCount {
			spare := buildPlaceholder(r.getLastSegment(), r.GetEndSequence(), 0)
			spare.IsMissing = false
			r.appendSegment(spare)
		}
	}
	beforeHead := *next
	beforeHead.Sequence, beforeHead.Date, beforeHead.Duration = next.Sequence-headCount-1, headDate, 0
	beforeHead.MediaTime -= int64(headCount) * media.Timescale
	r.markMissingAfter(&beforeHead, headCount, headCount, int64(headCount)*media.Timescale)
}

// markMissingAfter appends the first maxCount of count missing segments that continue previous, and that last about totalTicks together.
func (r *Recording) markMissingAfter(previous *Segment, count, maxCount uint64, totalTicks int64) {
	for range min(count, maxCount) {
		ticks := min(max(totalTicks/int64(count), media.DurationToTicks(media.PartTarget)), int64(max(r.TargetDuration, 1))*media.Timescale)
		r.appendSegment(buildPlaceholder(previous, previous.Sequence+1, ticks))
		previous = r.getLastSegment()
	}
}

// buildPlaceholder returns a missing segment that continues previous. It has no number.
func buildPlaceholder(previous *Segment, sequence uint64, durationTicks int64) Segment {
	return Segment{
		IsMissing: true, Timeline: previous.Timeline, Sequence: sequence, DiscontinuityCount: previous.DiscontinuityCount,
		Date: previous.GetEndDate(), MediaTime: previous.MediaTime + previous.Duration, Format: previous.Format, Duration: durationTicks,
	}
}

// estimateSegmentCount returns the number of segments of a second that recordCount parts fill, rounded up.
func estimateSegmentCount(recordCount uint64) uint64 {
	const partsPerSecond = uint64(time.Second / media.PartTarget)
	return (recordCount + partsPerSecond - 1) / partsPerSecond
}

// findFollowingSegment returns the segment that follows sequence if that is within the index and yet not in it, and otherwise nil.
// That happens in a gap across timelines, whose sequence numbers were guessed.
func (r *Recording) findFollowingSegment(ctx context.Context, sequence uint64) (*Segment, error) {
	following, err := r.findOutermost(ctx, &r.root, func(s span) bool { return s.endSequence > sequence }, false)
	if err != nil || following == nil || following.Sequence == sequence || following.Number == r.FirstNumber {
		return nil, err
	}
	return following, nil
}

// findPlaceholders returns the numbers of the placeholders that can stand for offered and its successors. The range can be empty,
// whatever date is. date is that of offered, or zero.
func (r *Recording) findPlaceholders(ctx context.Context, offered Descriptor, date time.Time, following *Segment) (firstNumber, endNumber uint64, _ error) {
	firstNumber, endNumber = following.Number, following.Number
	for previous, err := range r.SegmentsBackward(ctx, r.FirstNumber, endNumber) {
		if err != nil {
			return 0, 0, err
		} else if previous.isPlaceholder() {
			firstNumber--
			continue
		}
		if previous.Timeline != offered.Timeline { // Another archiver may have the start of the timeline.
			firstNumber += max(estimateSegmentCount(offered.FirstIndex), r.countEarlierNumbers(previous, offered, date, following))
		}
		break
	}
	if previous, err := r.FindSegment(ctx, endNumber-1); err != nil {
		return 0, 0, err
	} else if previous.isPlaceholder() {
		// The new sequence numbers must stay below that of following.
		return endNumber - min(endNumber-min(firstNumber, endNumber-1), following.Sequence-offered.Sequence), endNumber, nil
	} else if following.isPlaceholder() {
		return endNumber, endNumber + 1, nil
	}
	return 0, 0, nil
}

// countEarlierNumbers returns how many numbers a gap has reserved for the dates between previous and a timeline that lies wholly within
// it, because the end of previous's timeline can arrive later. It returns 0 if that is proven empty, or if date is outside the gap.
func (r *Recording) countEarlierNumbers(previous *Segment, offered Descriptor, date time.Time, following *Segment) uint64 {
	if following.Timeline == offered.Timeline || date.Before(previous.GetEndDate()) || !date.Before(following.Date) ||
		r.isContiguous(previous, recordID{offered.Timeline, offered.FirstIndex}, r.findPreviousEnd(offered.Timeline)) {
		return 0
	}
	// A bounded gap has fewer than two numbers a second.
	share := float64(date.Sub(previous.GetEndDate())) / float64(following.Date.Sub(previous.GetEndDate()))
	return min(uint64(2*date.Sub(previous.GetEndDate())/time.Second), uint64(share*float64(following.Number-previous.Number-1)))
}

// reassignPlaceholders gives a placeholder the sequence number of offered, if the index lacks that. If none is free, it counts the omission.
func (r *Recording) reassignPlaceholders(ctx context.Context, offered Descriptor, date time.Time) (isOmitted bool, _ error) {
	following, err := r.findFollowingSegment(ctx, offered.Sequence)
	if err != nil || following == nil {
		return false, err
	}
	firstNumber, endNumber, err := r.findPlaceholders(ctx, offered, date, following)
	if err != nil {
		return false, err
	}
	if firstNumber == endNumber {
		return true, r.markOmission(ctx, following)
	}
	return false, r.modifySegments(ctx, firstNumber, endNumber, func(segment *Segment) {
		segment.Sequence = offered.Sequence + segment.Number - firstNumber
	})
}
