package admission

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"vaselka/internal/transport/httpserver"
)

// CPU time is counted as work, in bits: sending a bit costs 1, and a response costs responseWork besides its body.
// Only this ratio is assumed. The work that a worker does per second of busy time is measured, so the protocol, the
// machine and the other processes on its cores all count.
const (
	// responseWork lies between the measured values for TLS and cleartext. An error in it matters only until the
	// mix of rungs has been measured.
	responseWork = 320_000
	// Most of that is the cost of a write, which carries a playlist and a part. A viewer who joins gets many more in each.
	responsesPerWrite = 2
	// An assumed load at priorWorkRate raises the utilization to priorUtilization, because the cost of a few viewers
	// cannot be told from that of an idle worker.
	priorUtilization = 0.25
	priorWorkRate    = 12e9
	// Below minWorkRate, the time went to something that a lower bitrate would not save. It is also the rate of
	// net/http, whose busy time is unknown. Above maxWorkRate, clients have asked for many cheap responses.
	minWorkRate = 2.5e9
	maxWorkRate = 40e9
	// A stall puts a worker behind at any load, and it catches up. Only one that stays behind for measurementWindow has a backlog.
	// With that for over maxBacklogShare of the last seconds, it really has less, down to minStarvedWorkRate.
	maxBacklogShare    = 0.2
	minStarvedWorkRate = minWorkRate / 8
	// A starved worker's share of its core varies from second to second, faster than players change rungs. So its ceilings
	// follow the newest estimate, protect no rung, and leave a larger reserve (journal/starved-edges.md).
	starvedTarget = 0.65
	// batchingGain is the most by which the estimate understates a worker that has spare time. A busier one serves
	// more viewers per wake-up and per rendered playlist.
	batchingGain = 0.37
	// While a crowd connects, its handshakes compete for the cores, and the worker's waits look like the cost of serving. So
	// each disturbingSetupShare of time spent on connections slows a fall of the capacity, by up to maxCostInertia, unless
	// the worker stays behind. Work that has been done proves a capacity, so a rise counts at once.
	disturbingSetupShare = 0.02
	maxCostInertia       = 6
	// New connections use the worker's reserve. If they keep taking more than setupReserve of its time, they get a budget of
	// up to maxSetupBudget. Otherwise the viewers would be late, and would reconnect too.
	setupReserve, maxSetupBudget = 0.08, 0.3
	// Most of a viewer's cost does not depend on its bitrate, so half as many viewers again would take all of the bitrate.
	// The rungs that viewers hold may fill the worker up to maxProtectedUtilization, to keep protectedBitrateShare of the recent mean.
	protectedBitrateShare, maxProtectedUtilization = 0.6, 0.95
	// That limit falls by lagWeight times the share of time spent behind, unless new connections explain it.
	lagWeight = 0.75

	// A viewer gets one playlist and one part per part duration. No connection counts for more than maxCostFactor
	// times these rates, so that a flood of requests cannot pass for the cost of a viewer.
	typicalResponseRate    = 10
	typicalOverheadBitrate = 100e3
	maxCostFactor          = 6
)

// Worker holds the viewers of one worker of the HTTP server. It and they must be used only on that worker.
type Worker struct {
	controller *Controller
	// viewers also holds those that have closed since the last update.
	viewers []*Viewer
	caches  []*Viewer
	// cacheOutput is the output to caches since the last update, and cacheUsage its moving average.
	cacheOutput httpserver.Output
	cacheUsage  cacheUsage
	// load is the only member that other goroutines read.
	load atomic.Pointer[workerLoad]

	updatedAt time.Duration
	previous  Usage
	// capacity is the work per second of busy time. It follows a fall of measuredCapacity slowly.
	capacity, measuredCapacity float64
	// timelyAt is the last update at which the worker was not behind.
	timelyAt time.Duration
	// These are moving averages. The last three cover only the connections that are playing.
	workRate, utilization                      float64
	viewerCount, responseRate, overheadBitrate float64
	// unpaidDebtEnd is Viewer.upstreamDebtEnd for all closed connections together.
	unpaidDebtEnd time.Duration
	// These are slow moving averages of the time spent on opening and closing connections, behind, with a backlog, and on any work.
	setupShare, overloadedShare, backlogShare, busyShare float64
	// These are decaying maxima of the viewers' mean bitrate, and of the time spent on connections.
	recentBitrate, peakSetupShare float64
}

