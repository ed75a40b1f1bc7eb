package cmcd

import "time"

// startupAllowance is the time after a join in which a viewer is not expected to have a picture.
const startupAllowance = 2 * time.Second

// StartupTimer measures Report.UnstartedTime for a player that sends only the standard keys. Such a player marks its
// playlist requests with "su" until it first plays. The zero value is ready for the first request of a connection.
type StartupTimer struct {
	// countedUntil is zero unless the last report had IsStarting.
	countedUntil time.Time
}

// CompleteReport must be called with the report of each playlist request.
func (t *StartupTimer) CompleteReport(report *Report, now time.Time) {
	switch {
	case !report.IsStarting || report.hasWatchedTime:
		t.countedUntil = time.Time{}
	case t.countedUntil.IsZero():
		t.countedUntil = now.Add(startupAllowance)
	case now.After(t.countedUntil):
		report.UnstartedTime, t.countedUntil = min(now.Sub(t.countedUntil), windowPeriodCount*periodDuration), now
	}
}
