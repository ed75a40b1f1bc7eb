package packager

import (
	"cmp"
	"time"

	"vaselka/internal/media"
)

const (
	// An encoder's clock is plausible if its frames arrive this long after it says that they were captured.
	minPlausibleDelay = -50 * time.Millisecond
	maxPlausibleDelay = time.Second
	// An encoder with lookahead takes longer. Unlike that of a drifting clock, its delay stays near the session's least.
	maxSteadyDelay = 2 * time.Second
	maxSteadyDrift = 200 * time.Millisecond
	// AssumedSourceDelay is the time from capture to arrival for an encoder that has no plausible clock and declares none.
	AssumedSourceDelay = 300 * time.Millisecond
	// maxDateCorrection bounds the change of the date mapping from one segment to the next. HLS allows only a
	// sub-second overlap, and players that steer by dates would seek after a larger step.
	maxDateCorrection = 50 * time.Millisecond
	// maxFutureDateCorrection applies instead while dates lie in the future, after media that ran ahead of real time.
	maxFutureDateCorrection = 500 * time.Millisecond
	// maxDateAge bounds how far in the past an estimate lies, whatever an encoder sends.
	maxDateAge = 30 * time.Second
)

// captureClock estimates capture dates from the least delay with which recent frames arrived, in microseconds.
type captureClock struct {
	delays        media.DelayFilter
	latestDelay   int64
	leastDelay    int64
	declaredDelay media.SourceDelay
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
	if c.delays == (media.DelayFilter{}) || c.latestDelay < c.leastDelay {
		c.leastDelay = c.latestDelay
	}
	c.delays.Observe(c.latestDelay, arrivalTime)
}

// resetHistory keeps only the latest frame's delay. It follows a pause or a backward jump of the encoder's clock.
func (c *captureClock) resetHistory() { c.delays.Reset(c.latestDelay) }

// estimateSourceDelay returns the time from the capture of a frame that has been observed to its unqueued arrival.
func (c *captureClock) estimateSourceDelay(frame *media.Frame) (_ time.Duration, isMeasured bool) {
	delay := time.Duration(c.delays.Least()) * time.Microsecond
	isSteady := delay <= maxSteadyDelay && c.delays.Least()-c.leastDelay <= maxSteadyDrift.Microseconds()
	if !frame.CaptureTime.IsZero() && delay >= minPlausibleDelay && (delay <= maxPlausibleDelay || isSteady) {
		return delay, true
	}
	declared := cmp.Or(c.declaredDelay, media.SourceDelay{Duration: AssumedSourceDelay})
	return declared.Duration, declared.IsMeasured
}

// estimateDate returns the capture date of a frame that has been observed.
func (c *captureClock) estimateDate(frame *media.Frame, now time.Time) time.Time {
	sourceDelay, _ := c.estimateSourceDelay(frame)
	date := readEncoderClock(frame) + c.delays.Least() - sourceDelay.Microseconds()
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
