package media

import "time"

// SourceDelay is the time from the capture of a frame to its arrival at ingest.
type SourceDelay struct {
	Duration time.Duration
	// IsMeasured reports that Duration comes from the encoder's clock, and not from a setting.
	IsMeasured bool
}

// delayWindow is long enough to outlast an uplink stall, and short enough to follow drift.
const delayWindow = 10 * time.Second

// DelayFilter keeps the least delay with which recent frames arrived. Queueing only adds delay, so the least one
// measures the offset of the sender's clock. Delays may have any unit.
type DelayFilter struct {
	windowStart time.Time
	// The least delay is kept for the current window and the one before it.
	current, previous int64
}

// Observe records the delay of a frame.
func (f *DelayFilter) Observe(delay int64, arrivalTime time.Time) {
	switch {
	case f.windowStart.IsZero():
		f.windowStart = arrivalTime
		f.Reset(delay)
	case arrivalTime.Sub(f.windowStart) >= delayWindow:
		f.windowStart, f.previous, f.current = arrivalTime, f.current, delay
	default:
		f.current = min(f.current, delay)
	}
}

// Reset replaces the history with one delay.
func (f *DelayFilter) Reset(delay int64) { f.current, f.previous = delay, delay }

// Least returns the least recent delay.
func (f *DelayFilter) Least() int64 { return min(f.current, f.previous) }
