package cmcd

import (
	"sync"
	"time"

	"vaselka/internal/cluster/status"
)

// periodDuration is the length of the periods that a channel's recent reports are counted in.
const periodDuration = 5 * time.Second

// Counter sums up one channel's reports in the current and the previous period. It is safe for concurrent use.
type Counter struct {
	mutex             sync.Mutex
	current, previous period
}

type period struct {
	startTime time.Time
	// sums has viewer-seconds in place of viewer counts.
	sums status.Audience
}

// Add counts a report.
func (c *Counter) Add(report Report, now time.Time) {
	sums := status.Audience{
		PlayerReportCount: 1, TimedViewerCount: report.WatchedTime.Seconds(), OnTimeViewerCount: report.OnTime.Seconds(),
		UnstartedViewerCount: report.UnstartedTime.Seconds(),
	}
	if report.HasStalled {
		sums.PlayerStallCount = 1
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rotatePeriods(now)
	c.current.sums.Add(sums)
}

// Summarize returns the recent reports.
func (c *Counter) Summarize(now time.Time) status.Audience {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rotatePeriods(now)
	audience, elapsedSeconds := c.current.sums, now.Sub(c.previous.startTime).Seconds()
	audience.Add(c.previous.sums)
	audience.TimedViewerCount /= elapsedSeconds
	audience.OnTimeViewerCount /= elapsedSeconds
	audience.UnstartedViewerCount /= elapsedSeconds
	return audience
}

func (c *Counter) rotatePeriods(now time.Time) {
	switch age := now.Sub(c.current.startTime); {
	case age >= 2*periodDuration:
		c.current, c.previous = period{startTime: now}, period{startTime: now.Add(-periodDuration)}
	case age >= periodDuration:
		c.current, c.previous = period{startTime: now}, c.current
	}
}
