package abr

import "math/rand/v2"

// keyframeWeight is the size of a segment's first part relative to the others.
const keyframeWeight = 11.0 / 6

// Deadline chooses the highest rung whose parts are predicted to arrive well before their display deadline.
type Deadline struct {
	passive
	// Deadline is the latency within which a frame must be displayed.
	Deadline float64
	// A rung is kept up to KeepFactor times the throughput, and entered up to UpFactor times.
	KeepFactor, UpFactor float64
	// MaxLag bounds the predicted lag of a segment on any rung but the lowest.
	MaxLag float64
	// AbandonMargin is the predicted time to spare below which a segment is refetched on a lower rung.
	AbandonMargin float64
	Random        *rand.Rand
}

// SelectRung implements Selector.
func (d *Deadline) SelectRung(state *State) int {
	rung := min(state.Rung, state.findHighestRung(d.KeepFactor*state.Throughput))
	rung = max(rung, state.findHighestRung(d.UpFactor*state.Throughput))
	startLag := max(0, state.Lag+max(state.RoundTrip, 8*state.QueuedByteCount/state.Throughput))
	for rung > 0 && state.predictPeakLag(rung, 0, startLag, state.Throughput) > d.MaxLag {
		rung--
	}
	return rung
}

// Revise implements Selector.
func (d *Deadline) Revise(state *State) Revision {
	allowedLag := d.Deadline - state.MinLatency
	remainingDuration := float64(state.SegmentPartCount-state.PartIndex) * state.PartDuration
	if excess := state.Lag + state.RoundTrip - remainingDuration - allowedLag; excess > 0 {
		return Revision{IsAbandoned: true, SkippedSegmentCount: 1 + int(excess/state.getSegmentDuration())}
	}
	if state.Rung <= 0 {
		return Revision{}
	}
	throughput, startLag := state.Throughput, state.Lag+state.RoundTrip
	if state.Transfer.EndTime > 0 {
		if bitCount, busyTime := state.Transfer.MeasureService(); busyTime > 0.2 {
			throughput = min(throughput, max(bitCount/busyTime, state.Bitrates[0]))
		}
		startLag = state.Lag - 8*state.Transfer.ByteCount/throughput
	}
	continuedLag := state.predictPeakLag(state.Rung, state.PartIndex, startLag, throughput)
	if continuedLag < allowedLag-d.AbandonMargin {
		return Revision{}
	}
	referenceTime := state.predictTransferTime(0, 0, state.PartIndex, throughput)
	refetchedLag := state.predictPeakLag(0, state.PartIndex, state.Lag+state.RoundTrip+referenceTime, throughput)
	return Revision{IsAbandoned: refetchedLag < continuedLag}
}

// predictTransferTime returns the time that the parts from firstPart up to but excluding endPart take.
func (s *State) predictTransferTime(rung, firstPart, endPart int, throughput float64) float64 {
	weight := float64(endPart - firstPart)
	if firstPart == 0 && endPart > 0 {
		weight += keyframeWeight - 1
	}
	share := weight / (float64(s.SegmentPartCount) + keyframeWeight - 1)
	return share * s.getSegmentDuration() * s.Bitrates[rung] / throughput
}

// predictPeakLag returns the greatest lag with which the parts from firstPart to the end of the segment complete,
// if the first begins at startLag. Lag changes linearly after the first part, so it peaks at one end.
func (s *State) predictPeakLag(rung, firstPart int, startLag, throughput float64) float64 {
	laterDuration := float64(s.SegmentPartCount-1-firstPart) * s.PartDuration
	return startLag + max(
		s.predictTransferTime(rung, firstPart, firstPart+1, throughput),
		s.predictTransferTime(rung, firstPart, s.SegmentPartCount, throughput)-laterDuration)
}
