package replication

import (
	"time"

	"vaselka/internal/transport/suspension"
)

// clock measures the uptime of the process. Unlike package time, it includes suspensions of the machine, during which leases
// expire. It is safe for concurrent use.
type clock struct {
	suspensions *suspension.Detector
	startedAt   time.Time
}

func newClock(readBootTime func() time.Duration) *clock {
	return &clock{suspensions: suspension.NewDetector(readBootTime), startedAt: time.Now()}
}

func (c *clock) readUptime() time.Duration {
	elapsed := time.Since(c.startedAt) // Unlike time.Now, it reads only one clock.
	return elapsed + c.suspensions.ReadHistory(c.startedAt.Add(elapsed)).TotalDuration
}

// convertToUptime returns the uptime at a past time. It is unknown for the zero time, and for one before the last suspension.
func (c *clock) convertToUptime(past time.Time) (uptime time.Duration, isKnown bool) {
	history := c.suspensions.ReadHistory(time.Now())
	if !past.After(history.ResumedAt) {
		return 0, false
	}
	return past.Sub(c.startedAt) + history.TotalDuration, true
}
