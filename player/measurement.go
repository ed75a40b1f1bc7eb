package player

import (
	"time"

	"vaselka/player/estimator"
)

// outageGap is the time without a media byte that counts as an outage and not as a low rate.
const outageGap = time.Second

// arrivals describes the media that arrived last.
type arrivals struct {
	lastByteTime, lastCompletionTime time.Duration
	// followsOutage reports that the response in progress was interrupted or delayed by an outage.
	followsOutage bool
	// recentThroughput is that of the last part alone.
	recentThroughput, peak, lastRTT float64
}

func (s *session) recordProgress(now time.Duration, transfer *entry, byteCount int) {
	received := int32(byteCount) - transfer.precedingByteCount
	if received <= transfer.byteCount && (transfer.hasHeaders || transfer.precedingByteCount > 0) {
		return
	}
	if !transfer.hasHeaders {
		transfer.hasHeaders, transfer.firstByteTime = true, now
	}
	delta := received-transfer.byteCount
	transfer.byteCount = received
	s.arrivals.followsOutage = s.arrivals.followsOutage || now-s.arrivals.lastByteTime > outageGap+convertSeconds(xOG*8*float64(delta)/s.strategy.Estimator.Throughput())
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
		e := s.clock.earliestArrival(&transfer.Part)-s.roundTrip.minimum
		sample := min(max(0,(now - max(transfer.requestTime, e)).Seconds() - 8*(transfer.ahead+float64(transfer.byteCount))/max(s.arrivals.peak, s.strategy.Estimator.Throughput())), xWM)
		s.roundTrip.idleRTT += (min(sample, s.arrivals.lastRTT) - s.roundTrip.idleRTT)*xWG
		s.arrivals.lastRTT = sample
		if xDbg>0 {s.dbg("got %d.%d r%d req%.2f fb%.2f lag%.2f T%.0f/%.0f", transfer.Position.Sequence%1000, transfer.Position.Part, transfer.rung, transfer.requestTime.Seconds(), transfer.firstByteTime.Seconds(), s.fetchState.Transfer.Lag, s.strategy.Estimator.Throughput()/1e3, s.arrivals.recentThroughput/1e3)} //DBG
	}
	s.arrivals.lastCompletionTime = now
}

func (s *session) addSample(sample *estimator.Sample) {
	bitCount, busyTime := sample.MeasureService()
	throughput := bitCount / busyTime
	disp := throughput
	if sample.FirstReadByteCount < sample.ByteCount/2 { disp = max(disp, 8*(sample.ByteCount-sample.FirstReadByteCount)/max(1e-3,sample.EndTime-sample.FirstByteTime)) }
	s.arrivals.peak = max(min(disp, xPC*s.bitrates[0]), s.arrivals.peak*xPD)
	if s.arrivals.followsOutage {
		// The sample mostly measures the outage. Believing it would skip media that can still be on time.
		throughput = max(throughput, xOF*s.bitrates[0])
	}
	s.arrivals.recentThroughput, s.arrivals.followsOutage = throughput, false
	s.strategy.Estimator.AddSample(sample)
	s.strategy.Selector.ObserveTransfer(sample)
}

// describeTransfer returns what has been observed of an entry's response up to now.
func (s *session) describeTransfer(now time.Duration, transfer *entry) estimator.Sample {
	earliestArrival := s.clock.earliestArrival(&transfer.Part)
	sample := estimator.Sample{
		RequestTime:        transfer.requestTime.Seconds(),
		FirstByteTime:      now.Seconds(),
		EndTime:            now.Seconds(),
		DueTime:            max(earliestArrival+s.sendClock.serverDelay, transfer.requestTime+s.roundTrip.minimum).Seconds(),
		PreviousEndTime:    s.arrivals.lastCompletionTime.Seconds(),
		PathLag:            min(s.roundTrip.meanLag, s.roundTrip.lastLag).Seconds(),
		PlaylistLag:        s.roundTrip.lastLinkLag.Seconds(),
		Lag:                (now - earliestArrival).Seconds(),
		ByteCount:          float64(transfer.byteCount),
		FirstReadByteCount: float64(transfer.firstReadByteCount),
		EndsSegment:        transfer.Position.Part == s.playlist.segmentPartCount-1,
		IsHinted:           transfer.isHinted,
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
	idleRTT float64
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
