package archive

import (
	"context"
	"errors"
	"slices"
	"time"
)

// A writer lists gaps while its host's uplink stalls, and then publishes the backlog with its true dates. The recording has those
// dates twice. See journal/bugs/state-603-stall-is-billed-twice.md.

// measureRepeatedTime returns how much of [startDate, the end of added) the usage has already. It has every segment with parts, and
// the dates of the host's absence that none of those covers, so the total does not depend on the order of uploads.
func (r *Recording) measureRepeatedTime(ctx context.Context, added *Segment, startDate time.Time) (time.Duration, error) {
	endDate := added.GetEndDate()
	var all, withParts []*Segment
	for stored, err := range r.selectSegments(ctx, func(s span) bool { return s.endDate.After(startDate) && s.startDate.Before(endDate) }) {
		switch {
		case errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotFound): // A lost page must not stop the recording.
			return 0, nil
		case err != nil:
			return 0, err
		case stored.isPlaceholder() || stored.Sequence == added.Sequence:
			continue
		}
		if all = append(all, stored); !stored.isAbsence && !added.isAbsence {
			withParts = append(withParts, stored)
		}
	}
	return measureCoveredTime(all, startDate, endDate) - measureCoveredTime(withParts, startDate, endDate), nil
}

// measureCoveredTime returns how much of [startDate, endDate) is within at least one of segments, which it sorts.
func measureCoveredTime(segments []*Segment, startDate, endDate time.Time) (covered time.Duration) {
	slices.SortFunc(segments, func(a, b *Segment) int { return a.Date.Compare(b.Date) })
	for _, segment := range segments {
		startDate = selectLater(startDate, segment.Date)
		if duration := min(segment.GetEndDate().Sub(startDate), endDate.Sub(startDate)); duration > 0 {
			covered, startDate = covered+duration, startDate.Add(duration)
		}
	}
	return covered
}

// deductTime removes the share of repeated from all but TranscodedTime, which is work whenever it is done.
func (u Usage) deductTime(repeated time.Duration) Usage {
	if repeated = min(repeated, u.Duration); repeated <= 0 {
		return u
	}
	share := 1 - float64(repeated)/float64(u.Duration)
	u.Duration, u.ViewerSeconds = u.Duration-repeated, share*u.ViewerSeconds
	u.ReportedViewerSeconds, u.OnTimeViewerSeconds = share*u.ReportedViewerSeconds, share*u.OnTimeViewerSeconds
	return u
}

// GetReachedDate returns the date before which the recording gets no further frame. The host may be late rather than absent, so the
// gaps after the newest frame count only once the broadcast has ended.
func (r *Recording) GetReachedDate() time.Time {
	if r.IsEnded || r.partEndDate.IsZero() {
		return r.EndDate
	}
	return r.partEndDate
}
