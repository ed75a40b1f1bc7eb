package baseline

import (
	"math"

	"vaselka/player/abr"
)

// RobustMPC is the model predictive control of Yin et al. (SIGCOMM 2015), with the constraint of a live stream that a
// download cannot end before its segment does. Its score is in Mbit/s.
type RobustMPC struct {
	passive
	Horizon int
	// StallPenalty is the cost of a second of stall, and SwitchPenalty that of a change by 1 Mbit/s.
	StallPenalty, SwitchPenalty float64
	// Reserve is the buffer that the plan treats as empty.
	Reserve float64
}

// SelectRung implements abr.Selector.
func (m *RobustMPC) SelectRung(state *abr.State) int {
	// The plan starts when the outstanding parts have arrived. They add to the buffer while it drains.
	queuedBitCount := 8 * state.QueuedByteCount
	wait := max(-state.Lag, queuedBitCount/state.Throughput)
	buffer := state.Buffer + queuedBitCount/state.Bitrates[state.Rung] - wait - m.Reserve
	rung, _ := m.search(state, m.Horizon, state.Rung, buffer, state.Lag+wait)
	return rung
}

// search returns the first rung and the score of the best plan of the given length.
func (m *RobustMPC) search(state *abr.State, length, previousRung int, buffer, lag float64) (bestRung int, bestScore float64) {
	if length == 0 {
		return 0, 0
	}
	duration := state.SegmentDuration()
	bestScore = math.Inf(-1)
	for rung, bitrate := range state.Bitrates {
		downloadTime := max(bitrate*duration/state.Throughput, duration-lag)
		// Parts play as they arrive, so the segment's own media counts up to its last part.
		remaining := buffer - downloadTime + duration - state.PartDuration
		stall := max(0, -remaining)
		_, score := m.search(state, length-1, rung, remaining+stall+state.PartDuration, lag+downloadTime-duration)
		score += (bitrate-m.SwitchPenalty*math.Abs(bitrate-state.Bitrates[previousRung]))/1e6 - m.StallPenalty*stall
		if score > bestScore {
			bestRung, bestScore = rung, score
		}
	}
	return bestRung, bestScore
}
