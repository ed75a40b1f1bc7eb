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
	headCount := min(uint64((time.Duration(next.firstIndex)*media.PartTarget+time.Second-1)/time.Second), freeCount, maxMissingSegmentCount)
	headDate := next.Date.Add(-time.Duration(headCount) * time.Second)
	if last != nil {
		ticks := media.DurationToTicks(headDate.Sub(last.GetEndDate()))
		tailCount := min(uint64(max(ticks/media.Timescale, 0))+1, freeCount-headCount)
		if headCount == 0 && previousSequence > last.Sequence {
			tailCount = min(tailCount, previousSequence-last.Sequence)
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
