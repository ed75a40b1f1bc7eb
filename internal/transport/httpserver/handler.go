// Package httpserver serves prebuilt responses to requests that may be held, over HTTP/1.1 and HTTP/2, with or
// without TLS.
//
// It has two servers behind one interface. StandardServer uses net/http; it runs on every platform and is the
// reference in tests. LoopServer runs an event loop per core, at a fraction of the cost. Both divide connections
// among workers and give each worker its own Handler, which is never called concurrently and so needs no locks.
package httpserver

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// TickInterval is the default period of Handler.Tick.
const TickInterval = 10 * time.Millisecond

// Server is an HTTP server.
type Server interface {
	// Serve accepts connections until Drain or Close, and then returns nil. It closes listener. tlsConfig is nil for
	// cleartext, where HTTP/2 is available with prior knowledge.
	Serve(listener net.Listener, tlsConfig *tls.Config) error
	// Drain stops accepting, tells clients to leave, and waits until their requests are answered or ctx ends.
	Drain(ctx context.Context) error
	// Close closes all connections and stops the workers.
	Close()
}

// Worker is the context in which one Handler runs.
type Worker interface {
	// Post runs task on the worker. It may be called from any goroutine, and does not block. It returns false once
	// the server is closed.
	Post(task func()) bool
	Usage() Usage
	SetLink(link Link)
	// SetBudget changes the time from a request's arrival in which the worker aims to send a high-priority response.
	// A shorter one costs more writes.
	SetBudget(budget time.Duration)
}

// Handler is the application's state on one worker. No method of it, or of its sessions, may block.
type Handler interface {
	// OpenSession is called for each new connection.
	OpenSession(connection Connection) Session
	// Tick is called every Options.TickInterval, so that one timer serves all deadlines.
	Tick(now time.Time)
}

// Session is the application's state for one connection.
type Session interface {
	// ServeRequest must end stream, now or later, even if it is canceled. request is valid only during the call.
	ServeRequest(stream Stream, request *Request)
	// IsAdmitted reports that the connection is a viewer's. Others make room when file descriptors run out.
	IsAdmitted() bool
	// Close reports that the connection has closed.
	Close()
}

// Priority orders the responses that are ready to be sent.
type Priority uint8

const (
	// PriorityNormal responses leave in request order.
	PriorityNormal Priority = iota
	// PriorityHigh responses overtake the normal ones of their connection. Near the end of the worker's budget,
	// they also overtake the pending writes of other connections.
	PriorityHigh
)

// Stream is the exchange that one request started. Respond, End and Abort end it, after which the server may reuse
// it. Its methods must be called on its worker.
type Stream interface {
	// MarkBounded declares that the answer is due within AnswerBound of the request's arrival. The server measures
	// that time, and adds the time of sending to the answer.
	MarkBounded()
	// SetGuard precedes Respond or Begin, and counts as a decision to send that response.
	SetGuard(guard Guard)
	// Respond sends a whole response.
	Respond(source ResponseSource, priority Priority)
	// Begin sends the head of a response from Head.NewStreamedResponse.
	Begin(response *Response)
	// Append adds chunk to the body after Begin. chunk must be non-empty and immutable. buffer is the allocation that
	// contains it, or nil for all chunks of the body.
	Append(chunk []byte, buffer *SharedBuffer)
	// End completes the body after Begin.
	End()
	// Abort ends the stream so that the client cannot mistake what it received for a complete response.
	Abort()
	// IsCanceled reports that the client has left. The other methods then send nothing.
	IsCanceled() bool
	// HasWindow reports whether HTTP/2 flow control admits size bytes now. net/http does not tell, and reports true.
	HasWindow(size int) bool
	// GetUnsentSize returns the bytes from Append that wait for the client, by which a long body can be paced.
	GetUnsentSize() int
	// Prefetch starts to load the stream into the processor's cache.
	Prefetch()
}

// ResponseSource chooses a response at the moment when its first byte can be written, which for a slow client is
// long after Stream.Respond. A *Response is a source that returns itself.
type ResponseSource interface {
	// Response is called on the stream's worker, at most once per stream.
	Response() *Response
}

// ExpiringSource is a ResponseSource whose 200 responses go out of date. On HTTP/2 it waits until flow control
// admits a part of the body, and the stream is reset if the rest is held back until the expiry.
type ExpiringSource interface {
	ResponseSource
	// GetExpiry returns that of the response that Response has just returned.
	GetExpiry() time.Time
	// GetRefusal returns the answer to a bounded request whose connection has no window in time.
	GetRefusal() *Response
}
