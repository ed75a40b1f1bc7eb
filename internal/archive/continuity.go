package archive

import (
	"context"
	"math"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// Two segments are contiguous only if their record indexes prove it. Every other pair has a counted gap between them, and so has a
// recording whose start or end is unknown. See journal/bugs/loss-603-unmarked-holes-in-recordings.md.

// maxTimelineLinkCount bounds the root. An older link is needed only to remove the mark of a gap that is filled late.
const maxTimelineLinkCount = 64

// timelineLink has the end of the timeline that precedes timeline.
type timelineLink struct {
	timeline    media.TimelineID
	previousEnd media.TimelineEnd
}

func (l *timelineLink) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &l.timeline)
	f.Message(2, l.previousEnd.VisitFields)
}

// recordID identifies a record of the broadcast.
type recordID struct {
	timeline media.TimelineID
	index    uint64
}

func (i *recordID) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &i.timeline)
	codec.Uint(f, 2, &i.index)
}

// findPreviousEnd returns the end of the timeline that precedes timeline, or the zero value.
func (r *Recording) findPreviousEnd(timeline media.TimelineID) media.TimelineEnd {
	if index := slices.IndexFunc(r.timelineLinks, func(link timelineLink) bool { return link.timeline == timeline }); index >= 0 {
		return r.timelineLinks[index].previousEnd
	}
	return media.TimelineEnd{}
}

// addTimelineLink reports whether the recording lacked the segment's PreviousEnd.
func (r *Recording) addTimelineLink(segment Descriptor) (isAdded bool) {
	if isAdded = segment.PreviousEnd.Timeline != 0 && r.findPreviousEnd(segment.Timeline).Timeline == 0; isAdded {
		kept := r.timelineLinks[max(len(r.timelineLinks)+1-maxTimelineLinkCount, 0):]
		r.timelineLinks = append(slices.Clip(kept), timelineLink{segment.Timeline, segment.PreviousEnd})
	}
	return isAdded
}

// isContiguous reports whether the broadcast has no record between previous, which is nil at the start, and next. previousEnd is
// that of next's timeline.
func (r *Recording) isContiguous(previous *Segment, next recordID, previousEnd media.TimelineEnd) bool {
	switch {
	case previous == nil:
		return next == recordID{r.ID.BroadcastID, 0}
	case previous.Timeline == next.timeline:
		return previous.getEndIndex() >= next.index
	}
	return next.index == 0 && previous.Timeline == previousEnd.Timeline && previous.getEndIndex() >= previousEnd.EndIndex
}

// markUnknownEnd appends a missing segment. It repeats the last sequence number, because the lost records can continue that segment.
func (r *Recording) markUnknownEnd() {
	if last := r.getLastSegment(); last != nil {
		mark := buildPlaceholder(last, last.Sequence, media.DurationToTicks(media.PartTarget))
		mark.Number, mark.firstIndex = last.Number+1, last.getEndIndex()
		r.root.segments = append(r.root.segments, &mark)
		r.MissingSegmentCount++
	}
}

// reconcileAround corrects the marks on both sides of a segment that has been added.
func (r *Recording) reconcileAround(ctx context.Context, added Descriptor) error {
	if added.IsEnd {
		return r.reconcileGap(ctx, r.GetEndNumber())
	}
	stored, err := r.findOutermost(ctx, &r.root, matchSequence(added.Sequence), false)
	if err != nil || stored == nil {
		return err
	}
	if err := r.reconcileGap(ctx, stored.Number); err != nil {
		return err
	}
	return r.reconcileGap(ctx, stored.Number+1)
}

// reconcileTimelineStart corrects the marks before the timeline of a segment. Each earlier segment of it has at least one record.
func (r *Recording) reconcileTimelineStart(ctx context.Context, member Descriptor) error {
	minSequence := member.Sequence - min(member.FirstIndex, member.Sequence)
	for segment, err := range r.selectSegments(ctx, func(s span) bool { return s.endSequence > minSequence }) {
		if err != nil {
			return err
		} else if segment.Timeline == member.Timeline && !segment.isPlaceholder() {
			return r.reconcileGap(ctx, segment.Number)
		}
	}
	return nil
}

// gap is a run of placeholders, which can be empty, with its neighbours. Those are nil at the ends of the recording.
type gap struct {
	previous, following    *Segment
	firstNumber, endNumber uint64
	missingCount           int
	// isTruncated reports that the run continues after endNumber, and that its neighbours cannot be contiguous. following is then nil.
	isTruncated bool
}

// findGap returns the gap that contains the boundary before number.
func (r *Recording) findGap(ctx context.Context, number uint64) (found gap, _ error) {
	found.firstNumber = number
	for segment, err := range r.SegmentsBackward(ctx, r.FirstNumber, number) {
		if err != nil {
			return gap{}, err
		} else if !segment.isPlaceholder() {
			found.previous = segment
			break
		}
		found.firstNumber--
	}
	// Each segment that fills a long gap would otherwise read all of its pages. No number lies between consecutive segments of one timeline.
	maxEndNumber := uint64(math.MaxUint64)
	if found.previous != nil && !r.mayEndTimeline(found.previous) {
		maxEndNumber = found.firstNumber + maxSegmentCount
	}
	found.endNumber = found.firstNumber
	for segment, err := range r.Segments(ctx, found.firstNumber, maxEndNumber) {
		if err != nil {
			return gap{}, err
		} else if !segment.isPlaceholder() {
			found.following = segment
			break
		}
		if found.endNumber++; segment.IsMissing {
			found.missingCount++
		}
	}
	found.isTruncated = found.endNumber == maxEndNumber
	return found, nil
}

