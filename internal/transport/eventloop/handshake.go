package eventloop

import (
	"errors"
	"iter"
	"slices"
	"time"
)

// A handshake is a series of steps. The loop reads the input of a step and writes its output, and the computation in
// between runs on a thread of the HandshakePool.

const (
	// maxHandshakeWait lets a client learn within 1 s that the server has no time for it. A reset costs far less than a
	// handshake, so it also bounds the queue.
	maxHandshakeWait = 600 * time.Millisecond
	// maxRunningStepCount keeps two threads busy while a loop sleeps for maxCoalescingDelay. Further handshakes wait in
	// the loop, which can still reorder and reset them.
	maxRunningStepCount = 16
)

// ErrHandshakeBacklog is passed to HandleClose for a connection that was reset after maxHandshakeWait.
var ErrHandshakeBacklog = errors.New("too many TLS handshakes are waiting")

func (c *Conn) scheduleHandshake() {
	c.tls.isScheduled = true
	c.updateInterest()
	// A server that has answered has done the expensive step, and the first request is already waiting. A client stands
	// for a device with a processor of its own, so a queue would look like a slow server.
	if c.tls.isServer && !c.tls.hasAnswered {
		c.loop.handshakes.push(queuedConn{c, c.inputStart})
	} else {
		c.startHandshakeStep()
	}
}

func (l *Loop) isHandshakeReady() bool {
	return l.handshakes.len() > 0 && l.runningStepCount < maxRunningStepCount || l.queueDelay(&l.handshakes) > l.handshakeWaitLimit
}

// runHandshake takes the newest handshake of a queue that is long. In the order of arrival, every client would wait for
// so long that it had started another handshake, and one of the two would be wasted.
func (l *Loop) runHandshake() {
	l.isSetupTask = true
	switch waitTime := l.queueDelay(&l.handshakes); {
	case waitTime > l.handshakeWaitLimit:
		l.handshakes.pop().conn.reset(ErrHandshakeBacklog)
	case waitTime > l.handshakeWaitLimit*3/4:
		l.handshakes.popNewest().conn.startHandshakeStep()
	default:
		l.handshakes.pop().conn.startHandshakeStep()
	}
}

func (c *Conn) startHandshakeStep() {
	session, loop := c.tls, c.loop
	if loop.isSetupTask = true; c.state != stateClosed {
		session.input = slices.Clone(c.readCiphertext())
	}
	if c.state == stateClosed || len(session.input) == 0 && session.isServer {
		session.isScheduled = false
		c.updateInterest()
		return
	}
	if !session.isStarted {
		session.isStarted, session.thread = true, loop.handshakePool.selectThread()
	}
	if loop.runningStepCount++; session.thread == nil {
		session.computeStep()
		c.finishHandshakeStep()
		return
	}
	session.thread.addTask(func() {
		start := time.Now()
		session.computeStep()
		duration := time.Since(start)
		loop.PostSetup(func() {
			loop.chargeHandshakeStep(duration)
			c.finishHandshakeStep()
		})
	})
}

// computeStep consumes s.input and fills s.output. A handshake of crypto/tls cannot be resumed after an error, so it
// runs as a coroutine that yields when it lacks input.
func (s *tlsSession) computeStep() {
	if s.resume == nil {
		s.resume, s.stop = iter.Pull(func(yield func(struct{}) bool) {
			s.yield = yield
			if s.handshakeError = s.stream.Handshake(); s.handshakeError == nil {
				state := s.stream.ConnectionState()
				s.negotiatedProtocol, s.cipherSuite, s.records = state.NegotiatedProtocol, state.CipherSuite, s.stream.TakeOver()
			}
			s.yield = nil
		})
	}
	_, s.needsInput = s.resume()
}

func (c *Conn) finishHandshakeStep() {
	session := c.tls
	if c.loop.runningStepCount--; c.state == stateClosed {
		return
	}
	if len(session.output) > 0 {
		c.writeSocket([][]byte{session.output})
		session.output, session.hasAnswered = nil, true
	}
	switch session.isScheduled = false; {
	case session.needsInput:
		c.updateInterest()
	case session.handshakeError != nil:
		c.fail(session.handshakeError)
	case c.state != stateClosed:
		c.finishHandshake()
	}
}

func (c *Conn) finishHandshake() {
	session := c.tls
	session.isStarted, session.resume, session.stop = false, nil, nil
	c.negotiatedProtocol, c.cipherSuite = session.negotiatedProtocol, session.cipherSuite
	if c.records = session.records; c.records != nil {
		c.tls = nil
	}
	c.open()
	// The handshake may have read application records along with its last message, and more may have arrived since.
	c.loop.earliestArrival, c.loop.eventTime = c.inputStart, c.lastEventTime
	c.deliverCiphertext(session.input)
	c.read()
}

// stopHandshake releases the coroutine of an unfinished handshake, after any step that is running.
func (s *tlsSession) stopHandshake() {
	switch {
	case !s.isStarted:
	case s.thread == nil:
		s.stop()
	default:
		s.thread.addTask(func() { s.stop() })
	}
}
