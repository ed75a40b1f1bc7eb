package edge

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"vaselka/internal/transport/httpserver"
)

const (
	// maxViewersPerWorker bounds the estimate, which clients that ask for many cheap responses would inflate.
	maxViewersPerWorker = 10_000
	// standardViewersPerWorker applies to net/http, whose CPU time cannot be attributed to a worker.
	standardViewersPerWorker = 800
	// Viewers who are already watching may exceed the limit by these shares. One who reconnects gets less, because
	// another edge may have refused it after its first playlist.
	reconnectionReserve = 0.05
	swipeReserve        = 0.1
	// slotTimeout is the time without a media request after which a connection is not playing.
	slotTimeout = 5 * time.Second
)

// admission limits the number of connections that play. A viewer's cost varies fivefold with protocol and rung, and
// with the machine, so no fixed default is right: the limit is the number of viewers that fit on the lowest rung.
type admission struct {
	// fixedLimit replaces the estimate unless it is 0.
	fixedLimit int
	// descriptorLimit keeps file descriptors for the connections that are being refused.
	descriptorLimit int
	// egressLimit is in bit/s, and may be infinite.
	egressLimit float64
	viewerCount atomic.Int64
	shards      []shardLoad
	shardCount  int
}

// shardLoad holds one worker's viewers. Only the atomic members are read by other goroutines.
type shardLoad struct {
	allocation       atomic.Pointer[allocation]
	isStarved        atomic.Bool
	congestedPercent atomic.Int64

	estimator capacityEstimator
	// viewers also holds the sessions that have closed since the last update.
	viewers []*session
	demands []demand
}

func newAdmission(config *Config, workerCount int) *admission {
	a := &admission{
		fixedLimit:      config.MaxViewerCount,
		descriptorLimit: httpserver.ReadConnectionLimit() / 20 * 19,
		egressLimit:     math.Inf(1),
		shards:          make([]shardLoad, workerCount),
	}
	if config.MaxEgressMbps > 0 {
		a.egressLimit = 1e6 * float64(config.MaxEgressMbps)
	}
	for index := range a.shards {
		a.shards[index].allocation.Store(&allocation{math.Inf(1), standardViewersPerWorker, standardViewersPerWorker})
	}
	return a
}

// addShard is called once per worker, while the server is being created.
func (a *admission) addShard() *shardLoad {
	a.shardCount++
	return &a.shards[a.shardCount-1]
}

func (a *admission) currentViewerCount() int { return int(a.viewerCount.Load()) }

// limit returns the number of connections from which new viewers are refused.
func (a *admission) limit() int {
	if a.fixedLimit > 0 {
		return min(a.fixedLimit, a.descriptorLimit)
	}
	var capacity float64
	for index := range a.shards {
		capacity += a.shards[index].allocation.Load().minRateCapacity
	}
	return min(int(capacity), a.descriptorLimit)
}

// reportedCapacity returns the number of connections that fit without a ceiling, so that routers prefer other edges
// before any viewer loses bitrate. A starved worker leaves no spare capacity.
func (a *admission) reportedCapacity() int {
	capacity, fullRateCapacity := a.limit(), 0.0
	for index := range a.shards {
		fullRateCapacity += a.shards[index].allocation.Load().fullRateCapacity
		if a.shards[index].isStarved.Load() {
			capacity = min(capacity, a.currentViewerCount())
		}
	}
	if a.fixedLimit > 0 && math.IsInf(a.fairBitrate(), 1) {
		return capacity
	}
	return min(capacity, int(fullRateCapacity))
}

// fairBitrate returns the lowest of the workers' values.
func (a *admission) fairBitrate() float64 {
	bitrate := math.Inf(1)
	for index := range a.shards {
		bitrate = min(bitrate, a.shards[index].allocation.Load().fairBitrate)
	}
	return bitrate
}

func (a *admission) congestedShare() (share float64) {
	for index := range a.shards {
		share += float64(a.shards[index].congestedPercent.Load()) / 100 / float64(len(a.shards))
	}
	return share
}

// hasRoom reports whether one more connection may play, if it may exceed the limit by the share reserve. Workers
// that ask at the same moment can each exceed it by one.
func (a *admission) hasRoom(reserve float64) bool {
	limit := a.limit()
	return a.currentViewerCount() < min(limit+int(reserve*float64(limit)), a.descriptorLimit)
}

func (a *admission) acquireSlot(viewer *session, now time.Time) {
	a.viewerCount.Add(1)
	viewer.hasSlot, viewer.playback = true, playback{lastRequest: now, limitedAt: now, compliantAt: now}
	viewer.shard.load.viewers = append(viewer.shard.load.viewers, viewer)
}

func (a *admission) releaseSlot(viewer *session) {
	if viewer.hasSlot {
		viewer.hasSlot = false
		a.viewerCount.Add(-1)
	}
}

// update frees the slots of a worker's idle connections, and divides its budgets among the others.
func (a *admission) update(load *shardLoad, totals workerTotals, isUtilizationKnown bool) {
	fairBitrate := load.allocation.Load().fairBitrate
	load.demands = load.demands[:0]
	load.viewers = slices.DeleteFunc(load.viewers, func(viewer *session) bool {
		if totals.time.Sub(viewer.playback.lastRequest) > slotTimeout {
			a.releaseSlot(viewer)
		}
		if viewer.hasSlot {
			load.demands = append(load.demands, viewer.playback.updateDemand(totals.time, fairBitrate))
		}
		return !viewer.hasSlot
	})
	load.estimator.record(totals, len(load.viewers))
	load.congestedPercent.Store(int64(100 * load.estimator.congestedShare()))

	viewerShare := float64(len(load.viewers)+1) / float64(a.currentViewerCount()+len(a.shards))
	budgets, maxCapacity := []budget{load.estimator.networkBudget(viewerShare * a.egressLimit)}, float64(standardViewersPerWorker)
	if isUtilizationKnown {
		budgets, maxCapacity = append(budgets, load.estimator.processorBudget()), maxViewersPerWorker
	}
	result := allocate(load.demands, budgets...)
	result.fullRateCapacity, result.minRateCapacity = min(result.fullRateCapacity, maxCapacity), min(result.minRateCapacity, maxCapacity)
	load.allocation.Store(&result)
}
