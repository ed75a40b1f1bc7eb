package abr

import "vaselka/player/estimator"

// HLSJS is the AbrController of hls.js 1.7 on a live stream: a throughput rule and an abandon rule.
type HLSJS struct {
	passive
	// KeepFactor and UpFactor are abrBandWidthFactor and abrBandWidthUpFactor.
	KeepFactor, UpFactor float64
	Estimator            *estimator.HLSJS
}

// SelectRung implements Selector.
func (h *HLSJS) SelectRung(state *State) int {
	throughput := state.Throughput
	if state.Buffer < 2*state.PartDuration*state.rate() {
		throughput /= peakBitrateFactor
	}
	return max(state.findHighestRung(h.UpFactor*throughput), min(state.Rung, state.findHighestRung(h.KeepFactor*throughput)))
}

// ReviseRung implements Selector.
func (h *HLSJS) ReviseRung(state *State) int {
	transfer, delay := &state.Transfer, h.Estimator.FirstByteDelay()
	elapsed := transfer.EndTime - transfer.RequestTime
	if elapsed <= max(delay, state.PartDuration/(2*state.rate())) {
		return state.Rung
	}
	expectedBitCount := max(8*transfer.ByteCount, state.Bitrates[state.Rung]*state.PartDuration)
	rate, remainingTime := state.Throughput, expectedBitCount/state.Throughput+delay
	if transfer.ByteCount > 0 && transfer.EndTime > transfer.FirstByteTime {
		rate = 8 * transfer.ByteCount / (transfer.EndTime - transfer.FirstByteTime)
		remainingTime = (expectedBitCount - 8*transfer.ByteCount) / rate
	}
	starvationTime := state.Buffer / state.rate()
	if remainingTime <= starvationTime {
		return state.Rung
	}
	rung, alternativeTime := state.Rung, 0.0
	for rung > 0 {
		rung--
		// The lower rung needs its playlist and its init section first.
		alternativeTime = 3*delay + state.PartDuration*state.Bitrates[rung]/rate
		if alternativeTime < min(starvationTime, state.PartDuration+delay) {
			break
		}
	}
	if alternativeTime >= remainingTime || alternativeTime > 10*state.PartDuration {
		return state.Rung
	}
	if h.UpFactor*state.Throughput > state.Bitrates[rung] {
		h.Estimator.Reset(state.Bitrates[rung])
	}
	return rung
}
