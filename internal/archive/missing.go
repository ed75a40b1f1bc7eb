package archive

import (
	"time"

	"vaselka/internal/media"
)

// maxMissingSegmentCount bounds the segments that mark one gap. The dates after a longer gap show its length.
const maxMissingSegmentCount = 3600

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
