// Package ingest ends the connections of hosts, and publishes their frames to origins with the native protocol.
package ingest

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/ingest/whip"
	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/wire"
)

const (
	// handshakeTimeout bounds the time in which a host must present its stream key, and the check of that key.
	handshakeTimeout = 5 * time.Second
	// The first byte of a connection selects its protocol.
	firstByteOfTLS  = 0x16
	firstByteOfRTMP = 0x03
)

// Config holds the dependencies and settings of a Server.
type Config struct {
	Self      topology.Node
	Directory topology.Directory
	Channels  Channels
	// Origin serves native encoders. If it is nil, they are forwarded to an origin of the Directory.
	Origin native.Handler
	// RecordRefusal logs and counts a refusal that did not come from Origin.
	RecordRefusal func(channel string, refusal *native.Refusal)
	// TLSConfig holds the certificate that encoders see. If it is nil, only cleartext is accepted.
	TLSConfig *tls.Config
	// IsTLSRequired refuses cleartext connections.
	IsTLSRequired bool
	// MaxChannelBitrate limits what the connections of one channel send, in bit/s. Its default is that of origins.
	MaxChannelBitrate int
	PeerDialer        wire.Dialer
	Logger            *slog.Logger

	// Transcoders is nil on a node that passes every stream through. Otherwise the two functions must be set.
	Transcoders            *transcoder.Pool
	PublishThumbnail       func(channel string, channelID uint64, image []byte)
	ObserveTranscoderDelay func(seconds float64)

	// WHIP is nil on a node that refuses that protocol. WHIPAddress is the host:port at which hosts reach it.
	WHIP        *whip.Endpoint
	WHIPAddress string
}

// Server accepts encoders. One port serves every protocol, with and without TLS.
type Server struct {
	Config
	sockets   socketBudget
	isolation isolationMonitor
	pauses    pauseMonitor
	distances regionDistances
	// hosts has a *host as the key for each stream that is being published.
	hosts sync.Map
	// endReportCount counts the calls of reportSessionEnd that have not reached the writer yet.
	endReportCount atomic.Int64
	// These map the ID of a WHIP session to its *whipSession, and afterwards to the *native.Refusal that ended it.
	whipSessions, whipRefusals sync.Map
	drain                      atomic.Pointer[drainSignal]
}

// drainSignal has a context that ends when the node must take no more hosts.
type drainSignal struct {
	ctx   context.Context
	start context.CancelFunc
}

// NewServer returns a Server that has no connections.
func NewServer(config Config) *Server {
	if config.TLSConfig != nil {
		config.TLSConfig = config.TLSConfig.Clone()
		config.TLSConfig.NextProtos = nil // A certificate shared with an HTTP server must not offer HTTP/2 here.
	}
	s := &Server{Config: config, sockets: socketBudget{logger: config.Logger, maxBitrate: cmp.Or(config.MaxChannelBitrate, packager.DefaultMaxBitrate)}}
	s.pauses.sampleTime = time.Now()
	s.ResetDrain()
	return s
}

// StartDrain closes the listener, so that new hosts try their next address, and asks the connected hosts to reconnect
// if their protocol has such a request. It disconnects no host.
func (s *Server) StartDrain() { s.drain.Load().start() }

// ResetDrain undoes StartDrain. The caller then passes a new listener to AcceptHosts.
func (s *Server) ResetDrain() {
	ctx, start := context.WithCancel(context.Background())
	s.drain.Store(&drainSignal{ctx, start})
}

func (s *Server) getDrainContext() context.Context { return s.drain.Load().ctx }

// HostCount returns the number of authenticated connections.
func (s *Server) HostCount() int { return s.sockets.countAuthenticated() }

// Serve accepts connections until ctx ends or the listener is closed. It then closes the listener and every
// connection, and returns when they have been released.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	go s.pauses.run(ctx)
	if s.Origin == nil {
		go s.measureDistances(ctx)
	}
	s.AcceptHosts(ctx, listener)
}

// AcceptHosts is Serve for a further listener.
func (s *Server) AcceptHosts(ctx context.Context, listener net.Listener) {
	drain := s.drain.Load()
	defer context.AfterFunc(drain.ctx, func() { _ = listener.Close() })()
	awaitsConnection := func() bool { return s.drain.Load() == drain && s.awaitsReportRequest() }
	wire.AcceptSockets(ctx, drainingListener{listener, ctx, drain.ctx, awaitsConnection}, s.Logger, func(ctx context.Context, socket net.Conn) {
		defer socket.Close()
		defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
		slot := s.sockets.add(socket.RemoteAddr(), func() { _ = socket.Close() })
		defer slot.release()
		s.serveSocket(ctx, socket, slot)
	})
}

// peekedConn is a connection whose first byte has been read.
type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

// NetConn lets package wire write without blocking.
func (c *peekedConn) NetConn() net.Conn { return c.Conn }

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

// serveSocket logs no error of a protocol's handshake, because parsers quote their input, which holds the stream key.
func (s *Server) serveSocket(ctx context.Context, socket net.Conn, slot *socketSlot) {
	openTime := time.Now().Add(-measureSocketAge(socket))
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // A failure means a closed socket, which the read reports.
	stream, firstByte, err := peekFirstByte(socket)
	slot.hasSentData.Store(err == nil)
	isTLS := err == nil && firstByte == firstByteOfTLS && s.TLSConfig != nil
	if isTLS {
		stream, firstByte, err = peekFirstByte(tls.Server(stream, s.TLSConfig))
	}
	conn := &adapterConn{chargedConn: chargedConn{stream, slot}, client: client{slot: slot, lacksRequiredTLS: s.IsTLSRequired && !isTLS}, openTime: openTime, pauses: &s.pauses}
	switch {
	case err != nil:
		s.Logger.Debug("ingest connection failed", "remote_address", socket.RemoteAddr(), "error", err)
	case firstByte == native.FirstByte:
		native.ServeStream(nativeHandler{s, conn.client}, conn.chargedConn)
	case firstByte == firstByteOfRTMP:
		s.serveRTMP(ctx, conn)
	case whip.IsFirstByteOfTCP(firstByte) && s.WHIP != nil:
		s.WHIP.ServeTCP(stream, slot.release) // Its session has a slot, and limits its own connections.
	default:
		s.serveHTTP(ctx, conn)
	}
}
