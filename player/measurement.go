package player

import (
	"time"

	"vaselka/player/estimator"
)

// arrivals describes the media that arrived last.
type arrivals struct {
	lastByteTime, lastCompletionTime time.Duration
	// edgeWaitEnd is the last time at which the link was known to be idle because the edge had not sent the awaited part.
	edgeWaitEnd time.Duration
	// lastPartWait is the result of measureIdleWait for the last part.
	lastPartWait time.Duration
	// followsOutage reports that the response in progress was interrupted for longer than the deadline.
	followsOutage bool
	// recentThroughput is that of the last part alone. recentLinkRate leaves out the wait for its first byte, which
	// may be a long round trip.
	recentThroughput, recentLinkRate float64
}

func (s *session) recordProgress(now time.Duration, transfer *entry, byteCount int) {
	received := int32(byteCount) - transfer.precedingByteCount
	if received <= transfer.byteCount && (transfer.hasHeaders || transfer.precedingByteCount > 0) {
		return
	}
	if !transfer.hasHeaders {
		transfer.hasHeaders, transfer.firstByteTime = true, now
	}
	transfer.byteCount = received
	s.arrivals.followsOutage = s.arrivals.followsOutage || now-s.arrivals.lastByteTime > convertSeconds(deadlineSeconds)
	s.arrivals.lastByteTime = now
	if now <= transfer.firstByteTime {
		transfer.firstReadByteCount = received
	}
	s.failover.receiveTime = max(s.failover.receiveTime, now)
	s.failover.progressTime = max(s.failover.progressTime, now)
}

func (s *session) completeEntry(now time.Duration, transfer *entry, byteCount int) {
	s.recordProgress(now, transfer, byteCount)
	transfer.isReceived = true
	if transfer.kind != RequestInit {
		s.failover.contactCount = 0
		s.fetchState.Transfer = s.describeTransfer(now, transfer)
		s.addSample(&s.fetchState.Transfer)
		s.arrivals.lastPartWait = s.measureIdleWait(now, transfer)
		if transfer.firstByteTime > s.arrivals.lastCompletionTime+maxBackToBackTime {
			s.sendClock.peakServerDelay = max(s.sendClock.peakServerDelay, min(s.measureUpstreamWait(now, transfer), maxServerDelay))
		}
	}
	s.arrivals.lastCompletionTime = now
}

func (s *session) addSample(sample *estimator.Sample) {
	bitCount, busyTime := sample.MeasureService()
	s.arrivals.recentThroughput = bitCount / busyTime
	if s.arrivals.followsOutage {
		// The sample mostly measures the outage. Believing it would skip media that can still be on time.
		s.arrivals.recentThroughput, s.arrivals.followsOutage = max(s.arrivals.recentThroughput, 2*s.bitrates[0]), false
	}
	s.arrivals.recentLinkRate = max(s.arrivals.recentThroughput, sample.MeasureBodyRate())
	s.strategy.Estimator.AddSample(sample)
	s.strategy.Selector.ObserveTransfer(sample)
}

// upstreamWaitFactor is the wait for a part that a far edge may cause, in multiples of its upstream delay. It lists a part before it
// has received it, and needs a round trip for a new rung or a lost packet. That wait says nothing about the viewer's link.
const upstreamWaitFactor = 4

func (s *session) predictDueTime(transfer *entry) time.Duration {
	return max(s.clock.earliestArrival(&transfer.Part)+s.sendClock.serverDelay, transfer.requestTime+s.roundTrip.minimum, s.arrivals.edgeWaitEnd)
}

const (
	// maxAnswerTime is the time in which an edge answers a blocking request.
	maxAnswerTime = 600 * time.Millisecond
	// minMediaPause exceeds the time between two parts.
	minMediaPause = 300 * time.Millisecond
	// maxEdgeWait leaves the time for a segment on a higher rung, and for its refetch, before the deadline.
	maxEdgeWait = 1500 * time.Millisecond
)

