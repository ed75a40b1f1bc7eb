package httpserver

import (
	"slices"
	"time"
)

// A worker that falls behind must still send high-priority responses in time. Sending them separately costs a second
// write per connection, which would keep a busy worker from ever catching up, so it is done as late as possible.
const (
	// overloadDelay is the worker's delay from which normal responses are written only in their turn.
	overloadDelay = 220 * time.Millisecond
	// From promotionDelay, a worker looks every promotionInterval for high-priority responses to requests older than
	// promotionAge, and makes them urgent.
	promotionDelay    = 150 * time.Millisecond
	promotionInterval = 30 * time.Millisecond
	promotionAge      = 350 * time.Millisecond
)

func (w *loopWorker) checkOverload(now time.Time) {
	delay := w.loop.GetDelay()
	if delay > overloadDelay && !w.isOverloaded {
		w.metrics.overloads.Inc()
	}
	w.isOverloaded = delay > overloadDelay
	if delay < promotionDelay || now.Sub(w.lastPromotion) < promotionInterval {
		return
	}
	w.lastPromotion = now
	isDue := func(s *stream) bool { return s.hasPriority() && now.Sub(s.start) > promotionAge }
	for _, c := range w.connections {
		if slices.ContainsFunc(c.streams, isDue) {
			c.scheduleUrgentWrite()
		}
	}
}
