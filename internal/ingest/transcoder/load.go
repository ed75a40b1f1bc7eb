package transcoder

import (
	"time"

	"vaselka/internal/media"
)

// loadMeter tells a transcoder that is slower than real time from one that works off a burst of its host. It has no clock.
type loadMeter struct {
	outputTime time.Time
	// lag is the part of the newest picture's delay that accrued while pictures were output slower than real time.
	lag time.Duration
	// droppedShare is the recent share of the video's duration that was dropped because of lag.
	droppedShare float64
}

// recordPicture takes an output picture's delay, its interval to the previous one, and the part of that interval whose
// pictures were omitted. It returns the delay without the wait behind a burst.
func (m *loadMeter) recordPicture(delay, interval, omittedDuration time.Duration, now time.Time) time.Duration {
	const averagingDuration, burstTolerance = 2 * time.Second, 500 * time.Millisecond
	if !m.outputTime.IsZero() {
		lag := m.lag + now.Sub(m.outputTime) - interval
		if lag < -burstTolerance {
			omittedDuration = 0
		}
		m.lag = min(max(lag, 0), delay)
		m.droppedShare += (omittedDuration.Seconds()/interval.Seconds() - m.droppedShare) * min(interval.Seconds()/averagingDuration.Seconds(), 1)
	}
	m.outputTime = now
	return min(delay, m.lag+media.PartTarget)
}
