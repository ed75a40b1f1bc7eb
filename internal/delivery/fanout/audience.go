package fanout

import (
	"slices"
	"sync/atomic"
	"time"
)

// maxViewerCount keeps the sum of any reports from overflowing.
const maxViewerCount = 1 << 24

// audience counts a channel's viewers at this node and below it. The counts travel with the barriers.
type audience struct {
	ownCount atomic.Int64
	children []childAudience
}

type childAudience struct {
	child       link
	viewerCount int
	reportedAt  time.Duration
}

func (a *audience) countViewers(now time.Duration) int {
	a.children = slices.DeleteFunc(a.children, func(reported childAudience) bool { return now-reported.reportedAt > barrierTimeout })
	count := int(a.ownCount.Load())
	for _, reported := range a.children {
		count += reported.viewerCount
	}
	return count
}

func (a *audience) recordChild(reported childAudience) {
	if index := slices.IndexFunc(a.children, func(known childAudience) bool { return known.child == reported.child }); index >= 0 {
		a.children[index] = reported
	} else if reported.viewerCount > 0 {
		a.children = append(a.children, reported)
	}
}

func (t *tree) listViewerCounts(now time.Duration, names []string) []uint64 {
	counts := make([]uint64, len(names))
	for index, name := range names {
		counts[index] = uint64(t.channels[name].audience.countViewers(now))
	}
	return counts
}

// recordViewerCounts returns the total of each channel of a child's barrier.
func (t *tree) recordViewerCounts(now time.Duration, child link, request message) []int {
	totals := make([]int, len(request.channels))
	for index, name := range request.channels[:min(len(totals), len(request.viewerCounts))] {
		totals[index] = int(min(request.viewerCounts[index], maxViewerCount))
		if state := t.channels[name]; state != nil {
			state.audience.recordChild(childAudience{child, totals[index], now})
			totals[index] = state.audience.countViewers(now)
		}
	}
	return totals
}
