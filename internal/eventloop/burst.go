package eventloop

import "time"

// This file decides the order of a loop's work. A burst is a period in which scheduled writes are waiting, as when one
// part goes to thousands of viewers. Whatever is not urgent waits for its end, because the last write of the burst
// sets the tail latency.

const (
	// minWorkSlice is the time spent on a queue before the loop polls and runs timers again.
	minWorkSlice = time.Millisecond
	// maxReadDeferral is the longest time for which a burst keeps input waiting.
	maxReadDeferral = 200 * time.Millisecond
	// handshakeInterval is the longest time for which other work keeps all TLS handshakes waiting.
	handshakeInterval = 10 * time.Millisecond
)

// queuedConn is a connection with the time from which its work has been waiting.
type queuedConn struct {
	conn  *Conn
	start time.Time
}

// GetDelay returns the time for which the oldest scheduled write or unread input has waited.
func (l *Loop) GetDelay() time.Duration {
	delay := time.Duration(0)
	if l.isPollTruncated {
		delay = l.now.Sub(l.lastFullPoll)
	}
	for _, waiting := range [...]*queue[queuedConn]{&l.scheduledWrites, &l.deferredReads} {
		if waiting.getLength() > 0 {
			delay = max(delay, l.now.Sub(waiting.peek().start))
		}
	}
	return delay
}

// isReadDeferrable reports whether conn has had its turn in the current burst. Its input is then most likely the
// request for the next burst. Other input, such as a new viewer's, is read at once.
func (l *Loop) isReadDeferrable(conn *Conn) bool {
	return conn.lastBurst == l.burstNumber && conn.state == stateOpen
}

func (l *Loop) deferRead(conn *Conn) {
	if !conn.isReadDeferred {
		conn.isReadDeferred = true
		l.deferredReads.push(queuedConn{conn, l.earliestArrival})
	}
}

// runQueues gives each queue as much time as the iteration's events took, so that a flood of input cannot starve it.
func (l *Loop) runQueues() {
	if !l.hasQueuedWork() {
		return
	}
	workSlice := max(time.Since(l.now), minWorkSlice)
	l.runWrites(workSlice)
	l.runDeferredReads(workSlice)
	l.runHandshake()
}

func (l *Loop) runWrites(workSlice time.Duration) {
	for range l.urgentWrites.getLength() {
		conn := l.urgentWrites.pop()
		conn.isWriteUrgent = false
		conn.notifyWritable()
	}
	if l.scheduledWrites.getLength() == 0 {
		return
	}
	for start := time.Now(); l.scheduledWrites.getLength() > 0 && time.Since(start) < workSlice; {
		conn := l.scheduledWrites.pop().conn
		conn.isWriteScheduled, conn.lastBurst = false, l.burstNumber
		conn.notifyWritable()
		if conn.isWriteScheduled {
			// It has more to send, so its input may be a cancellation or a window update.
			conn.lastBurst = 0
		}
	}
	if l.scheduledWrites.getLength() == 0 {
		l.burstNumber++
	}
}

// runDeferredReads exceeds workSlice for overdue input, which may hold a request with a deadline.
func (l *Loop) runDeferredReads(workSlice time.Duration) {
	if l.deferredReads.getLength() == 0 {
		return
	}
	isInBurst := l.scheduledWrites.getLength() > 0
	start := time.Now()
	for range l.deferredReads.getLength() {
		isOverdue := start.Sub(l.deferredReads.peek().start) >= maxReadDeferral
		if !isOverdue && (isInBurst || time.Since(start) >= workSlice) {
			return
		}
		next := l.deferredReads.pop()
		next.conn.isReadDeferred, l.earliestArrival = false, next.start
		next.conn.read()
	}
}

// runHandshake advances at most one TLS handshake, whose public-key operations cost as much as writing to ten
// connections.
func (l *Loop) runHandshake() {
	isBusy := l.scheduledWrites.getLength()+l.deferredReads.getLength() > 0
	if l.handshakes.getLength() == 0 || isBusy && l.now.Sub(l.lastHandshake) < handshakeInterval {
		return
	}
	l.lastHandshake = l.now
	start := time.Now()
	l.handshakes.pop().advanceHandshake()
	l.spareDuration += time.Since(start)
}

func (l *Loop) hasQueuedWork() bool {
	return l.urgentWrites.getLength()+l.scheduledWrites.getLength()+l.deferredReads.getLength()+l.handshakes.getLength() > 0
}