// Usage holds a worker's totals.
type Usage struct {
	httpserver.Usage
	// ResponseCount counts each part of a streamed segment too.
	ResponseCount int
	// IsStarved reports that the worker stalls repeatedly, as when a hypervisor withholds CPU time.
	IsStarved bool
}

// workerLoad is the immutable result of a worker's update.
type workerLoad struct {
	demand    demand
	processor allocation
	// saturatedCapacity is processor.minRateCapacity with the batchingGain.
	saturatedCapacity float64
	sockets           socketSummary
	output            interfaceUsage
	// cacheLoad is Status.CacheLoad for the worker's processor.
	cacheBitrate, cacheLoad float64
}

func newWorker(controller *Controller) *Worker {
	w := &Worker{controller: controller, capacity: priorWorkRate}
	w.publishLoad(new(workerLoad))
	return w
}

// FairBitrate returns the mean ceiling of the worker's viewers in bit/s. It is infinite if they need none.
func (w *Worker) FairBitrate() float64 {
	return min(w.load.Load().processor.fairBitrate, w.controller.Status().linkFairBitrate)
}

// IsAboveTarget reports that the ceilings do not keep the worker's utilization within the processor's target.
func (w *Worker) IsAboveTarget() bool { return w.utilization+w.setupShare > processorThresholds.target }

// Update must be called every UpdateInterval.
func (w *Worker) Update(now time.Duration, usage Usage) {
	status, fairBitrate, load := w.controller.Status(), w.FairBitrate(), new(workerLoad)
	elapsedSeconds := (now - w.updatedAt).Seconds()
	setupShare := (usage.SetupDuration - w.previous.SetupDuration).Seconds() / elapsedSeconds
	utilization := max(1-(usage.SpareDuration-w.previous.SpareDuration).Seconds()/elapsedSeconds-setupShare, 0)
	isSaturated := usage.IsSpareDurationKnown && utilization > processorThresholds.limits[PriorityFailover]
	load.output = interfaceUsage{
		sentBitrate: 8 * float64(usage.SentSize-w.previous.SentSize) / elapsedSeconds,
		waitShare:   (usage.InterfaceWaitDuration - w.previous.InterfaceWaitDuration).Seconds() / elapsedSeconds,
		isShared:    usage.IsInterfaceShared,
	}
	isEdgeLate := isSaturated || load.output.waitShare > saturatedWaitShare || usage.IsOverloaded || status.Link.IsCongested
	var responseRate, overheadBitrate float64
	w.viewers = slices.DeleteFunc(w.viewers, func(viewer *Viewer) bool {
		if viewer.connection == nil {
			return true
		}
		if output := viewer.updateBuffer(w.updatedAt, now, isEdgeLate); viewer.isPlaying {
			viewer.addDemand(&load.demand, fairBitrate, now)
			responseRate += min(float64(output.ResponseCount)/elapsedSeconds, maxCostFactor*typicalResponseRate)
			overheadBitrate += min(8*float64(output.Size-output.MediaSize)/elapsedSeconds, maxCostFactor*typicalOverheadBitrate)
		}
		viewer.isTracked = now-viewer.bufferEnd < PlayerTimeout
		return !viewer.isTracked
	})
	load.sockets = readSockets(w.viewers, status.isLinkSuspect, w.updatedAt, now)

	weight := 1 - math.Exp(-elapsedSeconds/measurementWindow.Seconds())
	updateAverage := func(average *float64, value float64) { *average += weight * (value - *average) }
	responseCount := min(usage.ResponseCount-w.previous.ResponseCount, responsesPerWrite*(usage.WriteCount-w.previous.WriteCount))
	work := 8*float64(usage.SentSize-w.previous.SentSize) + responseWork*float64(responseCount)
	updateAverage(&w.workRate, work/elapsedSeconds)
	updateAverage(&w.utilization, utilization)
	w.peakSetupShare = max(w.peakSetupShare*(1-weight), setupShare)
	w.updateCapacity(setupShare, weight)
	w.setupShare += weight / maxCostInertia * (setupShare - w.setupShare)
	w.busyShare += weight / maxCostInertia * (utilization + setupShare - w.busyShare)
	if w.overloadedShare *= 1 - weight/maxCostInertia; usage.IsOverloaded {
		w.overloadedShare += weight / maxCostInertia
	} else {
		w.timelyAt = now
	}
	if w.backlogShare *= 1 - weight/maxCostInertia; now-w.timelyAt >= measurementWindow {
		w.backlogShare += weight / maxCostInertia
	}
	if !isEdgeLate { // A late edge sends fewer playlists than its viewers need.
		updateAverage(&w.viewerCount, load.demand.viewerCount)
		updateAverage(&w.responseRate, responseRate)
		updateAverage(&w.overheadBitrate, overheadBitrate)
	}
	w.measureCaches(elapsedSeconds, weight)
	w.updatedAt, w.previous = now, usage
	w.publishLoad(load)
	w.controller.updateIfDue(now)
}

