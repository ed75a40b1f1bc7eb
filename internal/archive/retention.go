package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
)

const (
	// maxTrimmedSegmentCount bounds one change of the root, and maxStepCount the changes of one call of ApplyRetention.
	maxTrimmedSegmentCount = 4096
	maxStepCount           = 16
	// An open recording is reviewed at a quarter of its retention, within these bounds.
	minReviewInterval, maxReviewInterval = 4 * time.Second, time.Minute
	deletionBatchSize                    = 1000
	// deletionDueSeconds is due by any clock, and differs from the review of a new recording.
	deletionDueSeconds = 1
)

// The refusals of Delete and SetHold.
var (
	ErrHeld    = errors.New("the recording is held")
	ErrOpen    = errors.New("the broadcast has not ended")
	ErrExpired = errors.New("the recording has expired")
)

// SetHold prevents or allows the thinning, expiry and deletion of the recording.
func (r *Recording) SetHold(ctx context.Context, isHeld bool) (*Recording, error) {
	next, err := r.update(ctx, func(next *Recording) error {
		if isHeld && next.IsExpired {
			return ErrExpired
		}
		next.IsHeld = isHeld
		return nil
	})
	if err == nil && !isHeld {
		err = r.archive.ScheduleReview(ctx, Review{ID: r.ID, DueSeconds: time.Now().Unix() + 1})
	}
	return next, err
}

// Delete removes the media and the cues of an ended broadcast. Their objects are deleted by the review that it schedules.
func (r *Recording) Delete(ctx context.Context) error {
	if _, err := r.update(ctx, func(next *Recording) error {
		if next.IsHeld {
			return ErrHeld
		} else if !next.IsEnded {
			return ErrOpen
		}
		next.expire()
		next.IsDeleted, next.cuePages, next.revisionPages, next.root.cues = true, nil, nil, nil
		return r.archive.store.Delete(ctx, r.ID.getRootCopyKey(), r.ID.getExpiredRootKey()) // Damage to the root must not undo the deletion.
	}); err != nil {
		return err
	}
	return r.archive.ScheduleReview(ctx, Review{ID: r.ID, DueSeconds: deletionDueSeconds})
}

// MarkInterrupted ends a recording whose end no archiver has seen, unless it has grown since r. Its retention counts from the call,
// because a spool may still have any amount of it.
func (r *Recording) MarkInterrupted(ctx context.Context) (*Recording, error) {
	return r.update(ctx, func(next *Recording) error {
		if next.IsEnded || next.GetEndNumber() != r.GetEndNumber() {
			return errUnchanged
		}
		next.IsEnded, next.EndReason = true, EndInterrupted
		next.appendedAt = selectLater(next.appendedAt, r.archive.clock.getLatestTime())
		next.markUnknownEnd()
		return nil
	})
}

func (r *Recording) expire() {
	r.FirstNumber, r.expiredEndSequence, r.IsExpired = r.GetEndNumber(), r.GetEndSequence(), true
	r.root.children, r.root.segments, r.Ladder, r.garbage = nil, nil, nil, nil
}

// ApplyRetention removes what settings no longer keep at now: the oldest segments of an open recording, and the higher and lower rungs or
// all media of an ended one. It returns the date of the next review, or zero if none is needed. now must not be after the true time,
// and settings must have been read after now.
func (r *Recording) ApplyRetention(ctx context.Context, settings metadata.RecordingSettings, now time.Time) (dueDate time.Time, err error) {
	ctx = objectstore.WithReserve(ctx)
	cutoffDate, thinningAge := now.Add(-settings.GetRetention()), time.Duration(settings.ThinningSeconds)*time.Second
	for range maxStepCount {
		// Garbage waits for the next step or review, so that most readers of the previous state have finished.
		deleted, isFinished := r.garbage, false
		if err := r.deleteObjects(ctx, deleted); err != nil {
			return time.Time{}, err
		}
		if r, err = r.update(ctx, func(next *Recording) (err error) {
			next.garbage = slices.DeleteFunc(next.garbage, func(object uint64) bool { return slices.Contains(deleted, object) })
			isChanged := false
			switch isFinished = true; {
			case next.IsHeld || next.IsExpired:
			case !next.IsEnded:
				// The broadcast is only known to have run until EndDate, and ages relative to that need no clock.
				previousNumber, age := next.FirstNumber, settings.GetRetention()+next.getDateShift()
				err = next.trimSegments(ctx, slices.MinFunc([]time.Time{next.EndDate, now}, time.Time.Compare).Add(-age))
				isChanged, isFinished = next.FirstNumber > previousNumber, next.FirstNumber-previousNumber < maxTrimmedSegmentCount
			case !next.getRetentionStart().After(cutoffDate):
				next.expire()
				isChanged = true
			case next.IsThinned || thinningAge > 0 && now.Sub(next.getRetentionStart()) >= thinningAge:
				isChanged, err = next.advanceThinning(ctx, settings.ThinnedRung)
				isFinished = !isChanged
			}
			if err == nil && !isChanged && len(deleted) == 0 {
				return errUnchanged
			}
			return err
		}); err != nil {
			return time.Time{}, err
		}
		if isFinished && r.IsExpired {
			return time.Time{}, errors.Join(r.storeRootCopy(ctx), r.deleteAllMedia(ctx))
		} else if isFinished {
			return r.calculateDueDate(settings.GetRetention(), thinningAge, now), r.storeRootCopy(ctx)
		}
	}
	return now.Add(time.Second), nil
}

