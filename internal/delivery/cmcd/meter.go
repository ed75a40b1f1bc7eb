package cmcd

import "time"

// startupAllowance is the time after a join in which a viewer is not expected to have a picture.
const startupAllowance = 2 * time.Second

// Meter checks the reports of one connection against the time that has passed, so that the connection counts as one
// viewer at most. The zero value is ready for the first report.
type Meter struct {
	// countedUntil starts at the first report, and advances by each watched time that has been counted.
	countedUntil time.Time
	// uncountedMissedTime is reported time without a timely picture that exceeded the time that had passed.
	uncountedMissedTime time.Duration
	lastStall           time.Time
	// unstartedUntil is zero unless the last playlist request had "su" and only the standard keys.
	unstartedUntil time.Time
}

// LimitReport reduces the times of report to the time that has passed, and its stalls to two per second. The first
// report after a failover covers an outage from before the connection. That time replaces the next time on time, so
// no miss is lost.
func (m *Meter) LimitReport(report *Report, now time.Time) {
	if m.countedUntil.IsZero() {
		m.countedUntil = now
	}
	elapsed := min(now.Sub(m.countedUntil), maxReportedTime)
	missedTime := min(m.uncountedMissedTime+report.WatchedTime-report.OnTime, maxReportedTime)
	report.WatchedTime = min(report.WatchedTime, elapsed)
	report.OnTime, m.uncountedMissedTime = max(report.WatchedTime-missedTime, 0), max(missedTime-report.WatchedTime, 0)
	report.UnstartedTime = min(report.UnstartedTime, report.WatchedTime)
	m.countedUntil = now.Add(report.WatchedTime - elapsed)
	if report.HasStalled = report.HasStalled && now.Sub(m.lastStall) >= periodDuration/2; report.HasStalled {
		m.lastStall = now
	}
}

// MeasureStartup sets Report.UnstartedTime for a player that sends only the standard keys, and so marks its playlist
// requests with "su" until it first plays. It must be called with the report of each playlist request.
func (m *Meter) MeasureStartup(report *Report, now time.Time) {
	switch {
	case !report.IsStarting || report.hasWatchedTime:
		m.unstartedUntil = time.Time{}
	case m.unstartedUntil.IsZero():
		m.unstartedUntil = now.Add(startupAllowance)
	case now.After(m.unstartedUntil):
		report.UnstartedTime, m.unstartedUntil = min(now.Sub(m.unstartedUntil), windowPeriodCount*periodDuration), now
	}
}
