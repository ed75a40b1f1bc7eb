package httpserver

import (
	"net/http"
	"time"
)

// A client decides when its responses leave, by not reading or by keeping a flow control window closed. So the application's
// decision to send one is repeated while it is sent. See journal/access-while-sending.md.

// guardInterval is the greatest age of the decision on which a guarded response's bytes are written.
const guardInterval = 50 * time.Millisecond

// Guard decides whether a response may still be sent.
type Guard interface {
	// CheckAccess returns nil, or a refusal. It is called on the stream's worker, before each write that the last call
	// precedes by over 50 ms, and once a second without one. A refusal replaces a response whose head has not been sent,
	// and aborts any other. A 503 only pauses one of NewLongResponse.
	CheckAccess() *Response
}

// GuardFunc is a function as a Guard.
type GuardFunc func() *Response

// CheckAccess implements Guard.
func (f GuardFunc) CheckAccess() *Response { return f() }

// ConvertGuard returns a guard whose refusals have passed through converter.
func ConvertGuard(guard Guard, converter ResponseConverter) Guard {
	return GuardFunc(func() *Response {
		if refusal := guard.CheckAccess(); refusal != nil {
			return converter.ConvertResponse(refusal)
		}
		return nil
	})
}

// guardState holds a stream's guard and its last decision.
type guardState struct {
	guard      Guard
	nextCheck  time.Time
	isPausable bool
	isPaused   bool
}

// checkGuard returns the refusal that ends the response, or nil. It updates isPaused.
func (g *guardState) checkGuard(now time.Time) *Response {
	if g.guard == nil || now.Before(g.nextCheck) {
		return nil
	}
	refusal := g.guard.CheckAccess()
	g.nextCheck = now.Add(guardInterval)
	if g.isPaused = refusal != nil && g.isPausable && refusal.status == http.StatusServiceUnavailable; g.isPaused {
		return nil
	}
	return refusal
}

func (s *stream) SetGuard(guard Guard) {
	s.guard, s.nextCheck = guard, s.connection.worker.loop.Now().Add(guardInterval)
}

// applyGuards reports whether a decision has changed what the connection has to write.
func (c *connection) applyGuards() (isChanged bool) {
	var now time.Time
	for _, s := range c.streams {
		if s.guard == nil {
			continue
		}
		if now.IsZero() {
			now = time.Now() // The loop's time may precede a pause of the process.
		}
		wasPaused := s.isPaused
		refusal := s.checkGuard(now)
		if isChanged = isChanged || refusal != nil || wasPaused != s.isPaused; refusal == nil {
			continue
		}
		s.guard, s.chunks, s.chunkOffset, s.buffers, s.unsentSize = nil, nil, 0, nil, 0
		if s.isEnded && !s.isHeadSent {
			s.source = refusal
		} else {
			s.isAborted = true
		}
	}
	return isChanged
}

func (s *standardStream) SetGuard(guard Guard) {
	s.guard, s.nextCheck = guard, time.Now().Add(guardInterval)
}

// applyGuard must be called on the worker. It reports whether the response has been refused, now or earlier.
func (s *standardStream) applyGuard() bool {
	if refusal := s.checkGuard(time.Now()); refusal != nil {
		s.guard, s.isRefused = nil, true
	}
	return s.isRefused
}

// waitForAccess returns once the next piece of the body may be written, and otherwise aborts the request's goroutine.
func (s *standardStream) waitForAccess(worker *standardWorker, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(guardInterval) {
		var isRefused, isPaused bool
		worker.run(func() { isRefused, isPaused = s.applyGuard(), s.isPaused })
		if isRefused || isPaused && (s.IsCanceled() || time.Now().After(deadline)) {
			panic(http.ErrAbortHandler)
		}
		if !isPaused {
			return
		}
	}
}

// abortRefusedStreams interrupts the writes that wait for their clients.
func (w *standardWorker) abortRefusedStreams() {
	for stream, abort := range w.streams {
		if stream.applyGuard() {
			abort()
		}
	}
}
