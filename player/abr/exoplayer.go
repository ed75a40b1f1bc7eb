package abr

// ExoPlayer is Media3's AdaptiveTrackSelection on a live stream. It never abandons a download.
type ExoPlayer struct {
	passive
	BandwidthFraction float64
	// BufferedFraction is the share of the media up to the live edge that must be buffered before a step up.
	BufferedFraction float64
}

// SelectRung implements Selector.
func (e *ExoPlayer) SelectRung(state *State) int {
	rung := state.findHighestRung(e.BandwidthFraction * state.Throughput / state.rate())
	availableDuration := state.Buffer + max(0, state.Lag+state.PartDuration)
	if rung > state.Rung && state.Latency > 0 && state.Buffer < e.BufferedFraction*(availableDuration-state.PartDuration) {
		return state.Rung
	}
	return rung
}