// mayEndTimeline reports whether the recording has evidence that no part or gap of the timeline follows segment.
func (r *Recording) mayEndTimeline(segment *Segment) bool {
	return r.endRecord.timeline == segment.Timeline && r.endRecord.index <= segment.getEndIndex() ||
		slices.ContainsFunc(r.timelineLinks, func(link timelineLink) bool {
			return link.previousEnd.Timeline == segment.Timeline && link.previousEnd.EndIndex <= segment.getEndIndex()
		})
}

// reconcileGap removes the marks of the gap at number if its neighbours are contiguous, and otherwise ensures that it has one.
func (r *Recording) reconcileGap(ctx context.Context, number uint64) error {
	found, err := r.findGap(ctx, number)
	if err != nil {
		return err
	}
	previous, following, next := found.previous, found.following, r.endRecord
	if following != nil {
		next = recordID{following.Timeline, following.firstIndex}
	}
	switch {
	case next.timeline == 0 && !found.isTruncated:
		return nil
	case !found.isTruncated && r.isContiguous(previous, next, r.findPreviousEnd(next.timeline)):
		return r.unmarkGap(ctx, found)
	case found.missingCount > 0 || following != nil && following.FollowsOmission || previous != nil && previous.IsMissing:
		return nil
	case previous == nil: // Without an open start, the earlier segments have expired.
		if following == nil || found.endNumber > found.firstNumber || following.Sequence == 0 || !r.isBeforeOpenStart(following.Sequence-1) {
			return nil
		}
		mark := buildPlaceholder(following, following.Sequence-1, media.DurationToTicks(media.PartTarget))
		mark.Date, mark.MediaTime = following.Date.Add(-media.PartTarget), following.MediaTime-mark.Duration
		return r.prependSegments(ctx, []*Segment{&mark})
	case found.endNumber > found.firstNumber:
		r.MissingSegmentCount++
		return r.modifySegments(ctx, found.firstNumber, found.firstNumber+1, func(spare *Segment) {
			number := spare.Number
			*spare = buildPlaceholder(previous, spare.Sequence, media.DurationToTicks(media.PartTarget))
			spare.Number = number
		})
	case following == nil:
		r.markUnknownEnd()
		return nil
	}
	return r.markOmission(ctx, following)
}

// markOmission counts a gap that has no number.
func (r *Recording) markOmission(ctx context.Context, following *Segment) error {
	r.MissingSegmentCount++
	return r.modifySegments(ctx, following.Number, following.Number+1, func(segment *Segment) { segment.FollowsOmission = true })
}

// unmarkGap turns the placeholders of a gap that has no record into spares. Numbers never change, so it cannot remove them.
func (r *Recording) unmarkGap(ctx context.Context, empty gap) error {
	if following := empty.following; following != nil && following.FollowsOmission {
		r.MissingSegmentCount--
		if err := r.modifySegments(ctx, following.Number, following.Number+1, func(segment *Segment) { segment.FollowsOmission = false }); err != nil {
			return err
		}
	}
	if empty.missingCount == 0 {
		return nil
	}
	r.MissingSegmentCount -= empty.missingCount
	return r.modifySegments(ctx, empty.firstNumber, empty.endNumber, func(placeholder *Segment) {
		if placeholder.IsMissing, placeholder.Duration = false, 0; empty.previous != nil {
			placeholder.Date, placeholder.MediaTime = empty.previous.GetEndDate(), empty.previous.MediaTime+empty.previous.Duration
		} else if empty.following != nil {
			placeholder.Date, placeholder.MediaTime = empty.following.Date, empty.following.MediaTime
		}
	})
}

// modifySegments replaces each segment with a number in [firstNumber, endNumber) by a copy that modify has changed.
func (r *Recording) modifySegments(ctx context.Context, firstNumber, endNumber uint64, modify func(*Segment)) error {
	return r.rewriteSegments(ctx, &r.root, func(s span) bool { return s.endNumber > firstNumber && s.firstNumber < endNumber }, func(segments []*Segment) {
		for index, segment := range segments {
			segments[index] = new(*segment)
			modify(segments[index])
		}
	})
}

// AcceptsUnproven reports whether a segment with Descriptor.IsUnproven may be appended. It may if its timeline was lost there, because
// no other record then has its index. isDecided is false while the recording does not show that.
func (r *Recording) AcceptsUnproven(ctx context.Context, offered Descriptor) (isAccepted, isDecided bool, _ error) {
	if r.IsExpired || r.GetEndSequence() == 0 {
		return false, true, nil
	}
	for later, err := range r.selectSegments(ctx, func(s span) bool { return s.endSequence > offered.Sequence+1 }) {
		if err != nil {
			return false, false, err
		} else if !later.isPlaceholder() {
			return later.Timeline != offered.Timeline && !offered.IsEnd, true, nil
		}
	}
	if r.endRecord.timeline != 0 {
		return r.endRecord.timeline != offered.Timeline && !offered.IsEnd, true, nil
	}
	return r.EndReason == EndInterrupted, r.IsEnded, nil
}
