package edge

import (
	"sync"
	"time"
)

// countedParameter is sent by a player that has left a CDN, while its last report still counts it as a viewer there.
const countedParameter = "counted"

// countedViewer is the ID of the connections with countedParameter. They add viewing time, but no viewer.
const countedViewer viewerID = 1

// viewingTimeMeter integrates the number of direct viewers.
type viewingTimeMeter struct {
	mutex      sync.Mutex
	total      time.Duration
	measuredAt time.Duration
}

// countViewers returns the direct viewers and those who report through a CDN.
func (c *channel) countViewers(now time.Time) int {
	reportedCount, _ := c.cdnAudience.Summarize(now.Sub(c.createdAt))
	return c.viewers.count() + reportedCount
}

// estimateDemand is countViewers, but at least 1 while a cache plays the channel, whose stock players send no report.
func (c *channel) estimateDemand(now time.Time) int {
	if count := c.countViewers(now); count > 0 || !c.isPlayedByCache(now) {
		return count
	}
	return 1
}

func (c *channel) isPlayedByCache(now time.Time) bool {
	return now.Sub(c.createdAt) < time.Duration(c.cacheIdleTime.Load())
}

// measureViewingTime returns the time that all viewers have watched since the edge subscribed.
func (c *channel) measureViewingTime(now time.Time) time.Duration {
	meter, age := &c.viewingTime, now.Sub(c.createdAt)
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if age > meter.measuredAt {
		meter.total += time.Duration(c.viewers.count()+c.viewers.countConnections(countedViewer)) * (age - meter.measuredAt)
		meter.measuredAt = age
	}
	_, reportedTime := c.cdnAudience.Summarize(age)
	return meter.total + reportedTime
}
