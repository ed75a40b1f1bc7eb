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
	// undecodableShare is the recent share of the video's duration that ffmpeg was given to encode, and did not output.
	undecodableShare float64
}

// recordPicture takes an output picture's delay, its interval to the previous one, and the part of that interval whose
// pictures the shedder omitted. It returns the delay without the wait behind a burst.
func (m *loadMeter) recordPicture(delay, interval, omittedDuration time.Duration, now time.Time) time.Duration {
	const burstTolerance = 500 * time.Millisecond
	if !m.outputTime.IsZero() {
		lag := m.lag + now.Sub(m.outputTime) - interval
		if lag < -burstTolerance {
			omittedDuration = 0
		}
		m.lag = min(max(lag, 0), delay)
		m.droppedShare = averageShare(m.droppedShare, interval, omittedDuration)
	}
	m.outputTime = now
	return min(delay, m.lag+media.PartTarget)
}

// averageShare returns the moving average that follows share after an interval of which omittedDuration is missing.
func averageShare(share float64, interval, omittedDuration time.Duration) float64 {
	const averagingDuration = 2 * time.Second
	return share + (omittedDuration.Seconds()/interval.Seconds()-share)*min(interval.Seconds()/averagingDuration.Seconds(), 1)
}
