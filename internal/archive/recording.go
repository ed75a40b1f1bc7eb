package archive

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/media"
)

// Recording is one state of a recording. It is immutable, and safe for concurrent use.
type Recording struct {
	ID RecordingID
	Summary
	// FirstNumber is that of the oldest segment that has not expired. It starts at 0 if the first archiver saw the broadcast's start.
	FirstNumber uint64

	archive *Archive
	version objectstore.Version
	root    page
	// appendedAt is the result of GetAppendTime, or zero. The dates have jumped ahead by dateShift below shiftedEndNumber.
	appendedAt       time.Time
	dateShift        time.Duration
	shiftedEndNumber uint64
	// orderDate, unless it is zero, replaces StartDate in the order of the channel's broadcasts.
	orderDate time.Time
	// damagedRoot, unless it is nil, is what the store has at version.
	damagedRoot []byte
	// cuePages are the ObjectIDs of the cues that have left root, oldest first.
	cuePages []uint64
	// revisionPages has those of cuePages that hold only intermediate revisions, with their dates. A reader can skip them.
	revisionPages []pageReference
	// undoneRanges has the records whose changes of cues new timelines have undone.
	undoneRanges []media.PositionRange
	// recoveredCaptions are the confirmed ones that no segment has. They lack their media times.
	recoveredCaptions []media.Caption
	// garbage has the ObjectIDs that the index no longer refers to, until they are deleted.
	garbage []uint64
	// isStartOpen reports that the numbers below FirstNumber are free for segments that precede the recording.
	isStartOpen bool
	// timelineLinks has the known ends of lost timelines. endRecord is the broadcast's end, or zero.
	timelineLinks []timelineLink
	endRecord     recordID
	// partEndDate is EndDate without the segments that have isAbsence. It is zero in a root that the fifth release has written.
	partEndDate time.Time
	// thinnedRung and thinnedEndNumber give the target and the progress of the thinning.
	thinnedRung      string
	thinnedEndNumber uint64
	// expiredEndSequence is the result of GetEndSequence once the index is gone.
	expiredEndSequence uint64
}

// GetEndNumber returns the number that the next segment will have.
func (r *Recording) GetEndNumber() uint64 {
	if last := r.getLastSegment(); last != nil {
		return last.Number + 1
	}
	return r.FirstNumber
}

// HasMedia reports whether the recording has anything to play.
func (r *Recording) HasMedia() bool { return len(r.Ladder) > 0 && r.FirstNumber < r.GetEndNumber() }

// Segments returns the segments whose numbers are in [firstNumber, endNumber), in order. An error is the last element.
func (r *Recording) Segments(ctx context.Context, firstNumber, endNumber uint64) iter.Seq2[*Segment, error] {
	return r.selectSegments(ctx, func(s span) bool { return s.endNumber > firstNumber && s.firstNumber < endNumber })
}

// SegmentsBackward is Segments in descending order.
func (r *Recording) SegmentsBackward(ctx context.Context, firstNumber, endNumber uint64) iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) {
		r.visitSegmentsBackward(ctx, &r.root, func(s span) bool { return s.endNumber > firstNumber && s.firstNumber < endNumber }, yield)
	}
}

// FindSegment returns the segment with the given number.
func (r *Recording) FindSegment(ctx context.Context, number uint64) (*Segment, error) {
	for segment, err := range r.Segments(ctx, number, number+1) {
		return segment, err
	}
	return nil, fmt.Errorf("recording %v has no segment %d: %w", r.ID, number, ErrNotFound)
}

// FindNumbers returns the smallest range of numbers that has every segment which overlaps [startDate, endDate). A zero date is
// no limit. The range is empty if no segment overlaps. It reads at most two pages per level of the index.
func (r *Recording) FindNumbers(ctx context.Context, startDate, endDate time.Time) (firstNumber, endNumber uint64, err error) {
	overlaps := func(s span) bool {
		return s.endDate.After(startDate) && (endDate.IsZero() || s.startDate.Before(endDate))
	}
	first, err := r.findOutermost(ctx, &r.root, overlaps, false)
	if err != nil || first == nil {
		return 0, 0, err
	}
	last, err := r.findOutermost(ctx, &r.root, overlaps, true)
	if err != nil {
		return 0, 0, err
	}
	return first.Number, last.Number + 1, nil
}

