// Package httpclient is an HTTP/1.1 and HTTP/2 client for GET requests on an event loop. It passes response bodies on
// from the loop's read buffer, and does not allocate for a request that succeeds on an open connection.
//
// Every method must be called on the loop. No method but HandleQueuedInput calls a
// ConnHandler or a Receiver before it returns.
package httpclient

import (
	"cmp"
	"crypto/tls"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"vaselka/internal/transport/eventloop"
)

const (
	cmsdName         = "cmsd-dynamic"
	serverTimingName = "server-timing"
	// upstreamMetric is in the Server-Timing of an edge that is far from the writer.
	upstreamMetric = "upstream;"
	userAgent      = "vaselka-bench"
	// maxHeaderSize bounds the header section of one response.
	maxHeaderSize = 64 << 10
)

// Target describes how to reach a server.
type Target struct {
	Address netip.AddrPort
	// SourceAddress is an IPv4 address of this machine, or zero to let the kernel choose.
	SourceAddress netip.Addr
	// Authority is the value of the Host header.
	Authority string
	// TLSConfig is a result of PrepareTLSConfig, or nil for cleartext.
	TLSConfig *tls.Config
	UsesHTTP2 bool
	// AcceptsGzip adds an Accept-Encoding header. Bodies are passed on as they arrive, still compressed.
	AcceptsGzip bool
	// ReadsAllHeaders sets the text fields of Header for status 200 too, which allocates.
	ReadsAllHeaders bool
	// DiscardsBodies accepts large frames on a cleartext HTTP/2 connection, and lets a Discarder drop their bytes.
	DiscardsBodies bool
	// ReadsPacketTimes makes Loop.LatestArrival valid during the calls of a Receiver, and enables those of a SendObserver.
	ReadsPacketTimes bool
}

func (t *Target) configureSocket(descriptor int) error {
	selectReno(descriptor)
	if !t.SourceAddress.IsValid() {
		return nil
	}
	return cmp.Or(deferPortSelection(descriptor), unix.Bind(descriptor, &unix.SockaddrInet4{Addr: t.SourceAddress.As4()}))
}

// PrepareTLSConfig returns a copy of base that verifies serverName and offers only the selected protocol.
func PrepareTLSConfig(base *tls.Config, serverName string, usesHTTP2 bool) *tls.Config {
	config := base.Clone()
	config.ServerName, config.NextProtos = serverName, []string{"http/1.1"}
	if usesHTTP2 {
		config.NextProtos = []string{"h2"}
	}
	return config
}

// Conn is one HTTP/2 connection, or the HTTP/1.1 connections that carry the same concurrent requests.
type Conn interface {
	// Send issues a GET after HandleConnected, and keeps no reference to path. The requests of one loop iteration
	// share a write. receiver identifies the request until it ends.
	Send(path []byte, receiver Receiver)
	// SendLater is like Send, but may leave the request unwritten until the next write or Flush.
	SendLater(path []byte, receiver Receiver)
	// Flush writes at once, unless the socket is full.
	Flush()
	// Cancel abandons a request, whose receiver gets no further call.
	Cancel(receiver Receiver)
	// CancelLater is to Cancel as SendLater is to Send.
	CancelLater(receiver Receiver)
	// HandleQueuedInput makes the calls that are waiting for their turn in the loop. Only an eventloop.Schedule may use it.
	HandleQueuedInput()
	// FindQueuedInput returns the time since which input has been waiting for its turn in the loop, if any is.
	FindQueuedInput() (start time.Time, isQueued bool)
	// HasLaterInput reports, during HandleEnd, that the read has more bytes, which may have arrived after the response.
	HasLaterInput() bool
	// PauseReading stops reading responses permanently, as a frozen application does.
	PauseReading()
	// Close resets the connection. Its handler and receivers get no further call.
	Close()
}

// ConnHandler receives the events of a Conn.
type ConnHandler interface {
	HandleConnected()
	// HandleReadable precedes the receivers' calls for newly arrived bytes. It may use the Conn.
	HandleReadable()
	// HandleDisconnected is the last call. The receivers of outstanding requests get none.
	HandleDisconnected(err error)
}

