package httpserver

import (
	"slices"
	"time"

	"vaselka/internal/transport/eventloop"
)

// maxWindowWait is the age of a request until which its ExpiringSource waits for a flow control window.
const maxWindowWait = eventloop.DefaultBudget

// awaitWindow reports whether the head of s must wait, so that its response is chosen when the body can follow. After
// maxWindowWait, a client that has not read its other streams gets a refusal, whose head needs no window. One that only
// keeps this stream's window closed gets the response's head, for which it may be waiting.
func (p *http2Protocol) awaitWindow(s *stream) bool {
	source, isExpiring := s.source.(ExpiringSource)
	if !isExpiring || s.isHead || min(s.sendWindow, p.sendWindow) > 0 {
		return false
	}
	s.hasWaitedForClient = true
	switch {
	case p.sendWindow <= 0 && !s.isBounded:
		return true
	case time.Since(s.start) < maxWindowWait:
		if !s.isWindowAwaited {
			s.isWindowAwaited = true
			p.worker.windowWaiters = append(p.worker.windowWaiters, windowWaiter{p.connection, s.start})
		}
		return true
	case p.sendWindow <= 0:
		s.source = source.GetRefusal()
	}
	return false
}

// windowWaiter is a connection with a request that arrived at start, and whose head has waited for a window.
type windowWaiter struct {
	connection *connection
	start      time.Time
}

func (w *loopWorker) expireWindowWaits(now time.Time) {
	w.windowWaiters = slices.DeleteFunc(w.windowWaiters, func(waiter windowWaiter) bool {
		isDue := now.Sub(waiter.start) >= maxWindowWait
		if isDue && !waiter.connection.conn.IsClosed() {
			waiter.connection.conn.ScheduleAnswer(waiter.start)
		}
		return isDue
	})
}
