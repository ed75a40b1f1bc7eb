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
	// While a new timeline has only gaps, these have what its records lack: the date at which the lost timeline's last part ended, and
	// the count of the gaps after it that Packager.gapCount omits. They are otherwise zero.
	lostPartEndDate time.Time
	lostGapCount    int
}

// inheritBacklog continues the meter of the newest loaded record of a lost timeline, and returns that record, or nil. Later records may be
// lost too. Their frames then count as skipped, which lowers the overlap by at least what they have declared.
func (p *Packager) inheritBacklog() *media.Header {
	lost := &Packager{last: p.findLostRecord()}
	if lost.last == nil || lost.decodeState(lost.last.ResumeState) != nil {
		return nil
	}
	lost.recordStallStart()
	_, endDate := lost.end()
	p.backlog = lost.backlog
	if p.backlog.lostPartEndDate.IsZero() {
		p.backlog.lostPartEndDate = cmp.Or(lost.last.GapStartDate, endDate)
	}
	p.backlog.lostGapCount = max(p.backlog.lostGapCount+lost.gapCount-p.gapCount, 0)
	return lost.last
}

// recordStallStart is called before each gap is emitted.
func (p *Packager) recordStallStart() {
	if p.last == nil {
		p.inheritBacklog()
	} else if p.backlog.overlap == 0 && p.last.Kind == media.KindPart {
		p.backlog.baseDelay = p.last.SourceDelay
	}
}

// measureRepeatedDuration returns the RepeatedDuration of the part that is about to be emitted.
func (p *Packager) measureRepeatedDuration(part *media.Header, now time.Time) time.Duration {
	m, duration, previous := &p.backlog, media.TicksToDuration(part.Duration), p.last
	if previous == nil {
		previous = p.inheritBacklog()
	}
	// Unlike SourceDelay, lag includes the time that the frames have waited in an ingest node or a native encoder.
	lag := p.ConvertToDate(now).Sub(part.CaptureDate) - duration - m.baseDelay
	if p.session.isAtAnchor && previous != nil {
		endDate := addTicks(previous.CaptureDate, previous.Duration)
		skipped := max(part.CaptureDate.Sub(cmp.Or(m.lostPartEndDate, previous.GapStartDate, endDate)), 0)
		change := min(time.Duration(p.gapCount+m.lostGapCount)*gapDuration-skipped, endDate.Sub(part.CaptureDate))
		m.overlap = max(min(m.overlap+change, lag), 0).Truncate(time.Millisecond)
	}
	m.lostPartEndDate, m.lostGapCount = time.Time{}, 0
	repeated := max(min(m.overlap-lag, m.overlap, duration), 0).Truncate(time.Millisecond)
	if m.overlap -= repeated; m.overlap == 0 {
		m.baseDelay = 0
	}
	return repeated
}
