package media

import (
	"cmp"
	"time"

	"vaselka/internal/media/codec"
)

const (
	// AssumedSourceDelay is the time from capture to arrival for an encoder that has no plausible clock and declares none.
	AssumedSourceDelay = 300 * time.Millisecond
	// MaxTimelySourceDelay leaves one of the 3 s after a deal's capture for packaging, delivery and a viewer's buffer.
	MaxTimelySourceDelay = 2 * time.Second
	// An encoder's clock is plausible if it gives a source delay in this range.
	minPlausibleDelay = -50 * time.Millisecond
	maxPlausibleDelay = 3 * time.Second
	// maxClockError is the largest difference that jitter and drift explain, between a frame's timestamp and either its
	// arrival time or the encoder's clock.
	maxClockError = 400 * time.Millisecond

	// Clocks drift apart by at most one part in driftDivisor. That covers 29.97 frames/s with the timestamps of 30.
	driftDivisor = 500
	// Drift is followed as it occurs, so a delay above maxClockError is a queue. Only the drift of a quartz oscillator is
	// assumed while it lasts.
	queuedDriftDivisor = 4000
)

// SourceDelay is the time from the capture of a frame to its arrival.
type SourceDelay struct {
	Duration time.Duration
	// IsMeasured reports that Duration comes from the encoder's clock, and not from a setting or an estimate.
	IsMeasured bool
}

// CaptureClock dates the frames of one host, on the first node that receives them. It reads no clock itself.
//
// Timestamps are believed: a frame is due at its timestamp plus one offset, the least of arrival time less timestamp. That
// offset rises only as fast as clocks drift, because arrivals cannot tell a paused encoder from a standing queue. A frame
// was captured one source delay before it was due. See journal/capture-time.md.
type CaptureClock struct {
	// These describe the newest frame. dueTime is when it would have arrived without queueing.
	timestamp            int64
	dueTime, encoderTime time.Time
	queueDelay           time.Duration

	// measuredDelay is the least of due time less encoder time, with the drift since measurementStartTime added.
	measuredDelay        time.Duration
	measurementStartTime time.Time
	isMeasured           bool
	// isMeasurementFinal reports that one of the two clocks has stepped, so that their difference measures nothing more.
	isMeasurementFinal bool
	// ambiguousDelay, unless it is 0, is the queue delay above which a pause of the timestamps and a step of the encoder's clock
	// explain the newest jump between them equally well. Dates are estimates until the delay falls to it.
	ambiguousDelay time.Duration

	// skew is how far this node's clock is ahead of the one that dates are on. It is 0 on the node that started the clock.
	skew          time.Duration
	isSkewUnknown bool
	// minSkew is the value down to which early arrivals correct skew. Beyond it they lower the offset, as on the first node.
	minSkew time.Duration
	// maxSkew is the argument of LimitSkew.
	maxSkew    time.Duration
	hasMaxSkew bool
	// driftAllowance is how early a frame may arrive because of drift alone.
	driftAllowance time.Duration
}

// HasStarted reports whether a frame has been observed. The methods that return times require that.
func (c *CaptureClock) HasStarted() bool { return !c.dueTime.IsZero() }

// Observe records the arrival of the newest video frame. encoderTime is zero if the encoder sent no capture time.
// arrivalTime must come from a clock that never steps.
func (c *CaptureClock) Observe(timestamp int64, encoderTime, arrivalTime time.Time) {
	if !c.HasStarted() {
		c.Rebase(timestamp, arrivalTime)
	}
	step, elapsed := c.measureStep(timestamp), c.ConvertToDate(arrivalTime).Sub(c.dueTime)-c.queueDelay
	delay := c.queueDelay + elapsed - step
	if jump := encoderTime.Sub(c.encoderTime) - step; !encoderTime.IsZero() && !c.encoderTime.IsZero() && jump.Abs() > maxClockError {
		if c.isTimestampJump(jump, delay) {
			delay, c.ambiguousDelay = delay-jump, maxClockError/2
		} else if c.isMeasurementFinal = true; jump > 0 {
			c.ambiguousDelay = min(cmp.Or(c.ambiguousDelay, jump), jump-maxClockError/2)
		}
	}
	skewChange := c.updateSkew(delay, max(elapsed, 0))
	delay, elapsed = delay-skewChange, elapsed-max(skewChange, 0)
	drift := max(elapsed, 0) / driftDivisor
	if delay > maxClockError {
		drift = max(elapsed, 0) / queuedDriftDivisor
	}
	if c.queueDelay = max(delay-drift, 0); c.queueDelay <= c.ambiguousDelay {
		c.ambiguousDelay = 0
	}
	c.Rebase(timestamp, arrivalTime)
	c.encoderTime = encoderTime
	c.measureSourceDelay()
}

// Rebase declares that timestamps have jumped, and that the frame with the given one was queued as long as the previous.
func (c *CaptureClock) Rebase(timestamp int64, arrivalTime time.Time) {
	c.timestamp, c.dueTime, c.encoderTime = timestamp, c.ConvertToDate(arrivalTime).Add(-c.queueDelay), time.Time{}
}

