// Package latency sets the playback rate and decides when to seek. Times are in seconds.
package latency

// State describes playback while at least one frame is buffered.
type State struct {
	Now float64
	// Latency is the age of the frame at the playhead, and BufferEndLatency that of the newest playable frame.
	Latency          float64
	BufferEndLatency float64
	// MinLatency is the most that BufferEndLatency reaches when every part arrives at its earliest time.
	MinLatency float64
	// Buffer is the playable media ahead of the playhead.
	Buffer float64
	// HoldBack is the latency that the playlist's PART-HOLD-BACK recommends.
	HoldBack float64
	// Margin is how much later than Latency a frame may really be displayed.
	Margin float64
	// Throughput, in bit/s, and MinRoundTrip describe the link.
	Throughput, MinRoundTrip float64
	// ResumeBuffer is the buffer that the renderer needs after a seek.
	ResumeBuffer float64
	// IsSourceLate reports that the source misses the deadline, and that the latencies leave out its delay.
	IsSourceLate bool
	// FollowsSourceLoss reports that the playhead is in the first media after a discontinuity.
	FollowsSourceLoss bool
	HasStarted        bool
	IsPlaying         bool
	Rate              float64
	StallCount        int
}

// Decision is a controller's output.
type Decision struct {
	// Rate is the playback rate. 0 keeps waiting for a longer buffer.
	Rate float64
	// SeekLatency, unless it is 0, moves the playhead forward to the frame of that age.
	SeekLatency float64
	// Delay, unless it is 0, is the time after which Decide must be called again.
	Delay float64
}

// Controller controls latency. Decide is called at every event, so about once per part or more often.
type Controller interface {
	// StartLatency returns the age of the media whose segment is played first.
	StartLatency(holdBack float64) float64
	Decide(state *State) Decision
}
