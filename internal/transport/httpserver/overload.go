package httpserver

import "time"

// A worker that falls behind must still send high-priority answers in time. Sending one by itself costs a second
// write per connection, which would keep a busy worker from ever catching up, so it is done as late as possible.
const (
	// overloadDelay is the worker's delay from which responses are written only in their connection's turn.
	overloadDelay = 220 * time.Millisecond
	// promotionAge is the age of a request from which its high-priority answer is urgent: it leaves without media, and ahead
	// of all other output. A worker looks for such answers at most once per promotionInterval.
	promotionAge      = 330 * time.Millisecond
	promotionInterval = 20 * time.Millisecond
)

func (w *loopWorker) SetStarved(isStarved bool) {
	w.isStarved = isStarved
	w.loop.SetStarved(isStarved)
}

func (w *loopWorker) isPromotable(start, now time.Time) bool {
	return w.isStarved || now.Sub(start) >= promotionAge
}

func (w *loopWorker) checkOverload(now time.Time) {
	delay := w.loop.Delay()
	if delay > overloadDelay && !w.isOverloaded {
		w.metrics.overloads.Inc()
	}
	w.isOverloaded = delay > overloadDelay
	if !w.loop.HasScheduledWrites() {
		w.oldestAnswerStart = time.Time{}
	}
	if w.oldestAnswerStart.IsZero() || !w.isPromotable(w.oldestAnswerStart, now) || now.Sub(w.lastPromotion) < promotionInterval {
		return
	}
	w.lastPromotion, w.oldestAnswerStart = now, time.Time{}
	for _, c := range w.connections {
		for _, s := range c.streams {
			if s.hasPriority() && s.source != nil {
				w.trackAnswer(s)
			}
		}
	}
}

// trackAnswer makes a ready high-priority answer urgent, now or when it reaches promotionAge.
func (w *loopWorker) trackAnswer(s *stream) {
	switch {
	case w.isPromotable(s.start, w.loop.Now()):
		s.connection.scheduleUrgentWrite()
	case w.oldestAnswerStart.IsZero() || s.start.Before(w.oldestAnswerStart):
		w.oldestAnswerStart = s.start
	}
}
