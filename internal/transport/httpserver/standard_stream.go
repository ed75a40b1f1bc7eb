package httpserver

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"
)

// standardStream passes a handler's output to the request's goroutine.
type standardStream struct {
	ctx context.Context
	// changed signals that output has changed. The worker's mutex guards output.
	changed   chan struct{}
	output    standardOutput
	isBounded bool
	// The worker's mutex guards length, guardState and isRefused.
	length declaredLength
	guardState
	isHead, isRefused bool
	// body and buffers are what the stream keeps alive. The worker's mutex guards them.
	body    [][]byte
	buffers []*SharedBuffer
}

type standardOutput struct {
	source    ResponseSource
	priority  Priority
	chunks    [][]byte
	isEnded   bool
	isAborted bool
}

func (s *StandardServer) serveHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	ctx := httpRequest.Context()
	now := time.Now()
	request := Request{Method: httpRequest.Method, EarliestArrival: now, LatestArrival: now}
	request.IsTLS, request.IsHTTP2 = httpRequest.TLS != nil, httpRequest.ProtoMajor == 2
	request.IsHTTP10 = !httpRequest.ProtoAtLeast(1, 1)
	if !request.setTarget(httpRequest.RequestURI) {
		http.Error(writer, "malformed request target", http.StatusBadRequest)
		return
	}
	for name, values := range httpRequest.Header {
		request.addField(strings.ToLower(name), strings.Join(values, ","))
	}
	connection := ctx.Value(connectionKey{}).(*standardConnection)
	stream := &standardStream{ctx: ctx, changed: make(chan struct{}, 1), isHead: request.Method == http.MethodHead}
	defer connection.worker.run(func() { delete(connection.worker.streams, stream) })
	connection.worker.run(func() {
		connection.worker.streams[stream] = func() { _ = http.NewResponseController(writer).SetWriteDeadline(now) }
		if connection.session == nil {
			stream.Abort()
		} else {
			connection.session.ServeRequest(stream, &request)
		}
	})
	waitForAccess := func() { stream.waitForAccess(connection.worker, s.options.WriteTimeout) }
	stream.forward(progressWriter{ResponseWriter: writer, timeout: s.options.WriteTimeout, waitForAccess: waitForAccess}, connection, &request)
}

// progressWriter renews the write deadline for each piece of a body, so that only a response without progress fails.
type progressWriter struct {
	http.ResponseWriter
	timeout time.Duration
	// expiry replaces the deadline, unless it is zero.
	expiry        time.Time
	waitForAccess func()
}

func (w progressWriter) Write(data []byte) (size int, err error) {
	for piece := range slices.Chunk(data, minBatchLimit) {
		w.waitForAccess()
		// net/http supports deadlines with both protocols.
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(cmp.Or(w.expiry, time.Now().Add(w.timeout)))
		pieceSize, err := w.ResponseWriter.Write(piece)
		if size += pieceSize; err != nil {
			return size, err
		}
	}
	return size, nil
}

// Unwrap is for http.ResponseController.
func (w progressWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// forward writes the stream's output until it ends or the client leaves.
func (s *standardStream) forward(writer progressWriter, connection *standardConnection, request *Request) {
	for {
		select {
		case <-s.changed:
		case <-s.ctx.Done():
			panic(http.ErrAbortHandler)
		}
		var output standardOutput
		var response *Response
		connection.worker.run(func() {
			output, s.output = s.output, standardOutput{}
			if output.source != nil {
				response = output.source.Response()
				s.body, s.buffers = response.body, append(s.buffers, response.buffers...)
				if source, isExpiring := output.source.(ExpiringSource); isExpiring && request.IsHTTP2 && response.status == http.StatusOK {
					writer.expiry = source.GetExpiry()
				}
				if !s.isHead {
					connection.countOutput(max(response.bodySize, 0), output.priority)
				}
			}
			for _, chunk := range output.chunks {
				connection.countOutput(len(chunk), PriorityNormal)
			}
		})
		if output.isAborted {
			panic(http.ErrAbortHandler)
		}
		// A failed write cancels ctx, or is reported by net/http when this function returns.
		if response != nil {
			if s.isBounded {
				writer.Header().Set(timingFieldName, formatTimingValue(time.Since(timingEpoch).Milliseconds()))
			}
			writeStandardHead(writer, response)
			writeChunks(writer, response.body)
		}
		writeChunks(writer, output.chunks)
		if output.isEnded || s.isHead {
			return
		}
		_ = http.NewResponseController(writer).Flush()
	}
}

func writeStandardHead(writer http.ResponseWriter, response *Response) {
	header := writer.Header()
	for _, field := range response.fields {
		header.Add(field.Name, field.Value)
	}
	if response.contentLength != "" {
		header.Set("Content-Length", response.contentLength)
	}
	if response.closesConnection {
		header.Set("Connection", "close")
	}
	writer.WriteHeader(response.status)
	if response.bodySize == streamedSize {
		// Without this, net/http would compute a Content-Length for a short body.
		_ = http.NewResponseController(writer).Flush()
	}
}

func writeChunks(writer http.ResponseWriter, chunks [][]byte) {
	for _, chunk := range chunks {
		_, _ = writer.Write(chunk)
	}
}

func (s *standardStream) MarkBounded() { s.isBounded = true }

func (s *standardStream) Respond(source ResponseSource, priority Priority) {
	s.output.source, s.output.priority = source, priority
	s.End()
}

func (s *standardStream) Begin(response *Response) {
	s.output.source, s.length, s.isPausable = response, newDeclaredLength(response), response.isLong()
	s.signal()
}

func (s *standardStream) Append(chunk []byte, buffer *SharedBuffer) {
	if buffer != nil {
		s.buffers = append(s.buffers, buffer)
	}
	s.output.chunks = append(s.output.chunks, chunk)
	s.output.isAborted = s.output.isAborted || !s.isHead && !s.length.addChunk(chunk)
	s.signal()
}

func (s *standardStream) End() {
	s.output.isEnded, s.output.isAborted = true, s.output.isAborted || !s.isHead && !s.length.isComplete()
	s.signal()
}

func (s *standardStream) Abort() {
	s.output.isAborted = true
	s.signal()
}

func (*standardStream) Prefetch() {}

func (*standardStream) HasWindow(int) bool { return true }

func (s *standardStream) IsCanceled() bool { return s.ctx.Err() != nil }

func (s *standardStream) signal() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}
