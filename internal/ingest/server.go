// Package ingest ends the connections of hosts, and publishes their frames to origins with the native protocol.
package ingest

import (
	"bufio"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"vaselka/internal/origin/native"
	"vaselka/internal/transport/wire"
)

const (
	// maxConnectionCount bounds the sockets of the ingest port, so that they cannot use up the process's files.
	maxConnectionCount = 8192
	// handshakeTimeout bounds the time in which a host must present its stream key.
	handshakeTimeout = 5 * time.Second
	// The first byte of a connection selects its protocol.
	firstByteOfTLS  = 0x16
	firstByteOfRTMP = 0x03
)

// Handler is the origin behind a Server.
type Handler interface {
	native.Handler
	// Authenticate checks a stream key, so that an adapter can refuse an encoder before it has sent media.
	Authenticate(ctx context.Context, channel, streamKey string) error
	// RecordRefusal logs and counts a refusal that did not come from the handler.
	RecordRefusal(channel string, refusal *native.Refusal)
	// ListPeerAddresses returns the peer addresses of the origins that adapters use, in order of preference.
	// The result is never empty.
	ListPeerAddresses() []string
}

// Server accepts encoders. One port serves every protocol, with and without TLS.
type Server struct {
	Handler Handler
	// TLSConfig holds the certificate that encoders see. If it is nil, only cleartext is accepted.
	TLSConfig *tls.Config
	// IsTLSRequired refuses cleartext connections.
	IsTLSRequired bool
	PeerTLSConfig *tls.Config
	Logger        *slog.Logger
}

// Serve accepts connections until ctx ends or the listener is closed. It then closes the listener and every
// connection, and returns when they have been released.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	if s.TLSConfig != nil {
		s.TLSConfig = s.TLSConfig.Clone()
		s.TLSConfig.NextProtos = nil // A certificate shared with an HTTP server must not offer HTTP/2 here.
	}
	var connectionCount atomic.Int64
	wire.AcceptSockets(ctx, listener, s.Logger, func(ctx context.Context, socket net.Conn) {
		defer socket.Close()
		defer connectionCount.Add(-1)
		if connectionCount.Add(1) > maxConnectionCount {
			s.Handler.RecordRefusal("", native.NewRefusal(native.ReasonUnavailable, "the ingest port has %d connections", maxConnectionCount))
			return
		}
		defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
		if err := s.serveSocket(ctx, socket); err != nil {
			s.Logger.Debug("ingest connection failed", "remote_address", socket.RemoteAddr(), "error", err)
		}
	})
}

// peekedConn is a connection whose first byte has been read.
type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c *peekedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func peekFirstByte(socket net.Conn) (net.Conn, byte, error) {
	// Reads that are larger than the buffer bypass it, so the smallest one adds no copy.
	reader := bufio.NewReaderSize(socket, 1)
	first, err := reader.Peek(1)
	if err != nil {
		return nil, 0, err
	}
	return &peekedConn{Conn: socket, reader: reader}, first[0], nil
}

func (s *Server) serveSocket(ctx context.Context, socket net.Conn) error {
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // A failure means a closed socket, which the read reports.
	stream, firstByte, err := peekFirstByte(socket)
	isTLS := err == nil && firstByte == firstByteOfTLS && s.TLSConfig != nil
	if isTLS {
		stream, firstByte, err = peekFirstByte(tls.Server(stream, s.TLSConfig))
	}
	// A refusal for the lack of TLS is sent in the encoder's own protocol, where its user sees it.
	var refusal error
	if s.IsTLSRequired && !isTLS {
		refusal = native.NewRefusal(native.ReasonUnauthorized, "the origin requires TLS")
	}
	switch {
	case err != nil:
		return err
	case firstByte == native.FirstByte:
		return native.ServeStream(s.Handler, stream, refusal)
	case firstByte == firstByteOfRTMP:
		return s.serveRTMP(ctx, &adapterConn{Conn: stream, refusal: refusal})
	default:
		return s.serveHTTP(ctx, &adapterConn{Conn: stream, refusal: refusal})
	}
}
