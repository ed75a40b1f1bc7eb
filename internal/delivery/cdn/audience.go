package cdn

import (
	"strconv"
	"strings"
	"sync"
	"time"
)

// A cache hides its viewers from the edge. So a player now and then adds a report to a playlist request, whose URL is then
// unique and reaches an edge. Reports only add up, and so any edge may get any of them (journal/cdn-audience.md).

const (
	// ReportParameter is the query parameter that holds a Report.
	ReportParameter = "report"

	// Up to maxReportInterval, an edge gets about targetReportRate reports per second for each channel.
	targetReportRate  = 15
	minReportInterval = 4 * time.Second
	maxReportInterval = 30 * time.Second
	// maxReportedTime bounds a lease's end, and a report's viewing time.
	maxReportedTime = 2 * maxReportInterval

	slotDuration = 100 * time.Millisecond
	slotCount    = int64(maxReportedTime/slotDuration) + 1
)

// Report is a player's statement that it watches. Its form is {LeaseDelay}.{LeaseDuration}.{ViewingTime}.{nonce}, in milliseconds.
type Report struct {
	// The player counts as a viewer for LeaseDuration, from LeaseDelay after the request. Its previous lease ends then.
	LeaseDelay, LeaseDuration time.Duration
	// ViewingTime is the report's share of the player's viewing time.
	ViewingTime time.Duration
}

// ParseReport takes a malformed number as 0, because telemetry must never fail a request.
func ParseReport(text string) Report {
	var times [3]time.Duration
	for index := range times {
		var digits string
		digits, text, _ = strings.Cut(text, ".")
		if milliseconds, err := strconv.ParseUint(digits, 10, 32); err == nil {
			times[index] = min(time.Duration(milliseconds)*time.Millisecond, maxReportedTime)
		}
	}
	return Report{LeaseDelay: times[0], LeaseDuration: min(times[1], maxReportedTime-times[0]), ViewingTime: times[2]}
}

// SelectReportInterval returns the mean time between a player's reports, for a channel with viewerCount at this edge.
func SelectReportInterval(viewerCount int) time.Duration {
	return min(max(time.Duration(viewerCount/targetReportRate)*time.Second, minReportInterval), maxReportInterval)
}

// Audience sums up one channel's reports. It is safe for concurrent use. Times are durations since any fixed instant.
type Audience struct {
	mutex sync.Mutex
	// countChanges is a ring of the changes of viewerCount in the slots after slot. It is nil before the first lease.
	countChanges *[slotCount]int32
	slot         int64
	viewerCount  int
	viewingTime  time.Duration
}

// Add counts a report that ParseReport has returned.
func (a *Audience) Add(report Report, now time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.advance(now)
	a.viewingTime += report.ViewingTime
	startSlot := max(int64((now+report.LeaseDelay)/slotDuration), a.slot)
	endSlot := int64((now + report.LeaseDelay + report.LeaseDuration) / slotDuration)
	if endSlot <= startSlot {
		return
	}
	if a.countChanges == nil {
		a.countChanges = new([slotCount]int32)
	}
	if a.countChanges[endSlot%slotCount]--; startSlot == a.slot {
		a.viewerCount++
	} else {
		a.countChanges[startSlot%slotCount]++
	}
}

// Summarize returns the number of leases that run at now, and the viewing time of all reports so far.
func (a *Audience) Summarize(now time.Duration) (viewerCount int, viewingTime time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.advance(now)
	return a.viewerCount, a.viewingTime
}

func (a *Audience) advance(now time.Duration) {
	currentSlot := max(int64(now/slotDuration), a.slot)
	for slot := a.slot + 1; a.countChanges != nil && slot <= min(currentSlot, a.slot+slotCount); slot++ {
		a.viewerCount += int(a.countChanges[slot%slotCount])
		a.countChanges[slot%slotCount] = 0
	}
	a.slot = currentSlot
}
