package edge

import (
	"sync/atomic"
	"time"

	"vaselka/internal/transport/httpserver"
)

const (
	// minViewersPerWorker is what a worker sustains in the worst case: the top rung over TLS on a shared core.
	minViewersPerWorker = 1000
	// maxViewersPerWorker is the most that a worker was measured to sustain, with a margin.
	maxViewersPerWorker = 6000
	// standardViewersPerWorker applies to net/http, whose load cannot be attributed to a worker.
	standardViewersPerWorker = 800
	// targetUtilization leaves room for viewers who step up a rung, and for the burst that follows a takeover.
	targetUtilization = 0.7
	// minUtilization is the load below which the cost of a viewer cannot be told from the cost of an idle worker.
	minUtilization = 0.05
	// maxGrowth limits the rise of the estimate per report interval. In a flash crowd the load lags the viewer count,
	// and a viewer that was admitted by mistake stays.
	maxGrowth = 1.1
	// loadSmoothing is the weight of one report interval in the averages.
	loadSmoothing = 0.3
)

// admission limits the number of connections that play. A viewer's cost varies fivefold with protocol and rung, and
// with the machine, so no fixed default is right: the limit is the number of viewers like the present ones that
// would bring the workers to targetUtilization.
type admission struct {
	// fixedLimit replaces the estimate unless it is 0.
	fixedLimit int
	// descriptorLimit keeps file descriptors for the connections that are being refused.
	descriptorLimit int
	viewerCount     atomic.Int64
	shards          []shardLoad
	shardCount      int
}

// shardLoad estimates the capacity of one worker. Only capacity and isStarved are read by other goroutines.
type shardLoad struct {
	capacity    atomic.Int64
	isStarved   atomic.Bool
	viewerCount int

	lastSample        time.Time
	lastSpareDuration time.Duration
	// earlierViewerCounts are those of the last two samples.
	earlierViewerCounts [2]int
	meanUtilization     float64
	meanViewerCount     float64
}

func newAdmission(fixedLimit, workerCount int) *admission {
	a := &admission{
		fixedLimit:      fixedLimit,
		descriptorLimit: httpserver.GetConnectionLimit() / 20 * 19,
		shards:          make([]shardLoad, workerCount),
	}
	for index := range a.shards {
		a.shards[index].capacity.Store(standardViewersPerWorker)
	}
	return a
}

// addShard is called once per worker, while the server is being created.
func (a *admission) addShard() *shardLoad {
	a.shardCount++
	return &a.shards[a.shardCount-1]
}

func (a *admission) currentViewerCount() int { return int(a.viewerCount.Load()) }

func (a *admission) capacity() int {
	if a.fixedLimit > 0 {
		return min(a.fixedLimit, a.descriptorLimit)
	}
	var capacity int64
	for index := range a.shards {
		capacity += a.shards[index].capacity.Load()
	}
	return min(int(capacity), a.descriptorLimit)
}

// reportedCapacity leaves no spare capacity while a worker is starved, so that routers prefer other edges. Viewers
// that arrive anyway are admitted, because the other edges may be starved too.
func (a *admission) reportedCapacity() int {
	for index := range a.shards {
		if a.shards[index].isStarved.Load() {
			return min(a.capacity(), a.currentViewerCount())
		}
	}
	return a.capacity()
}

func (a *admission) admit(load *shardLoad) bool {
	if a.viewerCount.Add(1) > int64(a.capacity()) {
		a.viewerCount.Add(-1)
		return false
	}
	load.viewerCount++
	return true
}

func (a *admission) release(load *shardLoad) {
	a.viewerCount.Add(-1)
	load.viewerCount--
}

// record updates the estimate from the worker's total spare time.
func (l *shardLoad) record(now time.Time, spareDuration time.Duration) {
	if !l.lastSample.IsZero() {
		utilization := 1 - (spareDuration-l.lastSpareDuration).Seconds()/now.Sub(l.lastSample).Seconds()
		l.meanUtilization += loadSmoothing * (utilization - l.meanUtilization)
		// A new viewer waits for a barrier and then for a part before it causes its share of the load.
		settledCount := min(l.viewerCount, l.earlierViewerCounts[0], l.earlierViewerCounts[1])
		l.meanViewerCount += loadSmoothing * (float64(settledCount) - l.meanViewerCount)
	}
	l.lastSample, l.lastSpareDuration = now, spareDuration
	l.earlierViewerCounts = [2]int{l.viewerCount, l.earlierViewerCounts[0]}
	estimate := l.meanViewerCount * targetUtilization / max(l.meanUtilization, minUtilization)
	estimate = min(estimate, maxGrowth*float64(l.capacity.Load()), maxViewersPerWorker)
	l.capacity.Store(int64(max(estimate, minViewersPerWorker)))
}
