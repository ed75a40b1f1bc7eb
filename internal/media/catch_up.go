package media

import "time"

// CatchUpMeter measures by how much a CaptureClock has moved a stream's dates earlier than drift explains. That happens when a queue
// drains which the clock could not detect, because it existed at the first frame.
type CatchUpMeter struct {
	// These describe the previous frame. date is zero if there is none.
	date      time.Time
	timestamp int64
	// allowance is how far the dates may fall because of drift, or because they have risen before.
	allowance time.Duration
	total     time.Duration
}

// Observe takes a dated frame, and returns the sum since the first one.
func (m *CatchUpMeter) Observe(timestamp int64, date time.Time) time.Duration {
	if !m.date.IsZero() {
		step := TicksToDuration(timestamp - m.timestamp)
		m.allowance = max(m.allowance, min(m.allowance+max(step, 0)/driftDivisor, maxClockError/4))
		m.allowance = min(m.allowance+date.Sub(m.date)-step, maxClockError)
		m.total, m.allowance = m.total-min(m.allowance, 0), max(m.allowance, 0)
	}
	m.timestamp, m.date = timestamp, date
	return m.total
}

// Rebase declares that the next timestamp is unrelated to the previous one.
func (m *CatchUpMeter) Rebase() { m.date = time.Time{} }
