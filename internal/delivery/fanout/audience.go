package fanout

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// maxViewerCount keeps the sum of any reports from overflowing.
const maxViewerCount = 1 << 24

// demand describes a channel's viewers at a node and below it. It travels with the barriers.
type demand struct {
	viewerCount int
	// watchedRungs are those that edges hold leases for, with the lowest if an edge subscribes, and those that archivers demand.
	watchedRungs media.RungSet
}

// audience holds the sources of a channel's demand.
type audience struct {
	ownCount atomic.Int64
	children []childDemand
	// totalCount is the viewer count of the last sumDemand.
	totalCount int
}

type childDemand struct {
	demand
	child      link
	reportedAt time.Duration
}

func (t *tree) sumDemand(now time.Duration, state *channel) demand {
	a, timeout := &state.audience, barrierTimeout
	if state.isSuspended {
		timeout += suspendedBarrierInterval
	}
	a.children = slices.DeleteFunc(a.children, func(reported childDemand) bool { return now-reported.reportedAt > timeout })
	total := demand{viewerCount: int(a.ownCount.Load()), watchedRungs: state.demandedRungs}
	if t.self.Role == topology.RoleEdge {
		total.watchedRungs = state.selectLeasedRungs(now)
	}
	for _, reported := range a.children {
		total.viewerCount += reported.viewerCount
		total.watchedRungs |= reported.watchedRungs
	}
	a.totalCount = total.viewerCount
	return total
}

// compareAudiences puts the larger audience first.
func compareAudiences(a, b *channel) int {
	return cmp.Compare(b.audience.totalCount, a.audience.totalCount)
}

func (a *audience) recordChild(reported childDemand) {
	if index := slices.IndexFunc(a.children, func(known childDemand) bool { return known.child == reported.child }); index >= 0 {
		a.children[index] = reported
	} else if reported.demand != (demand{}) {
		a.children = append(a.children, reported)
	}
}

// recordDemands replaces the demand of each channel of a child's barrier with the total of all children.
func (t *tree) recordDemands(now time.Duration, child link, request message) {
	for index := range request.queries {
		query := &request.queries[index]
		query.viewerCount = min(query.viewerCount, maxViewerCount)
		if state := t.channels[query.channel]; state != nil {
			state.audience.recordChild(childDemand{query.demand, child, now})
			query.demand = t.sumDemand(now, state)
		}
	}
}
