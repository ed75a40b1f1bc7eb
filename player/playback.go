package player

import (
	"slices"
	"time"

	"vaselka/player/latency"
)

// maxSourceDelayError is how far the true source delay may exceed one that is not measured. An encoder's lookahead
// and frame threads add that much with the defaults of OBS.
const maxSourceDelayError = 600 * time.Millisecond

// extensionDecayDivisor lets the deadline's extension fall by 5% of the media time, which playback follows by its rate.
const extensionDecayDivisor = 20

// playhead is the point of playback. It is stored for one instant and extrapolated from there, so playback needs
// no tick. It only ever moves forward.
type playhead struct {
	part   Part
	offset time.Duration
	time   time.Duration
	// rate is 0 unless the first entry of the queue is being displayed.
	rate float64
	rung int
}

// advancePlayback reports and removes the parts that have been displayed to their end by now. It must run before an
// event changes the queue, so that media never plays before it arrived.
func (s *session) advancePlayback(now time.Duration) {
	for s.playhead.rate > 0 {
		end := s.playhead.time + time.Duration(float64(s.playhead.part.Duration-s.playhead.offset)/s.playhead.rate)
		if end > now {
			return
		}
		s.reportInterval(end, s.playhead.part.Duration)
		if !s.loadNextPart() {
			s.playhead.rate, s.state = 0, StateStalled
			s.stallCount++
		}
	}
}

// loadNextPart discards the entries that the playhead has passed, and moves it to the next one if that is playable.
func (s *session) loadNextPart() (isLoaded bool) {
	passedCount := 0
	for ; passedCount < len(s.queue) && s.queue[passedCount].isPlayable(); passedCount++ {
		next := &s.queue[passedCount]
		order := next.Position.Compare(s.playhead.part.Position)
		if next.kind == RequestInit || order < 0 || (order == 0 && s.playhead.offset >= next.Duration) {
			continue
		}
		if order > 0 {
			s.playhead.offset = 0
		}
		s.playhead.part, s.playhead.rung, isLoaded = next.Part, int(next.rung), true
		break
	}
	s.queue, s.receivedCount = slices.Delete(s.queue, 0, passedCount), max(0, s.receivedCount-passedCount)
	return isLoaded
}

// reportInterval moves the playhead to endOffset at endTime, and reports the media in between as displayed.
func (s *session) reportInterval(endTime, endOffset time.Duration) {
	head := &s.playhead
	if endOffset > head.offset {
		s.recordDisplayedTime(endTime)
		s.driver.ReportInterval(Interval{
			Start: head.time, End: endTime, Position: head.part.Position, Timeline: head.part.Timeline,
			Rung: head.rung, Bitrate: s.queue[0].bitrate, Offset: head.offset, MediaDuration: endOffset - head.offset,
			CaptureDate: time.Unix(0, int64(head.part.Date+head.offset)),
		})
	}
	head.time, head.offset = endTime, endOffset
}

func (s *session) playheadOffset(now time.Duration) time.Duration {
	head := &s.playhead
	return min(head.part.Duration, head.offset+time.Duration(float64(now-head.time)*head.rate))
}

// captureTime estimates when the first frame of part was captured, on the driver's clock.
func (s *session) captureTime(part *Part) time.Duration {
	return s.clock.earliestArrival(part) - part.Duration - s.pathDelay()
}

func (s *session) findSegmentCapturedAt(captureTime time.Duration) Position {
	return s.playlist.findSegmentAt(s.clock.liveDate(captureTime + s.pathDelay()))
}

// pathDelay returns the least time from the capture of a part's end to its arrival, less the deadline's extension.
func (s *session) pathDelay() time.Duration {
	sourceDelay := s.clock.sourceDelay
	if !s.playlist.isSourceDelayMeasured {
		sourceDelay = max(sourceDelay, s.config.SourceDelay)
	}
	return sourceDelay + s.clock.upstreamDelay + s.roundTrip.minimum/2 - s.deadlineExtension
}

