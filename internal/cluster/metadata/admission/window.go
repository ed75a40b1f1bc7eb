package admission

import "time"

const (
	// The window is initialWindowSize while no write waits. That is about 300 takeovers.
	minWindowSize, initialWindowSize, maxWindowSize = 64 << 10, 512 << 10, 8 << 20
	// minUrgentWindowSize applies to a positive priority. Takeovers are finite, and must not queue for an etcd that is slow at any load.
	minUrgentWindowSize = 256 << 10
	// targetLatency bounds the wait of a linearizable read, which follows all committed writes.
	targetLatency = 100 * time.Millisecond
	// regionalFactor multiplies targetLatency and the window's lower bounds, because a commit between regions takes up to 420 ms.
	regionalFactor = 5
)

// window is the number of bytes that a member may have proposed and not applied. While writes wait, it converges to the size with which
// a write takes the target latency, whatever limits etcd: CPU time, disks, links or watchers.
type window struct {
	factor, size, usedSize int
}

func newWindow(hasRegions bool) window {
	factor := 1
	if hasRegions {
		factor = regionalFactor
	}
	return window{factor: factor, size: factor * initialWindowSize}
}

// isOpen ignores the next write's size, so a large one is never passed by small ones.
func (w *window) isOpen(priority int) bool {
	return w.usedSize < w.size || priority > 0 && w.usedSize < w.factor*minUrgentWindowSize
}

// adjustSize takes a write that has ended. A window of such writes at most doubles the size, and at most halves it.
func (w *window) adjustSize(writeSize int, latency time.Duration, hasWaitingWrites bool) {
	maxSize := w.factor * initialWindowSize
	if hasWaitingWrites {
		maxSize = maxWindowSize
	}
	gain := max(-0.5, 1-float64(latency)/float64(time.Duration(w.factor)*targetLatency))
	w.size = min(max(w.size+int(gain*float64(writeSize)), w.factor*minWindowSize), maxSize)
}
