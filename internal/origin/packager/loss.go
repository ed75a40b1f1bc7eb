package packager

import (
	"time"

	"vaselka/internal/media"
)

const (
	// LossTimeout is the time without a part after which gaps start. It lets a stall of one second pass without
	// loss, and keeps playlists changing within the 1.5 target durations that HLS requires.
	LossTimeout = 1500 * time.Millisecond
	gapDuration = time.Second
	// catchUpTimeout is how long frames may arrive for an interval that is already marked, without catching up.
	// After that the encoder's clock is taken to have paused or jumped, and any keyframe becomes the anchor.
	catchUpTimeout = 1500 * time.Millisecond
	// anchorGracePeriod postpones a gap once, while the first part after an anchor is arriving.
	anchorGracePeriod = 2 * media.PartTarget
)

// Deadline returns the time at which Tick must next be called. It is zero if there is none.
func (p *Packager) Deadline() time.Time {
	if p.last == nil || p.IsEnded() {
		return time.Time{}
	}
	return p.lossDeadline
}

// RestartLossTimeout postpones the next gap. A caller uses it when the cluster, not the encoder, held frames back.
func (p *Packager) RestartLossTimeout(now time.Time) { p.lossDeadline = now.Add(LossTimeout) }

// Tick emits the gaps that are due, or the end once they have lasted for the idle timeout.
func (p *Packager) Tick(now time.Time) {
	for deadline := p.Deadline(); !deadline.IsZero() && !now.Before(deadline); deadline = p.Deadline() {
		if time.Duration(p.gapCount)*gapDuration >= p.config.IdleTimeout {
			p.End(now)
			return
		}
		if p.session.isAtAnchor && p.session.isAnchored() && !p.isGapPostponed {
			p.lossDeadline, p.isGapPostponed = deadline.Add(anchorGracePeriod), true
			continue
		}
		p.emitGap(now)
		p.lossDeadline = deadline.Add(gapDuration)
	}
}

func (p *Packager) emitGap(now time.Time) {
	s := p.session
	if s.isAnchored() || now.Sub(s.lastArrivalTime) >= gapDuration {
		p.Flush(now)
	}
	header := p.startEmptySegment(media.KindGap)
	header.Duration, header.EndsSegment = media.DurationToTicks(gapDuration), true
	s.cutTime += header.Duration
	p.gapCount++
	p.emitRecord(&media.Record{Header: header}, Progress{})
}

// startEmptySegment returns the header of a segment without media that follows the newest record.
func (p *Packager) startEmptySegment(kind media.Kind) media.Header {
	header := media.Header{
		Position:           media.Position{Sequence: p.last.Sequence + 1},
		Kind:               kind,
		DiscontinuityCount: p.last.DiscontinuityCount,
	}
	header.MediaTime, header.CaptureDate = p.end()
	return header
}

// recordArrival records the arrival of a video frame.
func (s *session) recordArrival(now time.Time) {
	// A backlog's delay falls as it drains. That of a paused clock is constant.
	isCatchingUp := s.clock.latestDelay <= s.resumptionDelay-media.PartTarget.Microseconds()
	if !s.isAnchored() && (s.resumptionTime.IsZero() || now.Sub(s.lastArrivalTime) >= gapDuration || isCatchingUp) {
		s.resumptionTime, s.resumptionDelay = now, s.clock.latestDelay
	}
	s.lastArrivalTime = now
}

// findAnchor restarts packaging at the newest queued keyframe, unless that lies in an interval already listed.
func (s *session) findAnchor(now time.Time) {
	var keyframe *media.Frame
	for index := range s.rungs {
		if frames := s.rungs[index].frames; len(frames) > 0 && (keyframe == nil || frames[0].DecodeTime > keyframe.DecodeTime) {
			keyframe = &frames[0]
		}
	}
	if keyframe == nil {
		return
	}
	if s.hasStarted && keyframe.DecodeTime < s.cutTime-alignmentTolerance {
		if now.Sub(s.resumptionTime) < catchUpTimeout {
			return
		}
		s.clock.resetHistory()
	}
	s.hasStarted, s.isAtAnchor = true, true
	s.cutTime, s.audioStartTime = keyframe.DecodeTime, keyframe.DecodeTime
	s.admitRungs()
}
