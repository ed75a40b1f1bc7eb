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
func (s *session) reviseFetch(now time.Duration) {
	index := s.findFirstOutstanding()
	for index < len(s.queue) && !s.queue[index].canBeAbandoned() {
		index++
	}
	var pending entry
	if index < len(s.queue) {
		pending = s.queue[index]
	} else {
		pending.Part, pending.isListed = s.playlist.part(s.cursor.position)
		pending.rung = int8(s.cursor.rung)
	}
	if reviewTime := s.clock.earliestArrival(&pending.Part) + overdueLag; now < reviewTime {
		s.wakeAt(reviewTime)
		return
	}
	if pending.rung <= 0 || (!pending.isListed && (!s.canPredict || s.playlist.HasEnded)) {
		return // There is no lower rung, or it is the source that is late.
	}
	s.wakeAt(now + reviewInterval)
	state := s.describeFetch(now, &pending.Part)
	state.Rung = int(pending.rung)
	if pending.request != 0 {
		state.Transfer = s.describeTransfer(now, &pending)
	}
	rung := s.absence.rungs.FindNearestOther(s.strategy.Selector.ReviseRung(state), len(s.bitrates))
	if rung >= state.Rung {
		return
	}
	if pending.request != 0 {
		state.Transfer.IsPartial = true
		s.strategy.Estimator.AddSample(&state.Transfer)
	}
	s.abandonFrom(now, index)
	s.nextRung = rung
}

// abandonFrom cancels the requests from index on, and moves the cursor to the start of the first incomplete segment.
// Parts that are already in the edge's socket arrive whether they are cancelled or not, so they are kept and played.
func (s *session) abandonFrom(now time.Duration, index int) {
	for ; s.strategy.KeepsSentParts && index < len(s.queue); index++ {
		outstanding := &s.queue[index]
		if now < s.clock.earliestArrival(&outstanding.Part)-s.roundTrip.minimum {
			break
		}
		outstanding.isSuperseded = true
	}
	s.truncateQueue(index)
	next, _ := s.playlist.part(s.cursor.position)
	s.cursor = cursor{position: Position{Sequence: next.Position.Sequence}, rung: noRung}
}

// skipLateSegment moves the cursor to the next segment, if that has begun and the selector abandons the rest of
// this one. Outstanding requests stay: their bytes have mostly left the edge, and a cancel would only waste them.
func (s *session) skipLateSegment(now time.Duration, part *Part) (isSkipped bool) {
	if now < s.clock.earliestArrival(part)+overdueLag {
		return false
	}
	next, isListed := s.playlist.part(Position{Sequence: part.Position.Sequence + 1})
	hasBegun := isListed || (s.canPredict && !s.playlist.HasEnded && now > s.clock.earliestArrival(&next))
	if !hasBegun || !s.strategy.Selector.ShouldSkip(s.describeFetch(now, part)) {
		return false
	}
	s.cursor = cursor{position: next.Position, rung: noRung}
	// One step covers any number of expired segments, as after a long suspension.
	if oldest := s.findSegmentCapturedAt(now - convertSeconds(deadlineSeconds) - s.playlist.segmentDuration); next.Position.IsBefore(oldest) {
		s.cursor.position = oldest
	}
	return true
}

// jumpTo cancels the outstanding requests and continues from the start of a segment.
func (s *session) jumpTo(start Position) {
	s.truncateQueue(s.findFirstOutstanding())
	s.cursor = cursor{position: start, rung: noRung}
}

// isAheadOfChannel reports whether the player waits for a part that is further away than it would ever request. A
// skip converts a date to a sequence number, which is too high if an outage then turns out to have used no numbers.
func (s *session) isAheadOfChannel(now time.Duration) bool {
	awaited, isListed := s.playlist.part(s.firstOutstandingPosition())
	return !isListed && s.clock.earliestArrival(&awaited)-now > maxLookahead+s.playlist.segmentDuration
}

func (s *session) firstOutstandingPosition() Position {
	if index := s.findFirstOutstanding(); index < len(s.queue) {
		return s.queue[index].Position
	}
	return s.cursor.position
}

// describeFetch returns the selector's view of the decision about part. It is valid until the next call.
func (s *session) describeFetch(now time.Duration, part *Part) *abr.State {
	s.fetchState = abr.State{
		Now: now.Seconds(), Bitrates: s.bitrates, Rung: s.rung, MaxRung: s.findMaxRung(),
		Throughput: s.strategy.Estimator.Throughput(), RoundTrip: s.roundTrip.get().Seconds(),
		MinRoundTrip: s.roundTrip.minimum.Seconds(), ServerDelay: s.measureServerDelay(now, part).Seconds(),
		Buffer: s.playback.Buffer, Latency: s.playback.Latency, Rate: s.playback.Rate, StallCount: s.stallCount,
		PartDuration: s.playlist.partDuration().Seconds(), SegmentPartCount: s.playlist.segmentPartCount,
		PartIndex: part.Position.Part, Lag: (now - s.clock.earliestArrival(part)).Seconds(),
		MinLatency: (s.pathDelay() + part.Duration + s.config.DisplayDelay).Seconds(), RecentThroughput: s.arrivals.recentThroughput,
	}
	for index := range s.queue {
		s.fetchState.QueuedByteCount += s.queue[index].remainingByteCount()
	}
	s.fetchState.MaxSourceDelay = (s.pathDelay() - s.roundTrip.minimum/2 + s.deadlineMargin() - s.config.DisplayDelay).Seconds()
	s.fetchState.PrecedesJoin = part.Position.IsBefore(s.joinPosition)
	s.fetchState.OldestLag = s.measureOldestLag(now).Seconds()
	return &s.fetchState
}

// measureOldestLag returns the time since the earliest arrival of the oldest outstanding part, or 0.
func (s *session) measureOldestLag(now time.Duration) time.Duration {
	if index := s.findFirstOutstanding(); index < len(s.queue) {
		return max(0, now-s.clock.earliestArrival(&s.queue[index].Part))
	}
	return 0
}
