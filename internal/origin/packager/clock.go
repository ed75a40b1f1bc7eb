package packager

import (
	"time"

	"vaselka/internal/media"
)

const (
	// An encoder's clock is plausible if its frames arrive this long after it says that they were captured.
	minPlausibleDelay = -50 * time.Millisecond
	maxPlausibleDelay = time.Second
	// assumedDelay is the time from capture to arrival for an encoder without a plausible clock.
	assumedDelay = 300 * time.Millisecond
	// delayWindow is long enough to outlast an uplink stall, and short enough to follow drift.
	delayWindow = 10 * time.Second
	// maxDateCorrection bounds the change of the date mapping from one segment to the next. HLS allows only a
	// sub-second overlap, and players that steer by dates would seek after a larger step.
	maxDateCorrection = 50 * time.Millisecond
	// maxFutureDateCorrection applies instead while dates lie in the future, after media that ran ahead of real time.
	maxFutureDateCorrection = 500 * time.Millisecond
	// maxDateAge bounds how far in the past an estimate lies, whatever an encoder sends.
	maxDateAge = 30 * time.Second
)

// captureClock estimates capture dates from the least delay with which recent frames arrived. Queueing only adds
// delay, so the least one measures the offset of the encoder's clock. Values are in microseconds.
type captureClock struct {
	windowStart time.Time
	// The least delay is kept for the current window and the one before it.
	currentDelay  int64
	previousDelay int64
	latestDelay   int64
}

// readEncoderClock returns the encoder's wall clock at capture or, if it sent none, its media clock.
func readEncoderClock(frame *media.Frame) int64 {
	if frame.CaptureTime.IsZero() {
		const microsecondsPer9Ticks = 9 * 1_000_000 / media.Timescale
		return frame.DecodeTime * microsecondsPer9Ticks / 9
	}
	return frame.CaptureTime.UnixMicro()
}

func (c *captureClock) observeFrame(frame *media.Frame, arrivalTime time.Time) {
	c.latestDelay = arrivalTime.UnixMicro() - readEncoderClock(frame)
	switch {
	case c.windowStart.IsZero():
		c.windowStart = arrivalTime
		c.resetHistory()
	case arrivalTime.Sub(c.windowStart) >= delayWindow:
		c.windowStart, c.previousDelay, c.currentDelay = arrivalTime, c.currentDelay, c.latestDelay
	default:
		c.currentDelay = min(c.currentDelay, c.latestDelay)
	}
}

// resetHistory keeps only the latest frame's delay. It follows a pause or a backward jump of the encoder's clock.
func (c *captureClock) resetHistory() {
	c.currentDelay, c.previousDelay = c.latestDelay, c.latestDelay
}

// estimateDate returns the capture date of a frame that has been observed.
func (c *captureClock) estimateDate(frame *media.Frame, now time.Time) time.Time {
	date := readEncoderClock(frame)
	delay := min(c.currentDelay, c.previousDelay)
	if frame.CaptureTime.IsZero() || delay < minPlausibleDelay.Microseconds() || delay > maxPlausibleDelay.Microseconds() {
		date += delay - assumedDelay.Microseconds()
	}
	earliest, latest := now.Add(-maxDateAge).UnixMicro(), now.Add(-minPlausibleDelay).UnixMicro()
	return time.UnixMicro(min(max(date, earliest), latest)).UTC()
}

// correctDate moves date, which continues the previous segment, by as much of dateError as one segment may.
func correctDate(date time.Time, dateError time.Duration, now time.Time) time.Time {
	backwardLimit := maxDateCorrection
	if date.After(now) {
		backwardLimit = maxFutureDateCorrection
	}
	return date.Add(min(max(dateError, -backwardLimit), maxDateCorrection))
}
