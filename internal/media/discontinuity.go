package media

// CalculateFirstDiscontinuityCount returns the DiscontinuityCount with which a timeline follows others whose last
// records may be unknown. A segment adds at most one discontinuity, so no earlier count exceeds firstSequence-1.
func CalculateFirstDiscontinuityCount(firstSequence uint64, followsLoss bool) uint64 {
	if followsLoss {
		return firstSequence
	}
	return firstSequence - 1
}

// FollowsLostTimeline reports whether the record is the first after a timeline that has no end.
func (h *Header) FollowsLostTimeline() bool {
	return h.Index == 0 && h.DiscontinuityCount > 0 && h.DiscontinuityCount == CalculateFirstDiscontinuityCount(h.Sequence, true)
}
