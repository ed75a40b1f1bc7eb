package eventloop

import (
	"container/heap"
	"time"
)

// ScheduleWrite requests a call of HandleWritable, after those of the connections scheduled earlier. Output that
// is produced in the meantime can then leave in one write.
func (c *Conn) ScheduleWrite() {
	if c.writeStart.IsZero() {
		c.writeStart = c.loop.now
		c.loop.scheduledWrites.push(queuedConn{c, c.writeStart})
	}
}

// CancelScheduledWrite gives up the connection's position in the queue, because it is writing all of its output now.
func (c *Conn) CancelScheduledWrite() { c.writeStart, c.answerStart = time.Time{}, time.Time{} }

// ScheduleAnswer is ScheduleWrite for the answer to a request that arrived at start. If the answer becomes due before
// the connection's turn, HandleWritable is called then too.
func (c *Conn) ScheduleAnswer(start time.Time) {
	c.ScheduleWrite()
	if c.answerStart.IsZero() || start.Before(c.answerStart) {
		c.answerStart = start
		c.loop.answers.push(queuedConn{c, start})
	}
}

// ScheduleUrgentWrite requests a call of HandleWritable that is due at once.
func (c *Conn) ScheduleUrgentWrite() {
	if !c.isWriteUrgent {
		c.isWriteUrgent = true
		c.loop.urgentWrites.push(c)
	}
}

func (l *Loop) runUrgentWrites() {
	for range l.urgentWrites.len() {
		conn := l.urgentWrites.pop()
		conn.isWriteUrgent = false
		conn.notifyWritable()
	}
}

func (l *Loop) runAnswer() {
	if next := l.answers.pop(); next.conn.answerStart.Equal(next.start) {
		// While there is time, the media leaves too. A second write would cost a busy loop more, and a player that awaits one
		// part at a time would fall further behind with each.
		l.isAheadOfQueue = l.now.Sub(next.start) >= l.budget || !l.CanAddMedia()
		next.conn.readBeforeWrite()
		next.conn.notifyWritable()
	}
}

func (l *Loop) runScheduledWrite() {
	next := popPrefetching(&l.scheduledWrites)
	conn := next.conn
	if conn.lastBurst = l.burstNumber; conn.writeStart.Equal(next.start) {
		conn.readBeforeWrite()
		conn.writeStart, l.isAheadOfQueue = time.Time{}, false
		if conn.notifyWritable(); !conn.writeStart.IsZero() {
			// It has more to send, so its input may be a cancellation or a window update.
			conn.lastBurst = 0
		}
	}
	if l.scheduledWrites.len() == 0 {
		l.burstNumber++
		clear(l.answers)
		l.answers = l.answers[:0]
	}
}

func (l *Loop) runFirstEvent() {
	l.isSetupTask = true
	l.firstEvents.pop().conn.handleEvent()
}

func (l *Loop) runCreditedEvent() {
	l.isSetupTask = true
	l.creditedEvents.pop().conn.handleEvent()
}

func (l *Loop) runEvent() { popPrefetching(&l.events).conn.handleEvent() }

// readBeforeWrite handles the connection's queued input without writing, so that its answers share the write that follows.
func (c *Conn) readBeforeWrite() {
	if l := c.loop; c.HasQueuedInput() {
		wasAheadOfQueue := l.isAheadOfQueue
		l.isAheadOfQueue = true
		c.read()
		l.isAheadOfQueue = wasAheadOfQueue
	}
}

// isReadDeferrable reports whether conn has had its turn in the current burst. Its input is then most likely the
// request for the next burst, and the last write of this one sets the tail latency.
func (l *Loop) isReadDeferrable(conn *Conn) bool {
	return conn.lastBurst == l.burstNumber && conn.state == stateOpen && conn.remainingSetupEventCount == 0
}

// deferRead queues the unread input of conn.
func (l *Loop) deferRead(conn *Conn, start time.Time) {
	if !conn.isReadDeferred {
		conn.isReadDeferred = true
		l.deferredReads.push(queuedConn{conn, start})
	}
}

// continueRead queues the input that a read has left in the socket, which no new event will report. Its deadline
// counts from now, or a peer that never stops sending would always be due.
func (l *Loop) continueRead(conn *Conn) {
	conn.hasUnreadInput = true
	l.addConditions(conn, conditionReadable, l.now)
}

func (l *Loop) addConditions(conn *Conn, added conditions, start time.Time) {
	switch {
	case conn.conditions != 0:
	case conn.remainingSetupEventCount > 0 && l.hasSetupCredit():
		conn.remainingSetupEventCount--
		if conn.state == stateOpen {
			l.creditedEvents.push(queuedConn{conn, start})
		} else {
			l.firstEvents.push(queuedConn{conn, start})
		}
	default:
		conn.remainingSetupEventCount = 0
		l.events.push(queuedConn{conn, start})
	}
	conn.conditions |= added
}

func (l *Loop) runDeferredRead() {
	conn := popPrefetching(&l.deferredReads).conn
	if conn.isReadDeferred = false; conn.hasUnreadInput {
		conn.read()
	}
}

func (l *Loop) runAccepts() {
	l.isSetupTask = true
	for _, listener := range l.listeners {
		if listener.isReady() {
			listener.acceptNext()
		}
	}
}

func (l *Loop) runClose() {
	l.isSetupTask = true
	l.closedConns.pop().release()
}

// answerHeap orders scheduled answers by the arrival of their requests. An answer that has been written stays in it
// until it is due or the burst ends.
type answerHeap []queuedConn

func (h answerHeap) Len() int           { return len(h) }
func (h answerHeap) Less(a, b int) bool { return h[a].start.Before(h[b].start) }
func (h answerHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }

// Push and Pop leave the slice to push and pop, because passing an element in an interface would allocate.
func (answerHeap) Push(any) {}
func (answerHeap) Pop() any { return nil }

func (h *answerHeap) push(answer queuedConn) {
	*h = append(*h, answer)
	heap.Push(h, nil)
}

func (h *answerHeap) pop() queuedConn {
	heap.Pop(h)
	lastIndex := len(*h) - 1
	oldest := (*h)[lastIndex]
	(*h)[lastIndex] = queuedConn{}
	*h = (*h)[:lastIndex]
	return oldest
}
