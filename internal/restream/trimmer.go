package restream

import (
	"slices"

	"vaselka/internal/media"
)

const (
	// minTrimTicks is the excess from which media is dropped. Each drop is a visible jump.
	minTrimTicks = media.Timescale
	// maxOverrunTicks is how much more than the excess may be dropped for a late keyframe, before gray pictures fill the rest.
	maxOverrunTicks = media.Timescale / 2
	// keyframeIntervalCount is the number of recent intervals whose maximum predicts the next keyframe.
	keyframeIntervalCount = 4
)

// trimAction is what a converter does with a record.
type trimAction int

const (
	sendRecord trimAction = iota
	dropRecord
	// replaceRecord sends a gray picture and silence for the record's duration.
	replaceRecord
)

// trimmer drops as much of a stall's backlog as has arrived faster than real time, because the target has had that time as gray
// pictures. A decoder resumes only at a keyframe, so it drops the ends of groups of pictures. It has no I/O and no clock.
// See journal/bugs/media-606-restream-gains-a-stall.md.
type trimmer struct {
	// excessTicks is the sum of the records' RepeatedDuration, less what has been dropped.
	excessTicks int64
	// paddingTicks is the time that the joins of runs have added. It becomes excess only in a backlog, so nothing is dropped without one.
	paddingTicks int64
	// isTrimming is true from a dropped record until the next keyframe or gap.
	isTrimming bool
	// groupTicks is the duration since the last keyframe. It is 0 if records are missing since then.
	groupTicks int64
	// intervals has the durations of the newest complete groups, and previous is the header of the last record, or nil.
	intervals [keyframeIntervalCount]int64
	previous  *media.Header
}

// selectAction must get each record that the cursor takes.
func (t *trimmer) selectAction(next step) trimAction {
	record := next.record
	startsGroup := record.Kind == media.KindPart && record.Parts[next.rungIndex].IsIndependent
	if next.followsSkip || record.Kind == media.KindGap || t.previous == nil ||
		t.previous.Timeline != record.Timeline || t.previous.DiscontinuityCount != record.DiscontinuityCount {
		t.groupTicks = 0
	}
	if startsGroup && t.groupTicks > 0 {
		copy(t.intervals[1:], t.intervals[:])
		t.intervals[0], t.groupTicks = t.groupTicks, 0
	}
	if startsGroup || record.Kind == media.KindGap {
		t.isTrimming, t.excessTicks = false, max(t.excessTicks, 0)
	}
	if next.isLate { // The cursor has skipped media, so the target has no backlog.
		t.excessTicks = 0
	}
	t.previous = &record.Header
	if record.RepeatedDuration > 0 {
		t.excessTicks, t.paddingTicks = t.excessTicks+media.DurationToTicks(record.RepeatedDuration)+t.paddingTicks, 0
	}
	if startsGroup || t.groupTicks > 0 {
		// remainingTicks is not positive if no interval is known, or the keyframe is overdue.
		remainingTicks := slices.Max(t.intervals[:]) - t.groupTicks
		t.isTrimming = t.isTrimming || remainingTicks > 0 && t.excessTicks >= max(remainingTicks, minTrimTicks)
		t.groupTicks += record.Duration
	}
	if !t.isTrimming {
		return sendRecord
	}
	if t.excessTicks-record.Duration < -maxOverrunTicks {
		return replaceRecord
	}
	t.excessTicks -= record.Duration
	return dropRecord
}