// ReadObserver is a ConnHandler that learns when the receivers have had all bytes of an HTTP/2 read. It may use the Conn.
type ReadObserver interface {
	HandleReadEnd()
}

// Receiver receives one response.
type Receiver interface {
	HandleHeader(header Header)
	// HandleBody passes the next bytes of the body, which are valid only during the call.
	HandleBody(data []byte)
	// HandleEnd is the last call. err is nil if the response is complete.
	HandleEnd(err error)
}

// Discarder is a Receiver that may not need the rest of a body; see Target.DiscardsBodies.
type Discarder interface {
	CanDiscard() bool
	// HandleDiscarded stands for HandleBody with size bytes.
	HandleDiscarded(size int)
}

// SendObserver is a Receiver that learns when its request was written; see Target.ReadsPacketTimes. With HTTP/1.1 that
// may follow a new handshake.
type SendObserver interface {
	// HandleSent receives a time before the write, and the time at which the kernel sent the request's last packet. The
	// latter has the resolution of a scheduler tick, and is zero if it is unknown.
	HandleSent(writeTime, packetTime time.Time)
}

// Header is the part of a response's header section that benchmarks use. The text fields are set only if Status is
// not 200 or with Target.ReadsAllHeaders, which keeps the decoding of other responses free of allocations.
type Header struct {
	Status       int
	RetryAfter   string
	CacheControl string
	// ServerTiming is also set for status 200 if it has upstreamMetric.
	ServerTiming string
	// CMSDDynamic is set for any status. An edge sends it only near its limits.
	CMSDDynamic string
	// Reason is the Vaselka-Reason field of a retry-later response.
	Reason string
}

func (h *Header) setField(name, value string) {
	switch strings.ToLower(name) {
	case "retry-after":
		h.RetryAfter = value
	case "cache-control":
		h.CacheControl = value
	case serverTimingName:
		h.ServerTiming = strings.TrimPrefix(h.ServerTiming+","+value, ",")
	case cmsdName:
		h.CMSDDynamic = value
	case "vaselka-reason":
		h.Reason = value
	}
}

// Dial starts a connection. The caller enforces timeouts.
func Dial(loop *eventloop.Loop, target *Target, handler ConnHandler) Conn {
	if target.UsesHTTP2 {
		return dialHTTP2(loop, target, handler)
	}
	return dialHTTP1(loop, target, handler)
}

// socket is an event loop connection whose every failure, even to create it, is reported by HandleClose.
type socket struct {
	// conn is nil if it could not be created.
	conn *eventloop.Conn
}

func (s *socket) dial(loop *eventloop.Loop, target *Target, handler eventloop.Handler) {
	conn, err := loop.Dial(target.Address, eventloop.DialOptions{TLSConfig: target.TLSConfig, Control: target.configureSocket}, handler)
	if err != nil {
		loop.NewTimer(func() { handler.HandleClose(err) }).Reset(loop.Now())
	}
	if s.conn = conn; err == nil && target.ReadsPacketTimes {
		conn.EnableArrivalTimes()
	}
	if err == nil && target.DiscardsBodies {
		conn.EnableDiscard()
	}
}

// writeTimed returns the arguments of SendObserver.HandleSent.
func (s *socket) writeTimed(data []byte) (writeTime, packetTime time.Time) {
	writeTime = time.Now()
	if s.conn.Write(data); s.conn.IsBlocked() || s.conn.IsClosed() {
		return writeTime, time.Time{}
	}
	return writeTime, readLastSendTime(s.conn.Descriptor())
}

// reset leaves no TIME-WAIT state, which would exhaust the source ports under churn.
func (s *socket) reset() {
	if s.conn != nil {
		s.conn.Reset()
	}
}

func (s *socket) HandleQueuedInput() {
	if s.conn != nil {
		s.conn.HandleQueuedInput()
	}
}

func (s *socket) FindQueuedInput() (start time.Time, isQueued bool) {
	if s.conn == nil || !s.conn.HasQueuedInput() {
		return time.Time{}, false
	}
	return s.conn.InputStart(), true
}

func (s *socket) pauseReading() {
	if s.conn != nil {
		s.conn.SetReadingPaused(true)
	}
}

// reportMetric marks the playlists of a CDN, of whose Server-Timing a player needs all.
const reportMetric = "report;"
