package transcoder

import (
	"time"

	"vaselka/internal/media"
)

// shareMeter measures the share of about the last two seconds' frames that have some property.
type shareMeter struct{ share float64 }

func (m *shareMeter) addSample(hasProperty bool) {
	const weight = 1. / 60
	if m.share *= 1 - weight; hasProperty {
		m.share += weight
	}
}

// loadMeter tells a pipeline that is slower than real time from one that works off a burst of its host, or waits for its
// frames. It has no clock.
type loadMeter struct {
	outputTime time.Time
	// lag is the part of the newest frame's delay that accrued while frames were output slower than real time.
	lag     time.Duration
	delay   time.Duration
	dropped shareMeter
}

// calculateLag returns the lag of a frame that is output now, and that the pipeline has owed since dueTime.
func (m *loadMeter) calculateLag(dueTime time.Time, duration int64, now time.Time) time.Duration {
	return max(min(m.lag+now.Sub(m.outputTime)-media.TicksToDuration(duration), now.Sub(dueTime)), 0)
}