// updateCapacity takes the share of the last interval that new connections used, and the weight of that interval in an average.
func (w *Worker) updateCapacity(setupShare, weight float64) {
	assumed := max(priorUtilization-w.utilization, 0)
	measured := (w.workRate + assumed*priorWorkRate) / (w.utilization + assumed)
	inertia := min(1+max(setupShare, 2*w.setupShare)/disturbingSetupShare, maxCostInertia)
	if w.measuredCapacity = measured; measured > w.capacity || w.backlogShare > maxBacklogShare {
		w.capacity = measured
	} else {
		w.capacity += weight / (weight + inertia - 1) * (measured - w.capacity)
	}
}

// calculateTarget returns the work to which ceilings limit the worker. fixedWork is the part of it that is not media.
func (w *Worker) calculateTarget(viewers *demand, capacity, fixedWork float64) float64 {
	if w.previous.IsStarved && w.previous.IsSpareDurationKnown {
		return starvedTarget * min(w.measuredCapacity, capacity)
	}
	// A viewer steps up only into time that is spare now, so a crowd does not while it connects.
	stepUpLimit := processorThresholds.target - max(w.peakSetupShare-max(w.setupShare, setupReserve), 0)
	// The less busy a worker has been, the more its capacity understates it. A sudden load is thus limited as the worker gets busy.
	protectedLimit := processorThresholds.limits[PriorityNew]
	if w.previous.IsSpareDurationKnown {
		protectedLimit = max(protectedLimit, maxProtectedUtilization*maxProtectedUtilization/max(w.busyShare, priorUtilization)-lagWeight*max(w.overloadedShare-w.setupShare, 0))
	}
	heldWork := fixedWork + viewers.minBitrate + viewers.heldBitrate
	protectedWork := min(fixedWork+viewers.viewerCount*protectedBitrateShare*w.recentBitrate, protectedLimit*capacity)
	return max(stepUpLimit*capacity, min(heldWork, max(protectedWork, processorThresholds.target*capacity)))
}

func (w *Worker) publishLoad(load *workerLoad) {
	capacity := minWorkRate
	if w.previous.IsSpareDurationKnown {
		minRate := minWorkRate
		if w.backlogShare > maxBacklogShare {
			minRate = minStarvedWorkRate
		}
		capacity = min(max(w.capacity, minRate), maxWorkRate)
	}
	// Viewers who join fetch their buffer at once, which says nothing about their later rate of responses.
	responseRate := min((w.responseRate+typicalResponseRate)/(w.viewerCount+1), typicalResponseRate)
	load.demand.overheadBitrate = (w.overheadBitrate + typicalOverheadBitrate) / (w.viewerCount + 1)
	cacheWork, viewerCount := w.cacheUsage.workRate, load.demand.viewerCount
	w.recentBitrate = max(w.recentBitrate*heldDecay, load.demand.playedBitrate/(viewerCount+1))
	// Caches and new connections come out of what the viewers share. New connections lower no limit, because a refused viewer connects again.
	otherWork := cacheWork + min(max(min(w.setupShare, w.peakSetupShare)-setupReserve, 0), maxSetupBudget)*capacity
	allocate := func(target float64) allocation {
		return load.demand.allocate(max(target-otherWork, 0), max(capacity-cacheWork, 0), responseWork*responseRate)
	}
	load.processor = allocate(processorThresholds.target * capacity)
	load.processor.fairBitrate = allocate(w.calculateTarget(&load.demand, capacity, otherWork+viewerCount*responseWork*responseRate)).fairBitrate
	load.cacheBitrate = w.cacheUsage.bitrate
	load.cacheLoad = load.demand.calculateCacheLoad(cacheWork, processorThresholds.target*capacity, responseWork*responseRate)
	load.saturatedCapacity = load.processor.minRateCapacity * (1 + batchingGain*min(max(1-w.utilization-w.setupShare, 0)/(1-processorThresholds.target), 1))
	w.load.Store(load)
}