// measureStep returns the time from the newest timestamp to the given one. It saturates at about 12 years.
func (c *CaptureClock) measureStep(timestamp int64) time.Duration {
	const limit = MaxDecodeTime >> 5
	return TicksToDuration(min(max(timestamp-c.timestamp, -limit), limit))
}

// isTimestampJump reports whether a frame's delay shows that its timestamps, and not the encoder's clock, account for
// jump, by which that clock has gained on them.
func (c *CaptureClock) isTimestampJump(jump, delay time.Duration) bool {
	// A queue can shrink during a pause, so the delay need not rise by all of jump. A step of the clock would not raise it at all.
	isOnTime, followsPause := (delay-jump).Abs() <= maxClockError/2, jump > 0 && delay >= jump && delay-c.queueDelay > jump/2
	return isOnTime || followsPause || c.isSkewUnknown && (delay-jump).Abs() < delay.Abs()
}

// LimitSkew tells a decoded clock that this node's is at most maxSkew ahead of the dates. Any further delay of its first frame is a queue.
func (c *CaptureClock) LimitSkew(maxSkew time.Duration) { c.maxSkew, c.hasMaxSkew = maxSkew, true }

// updateSkew returns the share of a frame's delay that is due to this node's clock. A new connection has no longer
// queue than the previous one had. If its first frame was queued all the same, earlier arrivals take the excess back.
func (c *CaptureClock) updateSkew(delay, elapsed time.Duration) (change time.Duration) {
	switch {
	case c.isSkewUnknown:
		// An early frame needs no skew if the measured source delay may have included a queue of that length.
		if isExplained := delay < 0 && c.isMeasured && !c.isMeasurementFinal && c.measuredDelay+delay >= minPlausibleDelay; !isExplained {
			change = (delay - min(max(delay, 0), c.queueDelay)).Truncate(time.Millisecond)
		}
		if c.hasMaxSkew {
			change = min(change, c.maxSkew)
		}
		// Wall clocks usually agree, so only one that is evidently behind is taken to be further behind.
		if c.isSkewUnknown = false; change < -maxClockError {
			c.minSkew = change - maxPlausibleDelay
		}
	case c.skew > c.minSkew:
		// The offset falls by the drift of a fast clock, and by what it has risen for a slow one.
		allowance := min(c.driftAllowance+2*elapsed/driftDivisor, maxClockError/4) + min(delay, 0)
		change, c.driftAllowance = max(min(allowance, 0), c.minSkew-c.skew), max(allowance, 0)
	}
	c.skew += change
	return change
}

// measureSourceDelay allows for the drift that a fast clock may have had, which would otherwise use the measure up.
func (c *CaptureClock) measureSourceDelay() {
	if c.encoderTime.IsZero() || c.isMeasurementFinal {
		return
	}
	delay := c.dueTime.Sub(c.encoderTime)
	if c.measurementStartTime.IsZero() {
		c.measurementStartTime, c.measuredDelay = c.dueTime, delay
	}
	c.measuredDelay = min(c.measuredDelay, delay+max(c.dueTime.Sub(c.measurementStartTime), 0)/driftDivisor)
	c.isMeasured = c.measuredDelay >= minPlausibleDelay && c.measuredDelay <= maxPlausibleDelay
}

// Timestamp returns that of the newest frame.
func (c *CaptureClock) Timestamp() int64 { return c.timestamp }

// QueueDelay returns how long after its due time the newest frame arrived.
func (c *CaptureClock) QueueDelay() time.Duration { return c.queueDelay }

// SelectSourceDelay returns the source delay without queueing: the measured one, or else declared.
func (c *CaptureClock) SelectSourceDelay(declared SourceDelay) SourceDelay {
	if c.isMeasured {
		return SourceDelay{Duration: max(c.measuredDelay, 0), IsMeasured: c.ambiguousDelay == 0}
	}
	return declared
}

// CalculateDueTime returns the date at which the frame with the given timestamp arrives if it meets no queue.
func (c *CaptureClock) CalculateDueTime(timestamp int64) time.Time {
	return c.dueTime.Add(c.measureStep(timestamp))
}

// ConvertToDate converts a time on this node's clock to the clock that dates are on.
func (c *CaptureClock) ConvertToDate(nodeTime time.Time) time.Time { return nodeTime.Add(-c.skew) }

// VisitFields defines the encoding of what another node needs to continue the clock. A decoded clock continues the dates,
// whatever that node's wall clock reads.
func (c *CaptureClock) VisitFields(f *codec.Fields) {
	var dueNanoseconds int64
	if c.HasStarted() {
		dueNanoseconds = c.dueTime.UnixNano()
	}
	codec.Int(f, 1, &c.timestamp)
	codec.Int(f, 2, &dueNanoseconds)
	codec.Int(f, 3, &c.queueDelay)
	codec.Int(f, 4, &c.measuredDelay)
	f.Bool(5, &c.isMeasured)
	f.Date(6, &c.encoderTime)
	f.Date(7, &c.measurementStartTime)
	f.Bool(8, &c.isMeasurementFinal)
	codec.Int(f, 9, &c.ambiguousDelay)
	if f.IsDecoding() && dueNanoseconds != 0 {
		c.dueTime, c.isSkewUnknown = time.Unix(0, dueNanoseconds), true
	}
}
