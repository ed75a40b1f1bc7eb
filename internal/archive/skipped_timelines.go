package archive

import (
	"context"
	"errors"
)

// After two regions are lost in turn, an archiver of the fifth release can join the first timeline and the third without a mark.
// Their sequence numbers show that. See journal/bugs/loss-611-second-region-loss-drops-listed-parts.md.

// maxTimelineStep exceeds the media sequence numbers that the loss of one timeline skips, which are at most its reserve of 173,600.
// The loss of two skips twice that reserve.
const maxTimelineStep = 260_000

// SkipsTimeline reports that a whole timeline lay between two segments with consecutive numbers, and that nothing proves it empty.
func (r *Recording) SkipsTimeline(previous, next *Segment) bool {
	return next.Sequence > previous.Sequence+maxTimelineStep && next.Timeline != previous.Timeline && next.Number == previous.Number+1 &&
		!previous.IsMissing && !previous.isPlaceholder() && !next.isPlaceholder() &&
		!r.isContiguous(previous, recordID{next.Timeline, next.firstIndex}, r.findPreviousEnd(next.Timeline))
}

// markSkippedTimelines counts each omission that SkipsTimeline finds. It reads no page unless the recording has lost two timelines.
func (r *Recording) markSkippedTimelines(ctx context.Context) (isChanged bool, _ error) {
	for sequence := r.root.getSpan().firstSequence; ; {
		next, err := r.findOutermost(ctx, &r.root, func(s span) bool { return s.endSequence > sequence+maxTimelineStep+1 }, false)
		var previous *Segment
		if next != nil && err == nil {
			previous, err = r.FindSegment(ctx, next.Number-1)
		}
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotFound) { // A lost page must not stop the change of a later one.
			return isChanged, nil
		} else if previous == nil || err != nil {
			return isChanged, err
		}
		if sequence = next.Sequence; !next.FollowsOmission && r.SkipsTimeline(previous, next) {
			if err := r.markOmission(ctx, next); err != nil {
				return false, err
			}
			isChanged = true
		}
	}
}

// storeSkippedTimelines is markSkippedTimelines for a recording that gets no further segment.
func (r *Recording) storeSkippedTimelines(ctx context.Context) (*Recording, error) {
	return r.update(ctx, func(next *Recording) error {
		isChanged, err := next.markSkippedTimelines(ctx)
		if err == nil && !isChanged {
			return errUnchanged
		}
		return err
	})
}
