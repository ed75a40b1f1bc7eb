package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/transport/tlsrecord"
	"vaselka/internal/transport/wait"
)

const (
	handshakeTimeout = 5 * time.Second
	// flushTimeout bounds the write of the messages that a handler sent before it returned.
	flushTimeout = time.Second
)

type service struct {
	options Options
	handler func(*Conn)
}

// Server accepts TLS connections and passes each to the service that its ALPN name selects.
type Server struct {
	// Guard, unless it is nil, replaces the configuration of NewServer. It must be set before Serve.
	Guard Guard

	config   *tls.Config
	logger   *slog.Logger
	services map[string]service
	// versionWarning limits the log lines about peers of another version, which retry several times a second.
	versionWarning rate.Sometimes
}

// NewServer returns a server with no services. config decides whether clients need a certificate.
func NewServer(config *tls.Config, logger *slog.Logger) *Server {
	config = config.Clone()
	config.NextProtos = nil
	config.DynamicRecordSizingDisabled = true
	server := &Server{config: config, logger: logger, services: map[string]service{}, versionWarning: rate.Sometimes{Interval: 10 * time.Second}}
	config.GetConfigForClient = server.logOtherVersion
	return server
}

// logOtherVersion explains why the handshake of a client with another protocol version is about to fail.
func (s *Server) logOtherVersion(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	for _, name := range hello.SupportedProtos {
		service, version := ParseProtocolName(name)
		if _, isKnown := s.services[service]; isKnown && version != ProtocolVersion {
			s.versionWarning.Do(func() {
				s.logger.Error("refused a node of an incompatible release; stop all nodes of the older release before starting any of the newer",
					"remote_address", hello.Conn.RemoteAddr(), "service", service, "protocol_version", version, "expected_protocol_version", ProtocolVersion)
			})
		}
	}
	return nil, nil
}

// Handle registers a service, before Serve. The handler runs in its own goroutine and must return once Receive
// fails. The connection is flushed and closed when it returns.
func (s *Server) Handle(name string, options Options, handler func(*Conn)) {
	s.services[name] = service{options: options, handler: handler}
	s.config.NextProtos = append(s.config.NextProtos, formatProtocolName(name))
}

// ListServices returns the names of the registered services.
func (s *Server) ListServices() []string { return slices.Sorted(maps.Keys(s.services)) }

// Serve accepts connections until ctx ends or the listener is closed. It then closes the listener and every
// connection, and returns when all handlers have returned.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	AcceptSockets(ctx, listener, s.logger, s.serveSocket)
}

// AcceptSockets calls handle in its own goroutine for each connection, until ctx ends or the listener is closed. It
// then closes the listener, ends the handlers' context, and returns when they have returned.
func AcceptSockets(ctx context.Context, listener net.Listener, logger *slog.Logger, handle func(context.Context, net.Conn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			logger.Warn("accept failed", "address", listener.Addr(), "error", err)
			wait.Sleep(ctx, wait.AcceptRetryDelay)
		default:
			handlers.Go(func() { handle(ctx, wrapRawSocket(socket)) })
		}
	}
}

func (s *Server) serveSocket(ctx context.Context, socket net.Conn) {
	acceptTime := time.Now()
	config := s.config
	if s.Guard != nil {
		var release func()
		config, release = s.Guard(socket, "")
		defer release()
		config.NextProtos, config.DynamicRecordSizingDisabled, config.GetConfigForClient = s.config.NextProtos, true, s.logOtherVersion
	}
	stream := tlsrecord.NewConn(socket, config, tlsrecord.Server)
	handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	err := stream.HandshakeContext(handshakeContext)
	cancel()
	name, _ := ParseProtocolName(stream.ConnectionState().NegotiatedProtocol)
	service, isKnown := s.services[name]
	if err != nil || !isKnown {
		s.logger.Debug("connection refused", "remote_address", socket.RemoteAddr(), "service", name, "error", err)
		_ = socket.Close()
		return
	}
	conn := newPendingConn(service.options)
	conn.AcceptTime, conn.PeerCertificates = acceptTime, stream.ConnectionState().PeerCertificates
	conn.establish(newTransport(stream))
	defer context.AfterFunc(ctx, conn.Close)()
	service.handler(conn)
	conn.FlushAndClose(flushTimeout)
}
