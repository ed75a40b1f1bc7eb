package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/media"
)

// These bound the root, which is written with every change, at about 40 kB. The index of 12 hours has two levels below it.
const (
	maxSegmentCount = 256
	maxChildCount   = 32
	maxRootCueSize  = 16 << 10
)

// reopeningDelay keeps the review of a reopened recording from preceding the write of its root.
const reopeningDelay = 30 * time.Second

// errUnchanged is returned by the function of update that has nothing to change.
var errUnchanged = errors.New("the recording needs no change")

// ReadOrCreateRecording is ReadRecording, but returns an empty recording instead of ErrNotFound or ErrDamaged. Its first change stores it.
func (a *Archive) ReadOrCreateRecording(ctx context.Context, id RecordingID) (*Recording, error) {
	recording, err := a.ReadRecording(objectstore.WithDurableRead(ctx), id)
	if errors.Is(err, ErrNotFound) {
		return &Recording{ID: id, archive: a}, nil
	} else if errors.Is(err, ErrDamaged) {
		return a.readDamagedRoot(ctx, id)
	}
	return recording, err
}

// update has modify change a copy of r, and stores it. If the stored state is no longer r, it starts again from that state.
func (r *Recording) update(ctx context.Context, modify func(next *Recording) error) (*Recording, error) {
	for {
		next := *r
		next.Ladder, next.HourlyUsage, next.cuePages = slices.Clone(r.Ladder), slices.Clone(r.HourlyUsage), slices.Clone(r.cuePages)
		next.root = page{slices.Clone(r.root.children), slices.Clone(r.root.segments), slices.Clone(r.root.cues)}
		next.garbage = slices.Clone(r.garbage)
		next.Revision++
		err := modify(&next)
		if errors.Is(err, errUnchanged) {
			return r, nil
		} else if err == nil {
			err = next.writeRoot(ctx, r)
		}
		if err == nil {
			return &next, nil
		} else if !errors.Is(err, objectstore.ErrConflict) {
			return nil, err
		}
		stored, err := r.archive.ReadOrCreateRecording(ctx, r.ID)
		if err != nil {
			return nil, err
		}
		r = r.selectBase(stored)
	}
}

func (r *Recording) writeRoot(ctx context.Context, previous *Recording) (err error) {
	r.recordGrowth(previous, r.archive.clock.getLatestTime())
	if previous.IsEnded && !r.IsEnded { // Its next review would be at the end of its retention.
		if err := r.archive.ScheduleReview(ctx, Review{ID: r.ID, DueSeconds: time.Now().Add(reopeningDelay).Unix()}); err != nil {
			return err
		}
	}
	if err := errors.Join(r.saveDamagedRoot(ctx), r.shrinkRoot(ctx)); err != nil {
		return err
	}
	if r.version, err = r.archive.store.CompareAndSwap(ctx, r.ID.getRootKey(), r.version, encodeObject(r.visitFields)); err == nil {
		_ = r.storeRootCopy(ctx) // The change has taken effect, and the next review stores the copy again.
	}
	return err
}

// pageWriter uploads pages concurrently, because a long gap has hundreds. None may be read before group.Wait has succeeded.
type pageWriter struct {
	group *errgroup.Group
	put   func(ObjectID, []byte) error
}

func (r *Recording) newPageWriter(ctx context.Context) pageWriter {
	group := new(errgroup.Group)
	group.SetLimit(maxChildCount)
	return pageWriter{group, func(object ObjectID, data []byte) error {
		return r.archive.store.Put(ctx, r.ID.getObjectKey(object), data)
	}}
}

func (w pageWriter) startWrite(written *page, level int) pageReference {
	object, data := newObjectID(), encodeObject(written.visitFields)
	w.group.Go(func() error { return w.put(object, data) })
	return pageReference{object: object, level: level, span: written.getSpan()}
}

