package player

import (
	"slices"
	"time"

	"vaselka/player/latency"
)

// maxSourceDelayError is how far the true source delay may exceed one that is not measured. An encoder's lookahead
// and frame threads add that much with the defaults of OBS.
const maxSourceDelayError = 600 * time.Millisecond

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
func (p *Player) advancePlayback(now time.Duration) {
	for p.playhead.rate > 0 {
		end := p.playhead.time + time.Duration(float64(p.playhead.part.Duration-p.playhead.offset)/p.playhead.rate)
		if end > now {
			return
		}
		p.reportInterval(end, p.playhead.part.Duration)
		if !p.loadNextPart() {
			p.playhead.rate, p.state = 0, StateStalled
			p.stallCount++
		}
	}
}

// loadNextPart discards the entries that the playhead has passed, and moves it to the next one if that is playable.
func (p *Player) loadNextPart() (isLoaded bool) {
	passedCount := 0
	for ; passedCount < len(p.queue) && p.queue[passedCount].isPlayable(); passedCount++ {
		next := &p.queue[passedCount]
		order := next.Position.Compare(p.playhead.part.Position)
		if next.kind == RequestInit || order < 0 || (order == 0 && p.playhead.offset >= next.Duration) {
			continue
		}
		if order > 0 {
			p.playhead.offset = 0
		}
		p.playhead.part, p.playhead.rung, isLoaded = next.Part, int(next.rung), true
		break
	}
	p.queue = slices.Delete(p.queue, 0, passedCount)
	return isLoaded
}

// reportInterval moves the playhead to endOffset at endTime, and reports the media in between as displayed.
func (p *Player) reportInterval(endTime, endOffset time.Duration) {
	head := &p.playhead
	if endOffset > head.offset {
		p.driver.ReportInterval(Interval{
			Start: head.time, End: endTime, Position: head.part.Position, Timeline: head.part.Timeline,
			Rung: head.rung, Bitrate: p.queue[0].bitrate, Offset: head.offset, MediaDuration: endOffset - head.offset,
			CaptureDate: time.Unix(0, int64(head.part.Date+head.offset)),
		})
	}
	head.time, head.offset = endTime, endOffset
}

func (p *Player) playheadOffset(now time.Duration) time.Duration {
	head := &p.playhead
	return min(head.part.Duration, head.offset+time.Duration(float64(now-head.time)*head.rate))
}

// captureTime estimates when the first frame of part was captured, on the driver's clock.
func (p *Player) captureTime(part *Part) time.Duration {
	return p.clock.earliestArrival(part) - part.Duration - p.pathDelay()
}

// pathDelay returns the least time from the capture of a part's end to its arrival.
func (p *Player) pathDelay() time.Duration {
	if p.config.SourceDelay > 0 && !p.playlist.isSourceDelayMeasured {
		return p.config.SourceDelay + p.roundTrip.minimum/2
	}
	return p.clock.sourceDelay + p.roundTrip.minimum/2
}

// deadlineMargin returns how much later than the player estimates a frame may be on the screen.
func (p *Player) deadlineMargin() time.Duration {
	if p.config.SourceDelay > 0 || p.playlist.isSourceDelayMeasured {
		return p.config.DisplayDelay
	}
	return p.config.DisplayDelay + maxSourceDelayError
}

func (p *Player) measurePlayback(now time.Duration) latency.State {
	offset := p.playheadOffset(now)
	state := latency.State{
		Now: now.Seconds(), HasStarted: p.state != StateStarting, IsPlaying: p.playhead.rate > 0,
		StallCount: p.stallCount, Rate: p.playhead.rate,
		Latency: (now - p.captureTime(&p.playhead.part) - offset).Seconds(),
		Margin:  p.deadlineMargin().Seconds(), ResumeBuffer: p.config.ResumeBuffer.Seconds(),
		HoldBack: (p.playlist.partHoldBack + p.pathDelay()).Seconds(),
	}
	last, buffer := &p.playhead.part, time.Duration(0)
	for index := 0; index < len(p.queue) && p.queue[index].isPlayable(); index++ {
		next := &p.queue[index]
		if index == 0 {
			buffer = next.Duration - offset
		} else if next.kind != RequestInit && last.Position.IsBefore(next.Position) {
			last, buffer = &next.Part, buffer+next.Duration
		}
	}
	state.Buffer = buffer.Seconds()
	state.BufferEndLatency = (now - p.captureTime(last) - last.Duration).Seconds()
	return state
}

// controlPlayback lets the latency controller start playback, set its rate and seek.
func (p *Player) controlPlayback(now time.Duration) {
	if p.playhead.rate == 0 && !p.loadNextPart() {
		p.playback.Buffer, p.playback.Rate = 0, 0
		return
	}
	p.playback = p.measurePlayback(now)
	decision := p.strategy.Controller.Decide(&p.playback)
	if !p.playback.IsPlaying && p.playback.Buffer < p.playback.ResumeBuffer {
		decision = latency.Decision{}
	}
	if p.playlist.HasEnded && decision.Rate == 0 {
		decision.Rate = 1
	}
	isSeeking := decision.SeekLatency > 0 && decision.SeekLatency < p.playback.Latency
	if decision.Rate == p.playhead.rate && !isSeeking {
		return
	}
	p.reportInterval(now, p.playheadOffset(now))
	if isSeeking && !p.seek(now, now-convertSeconds(decision.SeekLatency)) {
		decision.Rate = 0
	}
	p.playhead.rate = decision.Rate
	if decision.Rate > 0 {
		p.state = StatePlaying
	} else if p.state == StatePlaying {
		p.state = StateStalled
	}
}

// seek moves the playhead forward to the frame captured at captureTime, and reports whether that is buffered. The
// frames in between are decoded but not displayed, so a seek within the buffer needs no keyframe.
func (p *Player) seek(now, captureTime time.Duration) (isBuffered bool) {
	for p.loadNextPart() {
		offset := captureTime - p.captureTime(&p.playhead.part)
		p.playhead.offset = min(max(offset, p.playhead.offset), p.playhead.part.Duration)
		if offset < p.playhead.part.Duration {
			return true
		}
	}
	start := p.playlist.findSegmentAt(p.clock.liveDate(captureTime + p.pathDelay()))
	if p.firstOutstandingPosition().IsBefore(start) {
		p.jumpTo(start)
	}
	p.stallCount++
	p.playhead.time = now
	return false
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
