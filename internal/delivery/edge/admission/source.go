package admission

import (
	"hash/maphash"
	"math"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

// Only its address tells one client's connections from a crowd, and a cache or a carrier's NAT has one address too. So
// a source has no limit while the edge has room, or while it is alone. One that has most of the viewers yields up to
// half of the edge to the others.

const (
	// sourceCount is the size of a hash table without keys. Addresses that collide count as one.
	sourceCount = 1 << 16
	// sourcePrefixLength is that of the largest IPv6 network that is usually assigned to one subscriber.
	sourcePrefixLength = 48
	// minMajorityViewerCount exempts a household or an office on a small edge.
	minMajorityViewerCount = 32
	// minorityShare is the share of each resource that a majority source cannot take from the other viewers.
	minorityShare = 0.5

	// A source may report one stall per stallInterval for each of its viewers, or per idleStallInterval if it has none.
	stallInterval     = 2 * time.Second
	idleStallInterval = 8 * time.Second
)

// source is the state of one IPv4 address or IPv6 network.
type source struct {
	viewerCount atomic.Int64
	// stallDebtEnd is the time at which the source's viewers have paid for its reported stalls.
	stallDebtEnd atomic.Int64
}

type sourceTable struct {
	seed    maphash.Seed
	sources [sourceCount]source
}

func (t *sourceTable) findSource(address netip.Addr) *source {
	if address = address.Unmap(); address.Is6() {
		address = netip.PrefixFrom(address, sourcePrefixLength).Masked().Addr()
	}
	return &t.sources[maphash.Comparable(t.seed, address.As16())%sourceCount]
}

func (s *source) isMajority(viewerCount int) bool {
	count := int(s.viewerCount.Load())
	return count >= minMajorityViewerCount && 2*count > viewerCount+1
}

func (v *Viewer) isInMinority(status *Status) bool {
	return status.majority != nil && v.source != status.majority
}

// hasCapacity reports whether the connection may become a viewer. One of the minority may exceed its limit, and the
// next update then displaces a viewer of the majority.
func (v *Viewer) hasCapacity() bool {
	status, viewerCount := v.worker.controller.Status(), v.worker.controller.ViewerCount()
	limit := status.Limits[v.priority]
	switch {
	case v.isInMinority(status) && status.majority.isMajority(viewerCount):
		limit = max(status.Limits[PriorityPlaying], status.viewerCount+1)
	case v.source == status.majority && status.hasMinority:
		limit = status.Limits[PriorityNew]
	}
	return viewerCount < limit
}

// displaceMajority ends the admission of the worker's share of the viewers beyond limit. It selects the newest of the
// majority that have been above their ceiling for minExcessTime. Their next requests count as those of new viewers.
func (w *Worker) displaceMajority(status *Status, limit int, minExcessTime, now time.Duration) {
	controller := w.controller
	remainingCount := (status.viewerCount - limit + len(controller.workers) - 1) / len(controller.workers)
	for _, viewer := range slices.Backward(w.viewers) {
		if count := controller.ViewerCount(); remainingCount <= 0 || count <= limit || !status.majority.isMajority(count) {
			return
		}
		if viewer.source == status.majority && viewer.isPlaying && max(now-viewer.compliantAt, 0) >= minExcessTime {
			viewer.setPlaying(false)
			viewer.isAccepted, viewer.hasStarted, viewer.isTracked, viewer.priority = false, false, false, PriorityNew
			remainingCount--
		}
	}
}

// SelectFairBitrate returns the mean ceiling of viewers like v in bit/s. It reads v only while a source has the majority and
// the edge needs a ceiling, which saves a cache miss in each burst.
func (w *Worker) SelectFairBitrate(v *Viewer) float64 {
	fairBitrate := w.FairBitrate()
	if status := w.controller.Status(); !math.IsInf(fairBitrate, 1) && v.isInMinority(status) {
		return max(fairBitrate, w.calculateMinorityBitrate(status))
	}
	return fairBitrate
}

// calculateMinorityBitrate returns the fair bitrate at which the minority uses minorityShare of the edge.
func (w *Worker) calculateMinorityBitrate(status *Status) float64 {
	return min(w.load.Load().minorityBitrate, status.linkMinorityBitrate)
}

// AcceptStall reports whether a stall that the connection has reported counts. The limit belongs to its source, so
// neither a new connection nor a new session ID renews it.
func (v *Viewer) AcceptStall(now time.Duration) bool {
	cost := idleStallInterval
	if count := v.source.viewerCount.Load(); count > 0 {
		cost = stallInterval / time.Duration(count)
	}
	for {
		debtEnd := time.Duration(v.source.stallDebtEnd.Load())
		if debtEnd-now > max(stallInterval-cost, 0) {
			return false
		}
		if v.source.stallDebtEnd.CompareAndSwap(int64(debtEnd), int64(max(debtEnd, now)+cost)) {
			return true
		}
	}
}
