package packager

import (
	"cmp"
	"time"

	"vaselka/internal/media"
)

// backlogMeter finds the time that the log has twice: as the gaps of a stall, and as a backlog that arrives faster than real time.
// A backlog that arrives in real time repeats nothing. See journal/bugs/state-603-stall-is-billed-twice.md.
type backlogMeter struct {
	// overlap is the duration of gaps whose frames have followed, less what the host has caught up or skipped since.
	// It bounds the sum of the repeated durations, whatever the clocks say.
	overlap time.Duration
	// baseDelay is the source delay before those gaps.
	baseDelay time.Duration
}

// recordStallStart is called before each gap is emitted.
func (p *Packager) recordStallStart() {
	if p.backlog.overlap == 0 && p.last != nil && p.last.Kind == media.KindPart {
		p.backlog.baseDelay = p.last.SourceDelay
	}
}

// measureRepeatedDuration returns the RepeatedDuration of the part that is about to be emitted.
func (p *Packager) measureRepeatedDuration(part *media.Header, now time.Time) time.Duration {
	m, duration := &p.backlog, media.TicksToDuration(part.Duration)
	// Unlike SourceDelay, lag includes the time that the frames have waited in an ingest node or a native encoder.
	lag := p.ConvertToDate(now).Sub(part.CaptureDate) - duration - m.baseDelay
	if p.session.isAtAnchor && p.last != nil {
		_, endDate := p.end()
		skipped := max(part.CaptureDate.Sub(cmp.Or(p.last.GapStartDate, endDate)), 0)
		change := min(time.Duration(p.gapCount)*gapDuration-skipped, endDate.Sub(part.CaptureDate))
		m.overlap = max(min(m.overlap+change, lag), 0).Truncate(time.Millisecond)
	}
	repeated := max(min(m.overlap-lag, m.overlap, duration), 0).Truncate(time.Millisecond)
	if m.overlap -= repeated; m.overlap == 0 {
		m.baseDelay = 0
	}
	return repeated
}
