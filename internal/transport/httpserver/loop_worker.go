package httpserver

import (
	"crypto/tls"
	"net/netip"
	"sync/atomic"
	"time"

	"vaselka/internal/transport/eventloop"
	"vaselka/internal/transport/http2frame"
)

// loopWorker is one event loop with its connections, and the buffers that they share.
type loopWorker struct {
	loop    *eventloop.Loop
	options Options
	handler Handler
	metrics *metrics
	pacer   *eventloop.Pacer
	ticker  *eventloop.Timer
	// connectionCount includes the connections that have been posted but not adopted.
	connectionCount atomic.Int64
	connections     []*connection
	streamCount     int
	sweepIndex      int
	// overdueConnections and memoryHolders cover the connections up to sweepIndex.
	memoryHolders      []memoryHolder
	overdueConnections []overdueConnection
	retention          retentionBudget
	isDraining         bool
	isOverloaded       bool

	request       Request
	batch         batch
	headerBlock   []byte
	frames        *http2frame.Codec
	fields        fieldCollector
	answers       answerTimer
	windowWaiters []windowWaiter
	// sentSize is the total output, and countedSize the part of it that the metrics include.
	sentSize, countedSize int64
	writeCount            int

	date   dateField
	paths  pathCache
	timing timingField
}

func newLoopWorker(loop *eventloop.Loop, server *LoopServer) *loopWorker {
	w := &loopWorker{
		loop: loop, options: server.options, metrics: server.metrics, pacer: &server.pacer,
		frames: http2frame.NewCodec(http2frame.InitialMaxFrameSize),
	}
	if loop.SetPacer(w.pacer); w.options.WaitsForInterface {
		loop.EnableInterfaceWindow()
	}
	loop.SetHandshakePool(server.handshakePool)
	loop.SetReadSize(turnInputSize)
	loop.SetHandshakeWaitLimit(w.options.HandshakeWaitLimit)
	w.fields.request = &w.request
	w.handler = w.options.NewHandler(w)
	w.date.update(loop.Now())
	w.ticker = loop.NewTimer(w.tick)
	w.ticker.Reset(loop.Now())
	return w
}

func (w *loopWorker) Post(task func()) bool { return w.loop.Post(task) }

func (w *loopWorker) SetBudget(budget time.Duration) { w.loop.SetBudget(budget) }

func (w *loopWorker) adopt(socket eventloop.Socket, tlsConfig *tls.Config, proxiedClient *netip.Addr) {
	// The options are valid, so this fails only if the client has already gone, which the first read reports.
	_ = w.options.Socket.applyToDescriptor(socket.Descriptor)
	c := newConnection(w, tlsConfig != nil)
	c.proxiedClient = proxiedClient
	if err := w.loop.Adopt(&c.conn, socket, tlsConfig, c); err != nil {
		w.connectionCount.Add(-1)
		w.options.Logger.Warn("cannot register a connection", "error", err)
		return
	}
	c.index, c.session = len(w.connections), w.handler.OpenSession(c)
	w.connections = append(w.connections, c)
	w.metrics.connections.Inc()
	if w.isDraining {
		c.drain()
	}
}

func (w *loopWorker) removeConnection(c *connection) {
	lastIndex := len(w.connections) - 1
	w.connections[c.index] = w.connections[lastIndex]
	w.connections[c.index].index = c.index
	w.connections[lastIndex] = nil
	w.connections = w.connections[:lastIndex]
	w.connectionCount.Add(-1)
	w.metrics.connections.Dec()
}

func (w *loopWorker) drain() {
	w.isDraining = true
	for _, c := range w.connections {
		c.drain()
	}
}

func (w *loopWorker) tick() {
	now := time.Now()
	w.ticker.Reset(now.Add(w.options.TickInterval))
	if now.Unix() != w.date.second {
		w.date.update(now)
		w.answers.logLateAnswers(w.options.Logger)
	}
	w.countOverload()
	w.handler.Tick(now)
	w.expireWindowWaits(now)
	w.sweepConnections(now)
	w.answers.checkDeliveries(now, w.metrics)
	w.answers.checkTransmissions(now, w.metrics)
	if w.sentSize > w.countedSize {
		w.metrics.sentBytes.Add(float64(w.sentSize - w.countedSize))
		w.countedSize = w.sentSize
	}
}

func (w *loopWorker) countOverload() {
	wasOverloaded := w.isOverloaded
	// A worker that keeps up defers a read for half of the budget, and then runs it within two ticks.
	if w.isOverloaded = w.loop.Delay() > eventloop.DefaultBudget/2+2*TickInterval; w.isOverloaded && !wasOverloaded {
		w.metrics.overloads.Inc()
	}
}

// resetRequest returns the worker's one Request, which each parser fills in turn.
func (w *loopWorker) resetRequest() *Request {
	w.request = Request{EarliestArrival: w.loop.EarliestArrival()}
	return &w.request
}