// shrinkRoot moves what exceeds the root's bounds to new pages. The newest segment stays in the root.
func (r *Recording) shrinkRoot(ctx context.Context) error {
	writer := r.newPageWriter(ctx)
	for len(r.root.segments) > maxSegmentCount {
		r.root.children = append(r.root.children, writer.startWrite(&page{segments: r.root.segments[:maxSegmentCount]}, 0))
		r.root.segments = r.root.segments[maxSegmentCount:]
		// Levels never rise from one child to the next, so the last children have one level if the outer two of them have.
		for start := len(r.root.children) - maxChildCount; start >= 0; start = len(r.root.children) - maxChildCount {
			children := slices.Clone(r.root.children[start:])
			if children[0].level != children[maxChildCount-1].level {
				break
			}
			r.root.children = append(r.root.children[:start], writer.startWrite(&page{children: children}, children[0].level+1))
		}
	}
	if err := writer.group.Wait(); err != nil {
		return err
	}
	r.dropExpiredCaptions()
	if err := r.moveEndedCues(ctx, true); err != nil {
		return err
	}
	return r.moveEndedCues(ctx, false)
}

// moveEndedCues leaves in the root the cues that new records still carry. It moves either intermediate revisions or the others.
func (r *Recording) moveEndedCues(ctx context.Context, movesIntermediate bool) error {
	var recent, ended []storedCue
	endedSize := 0
	for _, cue := range r.root.cues {
		if r.EndDate.Sub(cue.EffectiveEndDate()) < 2*media.Retention || isIntermediate(&cue.Cue) != movesIntermediate {
			recent = append(recent, cue)
		} else {
			const encodingOverhead = 32
			ended, endedSize = append(ended, cue), endedSize+cue.MeasureText()+encodingOverhead
		}
	}
	if endedSize <= maxRootCueSize || r.IsExpired { // A concurrent deleteAllMedia would not know the new page.
		return nil
	}
	object, err := r.archive.writePage(ctx, r.ID, &page{cues: ended})
	r.root.cues, r.cuePages = recent, append(r.cuePages, uint64(object))
	if movesIntermediate {
		dates := span{startDate: ended[0].StartDate}
		for _, cue := range ended {
			if dates.endDate = selectLater(dates.endDate, cue.EndDate); cue.StartDate.Before(dates.startDate) {
				dates.startDate = cue.StartDate
			}
		}
		r.revisionPages = append(slices.Clip(r.revisionPages), pageReference{object: object, span: dates})
	}
	return err
}

// rewriteSegments replaces the matching segments below parent, which it modifies, and writes each changed page as a new object.
// replace receives the matching segments of one page, sets the elements that it changes, and sets those that it removes to nil.
func (r *Recording) rewriteSegments(ctx context.Context, parent *page, matches func(span) bool, replace func([]*Segment)) error {
	writer := r.newPageWriter(ctx)
	_, err := r.rewritePage(ctx, writer, parent, matches, replace)
	return errors.Join(err, writer.group.Wait())
}

func (r *Recording) rewritePage(ctx context.Context, writer pageWriter, parent *page, matches func(span) bool, replace func([]*Segment)) (isChanged bool, _ error) {
	if objects := parent.selectChildren(matches); len(objects) > 1 {
		r.prefetchPages(ctx, objects)
	}
	var children []pageReference
	for _, reference := range parent.children {
		if matches(reference.span) {
			stored, err := r.archive.readPage(ctx, r.ID, reference.object)
			if err != nil {
				return false, err
			}
			child := &page{children: stored.children, segments: slices.Clone(stored.segments)}
			isChildChanged, err := r.rewritePage(ctx, writer, child, matches, replace)
			if err != nil {
				return false, err
			}
			if isChildChanged {
				isChanged, r.garbage = true, append(r.garbage, uint64(reference.object))
			}
			if len(child.children)+len(child.segments) == 0 {
				continue
			}
			if reference.span = child.getSpan(); isChildChanged {
				reference = writer.startWrite(child, reference.level)
			}
		}
		children = append(children, reference)
	}
	parent.children = children
	isMatching := func(segment *Segment) bool { return matches(segment.getSpan()) }
	start := slices.IndexFunc(parent.segments, isMatching)
	if start < 0 {
		return isChanged, nil
	}
	end := start + 1
	for end < len(parent.segments) && isMatching(parent.segments[end]) {
		end++
	}
	previous := slices.Clone(parent.segments)
	replace(parent.segments[start:end])
	isChanged = isChanged || !slices.Equal(previous, parent.segments)
	parent.segments = slices.DeleteFunc(parent.segments, func(segment *Segment) bool { return segment == nil })
	return isChanged, nil
}
