package status

import "time"

// IntervalMeter measures the longest recent interval between two events. It has no clock, and its zero value has no event.
type IntervalMeter struct {
	lastTime time.Time
	// currentLongest is that of the window that started at windowStart, and previousLongest that of the window before it.
	windowStart                     time.Time
	currentLongest, previousLongest time.Duration
}

// RecordEvent adds the interval since the previous event. It is remembered for one to two times window.
func (m *IntervalMeter) RecordEvent(now time.Time, window time.Duration) {
	if m.lastTime.IsZero() {
		m.lastTime, m.windowStart = now, now
	}
	m.currentLongest, m.lastTime = max(m.currentLongest, now.Sub(m.lastTime)), now
	if now.Sub(m.windowStart) >= window {
		m.previousLongest, m.currentLongest, m.windowStart = m.currentLongest, 0, now
	}
}

// MeasureAge returns the time since the newest event, or 0 if there is none.
func (m *IntervalMeter) MeasureAge(now time.Time) time.Duration {
	if m.lastTime.IsZero() {
		return 0
	}
	return now.Sub(m.lastTime)
}

// MeasureLongest includes the interval that has not ended yet.
func (m *IntervalMeter) MeasureLongest(now time.Time) time.Duration {
	return max(m.previousLongest, m.currentLongest, m.MeasureAge(now))
}
