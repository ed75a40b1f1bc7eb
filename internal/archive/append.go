package archive

import (
	"cmp"
	"context"
)

// Batch is one upload.
type Batch struct {
	// Channel is stored unless the archive has it already.
	Channel Channel
	// Segments are consecutive.
	Segments []SourceSegment
}

// GetEndSequence returns a media sequence number above those of all segments, expired ones included, or 0 if there are none.
func (r *Recording) GetEndSequence() uint64 {
	if last := r.getLastSegment(); last != nil {
		return last.Sequence + 1
	}
	return r.expiredEndSequence
}

func (r *Recording) getLastSegment() *Segment {
	if len(r.root.segments) == 0 {
		return nil
	}
	return r.root.segments[len(r.root.segments)-1]
}

// WouldMarkGap reports whether appending the segment makes a part of the recording Segment.IsMissing.
func (r *Recording) WouldMarkGap(next Descriptor) bool {
	last := r.getLastSegment()
	switch {
	case next.Sequence < r.GetEndSequence():
		return false
	case r.IsExpired:
		return next.Sequence > r.GetEndSequence()
	case next.IsMediaLost:
		return true
	case last == nil:
		return next.FirstIndex > 0 || next.Timeline != r.ID.BroadcastID
	case next.Timeline == last.Timeline:
		return next.Sequence > last.Sequence+1
	}
	return next.FirstIndex > 0 || next.PreviousSequence == 0 || next.PreviousSequence > last.Sequence
}

// NeedsSegment reports whether Append would store the segment.
func (r *Recording) NeedsSegment(ctx context.Context, offered Descriptor) (bool, error) {
	switch {
	case r.IsExpired:
		return !r.IsDeleted && r.EndReason == EndInterrupted && offered.Sequence >= r.GetEndSequence(), nil
	case offered.IsEnd:
		return !r.IsEnded || r.EndReason == EndInterrupted, nil
	case offered.Sequence >= r.GetEndSequence() || r.isBeforeOpenStart(offered.Sequence):
		return true, nil
	}
	for stored, err := range r.selectSegments(ctx, matchSequence(offered.Sequence)) {
		return err == nil && offered.isBetterThan(stored), err
	}
	following, err := r.findFollowingSegment(ctx, offered.Sequence)
	if err != nil || following == nil || !following.followsOmission {
		return following != nil, err
	}
	firstNumber, endNumber, err := r.findPlaceholders(ctx, offered, following)
	return firstNumber < endNumber, err
}

func matchSequence(sequence uint64) func(span) bool {
	return func(s span) bool { return s.firstSequence <= sequence && sequence < s.endSequence }
}

// Append adds what the recording lacks of batch, and returns the new state. It is idempotent. Segments between the recording's
// end and batch become Segment.IsMissing, until another call supplies them.
func (r *Recording) Append(ctx context.Context, batch Batch) (next *Recording, isChanged bool, err error) {
	var sources []SourceSegment
	for _, source := range batch.Segments {
		if isNeeded, err := r.NeedsSegment(ctx, source.Describe()); err != nil {
			return nil, false, err
		} else if isNeeded {
			sources = append(sources, source)
		}
	}
	object := layOutObject(sources)
	if r.IsExpired {
		object.content = nil
	}
	if len(object.content) > 0 {
		if err := r.archive.store.Put(ctx, r.ID.getObjectKey(object.id), object.content...); err != nil {
			return nil, false, err
		}
	}
	next, err = r.update(ctx, func(next *Recording) error {
		isChanged = false
		for index, source := range sources {
			isNeeded, err := next.NeedsSegment(ctx, source.Describe())
			if isNeeded {
				isChanged, err = true, next.addSegment(ctx, *object.segments[index], source)
			}
			if err != nil {
				return err
			}
		}
		if !isChanged {
			return errUnchanged
		} else if next.isUnregistered() {
			return next.register(ctx, batch.Channel)
		}
		return nil
	})
	if err == nil && next.IsExpired && len(object.content) > 0 {
		err = r.archive.store.Delete(ctx, r.ID.getObjectKey(object.id))
	}
	return next, isChanged, err
}

// addSegment appends a segment that the recording needs, or has it replace a missing or shorter one. An expired recording
// takes only the dates, the cues and the usage.
func (r *Recording) addSegment(ctx context.Context, segment Segment, source SourceSegment) error {
	descriptor, isCounted := source.Describe(), false
	if err := r.removeRepeatedCaptions(ctx, &segment); err != nil {
		return err
	}
	if r.IsThinned {
		thinned, _ := segment.keepRung(r.thinnedRung)
		segment = *thinned
	}
	if !r.IsExpired && segment.Sequence >= r.GetEndSequence() && r.WouldMarkGap(descriptor) {
		r.markMissingSegments(&segment, descriptor.PreviousSequence)
	}
	switch {
	case descriptor.IsEnd:
		r.IsEnded, r.EndReason = true, cmp.Or(source.Records[0].EndReason, EndRequested)
	case r.IsExpired:
		r.expiredEndSequence, segment.Extents = segment.Sequence+1, nil
	case segment.Sequence >= r.GetEndSequence():
		if last := r.getLastSegment(); last != nil && last.Format.isEqual(segment.Format) {
			segment.Format = last.Format
		}
		if r.appendSegment(segment); r.EndReason == EndInterrupted {
			r.IsEnded, r.EndReason = false, ""
		}
	case r.isBeforeOpenStart(segment.Sequence):
		if err := r.prependSegment(ctx, segment); err != nil {
			return err
		}
	default:
		if isOmitted, err := r.reassignPlaceholders(ctx, descriptor); isOmitted || err != nil {
			return err
		}
		if _, err := r.rewriteSegments(ctx, &r.root, matchSequence(segment.Sequence), func(stored []*Segment) {
			if stored[0].IsMissing && !segment.IsMissing {
				r.MissingSegmentCount--
			}
			segment.followsOmission = stored[0].followsOmission
			isCounted, segment.Number, stored[0] = stored[0].recordCount > 0, stored[0].Number, &segment
		}); err != nil {
			return err
		}
	}
	if r.extendDates(&segment); !isCounted && !descriptor.IsEnd {
		r.addUsage(segment.Date, source.Usage)
	}
	r.addRungs(&segment)
	r.TargetDuration = max(r.TargetDuration, source.Records[0].TargetDuration)
	r.addCues(source.Records)
	for _, record := range source.Records {
		r.Ladder.InheritCaptions(record.Ladder)
	}
	return nil
}

func (r *Recording) appendSegment(segment Segment) {
	if segment.Number = r.GetEndNumber(); segment.IsMissing {
		r.MissingSegmentCount++
	}
	r.root.segments = append(r.root.segments, &segment)
	r.extendDates(&segment)
}

func (r *Recording) extendDates(segment *Segment) {
	if r.StartDate.IsZero() {
		r.StartDate = segment.Date
	}
	r.EndDate = selectLater(r.EndDate, segment.GetEndDate())
}
