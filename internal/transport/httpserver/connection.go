package httpserver

import (
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"vaselka/internal/transport/eventloop"
	"vaselka/internal/transport/prefetch"
)

const (
	// A batch that the kernel does not accept is copied to a backlog, where it can be neither overtaken nor
	// canceled. So batches shrink to one TLS record when a socket fills. While it keeps up, the limit grows to
	// batchGrowth times the last batch, so that a keyframe's part takes one turn too. A second turn comes after the
	// first of all other connections.
	batchGrowth       = 3
	minBatchLimit     = 16 << 10
	initialBatchLimit = 64 << 10
	maxBatchLimit     = 256 << 10
)

// protocol is HTTP/1.1 or HTTP/2.
type protocol interface {
	// parse consumes whole messages from data. It returns their size, and whether a request head is incomplete.
	parse(data []byte) (consumedSize int, isIncomplete bool)
	// fillBatch adds the output that is ready, until the batch is full.
	fillBatch(output *batch)
	// announceClose is called once, when the connection stops taking requests.
	announceClose()
}

// connection is the part of a client connection that is common to both protocols.
//
// Between two parts, thousands of other connections evict this one from the processor's caches, and each separate
// allocation then costs a miss of about 0.3 µs. So the socket, the protocol and the first streams are all inside it.
type connection struct {
	conn    eventloop.Conn
	worker  *loopWorker
	session Session
	// protocol is nil until the first bytes arrive.
	protocol protocol
	// streams holds the requests that have not been answered in full, in request order.
	streams []*stream
	// abandonedCount is the number of streams that were removed from streams but that the handler still holds.
	abandonedCount int
	// spareStreams is a list of streams for reuse, linked by stream.nextSpare.
	spareStreams *stream
	batchLimit   int
	// lowWaterMark is the socket's TCP_NOTSENT_LOWAT.
	lowWaterMark int
	// sendCredit is what remains of the size that limitMedia last allowed. On a fast link it saves most system calls,
	// which are 7% of a small part's cost.
	sendCredit int
	// searchedSize is the part of an incomplete HTTP/1.1 request head that has been searched for its end.
	searchedSize int
	output       Output

	isTLS bool
	// hasShortIdleTimeout means that an HTTP/2 client has asked for it, and isServed also that its last response was no 503.
	hasShortIdleTimeout, isServed bool
	// isWritePending means that requests are being parsed, and that a write follows at once.
	isWritePending bool
	// isClosing means that no further request is taken, and isLingering that the output has ended too.
	isClosing   bool
	isLingering bool

	// readStart is when the handshake or an incomplete request head began, and is zero otherwise.
	readStart time.Time
	// idleStart is when the last stream was removed.
	idleStart time.Time
	progress  outputProgress
	// index is the position in worker.connections.
	index int
	// proxiedClient is nil unless a PROXY header has named one.
	proxiedClient *netip.Addr

	http2          http2Protocol
	initialSlots   [4]*stream
	initialStreams [2]stream
}

func newConnection(worker *loopWorker, isTLS bool) *connection {
	c := &connection{worker: worker, isTLS: isTLS, batchLimit: initialBatchLimit, readStart: worker.loop.Now()}
	c.streams, c.idleStart, c.lowWaterMark = c.initialSlots[:0], c.readStart, worker.options.Socket.UnsentLimit
	for index := range c.initialStreams {
		c.recycleStream(&c.initialStreams[index])
	}
	return c
}

// HandleOpen implements eventloop.Handler.
func (c *connection) HandleOpen(*eventloop.Conn) { c.idleStart = c.worker.loop.Now() }

// Prefetch implements eventloop.Prefetcher.
func (c *connection) Prefetch() { prefetch.LoadValue(c) }

// HandleData implements eventloop.Handler.
func (c *connection) HandleData(data []byte) int {
	if c.isLingering {
		return len(data)
	}
	if c.protocol == nil && !c.selectProtocol(data) {
		return 0
	}
	c.isWritePending = !c.worker.loop.IsAheadOfQueue()
	consumedSize, isIncomplete := c.protocol.parse(data)
	c.isWritePending = false
	switch {
	case !isIncomplete:
		c.readStart = time.Time{}
	case c.readStart.IsZero():
		c.readStart = c.worker.loop.Now()
	}
	if c.worker.loop.IsAheadOfQueue() {
		c.conn.ScheduleWrite()
	} else {
		c.HandleWritable()
	}
	return consumedSize
}

// selectProtocol returns false if data is too short to tell.
func (c *connection) selectProtocol(data []byte) bool {
	size := min(len(data), len(http2.ClientPreface))
	isHTTP2 := string(data[:size]) == http2.ClientPreface[:size]
	if c.isTLS {
		isHTTP2 = c.conn.NegotiatedProtocol() == http2.NextProtoTLS
	}
	switch {
	case !isHTTP2:
		c.protocol = http1Protocol{c}
	case size == len(http2.ClientPreface):
		c.http2.initialize(c)
		c.protocol = &c.http2
	}
	return c.protocol != nil
}

