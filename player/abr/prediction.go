package abr

// keyframeWeight is the size of a segment's first part relative to the others.
const keyframeWeight = 11.0 / 6

// allowedLag returns the greatest lag with which a part is still displayed within deadline.
func (s *State) allowedLag(deadline float64) float64 { return deadline - s.MinLatency }

// predictStartLag returns the part's lag at its first byte, if it is requested now.
func (s *State) predictStartLag(throughput float64) float64 {
	return max(0, s.Lag+max(s.RoundTrip/2, 8*s.QueuedByteCount/throughput))
}

// predictTransferTime returns the time that the parts from firstPart up to but excluding endPart take.
func (s *State) predictTransferTime(rung, firstPart, endPart int, throughput float64) float64 {
	weight := float64(endPart - firstPart)
	if firstPart == 0 && endPart > 0 {
		weight += keyframeWeight - 1
	}
	share := weight / (float64(s.SegmentPartCount) + keyframeWeight - 1)
	return share * s.SegmentDuration() * s.Bitrates[rung] / throughput
}

// predictLags returns the lags with which the part and the last one of its segment complete, if the part begins at
// startLag. Lag changes linearly in between.
func (s *State) predictLags(rung int, startLag, throughput float64) (first, last float64) {
	laterDuration := float64(s.SegmentPartCount-1-s.PartIndex) * s.PartDuration
	return startLag + s.predictTransferTime(rung, s.PartIndex, s.PartIndex+1, throughput),
		startLag + s.predictTransferTime(rung, s.PartIndex, s.SegmentPartCount, throughput) - laterDuration
}

func (s *State) predictPeakLag(rung int, startLag, throughput float64) float64 {
	first, last := s.predictLags(rung, startLag, throughput)
	return max(first, last)
}