// recordEdgeAnswer follows an answer of the active edge, which would have arrived at idleArrivalTime on an idle link. A
// timely answer after a pause of the media shows that the link works, and that the edge or its source is late. A lower rung
// would not arrive sooner, and all of the edge's viewers would refetch their segment at once (journal/peak-bitrate.md).
func (s *session) recordEdgeAnswer(now, idleArrivalTime, requestTime time.Duration) {
	if now-requestTime <= maxAnswerTime+s.roundTrip.minimum && idleArrivalTime-s.arrivals.lastByteTime > minMediaPause {
		s.arrivals.edgeWaitEnd = idleArrivalTime
	}
}

// measureServerDelay returns the share of the lag of part, and of the outstanding ones, that is not due to the link.
func (s *session) measureServerDelay(now time.Duration, part *Part) time.Duration {
	oldestArrival := min(now-s.measureOldestLag(now), s.clock.earliestArrival(part))
	return max(s.sendClock.peakServerDelay, min(s.arrivals.edgeWaitEnd-oldestArrival, maxEdgeWait))
}

func (s *session) measureUpstreamWait(now time.Duration, transfer *entry) time.Duration {
	if transfer.hasHeaders {
		now = transfer.firstByteTime
	}
	return min(max(0, now-s.predictDueTime(transfer)), s.getAllowedPartWait())
}

// getAllowedPartWait returns the wait for a part that a far edge or a polling cache may cause.
func (s *session) getAllowedPartWait() time.Duration {
	return upstreamWaitFactor*s.clock.upstreamDelay + s.pathway.polling.getAllowance()
}

// describeTransfer returns what has been observed of an entry's response up to now.
func (s *session) describeTransfer(now time.Duration, transfer *entry) estimator.Sample {
	earliestArrival := s.clock.earliestArrival(&transfer.Part)
	sample := estimator.Sample{
		RequestTime:        transfer.requestTime.Seconds(),
		FirstByteTime:      now.Seconds(),
		EndTime:            now.Seconds(),
		DueTime:            (s.predictDueTime(transfer) + s.measureUpstreamWait(now, transfer)).Seconds(),
		PreviousEndTime:    s.arrivals.lastCompletionTime.Seconds(),
		PathLag:            min(s.roundTrip.meanLag, s.roundTrip.lastLag).Seconds(),
		PlaylistLag:        s.roundTrip.lastLinkLag.Seconds(),
		Lag:                (now - earliestArrival).Seconds(),
		ByteCount:          float64(transfer.byteCount),
		FirstReadByteCount: float64(transfer.firstReadByteCount),
		EndsSegment:        transfer.Position.Part == s.playlist.segmentPartCount-1,
		IsHinted:           transfer.isHinted,
	}
	if transfer.rung > 0 {
		sample.DeclaredByteCount = float64(transfer.bitrate) / 8 * transfer.Duration.Seconds()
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
	// hasEdgeSample is false while minimum is the router's, which may be much nearer than the edge.
	hasEdgeSample bool
	// meanLag and lastLag include the server delay, because requests wait at a busy edge too. lastLinkLag does not.
	meanLag, lastLag, lastLinkLag time.Duration
}

// addResponseTime records the time from a request to its first byte, which is at least one round trip.
func (r *roundTripEstimator) addResponseTime(elapsed time.Duration, isFromEdge bool) {
	if !r.hasEdgeSample || isFromEdge && elapsed < r.minimum {
		r.minimum, r.hasEdgeSample = elapsed, isFromEdge
	}
}

func (r *roundTripEstimator) addLag(lag, linkLag time.Duration) {
	const maxLag = 250 * time.Millisecond // A longer one is an outage or a queue.
	r.lastLag, r.lastLinkLag = lag, linkLag
	r.meanLag += (min(lag, maxLag) - r.meanLag) / 8
}

func (r *roundTripEstimator) get() time.Duration { return r.minimum + 2*r.meanLag }
