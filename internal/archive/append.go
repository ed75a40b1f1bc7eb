package archive

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"vaselka/internal/media"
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
	case last != nil && last.IsMissing && next.Timeline == last.Timeline:
		return next.Sequence > last.Sequence+1
	}
	return !r.isContiguous(last, recordID{next.Timeline, next.FirstIndex}, cmp.Or(r.findPreviousEnd(next.Timeline), next.PreviousEnd))
}

// NeedsSegment reports whether Append would store the segment.
func (r *Recording) NeedsSegment(ctx context.Context, offered Descriptor) (bool, error) {
	switch {
	case r.IsExpired:
		return !r.IsDeleted && r.EndReason == EndInterrupted && offered.Sequence >= r.GetEndSequence(), nil
	case offered.IsEnd:
		if last := r.getLastSegment(); last != nil && last.Timeline != offered.Timeline && last.Sequence > offered.Sequence {
			return false, nil // A new timeline has undone this end.
		}
		return !r.IsEnded || r.isEndUndoneBy(offered.Timeline), nil
	case offered.Sequence >= r.GetEndSequence() || r.isBeforeOpenStart(offered.Sequence):
		return true, nil
	}
	for stored, err := range r.selectSegments(ctx, matchSequence(offered.Sequence)) {
		return err == nil && offered.isBetterThan(stored), err
	}
	following, err := r.findFollowingSegment(ctx, offered.Sequence)
	if err != nil || following == nil || !following.FollowsOmission {
		return following != nil, err
	}
	firstNumber, endNumber, err := r.findPlaceholders(ctx, offered, time.Time{}, following)
	return firstNumber < endNumber, err
}

// isEndUndoneBy reports whether a record of timeline that follows the last segment shows that the broadcast has continued. An end that
// etcd lacks is lost with its timeline.
func (r *Recording) isEndUndoneBy(timeline media.TimelineID) bool {
	return r.EndReason == EndInterrupted || r.endRecord != recordID{} && r.endRecord.timeline != timeline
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
		if isChanged, err = next.addSegments(ctx, object.segments, sources); err != nil {
			return err
		} else if !isChanged {
			return errUnchanged
		} else if err := next.adoptLabels(ctx, batch.Channel.SelectLabels(r.ID.BroadcastID, sources[0].Records[0].Sequence)); err != nil {
			return err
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

// addSegments adds those of segments that the recording needs, and then corrects the marks next to them. sources is parallel to segments.
func (r *Recording) addSegments(ctx context.Context, segments []*Segment, sources []SourceSegment) (isChanged bool, _ error) {
	var linked, added []Descriptor
	for _, source := range sources {
		if descriptor := source.Describe(); r.addTimelineLink(descriptor) {
			linked = append(linked, descriptor)
		}
	}
	for index, source := range sources {
		isNeeded, err := r.NeedsSegment(ctx, source.Describe())
		if isNeeded {
			added, err = append(added, source.Describe()), r.addSegment(ctx, *segments[index], source)
		}
		if err != nil {
			return false, err
		}
	}
	if r.IsExpired {
		return len(added) > 0, nil
	}
	for _, descriptor := range added {
		if err := r.reconcileAround(ctx, descriptor); err != nil {
			return false, err
		}
	}
	for _, descriptor := range linked {
		if err := r.reconcileTimelineStart(ctx, descriptor); err != nil {
			return false, err
		}
	}
	_, err := r.markSkippedTimelines(ctx)
	return len(added) > 0, err
}

// addSegment appends a segment that the recording needs, or has it replace a missing or shorter one. An expired recording
// takes only the dates, the cues and the usage.
func (r *Recording) addSegment(ctx context.Context, segment Segment, source SourceSegment) error {
	descriptor, usage := source.Describe(), source.Usage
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
		r.endRecord = recordID{descriptor.Timeline, descriptor.FirstIndex}
	case r.IsExpired:
		r.expiredEndSequence, segment.Extents = segment.Sequence+1, nil
	case segment.Sequence >= r.GetEndSequence():
		if last := r.getLastSegment(); last != nil && last.Format.isEqual(segment.Format) {
			segment.Format = last.Format
		}
		if r.appendSegment(segment); r.isEndUndoneBy(segment.Timeline) {
			r.IsEnded, r.EndReason, r.endRecord = false, "", recordID{}
		}
	case r.isBeforeOpenStart(segment.Sequence):
		if err := r.prependSegment(ctx, segment); err != nil {
			return err
		}
	default:
		if isOmitted, err := r.reassignPlaceholders(ctx, descriptor, segment.Date); isOmitted || err != nil {
			return err
		}
		replaced, err := r.replaceSegment(ctx, segment)
		if err != nil {
			return err
		} else if !replaced.isPlaceholder() {
			usage = usage.selectTail(segment.Duration-replaced.Duration, segment.Duration)
		}
	}
	if r.extendDates(&segment); !descriptor.IsEnd {
		r.addUsage(segment.Date, usage)
	}
	r.addRungs(&segment)
	r.TargetDuration = max(r.TargetDuration, source.Records[0].TargetDuration)
	r.addCues(source.Records)
	for _, record := range source.Records {
		r.Ladder.InheritCaptions(record.Ladder)
	}
	return nil
}

// replaceSegment gives segment the number of the first stored one with its sequence number, and returns that one.
func (r *Recording) replaceSegment(ctx context.Context, segment Segment) (replaced *Segment, err error) {
	if replaced, err = r.findOutermost(ctx, &r.root, matchSequence(segment.Sequence), false); err != nil {
		return nil, err
	} else if replaced == nil {
		return nil, fmt.Errorf("recording %v has no number for sequence number %d", r.ID, segment.Sequence)
	}
	if replaced.IsMissing {
		r.MissingSegmentCount--
	}
	if segment.IsMissing {
		r.MissingSegmentCount++
	}
	segment.Number, segment.FollowsOmission, segment.IsReplaceable = replaced.Number, replaced.FollowsOmission, true
	segment.shorterCopies = replaced.listCopies()
	return replaced, r.modifySegments(ctx, segment.Number, segment.Number+1, func(stored *Segment) { *stored = segment })
}

// selectTail returns the share of a segment's last tailTicks, which the shorter copy that it replaces did not count.
func (u Usage) selectTail(tailTicks, totalTicks int64) Usage {
	if tailTicks <= 0 || totalTicks <= 0 {
		return Usage{}
	}
	scale := func(duration time.Duration) time.Duration {
		return duration * time.Duration(tailTicks) / time.Duration(totalTicks)
	}
	share := float64(tailTicks) / float64(totalTicks)
	return Usage{
		Duration: scale(u.Duration), TranscodedTime: scale(u.TranscodedTime), ViewerSeconds: share * u.ViewerSeconds, PeakViewerCount: u.PeakViewerCount,
		ReportedViewerSeconds: share * u.ReportedViewerSeconds, OnTimeViewerSeconds: share * u.OnTimeViewerSeconds,
	}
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
	if r.EndDate = selectLater(r.EndDate, segment.GetEndDate()); !segment.isAbsence {
		r.partEndDate = selectLater(r.partEndDate, segment.GetEndDate())
	}
}