// findOutermost returns the first or last segment below parent that matches, or nil.
func (r *Recording) findOutermost(ctx context.Context, parent *page, matches func(span) bool, isLast bool) (*Segment, error) {
	count := len(parent.children) + len(parent.segments)
	for step := range count {
		index := step
		if isLast {
			index = count - 1 - step
		}
		if index >= len(parent.children) {
			if segment := parent.segments[index-len(parent.children)]; matches(segment.getSpan()) {
				return segment, nil
			}
		} else if reference := parent.children[index]; matches(reference.span) {
			child, err := r.archive.readPage(ctx, r.ID, reference.object)
			if err != nil {
				return nil, err
			}
			if segment, err := r.findOutermost(ctx, child, matches, isLast); segment != nil || err != nil {
				return segment, err
			}
		}
	}
	return nil, nil
}

func (r *Recording) selectSegments(ctx context.Context, matches func(span) bool) iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) { r.visitSegments(ctx, &r.root, matches, yield) }
}

// selectChildren returns the ObjectIDs of the matching children.
func (p *page) selectChildren(matches func(span) bool) (objects []uint64) {
	for _, reference := range p.children {
		if matches(reference.span) {
			objects = append(objects, uint64(reference.object))
		}
	}
	return objects
}

// visitSegmentsBackward reads the last two children alone, because most callers need no other.
func (r *Recording) visitSegmentsBackward(ctx context.Context, parent *page, matches func(span) bool, yield func(*Segment, error) bool) bool {
	for _, segment := range slices.Backward(parent.segments) {
		if matches(segment.getSpan()) && !yield(segment, nil) {
			return false
		}
	}
	objects := parent.selectChildren(matches)
	slices.Reverse(objects)
	for index, object := range objects {
		if index%maxChildCount == 2 {
			r.prefetchPages(ctx, objects[index:min(index+maxChildCount, len(objects))])
		}
		child, err := r.archive.readPage(ctx, r.ID, ObjectID(object))
		if err != nil {
			yield(nil, err)
			return false
		}
		if !r.visitSegmentsBackward(ctx, child, matches, yield) {
			return false
		}
	}
	return true
}

// prefetchPages reads pages into the cache concurrently. It ignores errors, which recur if the caller needs that page.
func (r *Recording) prefetchPages(ctx context.Context, objects []uint64) {
	for _, err := range r.readPages(ctx, objects) {
		if err != nil {
			return
		}
	}
}

func (r *Recording) visitSegments(ctx context.Context, parent *page, matches func(span) bool, yield func(*Segment, error) bool) bool {
	for child, err := range r.readPages(ctx, parent.selectChildren(matches)) {
		if err != nil {
			yield(nil, err)
			return false
		}
		if !r.visitSegments(ctx, child, matches, yield) {
			return false
		}
	}
	for _, segment := range parent.segments {
		if matches(segment.getSpan()) && !yield(segment, nil) {
			return false
		}
	}
	return true
}

// readPages returns the pages in order, and reads up to maxChildCount of them at once.
func (r *Recording) readPages(ctx context.Context, objects []uint64) iter.Seq2[*page, error] {
	return func(yield func(*page, error) bool) {
		for batch := range slices.Chunk(objects, maxChildCount) {
			var group errgroup.Group
			pages := make([]*page, len(batch))
			for index, object := range batch {
				group.Go(func() (err error) {
					pages[index], err = r.archive.readPage(ctx, r.ID, ObjectID(object))
					return err
				})
			}
			if err := group.Wait(); err != nil {
				yield(nil, err)
				return
			}
			for _, read := range pages {
				if !yield(read, nil) {
					return
				}
			}
		}
	}
}
