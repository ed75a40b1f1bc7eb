package httpserver

import (
	"net/http"
	"time"

	"vaselka/internal/transport/prefetch"
)

// stream is the Stream of both protocols. The handler holds it until it ends it, and the connection until it is sent
// or canceled; whichever lets go last recycles it.
type stream struct {
	connection *connection
	// source is set from Respond or Begin until the head is written.
	source ResponseSource
	// chunks is the rest of the body, from chunks[0][chunkOffset]. It may be shared with a Response.
	chunks      [][]byte
	chunkOffset int
	unsentSize  int
	// buffers contain chunks, and the chunks that have been sent, which the same array keeps alive.
	buffers []*SharedBuffer
	// headSize is that of the request, after HPACK decoding.
	headSize int
	// start is the earliest time at which the request can have arrived.
	start     time.Time
	nextSpare *stream
	length    declaredLength
	guardState

	// id and sendWindow are HTTP/2 state, and requestBody is nil once the client has ended its side.
	id          uint32
	sendWindow  int
	requestBody *requestBody
	// expiry is zero unless flow control holds back a body of an ExpiringSource.
	expiry time.Time
	// isHTTP10 means that the client cannot decode chunks, and isChunked that the body uses them.
	isHTTP10  bool
	isChunked bool

	isBounded bool
	// hasWaitedForClient means that the socket has been full since start.
	hasWaitedForClient bool
	// isWindowAwaited means that the request has been added to the worker's windowWaiters.
	isWindowAwaited bool

	priority   Priority
	isHead     bool
	isHeadSent bool
	isEnded    bool
	isAborted  bool
	isRemoved  bool
}

func (s *stream) MarkBounded() { s.isBounded = true }

func (s *stream) Respond(source ResponseSource, priority Priority) {
	s.source, s.priority = source, priority
	s.End()
}

func (s *stream) Begin(response *Response) {
	s.source, s.length, s.isPausable = response, newDeclaredLength(response), response.isLong()
	s.scheduleWrite()
}

func (s *stream) Append(chunk []byte, buffer *SharedBuffer) {
	if s.isHead || s.isRemoved {
		return
	}
	if s.isAborted = s.isAborted || !s.length.addChunk(chunk); !s.isAborted {
		if buffer != nil {
			s.buffers = append(s.buffers, buffer)
		}
		s.chunks = append(s.chunks, chunk)
		s.unsentSize += len(chunk)
		s.connection.output.ResponseCount++
	}
	s.scheduleWrite()
}

func (s *stream) End() {
	if s.isRemoved {
		s.connection.abandonedCount--
		s.connection.recycleStream(s)
		return
	}
	s.isEnded, s.isAborted = true, s.isAborted || !s.isHead && !s.length.isComplete()
	s.scheduleWrite()
}

func (s *stream) Abort() {
	s.isAborted = true
	s.End()
}

func (s *stream) IsCanceled() bool { return s.isRemoved }

func (s *stream) HasWindow(size int) bool {
	return s.id == 0 || min(s.sendWindow, s.connection.http2.sendWindow) >= size
}

func (s *stream) Prefetch() { prefetch.LoadValue(s) }

func (s *stream) hasPriority() bool { return s.priority > PriorityNormal }

func (s *stream) hasOutput() bool {
	return s.isAborted || !s.isPaused && (s.source != nil || s.unsentSize > 0 || s.isEnded)
}

func (s *stream) scheduleWrite() {
	switch c := s.connection; {
	case s.isRemoved || c.isWritePending:
	case s.hasPriority():
		c.conn.ScheduleAnswer(s.start)
	default:
		c.conn.ScheduleWrite()
	}
}

// takeResponse resolves the source and queues the body. The caller writes the head.
func (s *stream) takeResponse() *Response {
	response := s.source.Response()
	s.source, s.isHeadSent = nil, true
	s.connection.worker.answers.addAnswer(s)
	s.connection.output.ResponseCount++
	s.connection.isServed = s.connection.hasShortIdleTimeout && response.status != http.StatusServiceUnavailable &&
		response.status != http.StatusNoContent
	if !s.isHead && response.bodySize > 0 {
		s.chunks, s.buffers, s.unsentSize = response.body, response.buffers, response.bodySize
	}
	if response.closesConnection {
		s.connection.stopRequests()
	}
	return response
}

// moveBody moves the next size unsent bytes to output.
func (s *stream) moveBody(output *batch, size int) {
	s.unsentSize -= size
	if !s.hasPriority() {
		s.connection.output.MediaSize += int64(size)
	}
	for size > 0 {
		chunk := s.chunks[0][s.chunkOffset:]
		if len(chunk) > size {
			chunk = chunk[:size]
			s.chunkOffset += size
		} else {
			s.chunks, s.chunkOffset = s.chunks[1:], 0
		}
		output.addShared(chunk)
		size -= len(chunk)
	}
}

// isSent reports whether the whole response is in a batch.
func (s *stream) isSent() bool { return s.isHeadSent && (s.isHead || s.isEnded && s.unsentSize == 0) }
