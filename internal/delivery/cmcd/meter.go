package cmcd

import (
	"cmp"
	"time"
)

// startupAllowance is the time after a join in which a viewer is not expected to have a picture.
const startupAllowance = 2 * time.Second

// Meter checks the reports of one connection against the time that has passed, so that the connection counts as at most
// one viewer who is on time, and one who is not. The zero value is ready for the first report.
type Meter struct {
	// These start at the first report, and advance by each time on time, and each missed time, that has been counted.
	onTimeCountedUntil, missedCountedUntil time.Time
	// uncountedMissedTime is reported time without a timely picture that exceeded the time that had passed.
	uncountedMissedTime time.Duration
	lastStall           time.Time
	// unstartedUntil is zero unless the last playlist request had "su" and only the standard keys.
	unstartedUntil time.Time
}

// takeElapsedTime returns as much of duration as has passed since countedUntil, and advances countedUntil by that.
func takeElapsedTime(countedUntil *time.Time, duration time.Duration, now time.Time) time.Duration {
	elapsed := min(now.Sub(cmp.Or(*countedUntil, now)), maxReportedTime)
	duration = min(duration, elapsed)
	*countedUntil = now.Add(duration - elapsed)
	return duration
}

// LimitReport reduces the time on time and the missed time of report each to the time that has passed, and its stalls to
// two per second. An outage from before the connection is thereby counted beside the playback that follows it.
func (m *Meter) LimitReport(report *Report, now time.Time) {
	missedTime := min(m.uncountedMissedTime+report.WatchedTime-report.OnTime, maxReportedTime)
	report.OnTime = takeElapsedTime(&m.onTimeCountedUntil, report.OnTime, now)
	countedTime := takeElapsedTime(&m.missedCountedUntil, min(missedTime, report.WatchedTime, maxReportedTime-report.OnTime), now)
	report.WatchedTime, m.uncountedMissedTime = report.OnTime+countedTime, missedTime-countedTime
	report.UnstartedTime = min(report.UnstartedTime, countedTime)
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