// updateDeadlineExtension follows each new part. While no frame can be displayed in time, the deadline is extended by
// the recent peak of the path delay, so that playback has an ordinary buffer and skips nothing.
func (s *session) updateDeadlineExtension() {
	pathDelay, partDuration, deadline := s.pathDelay()+s.deadlineExtension, s.playlist.partTarget, convertSeconds(deadlineSeconds)
	slack := deadline - s.deadlineMargin() - s.config.ResumeBuffer - partDuration - pathDelay
	switch {
	case slack > partDuration || slack > 0 && s.deadlineExtension == 0:
		s.deadlineExtension = 0
	case s.deadlineExtension > pathDelay+deadline:
		s.deadlineExtension = pathDelay // A backlog is draining, and playback follows it by a seek.
	default:
		s.deadlineExtension = max(pathDelay, s.deadlineExtension-partDuration/extensionDecayDivisor)
	}
}

// deadlineMargin returns how much later than the player estimates a frame may be on the screen.
func (s *session) deadlineMargin() time.Duration {
	if s.config.SourceDelay > 0 || s.playlist.isSourceDelayMeasured {
		return s.config.DisplayDelay
	}
	return s.config.DisplayDelay + maxSourceDelayError
}

func (s *session) measurePlayback(now time.Duration) latency.State {
	offset := s.playheadOffset(now)
	state := latency.State{
		Now: now.Seconds(), HasStarted: s.state != StateStarting, IsPlaying: s.playhead.rate > 0,
		StallCount: s.stallCount, Rate: s.playhead.rate, IsSourceLate: s.deadlineExtension > 0,
		Throughput: s.strategy.Estimator.Throughput(), MinRoundTrip: s.roundTrip.minimum.Seconds(),
		FollowsSourceLoss: s.playhead.part.Position.Sequence <= s.clock.epochStart.Sequence+1,
		Latency:           (now - s.captureTime(&s.playhead.part) - offset).Seconds(),
		Margin:            (s.deadlineMargin() + s.clock.joinError).Seconds(), ResumeBuffer: s.config.ResumeBuffer.Seconds(),
		MinLatency: (s.pathDelay() + s.playlist.partTarget).Seconds(),
		HoldBack:   (s.playlist.partHoldBack + s.pathDelay()).Seconds(),
	}
	last, buffer := &s.playhead.part, time.Duration(0)
	for index := 0; index < len(s.queue) && s.queue[index].isPlayable(); index++ {
		next := &s.queue[index]
		if index == 0 {
			buffer = next.Duration - offset
		} else if next.kind != RequestInit && last.Position.IsBefore(next.Position) {
			last, buffer = &next.Part, buffer+next.Duration
		}
	}
	state.Buffer = buffer.Seconds()
	state.BufferEndLatency = (now - s.captureTime(last) - last.Duration).Seconds()
	return state
}

// controlPlayback lets the latency controller start playback, set its rate and seek.
func (s *session) controlPlayback(now time.Duration) {
	if s.playhead.rate == 0 && !s.loadNextPart() {
		s.playback.Buffer, s.playback.Rate = 0, 0
		return
	}
	s.playback = s.measurePlayback(now)
	decision := s.strategy.Controller.Decide(&s.playback)
	if !s.playback.IsPlaying && s.playback.Buffer < s.playback.ResumeBuffer {
		decision = latency.Decision{}
	}
	if s.playlist.HasEnded && decision.Rate == 0 {
		decision.Rate = 1
	}
	if decision.Delay > 0 {
		s.wakeAt(now + convertSeconds(decision.Delay))
	}
	isSeeking := decision.SeekLatency > 0 && decision.SeekLatency < s.playback.Latency
	if decision.Rate == s.playhead.rate && !isSeeking {
		return
	}
	s.reportInterval(now, s.playheadOffset(now))
	if isSeeking && !s.seek(now, now-convertSeconds(decision.SeekLatency)) {
		decision.Rate = 0
	}
	s.playhead.rate = decision.Rate
	if decision.Rate > 0 {
		s.state = StatePlaying
	} else if s.state == StatePlaying {
		s.state = StateStalled
	}
}

// seek moves the playhead forward to the frame captured at captureTime, and reports whether that is buffered. The
// frames in between are decoded but not displayed, so a seek within the buffer needs no keyframe.
func (s *session) seek(now, captureTime time.Duration) (isBuffered bool) {
	for s.loadNextPart() {
		offset := captureTime - s.captureTime(&s.playhead.part)
		s.playhead.offset = min(max(offset, s.playhead.offset), s.playhead.part.Duration)
		if offset < s.playhead.part.Duration {
			return true
		}
	}
	start := s.findSegmentCapturedAt(captureTime)
	if s.firstOutstandingPosition().IsBefore(start) {
		s.jumpTo(start)
	}
	s.stallCount++
	s.playhead.time = now
	return false
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
