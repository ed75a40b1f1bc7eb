package baseline

import "vaselka/player/abr"

// ExoPlayerSelector is Media3's AdaptiveTrackSelection on a live stream. It never abandons a download.
type ExoPlayerSelector struct {
	passive
	BandwidthFraction float64
	// BufferedFraction is the share of the media up to the live edge that must be buffered before a step up.
	BufferedFraction float64
}

// SelectRung implements abr.Selector.
func (e *ExoPlayerSelector) SelectRung(state *abr.State) int {
	rung := state.FindHighestRung(e.BandwidthFraction * state.Throughput / state.PlaybackRate())
	availableDuration := state.Buffer + max(0, state.Lag+state.PartDuration)
	if rung > state.Rung && state.Latency > 0 && state.Buffer < e.BufferedFraction*(availableDuration-state.PartDuration) {
		return state.Rung
	}
	return rung
}
