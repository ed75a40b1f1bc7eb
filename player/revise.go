package player

import (
	"time"

	"vaselka/player/abr"
)

const (
	// A part is reviewed once it is overdueLag later than its earliest arrival, and then every reviewInterval. On a
	// healthy link neither timer expires.
	overdueLag     = 300 * time.Millisecond
	reviewInterval = 100 * time.Millisecond
)

// reviseFetch lets the selector abandon the segment that holds up playback, for a lower rung.
func (p *Player) reviseFetch(now time.Duration) {
	index := p.findFirstOutstanding()
	for index < len(p.queue) && !p.queue[index].canBeAbandoned() {
		index++
	}
	var pending entry
	if index < len(p.queue) {
		pending = p.queue[index]
	} else {
		pending.Part, pending.isListed = p.playlist.part(p.cursor.position)
		pending.rung = int8(p.cursor.rung)
	}
	if reviewTime := p.clock.earliestArrival(&pending.Part) + overdueLag; now < reviewTime {
		p.wakeAt(reviewTime)
		return
	}
	if pending.rung <= 0 || (!pending.isListed && (!p.canPredict || p.playlist.HasEnded)) {
		return // There is no lower rung, or it is the source that is late.
	}
	p.wakeAt(now + reviewInterval)
	state := p.describeFetch(now, &pending.Part)
	state.Rung = int(pending.rung)
	if pending.request != 0 {
		state.Transfer = p.describeTransfer(now, &pending)
	}
	rung := p.absence.rungs.FindNearestOther(p.strategy.Selector.ReviseRung(state), len(p.bitrates))
	if rung >= state.Rung {
		return
	}
	if pending.request != 0 {
		state.Transfer.IsPartial = true
		p.strategy.Estimator.AddSample(&state.Transfer)
	}
	p.abandonFrom(now, index)
	p.nextRung = rung
}

// abandonFrom cancels the requests from index on, and moves the cursor to the start of the first incomplete segment.
// Parts that are already in the edge's socket arrive whether they are cancelled or not, so they are kept and played.
func (p *Player) abandonFrom(now time.Duration, index int) {
	for committed := p.strategy.CommittedBytes; index < len(p.queue); index++ {
		outstanding := &p.queue[index]
		committed -= outstanding.remainingByteCount()
		if committed <= 0 || now < p.clock.earliestArrival(&outstanding.Part)-p.roundTrip.minimum {
			break
		}
		outstanding.isSuperseded = true
	}
	p.truncateQueue(index)
	next, _ := p.playlist.part(p.cursor.position)
	p.cursor = cursor{position: Position{Sequence: next.Position.Sequence}, rung: noRung}
}

// skipLateSegment moves the cursor to the next segment, if that has begun and the selector abandons the rest of
// this one. Outstanding requests stay: their bytes have mostly left the edge, and a cancel would only waste them.
func (p *Player) skipLateSegment(now time.Duration, part *Part) (isSkipped bool) {
	if now < p.clock.earliestArrival(part)+overdueLag {
		return false
	}
	next, isListed := p.playlist.part(Position{Sequence: part.Position.Sequence + 1})
	hasBegun := isListed || (p.canPredict && !p.playlist.HasEnded && now > p.clock.earliestArrival(&next))
	if !hasBegun || !p.strategy.Selector.ShouldSkip(p.describeFetch(now, part)) {
		return false
	}
	p.cursor = cursor{position: next.Position, rung: noRung}
	return true
}

// jumpTo cancels the outstanding requests and continues from the start of a segment.
func (p *Player) jumpTo(start Position) {
	p.truncateQueue(p.findFirstOutstanding())
	p.cursor = cursor{position: start, rung: noRung}
}

// isAheadOfChannel reports whether the player waits for a part that is further away than it would ever request. A
// skip converts a date to a sequence number, which is too high if an outage then turns out to have used no numbers.
func (p *Player) isAheadOfChannel(now time.Duration) bool {
	awaited, isListed := p.playlist.part(p.firstOutstandingPosition())
	return !isListed && p.clock.earliestArrival(&awaited)-now > maxLookahead+p.playlist.segmentDuration
}

func (p *Player) firstOutstandingPosition() Position {
	if index := p.findFirstOutstanding(); index < len(p.queue) {
		return p.queue[index].Position
	}
	return p.cursor.position
}

// describeFetch returns the selector's view of the decision about part. It is valid until the next call.
func (p *Player) describeFetch(now time.Duration, part *Part) *abr.State {
	p.fetchState = abr.State{
		Now: now.Seconds(), Bitrates: p.bitrates, Rung: p.rung, MaxRung: p.findMaxRung(),
		Throughput: p.strategy.Estimator.Throughput(), RoundTrip: p.roundTrip.get().Seconds(),
		MinRoundTrip: p.roundTrip.minimum.Seconds(), ServerDelay: p.sendClock.peakServerDelay.Seconds(),
		Buffer: p.playback.Buffer, Latency: p.playback.Latency, Rate: p.playback.Rate, StallCount: p.stallCount,
		PartDuration: p.playlist.partDuration().Seconds(), SegmentPartCount: p.playlist.segmentPartCount,
		PartIndex: part.Position.Part, Lag: (now - p.clock.earliestArrival(part)).Seconds(),
		MinLatency: (p.pathDelay() + part.Duration + p.config.DisplayDelay).Seconds(), RecentThroughput: p.arrivals.recentThroughput,
	}
	for index := range p.queue {
		p.fetchState.QueuedByteCount += p.queue[index].remainingByteCount()
	}
	if index := p.findFirstOutstanding(); index < len(p.queue) {
		p.fetchState.OldestLag = max(0, now-p.clock.earliestArrival(&p.queue[index].Part)).Seconds()
	}
	return &p.fetchState
}
