package cmcd

import (
	"sync"
	"time"

	"vaselka/internal/cluster/status"
)

// A summary covers the last windowPeriodCount periods that have ended.
const (
	periodDuration    = time.Second
	windowPeriodCount = 8
)

// Counter sums up one channel's reports of the last 8 s. It is safe for concurrent use.
type Counter struct {
	mutex sync.Mutex
	// periods are those of the window, which began at startTime, the current one, and later ones. They have
	// viewer-seconds in place of viewer counts.
	periods   [windowPeriodCount + maxReportedTime/periodDuration]status.Audience
	startTime time.Time
}

// Add counts a report. A failing player backs off, and so reports rarely. The time that its report covers is therefore
// spread over as many periods, in each of which it counts as one viewer.
func (c *Counter) Add(report Report, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rotatePeriods(now)
	c.periods[windowPeriodCount].PlayerReportCount++
	if report.HasStalled {
		c.periods[windowPeriodCount].AddStall(report.Source[:])
	}
	coveredTime := max(report.WatchedTime, report.UnstartedTime)
	var missedSourceMask uint32
	if report.HasMissedTime() {
		missedSourceMask = status.SelectSourceBit(report.Source[:])
	}
	for index, remainingTime := windowPeriodCount, coveredTime; remainingTime > 0; index, remainingTime = index+1, remainingTime-periodDuration {
		share := float64(min(remainingTime, periodDuration)) / float64(coveredTime)
		c.periods[index].Add(status.Audience{
			TimedViewerCount: share * report.WatchedTime.Seconds(), OnTimeViewerCount: share * report.OnTime.Seconds(),
			UnstartedViewerCount: share * report.UnstartedTime.Seconds(), MissedSourceMask: missedSourceMask,
		})
	}
}

// Summarize returns the recent reports.
func (c *Counter) Summarize(now time.Time) status.Audience {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rotatePeriods(now)
	// The current period's times extend into the future, so only its counts are included.
	current, elapsedSeconds := c.periods[windowPeriodCount], (windowPeriodCount * periodDuration).Seconds()
	audience := status.Audience{PlayerReportCount: current.PlayerReportCount, PlayerStallCount: current.PlayerStallCount, StallSourceMask: current.StallSourceMask}
	for _, period := range c.periods[:windowPeriodCount] {
		audience.Add(period)
	}
	audience.TimedViewerCount /= elapsedSeconds
	audience.OnTimeViewerCount /= elapsedSeconds
	audience.UnstartedViewerCount /= elapsedSeconds
	return audience
}

func (c *Counter) rotatePeriods(now time.Time) {
	if c.startTime.IsZero() {
		c.startTime = now.Add(-windowPeriodCount * periodDuration)
	}
	if endedCount := now.Sub(c.startTime)/periodDuration - windowPeriodCount; endedCount > 0 {
		keptCount := copy(c.periods[:], c.periods[min(int(endedCount), len(c.periods)):])
		clear(c.periods[keptCount:])
		c.startTime = c.startTime.Add(endedCount * periodDuration)
	}
}
