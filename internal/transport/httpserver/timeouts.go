package httpserver

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/transport/clientshare"
)

const (
	// sweepPeriod is the time in which every connection's timeouts are checked once.
	sweepPeriod = time.Second
	// maxOverdueStreamCount bounds a worker's requests that outlast Options.WriteTimeout because their connections
	// make progress. Each keeps its response in memory after the handler has dropped it.
	maxOverdueStreamCount = 128
)

// outputProgress is the last observed growth of the output that a client has acknowledged.
type outputProgress struct {
	acknowledgedSize int64
	time             time.Time
}

// sweepConnections checks the timeouts of one tick's share of the connections.
func (w *loopWorker) sweepConnections(now time.Time) {
	tickCount := max(int(sweepPeriod/w.options.TickInterval), 1)
	for range (len(w.connections) + tickCount - 1) / tickCount {
		if w.sweepIndex++; w.sweepIndex >= len(w.connections) {
			w.retention.abortLargestHolders(w.memoryHolders, &w.options)
			w.limitOverdueStreams()
			w.sweepIndex, w.overdueConnections, w.memoryHolders = 0, nil, nil
		}
		c := w.connections[w.sweepIndex]
		c.sendCredit = 0 // Its link may have slowed down.
		if c.applyGuards() {
			c.conn.ScheduleWrite()
		}
		c.checkTimeouts(now)
		c.recordRetention()
	}
}

// ShortenIdleTimeout implements Connection.
func (c *connection) ShortenIdleTimeout() { c.hasShortIdleTimeout = c.protocol == protocol(&c.http2) }

func (c *connection) checkTimeouts(now time.Time) {
	options, start := &c.worker.options, c.idleStart
	if len(c.streams) > 0 {
		start = c.streams[0].start
	}
	age, idleTimeout := now.Sub(start), options.IdleTimeout
	if c.isServed {
		idleTimeout = options.ServedIdleTimeout
	}
	switch {
	case c.conn.IsClosed():
	case !c.isLingering && !c.readStart.IsZero() && now.Sub(c.readStart) > options.ReadTimeout:
		c.reset(closeReadTimeout)
	case age <= min(options.ReadTimeout/2, options.WriteTimeout/2, idleTimeout):
		// A player's connection ends here, without a system call.
	case c.updateProgress(now):
		if age > options.WriteTimeout {
			c.checkOverdueOutput(now)
		}
	case c.isLingering:
		// The client has received everything, and has kept its side open.
		if age > options.ReadTimeout/2 {
			c.conn.Close()
		}
	case !c.isClosing && c.readStart.IsZero() && age > idleTimeout:
		c.worker.metrics.countClose(closeIdleTimeout)
		c.drain()
	}
}

// updateProgress reports whether the connection has requests, or output that the client has not acknowledged.
func (c *connection) updateProgress(now time.Time) (hasOutput bool) {
	if previous := c.progress; previous.acknowledgedSize < c.conn.WrittenSize() {
		if size := c.ReadSocketState().AcknowledgedSize; size > previous.acknowledgedSize {
			c.progress = outputProgress{size, now}
		}
	}
	return len(c.streams) > 0 || c.progress.acknowledgedSize < c.conn.WrittenSize()
}

// overdueConnection is a connection whose oldest request has outlasted Options.WriteTimeout.
type overdueConnection struct {
	*connection
	client      clientshare.Client
	streamCount int
}

func (c *connection) checkOverdueOutput(now time.Time) {
	if now.Sub(c.progress.time) > c.worker.options.WriteTimeout {
		c.reset(closeWriteTimeout)
		return
	}
	client := clientshare.Client{Source: clientshare.IdentifySource(c.ReadPeerAddress()), Connection: c}
	c.worker.overdueConnections = append(c.worker.overdueConnections, overdueConnection{c, client, len(c.streams)})
}

// limitOverdueStreams keeps the overdue connections of the clients with the lowest usage, up to maxOverdueStreamCount.
func (w *loopWorker) limitOverdueStreams() {
	var counter clientshare.Counter
	for _, overdue := range w.overdueConnections {
		counter.Add(overdue.client, overdue.streamCount)
	}
	slices.SortStableFunc(w.overdueConnections, func(a, b overdueConnection) int {
		return cmp.Compare(counter.MeasureUsage(a.client), counter.MeasureUsage(b.client))
	})
	keptCount := 0
	for _, overdue := range w.overdueConnections {
		switch {
		case overdue.conn.IsClosed():
		case keptCount+overdue.streamCount <= maxOverdueStreamCount:
			keptCount += overdue.streamCount
		default:
			overdue.reset(closeWriteTimeout)
		}
	}
}
