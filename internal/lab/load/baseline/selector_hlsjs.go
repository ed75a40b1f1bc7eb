package baseline

import "vaselka/player/abr"

// peakBitrateFactor is a rung's BANDWIDTH over its AVERAGE-BANDWIDTH.
const peakBitrateFactor = 1.25

// HLSJSSelector is the AbrController of hls.js 1.7 on a live stream: a throughput rule and an abandon rule.
type HLSJSSelector struct {
	passive
	// KeepFactor and UpFactor are abrBandWidthFactor and abrBandWidthUpFactor.
	KeepFactor, UpFactor float64
	Estimator            *HLSJSEstimator
}

// SelectRung implements abr.Selector.
func (h *HLSJSSelector) SelectRung(state *abr.State) int {
	throughput := state.Throughput
	if state.Buffer < 2*state.PartDuration*state.PlaybackRate() {
		throughput /= peakBitrateFactor
	}
	return max(state.FindHighestRung(h.UpFactor*throughput), min(state.Rung, state.FindHighestRung(h.KeepFactor*throughput)))
}

// ReviseRung implements abr.Selector.
func (h *HLSJSSelector) ReviseRung(state *abr.State) int {
	transfer, delay := &state.Transfer, h.Estimator.FirstByteDelay()
	elapsed := transfer.EndTime - transfer.RequestTime
	if elapsed <= max(delay, state.PartDuration/(2*state.PlaybackRate())) {
		return state.Rung
	}
	expectedBitCount := max(8*transfer.ByteCount, state.Bitrates[state.Rung]*state.PartDuration)
	rate, remainingTime := state.Throughput, expectedBitCount/state.Throughput+delay
	if transfer.ByteCount > 0 && transfer.EndTime > transfer.FirstByteTime {
		rate = 8 * transfer.ByteCount / (transfer.EndTime - transfer.FirstByteTime)
		remainingTime = (expectedBitCount - 8*transfer.ByteCount) / rate
	}
	starvationTime := state.Buffer / state.PlaybackRate()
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
