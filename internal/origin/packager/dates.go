package packager

import (
	"cmp"
	"time"

	"vaselka/internal/media"
)

// maxDateOverlap bounds how far a segment's date precedes the end of the segment that it continues. HLS allows under a second.
const maxDateOverlap = 900 * time.Millisecond

// maxTransitDelay exceeds the time for which a frame can be on its way from an ingest node. A smaller lag is not taken for
// clock skew, so that a cue never starts on a frame from before its request. It also bounds a native encoder's declared delay.
const maxTransitDelay = 10 * time.Second

// frameDates holds what a session knows about the dates of its frames.
type frameDates struct {
	// hasDates reports that an ingest node has dated the frames. A native encoder's are dated here, by clock.
	hasDates        bool
	clock           media.CaptureClock
	declaredDelay   media.SourceDelay
	delayCorrection DelayCorrection
	catchUp         time.Duration
	// sourceDelay is that of the newest video frame, with its time in the host's queue.
	sourceDelay media.SourceDelay
	// dateOffset is how far the clock of the dates is ahead of this node's.
	dateOffset time.Duration
	// A connection's first batch, which arrived at firstBatchTime, was sent after acceptanceTime. That gives maxDateOffset.
	acceptanceTime, firstBatchTime time.Time
	maxDateOffset                  time.Duration
	offsetFilter                   offsetFilter
	dateShift
}

// maxOffsetJitter exceeds the differences between the date offsets of frames that have not waited, which their tracks cause.
const maxOffsetJitter = 2 * time.Second

// offsetFilter ignores a sudden fall of a session's date offset until it lasts. Frames that have waited in a socket cause one for
// any length of a pause, and they may be the session's last.
type offsetFilter struct {
	offset time.Duration
	// updateTime is zero until the first offset. fallDuration is the time for which lower offsets have kept arriving.
	updateTime   time.Time
	fallDuration time.Duration
}

// addOffset returns the offset to use after a frame that arrived at now has given offset.
func (f *offsetFilter) addOffset(offset time.Duration, now time.Time) time.Duration {
	f.fallDuration += min(now.Sub(f.updateTime), media.PartTarget)
	if f.updateTime.IsZero() || offset > f.offset-maxOffsetJitter || f.fallDuration > maxTransitDelay {
		f.offset, f.fallDuration = offset, 0
	}
	f.updateTime = now
	return f.offset
}

// RecordAcceptance is called for each connection of the current session. helloDate is when an ingest node sent its hello,
// on the clock of its dates, or zero. maxHelloDelay bounds the time since then, which may include a pause of this node.
func (p *Packager) RecordAcceptance(helloDate time.Time, maxHelloDelay time.Duration, now time.Time) {
	s := p.session
	s.acceptanceTime, s.firstBatchTime = now, time.Time{}
	if s.settlingTime = (time.Time{}); helloDate.IsZero() {
		return
	}
	offsets := offsetRange{true, 0, maxHelloDelay}.add(helloDate.Sub(now))
	if p.updateShift(offsets); s.captureTime.IsZero() && (offsets.selectSmallest() != 0 || s.shift != 0) {
		s.dateOffset = offsets.selectSmallest() + s.shift
	}
}

// removeTransitDelay returns the dateOffset for a frame that arrived at now, and that would give offset if it had no transit delay.
func (d *frameDates) removeTransitDelay(offset time.Duration, now time.Time) time.Duration {
	if !d.acceptanceTime.IsZero() && (d.firstBatchTime.IsZero() || d.firstBatchTime.Equal(now)) {
		d.firstBatchTime, d.maxDateOffset = now, offset+now.Sub(d.acceptanceTime)
	}
	if expected := min(d.maxDateOffset, 0); offset < expected && offset > expected-maxTransitDelay {
		offset = expected
	}
	return d.offsetFilter.addOffset(offset, now)
}

// SetSourceDelay declares the source delay of the current session's next frames. Zero means that it is unknown. hasDates
// is as in native.Hello.
func (p *Packager) SetSourceDelay(delay media.SourceDelay, hasDates bool) {
	if !hasDates {
		delay.Duration = min(delay.Duration, maxTransitDelay)
	}
	p.session.declaredDelay, p.session.hasDates = delay, hasDates
}

// ConvertToDate returns the date of the frame that the host captures at nodeTime, however late that frame arrives.
func (p *Packager) ConvertToDate(nodeTime time.Time) time.Time {
	if p.session == nil {
		return nodeTime.UTC()
	}
	return nodeTime.Add(p.session.dateOffset).UTC()
}

// dateFrame gives a video frame its date, before it is queued. writeTime is now less its age.
func (s *session) dateFrame(frame *media.Frame, writeTime, now time.Time) {
	s.dateFrameOnSessionClock(frame, writeTime, now)
	frame.CaptureTime, s.dateOffset = frame.CaptureTime.Add(s.shift), s.dateOffset+s.shift
}

func (s *session) dateFrameOnSessionClock(frame *media.Frame, writeTime, now time.Time) {
	if s.hasDates {
		s.sourceDelay, s.dateOffset = s.declaredDelay, s.removeTransitDelay(frame.CaptureTime.Add(s.declaredDelay.Duration).Sub(writeTime), now)
		s.sourceDelay.Duration += s.getAppliedCorrection()
		frame.CaptureTime = frame.CaptureTime.Add(-s.getAppliedCorrection())
		return
	}
	if rung := &s.rungs[frame.Track]; frame.DecodeTime < rung.endTime-int64(partTarget) {
		s.clock.Rebase(frame.DecodeTime, writeTime)
	}
	if frame.DecodeTime >= s.clock.Timestamp() || !s.clock.HasStarted() {
		s.clock.Observe(frame.DecodeTime, frame.CaptureTime, writeTime)
	}
	s.sourceDelay = s.clock.SelectSourceDelay(cmp.Or(s.declaredDelay, media.SourceDelay{Duration: media.AssumedSourceDelay}))
	frame.CaptureTime = s.clock.CalculateDueTime(frame.DecodeTime).Add(-s.sourceDelay.Duration)
	s.sourceDelay.Duration += s.clock.QueueDelay()
	s.dateOffset = s.clock.ConvertToDate(writeTime).Sub(writeTime)
}

// selectSegmentDate returns the date of the segment that starts with frame. Behind a discontinuity it precedes the dates of
// gaps if the host was late rather than absent, which is unambiguous because gaps have no media.
func (p *Packager) selectSegmentDate(frame *media.Frame) time.Time {
	date := frame.CaptureTime.Round(time.Microsecond).UTC()
	if p.session.isAtAnchor {
		return date
	}
	_, endDate := p.end()
	return selectLaterTime(date, endDate.Add(-maxDateOverlap))
}

func selectLaterTime(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}