// calculateDueDate gives equal results to concurrent reviews of one recording, which therefore merge.
func (r *Recording) calculateDueDate(retention, thinningAge time.Duration, now time.Time) time.Time {
	age := retention
	if thinningAge > 0 && !r.IsThinned {
		age = min(age, thinningAge)
	}
	switch {
	case !r.IsEnded:
		interval := min(max(age/4, minReviewInterval), maxReviewInterval).Truncate(time.Second)
		// The offset spreads the reviews of all recordings over the interval.
		offset := time.Duration(uint64(r.ID.BroadcastID) % uint64(interval))
		return now.Add(-offset).Truncate(interval).Add(interval + offset)
	case r.IsHeld:
		return time.Time{}
	}
	return r.getRetentionStart().Add(age)
}

// trimSegments removes the oldest segments that end by cutoffDate, except for the recording's last.
func (r *Recording) trimSegments(ctx context.Context, cutoffDate time.Time) error {
	if !r.root.getSpan().startDate.Before(cutoffDate) || r.getLastSegment() == nil {
		return nil
	}
	firstKept, err := r.findOutermost(ctx, &r.root, func(s span) bool { return s.endDate.After(cutoffDate) }, false)
	if err != nil {
		return err
	} else if firstKept == nil {
		firstKept = r.getLastSegment()
	}
	var removed []*Segment
	r.isStartOpen = false
	r.FirstNumber = min(firstKept.Number, r.FirstNumber+maxTrimmedSegmentCount)
	if err := r.rewriteSegments(ctx, &r.root, func(s span) bool { return s.firstNumber < r.FirstNumber }, func(segments []*Segment) {
		removed = append(removed, segments...)
		clear(segments)
	}); err != nil {
		return err
	}
	return r.discardObjects(ctx, removed)
}

// discardObjects makes garbage of the objects of consecutive removed segments, unless another segment is in them too.
func (r *Recording) discardObjects(ctx context.Context, removed []*Segment) error {
	if len(removed) == 0 {
		return nil
	}
	objects := map[ObjectID]bool{}
	for _, segment := range removed {
		for _, extent := range segment.Extents {
			objects[extent.Object] = true
		}
	}
	// The segments of an object are from one Batch, and those between them can only be gaps or from the other archiver's.
	firstNumber, endNumber := removed[0].Number, removed[len(removed)-1].Number+1
	for segment, err := range r.Segments(ctx, firstNumber-min(firstNumber, maxSegmentCount), endNumber+maxSegmentCount) {
		if err != nil {
			return err
		}
		for _, extent := range segment.Extents {
			delete(objects, extent.Object)
		}
	}
	for object := range objects {
		if object != 0 {
			r.garbage = append(r.garbage, uint64(object))
		}
	}
	return nil
}

func (r *Recording) deleteObjects(ctx context.Context, objects []uint64) error {
	keys := make([]string, len(objects))
	for index, object := range objects {
		keys[index] = r.ID.getObjectKey(ObjectID(object))
	}
	return r.archive.store.Delete(ctx, keys...)
}

// deleteAllMedia deletes every object but the pages of cues, also those that a crash has left without a reference.
func (r *Recording) deleteAllMedia(ctx context.Context) error {
	if shared, isShared := r.archive.store.(*objectstore.SharedStore); isShared { // Earlier roots and their copies have the cues.
		if err := shared.DeleteReplacedVersions(ctx, r.ID.getRootKey(), r.ID.getExpiredRootKey()); err != nil {
			return err
		}
	}
	// Delete runs on a control node, which can leave the copy's versions behind a delete marker that no listing shows.
	keys, prefix := []string{r.ID.getRootCopyKey()}, r.ID.getObjectPrefix()
	for entry, err := range r.archive.store.List(ctx, prefix, "") {
		if err != nil {
			return err
		}
		if entry.Key != r.ID.getRootCopyKey() && !slices.ContainsFunc(r.cuePages, func(object uint64) bool { return r.ID.getObjectKey(ObjectID(object)) == entry.Key }) {
			keys = append(keys, entry.Key)
		}
		if len(keys) == deletionBatchSize {
			if err := r.archive.store.Delete(ctx, keys...); err != nil {
				return err
			}
			keys = nil
		}
	}
	if len(r.cuePages) == 0 {
		keys = append(keys, prefix[:len(prefix)-1]) // In a directory store, this is the emptied directory.
	}
	return r.archive.store.Delete(ctx, keys...)
}
