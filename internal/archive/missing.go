package archive

import (
	"context"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// maxMissingSegmentCount bounds the segments that mark one gap. The dates after a longer gap show its length.
	maxMissingSegmentCount = 3600
	// openStartNumber is the first number of a recording whose first archiver joined late, and so cannot know how much it has missed.
	openStartNumber = 1_000_000
)

func (r *Recording) isBeforeOpenStart(sequence uint64) bool {
	return r.isStartOpen && r.FirstNumber > 2*maxMissingSegmentCount && sequence < r.root.getSpan().firstSequence
}

// prependSegment makes segment the recording's first, followed by missing segments up to the one that was.
func (r *Recording) prependSegment(ctx context.Context, segment Segment) error {
	following, err := r.FindSegment(ctx, r.FirstNumber)
	if err != nil {
		return err
	}
	prefix := &Recording{Summary: Summary{TargetDuration: r.TargetDuration}}
	prefix.appendSegment(segment)
	prefix.markMissingSegments(following, 0)
	r.FirstNumber -= prefix.GetEndNumber()
	for _, added := range prefix.root.segments {
		added.Number += r.FirstNumber
	}
	if r.MissingSegmentCount += prefix.MissingSegmentCount; len(r.root.children) == 0 {
		r.root.segments = append(prefix.root.segments, r.root.segments...)
	} else {
		object, err := r.archive.writePage(ctx, r.ID, &prefix.root)
		if err != nil {
			return err
		}
		r.root.children = slices.Insert(r.root.children, 0, pageReference{object, r.root.children[0].level, prefix.root.getSpan()})
	}
	r.StartDate = segment.Date
	return r.archive.store.Put(ctx, r.getHistoryKey())
}

// markMissingSegments reserves a number for each segment between the recording's end and next, so that another archiver can supply
// it. Within a timeline their count is exact. Otherwise it is estimated, from the dates and from the count of records before next.
func (r *Recording) markMissingSegments(next *Segment, previousSequence uint64) {
	last := r.getLastSegment()
	if last != nil && last.Timeline == next.Timeline {
		ticks := next.MediaTime - last.MediaTime - last.Duration
		if next.DiscontinuityCount != last.DiscontinuityCount {
			ticks = media.DurationToTicks(next.Date.Sub(last.GetEndDate()))
		}
		r.markMissingAfter(last, next.Sequence-last.Sequence-1, ticks)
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
		// A count that exceeds the gap's parts shows that previousSequence belongs to another timeline.
		if count := previousSequence - last.Sequence; headCount == 0 && previousSequence > last.Sequence && estimateSegmentCount(count) <= tailCount {
			tailCount = count
		}
		r.markMissingAfter(last, tailCount, ticks)
	}
	beforeHead := *next
	beforeHead.Sequence, beforeHead.Date, beforeHead.Duration = next.Sequence-headCount-1, headDate, 0
	beforeHead.MediaTime -= int64(headCount) * media.Timescale
	r.markMissingAfter(&beforeHead, headCount, int64(headCount)*media.Timescale)
}

// markMissingAfter appends count missing segments that continue previous, and that last about totalTicks together.
func (r *Recording) markMissingAfter(previous *Segment, count uint64, totalTicks int64) {
	for range min(count, maxMissingSegmentCount) {
		r.appendSegment(Segment{
			IsMissing: true, Timeline: previous.Timeline, Sequence: previous.Sequence + 1, DiscontinuityCount: previous.DiscontinuityCount,
			Date: previous.GetEndDate(), MediaTime: previous.MediaTime + previous.Duration, Format: previous.Format,
			Duration: min(max(totalTicks/int64(count), media.DurationToTicks(media.PartTarget)), int64(max(r.TargetDuration, 1))*media.Timescale),
		})
		previous = r.getLastSegment()
	}
}

// estimateSegmentCount returns the number of segments of a second that recordCount parts fill, rounded up.
func estimateSegmentCount(recordCount uint64) uint64 {
	const partsPerSecond = uint64(time.Second / media.PartTarget)
	return (recordCount + partsPerSecond - 1) / partsPerSecond
}

// isPlaceholder reports that no archiver has delivered a header of the segment.
func (s *Segment) isPlaceholder() bool { return s.IsMissing && s.recordCount == 0 }

// findFollowingSegment returns the segment that follows sequence if that is within the index and yet not in it, and otherwise nil.
// That happens in a gap across timelines, whose sequence numbers were guessed.
func (r *Recording) findFollowingSegment(ctx context.Context, sequence uint64) (*Segment, error) {
	following, err := r.findOutermost(ctx, &r.root, func(s span) bool { return s.endSequence > sequence }, false)
	if err != nil || following == nil || following.Sequence == sequence || following.Number == r.FirstNumber {
		return nil, err
	}
	return following, nil
}

// findPlaceholders returns the numbers of the placeholders that can stand for offered and its successors. The range can be empty.
func (r *Recording) findPlaceholders(ctx context.Context, offered Descriptor, following *Segment) (firstNumber, endNumber uint64, _ error) {
	firstNumber, endNumber = following.Number, following.Number
	for ; firstNumber > r.FirstNumber; firstNumber-- {
		previous, err := r.FindSegment(ctx, firstNumber-1)
		if err != nil {
			return 0, 0, err
		} else if previous.isPlaceholder() {
			continue
		}
		if previous.Timeline != offered.Timeline { // Another archiver may have the start of the timeline.
			firstNumber += estimateSegmentCount(offered.FirstIndex)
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

// reassignPlaceholders gives a placeholder the sequence number of offered, if the index lacks that. If none is free, it counts the omission.
func (r *Recording) reassignPlaceholders(ctx context.Context, offered Descriptor) (isOmitted bool, _ error) {
	following, err := r.findFollowingSegment(ctx, offered.Sequence)
	if err != nil || following == nil {
		return false, err
	}
	firstNumber, endNumber, err := r.findPlaceholders(ctx, offered, following)
	if err != nil {
		return false, err
	}
	if isOmitted = firstNumber == endNumber; isOmitted {
		firstNumber, endNumber = following.Number, following.Number+1
		r.MissingSegmentCount++
	}
	_, err = r.rewriteSegments(ctx, &r.root, func(s span) bool { return s.endNumber > firstNumber && s.firstNumber < endNumber }, func(segments []*Segment) {
		for index, segment := range segments {
			if segments[index] = new(*segment); isOmitted {
				segments[index].followsOmission = true
			} else {
				segments[index].Sequence = offered.Sequence + segment.Number - firstNumber
			}
		}
	})
	return isOmitted, err
}
