package packager

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// LossTimeout is the time without a part after which gaps start. It lets a stall of one second pass without
	// loss, and keeps playlists changing within the 1.5 target durations that HLS requires.
	LossTimeout = 1500 * time.Millisecond
	gapDuration = time.Second
	// maxUnmarkedDelay is the longest silence of an encoder whose backlog is packaged although no gap has marked it.
	maxUnmarkedDelay = 4 * time.Second
	// lateKeyframeDelay is how long a keyframe in an interval that gaps have marked waits for a backlog to deliver a newer one.
	// A backlog has arrived once no picture has followed for backlogTimeout.
	lateKeyframeDelay, backlogTimeout = 2 * media.PartTarget, media.PartTarget / 2
)

// Deadline returns the time at which Tick must next be called. It is zero if there is none.
func (p *Packager) Deadline() time.Time {
	if !p.HasStarted() || p.IsEnded() {
		return time.Time{}
	}
	if s := p.session; p.IsLossMarked() && !s.isAnchored() && s.findNewestKeyframe() != nil {
		return slices.MinFunc([]time.Time{p.lossDeadline, s.keyframeArrivalTime.Add(lateKeyframeDelay), s.lastArrivalTime.Add(backlogTimeout)}, time.Time.Compare)
	}
	return p.lossDeadline
}

// RestartLossTimeout postpones the next gap. A caller uses it when the cluster, not the encoder, held frames back.
func (p *Packager) RestartLossTimeout(now time.Time) { p.lossDeadline = now.Add(LossTimeout) }

// Tick publishes a late keyframe that has waited, and emits the gaps that are due, or the end once they have lasted for the idle timeout.
func (p *Packager) Tick(now time.Time) {
	for deadline := p.Deadline(); !deadline.IsZero() && !now.Before(deadline); deadline = p.Deadline() {
		isGapDue := deadline.Equal(p.lossDeadline)
		if p.IsEmpty() {
			p.prepareFirstGap(now)
		} else if isGapDue && time.Duration(p.gapCount)*gapDuration >= p.config.IdleTimeout {
			p.End(now)
			return
		}
		if s := p.session; !s.isAnchored() && (p.unlistedDuration == 0 || !isGapDue) {
			if s.findAnchor(true); s.isAnchored() {
				p.packageParts(&s.findLeader().frames[0], now)
				continue
			}
		}
		p.emitGap(now, deadline)
		p.lossDeadline = deadline.Add(gapDuration)
	}
}

// emitGap takes dueTime, because a part that it flushes moves p.lossDeadline.
func (p *Packager) emitGap(now, dueTime time.Time) {
	s := p.session
	if s.isAnchored() || now.Sub(s.lastArrivalTime) >= gapDuration {
		p.Flush(now)
	}
	header := p.startFirstSegment(p.ConvertToDate(now.Add(-LossTimeout)).Round(time.Microsecond))
	if !p.IsEmpty() {
		header = p.startEmptySegment(media.KindGap)
	}
	header.Kind, header.Duration, header.EndsSegment = media.KindGap, media.DurationToTicks(gapDuration), true
	p.dateGap(&header, dueTime)
	p.setGapDelay(&header, dueTime)
	p.recordStallStart()
	s.cutTime += header.Duration
	p.gapCount++
	p.emitRecord(&media.Record{Header: header}, Progress{}, now)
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

// postponeGap keeps a slow host from being taken for a silent one. Frames that never complete a part do not stop the log.
func (p *Packager) postponeGap(frame *media.Frame, now time.Time) {
	if p.session.findLeader() != &p.session.rungs[frame.Track] {
		return
	}
	if p.unlistedDuration += int64(frame.Duration); p.unlistedDuration <= int64(partTarget)+maxRungSkew {
		p.lossDeadline = selectLaterTime(p.lossDeadline, now.Add(gapDuration))
	}
}

// endSegmentBeforeLoss packages the frames that precede a loss mark, or a silence of more than
// maxUnmarkedDelay. Such a silence has no gaps if this node was paused too. delayIncrease is how much later frame is than
// the previous one.
func (p *Packager) endSegmentBeforeLoss(frame *media.Frame, delayIncrease time.Duration, now time.Time) {
	s := p.session
	if delayIncrease > maxUnmarkedDelay {
		p.flushVideo(now)
		s.cutTime = max(s.cutTime, frame.DecodeTime+media.DurationToTicks(delayIncrease-LossTimeout))
	} else if frame.FollowsLoss && s.findLeader() == &s.rungs[frame.Track] {
		p.flushVideo(now)
	}
}

// findNewestKeyframe returns the keyframe at which a session without an anchor would restart, or nil.
func (s *session) findNewestKeyframe() (keyframe *media.Frame) {
	for index := range s.rungs {
		if frames := s.rungs[index].frames; len(frames) > 0 && (keyframe == nil || frames[0].DecodeTime > keyframe.DecodeTime) {
			keyframe = &frames[0]
		}
	}
	return keyframe
}

// findAnchor restarts packaging at the newest queued keyframe. One in an interval that gaps have marked is late.
func (s *session) findAnchor(acceptsLateKeyframe bool) {
	keyframe := s.findNewestKeyframe()
	if keyframe == nil {
		return
	}
	if s.hasStarted && keyframe.DecodeTime < s.cutTime-alignmentTolerance && !acceptsLateKeyframe {
		return
	}
	s.hasStarted, s.isAtAnchor, s.hasRecentAudio, s.hasUnmarkedAudioLoss = true, true, false, false
	s.cutTime, s.audioStartTime = keyframe.DecodeTime, keyframe.DecodeTime
	s.dropGroupTails()
	s.admitRungs()
}
