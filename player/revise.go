package player

import (
	"time"

	"vaselka/player/abr"
	"vaselka/player/estimator"
)

const (
	// A part is reviewed once it is overdueLag later than its earliest arrival, and then every reviewInterval. On a
	// healthy link neither timer expires.
	overdueLag     = 300 * time.Millisecond
	reviewInterval = 100 * time.Millisecond
)

// reviseFetch lets the selector abandon the segment that holds up playback, for a lower rung or a later segment.
func (p *Player) reviseFetch(now time.Duration) {
	index := p.findFirstOutstanding()
	for index < len(p.queue)-1 && p.queue[index].kind == RequestInit {
		index++
	}
	var pending entry
	if index < len(p.queue) {
		pending = p.queue[index]
	} else {
		pending.Part, pending.isListed = p.playlist.getPart(p.cursor.position)
		pending.rung = int8(p.cursor.rung)
	}
	if reviewTime := p.clock.getEarliestArrival(&pending.Part) + overdueLag; now < reviewTime {
		p.wakeAt(reviewTime)
		return
	}
	if !pending.isListed && (!p.canPredict || p.playlist.HasEnded) {
		return // The source is late, which no other rung or segment can repair.
	}
	p.wakeAt(now + reviewInterval)
	state := p.describeFetch(now, &pending.Part)
	state.Rung = int(pending.rung)
	if pending.request != 0 {
		state.Transfer = p.describeTransfer(now, &pending)
		_, state.QueuedByteCount = p.measureOutstanding()
	}
	p.applyRevision(now, &pending, state, p.strategy.selector.Revise(state))
}

func (p *Player) applyRevision(now time.Duration, pending *entry, state *abr.State, revision abr.Revision) {
	start := Position{Sequence: pending.Position.Sequence + uint64(revision.SkippedSegmentCount)}
	if revision.SkippedSegmentCount > 0 {
		// Only a segment that has begun is worth a jump.
		newest := p.playlist.findSegmentAt(p.clock.getLiveDate(now))
		if !p.canPredict {
			newest.Sequence = p.playlist.getLastPart().Position.Sequence
		}
		start.Sequence = min(start.Sequence, newest.Sequence)
	}
	isSkipping := start.Sequence > pending.Position.Sequence
	if !isSkipping && (!revision.IsAbandoned || revision.Rung >= state.Rung) {
		return
	}
	if pending.request != 0 {
		state.Transfer.IsPartial = true
		p.strategy.estimator.AddSample(&state.Transfer)
	}
	p.jumpTo(start)
	if revision.IsAbandoned {
		p.nextRung = revision.Rung
	}
}

// jumpTo cancels the outstanding requests and continues from the start of a segment.
func (p *Player) jumpTo(start Position) {
	p.truncateQueue(p.findFirstOutstanding())
	p.cursor = cursor{position: start, rung: noRung}
}

func (p *Player) getFirstOutstandingPosition() Position {
	if index := p.findFirstOutstanding(); index < len(p.queue) {
		return p.queue[index].Position
	}
	return p.cursor.position
}

// describeFetch returns the selector's view of the decision about part. It is valid until the next call.
func (p *Player) describeFetch(now time.Duration, part *Part) *abr.State {
	p.fetchState = abr.State{
		Now: now.Seconds(), Bitrates: p.bitrates, Rung: p.rung,
		Throughput: p.strategy.estimator.GetThroughput(), RoundTrip: p.roundTrip.get().Seconds(),
		Buffer: p.playback.Buffer, Latency: p.playback.Latency, Rate: p.playback.Rate, StallCount: p.stallCount,
		PartDuration: p.playlist.getPartDuration().Seconds(), SegmentPartCount: p.playlist.segmentPartCount,
		PartIndex: part.Position.Part, Lag: (now - p.clock.getEarliestArrival(part)).Seconds(),
		MinLatency: (p.getPathDelay() + part.Duration).Seconds(),
	}
	return &p.fetchState
}

// describeTransfer returns what has been observed of an entry's response up to now.
func (p *Player) describeTransfer(now time.Duration, transfer *entry) estimator.Sample {
	earliestArrival := p.clock.getEarliestArrival(&transfer.Part)
	sample := estimator.Sample{
		RequestTime: transfer.requestTime.Seconds(), FirstByteTime: now.Seconds(), EndTime: now.Seconds(),
		DueTime:         max(earliestArrival, transfer.requestTime+p.roundTrip.minimum).Seconds(),
		PreviousEndTime: p.lastCompletionTime.Seconds(),
		ByteCount:       float64(transfer.byteCount), FirstReadByteCount: float64(transfer.firstReadByteCount),
		EndsSegment: transfer.Position.Part == p.playlist.segmentPartCount-1, IsHinted: transfer.isHinted,
	}
	if transfer.hasHeaders {
		sample.FirstByteTime = transfer.firstByteTime.Seconds()
	}
	return sample
}

// roundTripEstimator tracks the round-trip time. A held request does not measure it, so the current value is
// inferred from the lag of playlists.
type roundTripEstimator struct {
	minimum time.Duration
	meanLag time.Duration
}

// addResponseTime records the time from a request to its first byte, which is at least one round trip.
func (r *roundTripEstimator) addResponseTime(elapsed time.Duration) {
	if r.minimum == 0 || elapsed < r.minimum {
		r.minimum = max(elapsed, time.Microsecond)
	}
}

func (r *roundTripEstimator) addLag(lag time.Duration) {
	const maxLag = 250 * time.Millisecond // A longer one is an outage or a queue.
	r.meanLag += (min(lag, maxLag) - r.meanLag) / 8
}

func (r *roundTripEstimator) get() time.Duration { return r.minimum + 2*r.meanLag }
