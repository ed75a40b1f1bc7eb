package packager

import (
	"math"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// minDateShift is the least difference between the clocks of two sessions that is corrected.
	minDateShift = 400 * time.Millisecond
	// shiftSettlingDuration covers the batches into which a session's first frames may be split.
	shiftSettlingDuration = 500 * time.Millisecond
)

// offsetRange bounds how far a clock is ahead of this node's.
type offsetRange struct {
	isKnown      bool
	lower, upper time.Duration
}

// dateShift keeps a broadcast's dates on one clock when its host moves to a node whose wall clock differs. Cues are ranges
// of dates, so they would otherwise repeat or end early.
type dateShift struct {
	// shift is added to the session's dates. It is final once the session's first batches have arrived.
	shift        time.Duration
	isShiftFinal bool
	// isInherited reports that the session had a part before a takeover.
	isInherited bool
	// offsets describes the clock of the session's dates, before the shift.
	offsets offsetRange
	// settlingTime ends the measurement of a connection's offsets. It is zero until its first batch.
	settlingTime time.Time
}

// RecordBatch measures the clock of the frames' dates. It is called after SetSourceDelay, and before they are added.
func (p *Packager) RecordBatch(frames []media.Frame, age time.Duration, now time.Time) {
	s := p.session
	if !s.hasDates {
		// A takeover may have taken a queue for skew.
		offset := s.clock.ConvertToDate(now).Sub(now)
		s.isShiftFinal = s.hasStarted
		p.updateShift(offsetRange{true, offset, max(offset, 0)})
		return
	}
	for _, newest := range slices.Backward(frames) {
		if newest.Track == media.AudioTrack {
			continue
		}
		s.batchDate = newest.CaptureTime
		offset := newest.CaptureTime.Add(s.declaredDelay.Duration + age).Sub(now)
		if s.settlingTime.IsZero() {
			// The batch was sent after the acceptance.
			s.settlingTime, s.offsets.upper = now.Add(shiftSettlingDuration), offset+now.Sub(s.acceptanceTime)
		}
		if now.After(s.settlingTime) {
			s.isShiftFinal = true
		} else if s.offsets.isKnown {
			lower := max(s.offsets.lower, offset)
			p.updateShift(offsetRange{true, lower, max(s.offsets.upper, lower)})
		}
		return
	}
}

// updateShift shifts the session's dates only by what both clocks' ranges prove.
func (p *Packager) updateShift(offsets offsetRange) {
	s := p.session
	if s.offsets = offsets; s.isShiftFinal {
		return
	}
	s.shift = 0
	if previous := p.findBroadcastOffsets(); previous.isKnown && offsets.isKnown {
		if previous.lower > offsets.upper+minDateShift {
			s.shift = (previous.lower - offsets.upper).Round(time.Millisecond)
		} else if previous.upper < offsets.lower-minDateShift {
			s.shift = (previous.upper - offsets.lower).Round(time.Millisecond)
		}
	}
}

// findBroadcastOffsets describes the clock of the dates before the current session. Without a measurement, that clock
// had at least reached the inherited record's date when this Packager started.
func (p *Packager) findBroadcastOffsets() offsetRange {
	if measured := p.findMeasuredOffsets(); measured.isKnown {
		return measured
	}
	minOffset, hasRecord := p.findMinInheritedOffset()
	if !hasRecord {
		return offsetRange{}
	}
	return offsetRange{true, minOffset, math.MaxInt64}
}

// findMinInheritedOffset returns how far the clock of the inherited record's date was ahead, if no time has passed since that record.
func (p *Packager) findMinInheritedOffset() (offset time.Duration, hasRecord bool) {
	inherited := p.config.Last
	if inherited == nil && len(p.config.InheritedLadder) > 0 && p.config.FindLostRecord != nil {
		inherited = p.config.FindLostRecord()
	}
	if inherited == nil {
		return 0, false
	}
	return inherited.CaptureDate.Add(inherited.SourceDelay).Sub(p.startTime), true
}

// retireSessionClock is called before another session replaces the current one.
func (p *Packager) retireSessionClock() {
	p.broadcastOffsets = p.findCurrentOffsets()
}
