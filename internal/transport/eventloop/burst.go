package eventloop

import (
	"slices"
	"time"
)

// This file decides the order of a loop's work. All work waits in queues, and each queue gets one slice of time per
// iteration, so timers and urgent writes never wait for long, however much else there is to do.
//
// A burst is a period in which scheduled writes are waiting, as when one part goes to thousands of viewers. Whatever
// is not urgent waits for its end, because the last write of the burst sets the tail latency.

const (
	// workSlice is the time spent on a queue before the loop turns to the next one.
	workSlice = time.Millisecond
	// maxReadDeferral is the longest time for which a burst keeps input waiting. Older input may hold a request with
	// a deadline, and gets overdueWorkSlice.
	maxReadDeferral  = 200 * time.Millisecond
	overdueWorkSlice = 5 * workSlice
	// handshakeInterval is the longest time for which other work keeps all TLS handshakes waiting.
	handshakeInterval = 10 * time.Millisecond
)

// queuedConn is a connection with the time from which its work has been waiting.
type queuedConn struct {
	conn  *Conn
	start time.Time
}

// Delay returns the time for which the oldest event, scheduled write or unread input has waited.
func (l *Loop) Delay() time.Duration {
	return max(l.queueDelay(&l.events), l.queueDelay(&l.scheduledWrites), l.queueDelay(&l.deferredReads))
}

// HasScheduledWrites reports whether a call of ScheduleWrite still awaits its turn.
func (l *Loop) HasScheduledWrites() bool { return l.scheduledWrites.len() > 0 }

func (l *Loop) queueDelay(waiting *queue[queuedConn]) time.Duration {
	if waiting.len() == 0 {
		return 0
	}
	return l.now.Sub(waiting.peek().start)
}

// SetStarved makes all input overdue, whatever its age. It also divides urgent writes into slices: a starved server has
// so many that they would delay its timers, which it could not tell from further starvation.
func (l *Loop) SetStarved(isStarved bool) { l.isStarved = isStarved }

func (l *Loop) isOverdue(input *queue[queuedConn]) bool {
	return l.isStarved || l.queueDelay(input) >= maxReadDeferral
}

// isReadDeferrable reports whether conn has had its turn in the current burst. Its input is then most likely the
// request for the next burst. Other input, such as a new viewer's, is read at once.
func (l *Loop) isReadDeferrable(conn *Conn) bool {
	return conn.lastBurst == l.burstNumber && conn.state == stateOpen
}

// deferRead queues the unread input of conn. start is that of its event, so that no entry is younger than a later one.
func (l *Loop) deferRead(conn *Conn, start time.Time) {
	if !conn.isReadDeferred {
		conn.isReadDeferred = true
		l.deferredReads.push(queuedConn{conn, start})
	}
}

// continueRead queues the input that a read has left in the socket, which no new event will report.
func (l *Loop) continueRead(conn *Conn) {
	conn.hasUnreadInput = true
	l.deferRead(conn, conn.inputStart)
}

func (l *Loop) runQueues() {
	l.runUrgentWrites()
	for _, listener := range l.listeners {
		if listener.isReady() {
			listener.acceptWaiting()
		}
	}
	l.runEvents()
	l.runUrgentWrites()
	l.runScheduledWrites()
	l.runDeferredReads()
	l.runHandshake()
}

func (l *Loop) runEvents() {
	if l.events.len() == 0 {
		return
	}
	duration := workSlice
	if l.isOverdue(&l.events) {
		duration = overdueWorkSlice
	}
	start := time.Now()
	for range min(l.events.len(), l.eventLimit) {
		next := l.events.pop()
		if next.conn.handleEvent(next.start); time.Since(start) >= duration {
			return
		}
	}
}

func (l *Loop) runUrgentWrites() {
	if l.urgentWrites.len() == 0 {
		return
	}
	start := time.Now()
	for range l.urgentWrites.len() {
		conn := l.urgentWrites.pop()
		conn.isWriteUrgent = false
		if conn.notifyWritable(); l.isStarved && time.Since(start) >= overdueWorkSlice {
			return
		}
	}
}

func (l *Loop) runScheduledWrites() {
	if l.scheduledWrites.len() == 0 || l.isStarved && l.urgentWrites.len() > 0 {
		return
	}
	for start := time.Now(); l.scheduledWrites.len() > 0; {
		conn := l.scheduledWrites.pop().conn
		conn.isWriteScheduled, conn.lastBurst = false, l.burstNumber
		conn.notifyWritable()
		if conn.isWriteScheduled {
			// It has more to send, so its input may be a cancellation or a window update.
			conn.lastBurst = 0
		}
		if time.Since(start) >= workSlice {
			break
		}
	}
	if l.scheduledWrites.len() == 0 {
		l.burstNumber++
	}
}

func (l *Loop) runDeferredReads() {
	if l.deferredReads.len() == 0 {
		return
	}
	isInBurst := l.scheduledWrites.len() > 0
	start := time.Now()
	for range l.deferredReads.len() {
		duration := workSlice
		if l.isOverdue(&l.deferredReads) {
			duration = overdueWorkSlice
		} else if isInBurst {
			return
		}
		conn := l.deferredReads.pop().conn
		if conn.isReadDeferred = false; conn.hasUnreadInput {
			conn.read()
		}
		if time.Since(start) >= duration {
			return
		}
	}
}

// runHandshake advances at most one TLS handshake, whose public-key operations cost as much as writing to ten
// connections.
func (l *Loop) runHandshake() {
	isBusy := l.events.len()+l.scheduledWrites.len()+l.deferredReads.len() > 0
	if l.handshakes.len() == 0 || isBusy && l.now.Sub(l.lastHandshake) < handshakeInterval {
		return
	}
	l.lastHandshake = l.now
	start := time.Now()
	l.handshakes.pop().advanceHandshake()
	l.spareDuration += time.Since(start)
}

func (l *Loop) hasQueuedWork() bool {
	return l.events.len()+l.urgentWrites.len()+l.scheduledWrites.len()+
		l.deferredReads.len()+l.handshakes.len() > 0 || slices.ContainsFunc(l.listeners, (*Listener).isReady)
}