// HandleWritable implements eventloop.Handler. It writes one batch, so that connections take turns.
func (c *connection) HandleWritable() {
	if c.protocol == nil || c.isLingering || c.conn.IsBlocked() {
		return
	}
	if c.worker.answers.isLinkCongested {
		c.batchLimit = minBatchLimit // Players are about to cancel their large parts.
	}
	if !c.worker.loop.IsAheadOfQueue() {
		c.conn.CancelScheduledWrite()
	}
	c.applyGuards()
	output := &c.worker.batch
	mediaLimit, queue := c.limitMedia()
	isPriorityOnly := c.worker.loop.IsAheadOfQueue() && (!c.worker.loop.CanAddMedia() || !c.hasLittleMedia())
	if isPriorityOnly {
		mediaLimit = 0
	}
	output.reset(c.batchLimit, mediaLimit)
	c.protocol.fillBatch(output)
	if output.size > 0 {
		c.conn.Write(output.finish()...)
		c.worker.sentSize += int64(output.size)
		if !c.worker.loop.IsSetupTask() {
			c.worker.writeCount++
		}
		c.sendCredit -= output.size
		c.output.Size += int64(output.size)
		c.worker.answers.recordAnswers(queue.isDelayingOutput(), c.worker.metrics)
		c.batchLimit = min(max(c.batchLimit, batchGrowth*output.size), maxBatchLimit)
	}
	switch {
	case c.conn.IsBlocked():
		c.batchLimit = minBatchLimit
		for _, s := range c.streams {
			s.hasWaitedForClient = true
		}
	case output.isFull():
		c.conn.ScheduleWrite()
	case output.size < mediaLimit || !slices.ContainsFunc(c.streams, (*stream).hasOutput):
	case isPriorityOnly:
		c.conn.ScheduleWrite()
	default:
		c.conn.AwaitWritable()
	}
	if c.isClosing && len(c.streams) == 0 {
		c.isLingering, c.idleStart = true, c.worker.loop.Now()
		c.conn.CloseWrite()
	}
}

// hasLittleMedia reports that the media which is ready costs less in an answer's write than a second write would. An
// overloaded worker would otherwise need two writes for each viewer of the lowest rung, and could never catch up.
func (c *connection) hasLittleMedia() bool {
	size := 0
	for _, s := range c.streams {
		switch response, isKnown := s.source.(*Response); {
		case s.hasPriority():
		case isKnown:
			size += response.bodySize + s.unsentSize
		case s.source != nil:
			return false
		default:
			size += s.unsentSize
		}
	}
	return size <= 2*minBatchLimit
}

// HandleClose implements eventloop.Handler.
func (c *connection) HandleClose(err error) {
	if errors.Is(err, eventloop.ErrHandshakeBacklog) {
		c.worker.metrics.countClose(closeHandshakeBacklog)
	}
	c.removeAllStreams()
	c.worker.removeConnection(c)
	c.session.Close()
}

func (c *connection) openStream(request *Request) *stream {
	s := c.spareStreams
	if s == nil {
		s = new(stream)
	}
	c.spareStreams = s.nextSpare
	s.connection, s.start, s.isHead = c, request.EarliestArrival, request.Method == http.MethodHead
	s.hasWaitedForClient = c.conn.IsBlocked()
	c.streams = append(c.streams, s)
	c.worker.streamCount++
	c.readStart = time.Time{}
	return s
}

func (c *connection) serveRequest(s *stream, request *Request) {
	// The loop's own time precedes the read, so the request may be younger than that.
	request.LatestArrival = time.Now()
	request.IsTLS, request.IsHTTP2, request.IsHTTP10 = c.isTLS, s.id != 0, s.isHTTP10
	c.session.ServeRequest(s, request)
}

// removeStream takes a stream out of service, whether it was sent in full or canceled.
func (c *connection) removeStream(index int) {
	s := c.streams[index]
	c.streams = slices.Delete(c.streams, index, index+1)
	c.worker.streamCount--
	c.idleStart = c.worker.loop.Now()
	if s.isBounded && !s.isHeadSent {
		// The client was still waiting when it sent its last input, which is usually the cancellation.
		c.worker.answers.recordTime(c.conn.InputStart().Sub(s.start), s.hasWaitedForClient, c.worker.metrics)
	}
	if s.isEnded {
		c.recycleStream(s)
	} else {
		s.isRemoved = true
		c.abandonedCount++
	}
}

func (c *connection) recycleStream(s *stream) {
	*s = stream{nextSpare: c.spareStreams}
	c.spareStreams = s
}

func (c *connection) removeAllStreams() {
	for len(c.streams) > 0 {
		c.removeStream(len(c.streams) - 1)
	}
}

// stopRequests makes the connection close once its streams have been answered.
func (c *connection) stopRequests() {
	if !c.isClosing {
		c.isClosing = true
		c.protocol.announceClose()
	}
}

func (c *connection) drain() {
	if c.protocol == nil {
		c.conn.Close()
		return
	}
	c.stopRequests()
	c.conn.ScheduleWrite()
}

func (c *connection) reset(reason closeReason) {
	c.worker.metrics.countClose(reason)
	c.conn.Reset()
}
