package eventloop

import (
	"math"
	"time"
)

// A loop writes a part for all viewers many times faster than a network interface sends it. The interface's queue would
// then delay or drop playlists, and TCP repairs a loss only after 200 ms or more. So scheduled writes wait while too much
// of the earlier output is still in this machine (journal/interface-window.md).

const (
	// The window holds what the interface sends in interfaceQueueDelay, which outlasts the loop's sleep.
	interfaceQueueDelay    = 5 * time.Millisecond
	minInterfaceWindowSize = 64 << 10
	// interfaceRatePeriod is the time with a full window over which the interface's rate is measured. Without one, the
	// size decays with interfaceWindowLifetime, so that a link which has become slower fills it.
	interfaceRatePeriod     = 10 * time.Millisecond
	interfaceWindowLifetime = time.Second
	// maxInterfaceWait bounds the time for which one socket's output can hold back that of the others.
	maxInterfaceWait = 100 * time.Millisecond
	// The interface stays the bottleneck of a burst that fills the window again within maxRefillTime.
	maxRefillTime = 25 * time.Millisecond
	// interfacePollInterval is the resolution of the poller's timeout.
	interfacePollInterval = time.Millisecond
)

// interfaceWindow holds the writes that may not have begun to leave the machine, oldest first.
type interfaceWindow struct {
	// standingQueue is nil if the window is disabled.
	standingQueue      *standingQueue
	isFull, isDraining bool
	// While the interface isShared, the window is full only in a drain. checkedSize is queuedSize at updatedAt.
	isShared    bool
	checkedSize int
	// samplePeriod is the last result of standingQueue.claimSampling.
	samplePeriod      uint64
	writes            queue[queuedWrite]
	queuedSize, size  int
	updatedAt, fullAt time.Time
	// fullBurst is the loop's burstNumber at fullAt.
	fullBurst uint64
	// waitDuration is the total time for which the window has stayed about full. periodDuration is the time for which it was
	// full in the current interfaceRatePeriod, and periodSize the output that has left in that time.
	waitDuration, periodDuration time.Duration
	periodSize                   int
}

type queuedWrite struct {
	conn *Conn
	// offset is the size of the connection's earlier output.
	offset int64
	size   int
	time   time.Time
}

// InterfaceWaitDuration returns the total time for which the machine's network interface has held back output.
func (l *Loop) InterfaceWaitDuration() time.Duration { return l.window.waitDuration }

// IsInterfaceShared reports that other programs keep a queue in the machine's network interface, so that writes do not wait for it.
func (l *Loop) IsInterfaceShared() bool { return l.window.isShared }

func (w *interfaceWindow) addWrite(write queuedWrite) {
	if w.standingQueue != nil {
		w.writes.push(write)
		w.queuedSize += write.size
	}
}

// needsUpdate reports that the last task has filled the window, or that the interface has had time to empty it.
func (w *interfaceWindow) needsUpdate(now time.Time) bool {
	if w.isFull {
		return now.Sub(w.updatedAt) >= interfacePollInterval/4
	}
	if w.queuedSize == 0 {
		return false
	}
	_, isDraining := w.standingQueue.calculateDelay(now)
	return w.queuedSize >= w.calculateLimit(isDraining)
}

func (w *interfaceWindow) calculateLimit(isDraining bool) int {
	if isDraining {
		return 1
	}
	if w.isShared {
		return w.checkedSize + minInterfaceWindowSize
	}
	return max(w.size, minInterfaceWindowSize)
}

// update removes the writes up to one for which hasLeft is true. The interface sends in order, so it tries only a few.
func (w *interfaceWindow) update(now time.Time, burstNumber uint64, hasLeft, isSent func(queuedWrite) bool) {
	wasFull, previousSize, elapsed := w.isFull, w.queuedSize, now.Sub(w.updatedAt)
	count := w.writes.len()
	for count > 0 && !hasLeft(w.writes.at(count-1)) {
		count /= 2
	}
	if count > 0 {
		if write := w.writes.at(count - 1); w.standingQueue.needsSample(now, now.Sub(write.time)) && isSent(write) {
			w.standingQueue.addSample(now, now.Sub(write.time))
		}
	} else if w.writes.len() > 0 && now.Sub(w.writes.peek().time) > maxInterfaceWait && w.standingQueue.needsSample(now, maxInterfaceWait) {
		w.standingQueue.addSample(now, maxInterfaceWait)
	}
	for ; count > 0 || w.writes.len() > 0 && now.Sub(w.writes.peek().time) > maxInterfaceWait; count-- {
		w.queuedSize -= w.writes.pop().size
	}
	if wasFull && !w.isDraining {
		w.periodDuration, w.periodSize = w.periodDuration+elapsed, w.periodSize+previousSize-w.queuedSize
	} else if !wasFull {
		w.size = int(float64(w.size) * math.Exp(-elapsed.Seconds()/interfaceWindowLifetime.Seconds()))
	}
	// A first-in, first-out queue divides the link as it is divided itself, so the loops may queue as much as other programs until isShared confirms them.
	w.isShared, w.checkedSize = w.standingQueue.isShared(now), w.queuedSize
	otherDelay, isDraining := w.standingQueue.calculateDelay(now)
	if w.isDraining = isDraining; w.periodDuration >= interfaceRatePeriod+2*otherDelay {
		w.size = int(float64(w.periodSize) * (interfaceQueueDelay + 2*otherDelay).Seconds() / w.periodDuration.Seconds())
		w.periodDuration, w.periodSize = 0, 0
	}
	mayWrite := true
	if isDraining {
		w.samplePeriod, mayWrite = w.standingQueue.claimSampling(now, w.samplePeriod)
	}
	if w.updatedAt, w.isFull = now, !mayWrite || w.queuedSize >= w.calculateLimit(isDraining); w.isFull {
		if gap := now.Sub(w.fullAt); wasFull || gap < interfaceQueueDelay || gap < maxRefillTime && burstNumber == w.fullBurst {
			w.waitDuration += gap
		}
		w.fullAt, w.fullBurst = now, burstNumber
	}
}

// hasLeft reports that the machine has sent the start of the write, or that it waits for something else than the
// interface. A queue that paces each socket, such as fq, holds the rest of a write for as long as its client needs.
func (w queuedWrite) hasLeft() bool {
	c := w.conn
	if c.state == stateClosed {
		return true
	}
	queuedSize := readInterfaceQueueSize(c.descriptor)
	return queuedSize == 0 || int64(queuedSize) < w.readSentSize()
}

// isSent reports that TCP has sent the start of the write.
func (w queuedWrite) isSent() bool { return w.conn.state != stateClosed && w.readSentSize() > 0 }

// readSentSize returns the size of the output that TCP has sent, counted from the start of the write.
func (w queuedWrite) readSentSize() int64 {
	c := w.conn
	return c.writtenSize - int64(len(c.backlog)+readUnsentSize(c.descriptor)) - w.offset
}

func (l *Loop) updateWindow() {
	if l.window.needsUpdate(l.now) {
		l.window.update(time.Now(), l.burstNumber, queuedWrite.hasLeft, queuedWrite.isSent)
	}
}
