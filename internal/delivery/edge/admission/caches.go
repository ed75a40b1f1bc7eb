package admission

import (
	"math"
	"slices"
	"time"
)

// A response to a cache serves any number of viewers, and its connections carry any of their requests. So they are
// never refused. Their measured bytes and work are taken from the capacity that direct viewers share. If they exceed
// it, the caches get a bitrate ceiling, and no further channel.

const (
	// The caches' ceiling starts at maxCacheCeiling, in bit/s. It halves each second of an overload, and doubles in
	// cacheCeilingDoublingTime below cacheRecoveryLoad. That leaves room for a rung of as many bits as all lower ones.
	maxCacheCeiling          = 8e6
	cacheCeilingDoublingTime = 10 * time.Second
	cacheRecoveryLoad        = 0.5
)

// cacheUsage is the output to caches, per second.
type cacheUsage struct {
	bitrate, workRate float64
}

// MarkCache must be called for a connection that a cache has authenticated.
func (v *Viewer) MarkCache() {
	if !v.isCache {
		v.setPlaying(false)
		v.worker.viewers = slices.DeleteFunc(v.worker.viewers, func(other *Viewer) bool { return other == v })
		v.isCache, v.isTracked, v.hasStarted = true, true, true
		v.worker.caches = append(v.worker.caches, v)
	}
}

// IsCache reports whether MarkCache has been called.
func (v *Viewer) IsCache() bool { return v.isCache }

// collectCacheOutput adds the connection's output since the previous call to the worker's.
func (v *Viewer) collectCacheOutput() {
	previous, total := v.output, &v.worker.cacheOutput
	v.output = v.connection.Output()
	total.Size += v.output.Size - previous.Size
	total.ResponseCount += v.output.ResponseCount - previous.ResponseCount
}

// measureCaches updates the moving averages, in which the last elapsedSeconds have the given weight.
func (w *Worker) measureCaches(elapsedSeconds, weight float64) {
	w.caches = slices.DeleteFunc(w.caches, func(cache *Viewer) bool { return cache.connection == nil })
	for _, cache := range w.caches {
		cache.collectCacheOutput()
	}
	bitCount := 8 * float64(w.cacheOutput.Size)
	work := bitCount + responseWork*float64(w.cacheOutput.ResponseCount)
	w.cacheUsage.bitrate += weight * (bitCount/elapsedSeconds - w.cacheUsage.bitrate)
	w.cacheUsage.workRate += weight * (work/elapsedSeconds - w.cacheUsage.workRate)
	w.cacheOutput.Size, w.cacheOutput.ResponseCount = 0, 0
}

// calculateCacheLoad returns the share of target that caches and the direct viewers' lowest rungs take, or 0 without caches.
func (d *demand) calculateCacheLoad(cacheRate, target, costPerViewer float64) float64 {
	if cacheRate < minLevelBitrate {
		return 0
	}
	return (cacheRate + d.minBitrate + d.viewerCount*costPerViewer) / target
}

// updateCacheCeiling returns the successor of ceiling after elapsed at the given load.
func updateCacheCeiling(ceiling, load float64, elapsed time.Duration) float64 {
	switch {
	case load > 1:
		return max(min(ceiling, maxCacheCeiling)*math.Exp2(-elapsed.Seconds()), minLevelBitrate)
	case load < cacheRecoveryLoad && ceiling > maxCacheCeiling:
		return math.Inf(1)
	case load < cacheRecoveryLoad:
		return ceiling * math.Exp2(elapsed.Seconds()/cacheCeilingDoublingTime.Seconds())
	}
	return ceiling
}
