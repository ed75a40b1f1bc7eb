package wire

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
)

// This file is an experiment (journal/far-edges.md). It runs each connection as a QUIC stream, inside which the usual TLS
// handshake still authenticates both nodes. FANOUT_QUIC is "streams" for one QUIC connection per peer, or "connections" for
// one per stream.

// QUICMode is empty unless the experiment is on.
var QUICMode = os.Getenv("FANOUT_QUIC")

var quicConfig = &quic.Config{
	KeepAlivePeriod: time.Second, InitialStreamReceiveWindow: 8 << 20, MaxStreamReceiveWindow: 32 << 20,
	InitialConnectionReceiveWindow: 32 << 20, MaxConnectionReceiveWindow: 64 << 20,
}

type quicSocket struct {
	*quic.Stream
	conn *quic.Conn
}

func (s quicSocket) LocalAddr() net.Addr  { return s.conn.LocalAddr() }
func (s quicSocket) RemoteAddr() net.Addr { return s.conn.RemoteAddr() }

func (s quicSocket) Close() error {
	s.CancelRead(0)
	s.CancelWrite(0)
	return nil
}

var quicConns sync.Map

// DialQUIC opens a stream to the QUIC listener at address.
func DialQUIC(ctx context.Context, address string) (net.Conn, error) {
	stored, isFound := quicConns.Load(address)
	if !isFound || QUICMode != "streams" || stored.(*quic.Conn).Context().Err() != nil {
		conn, err := quic.DialAddr(ctx, address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"wire"}}, quicConfig) //nolint:gosec // The stream has its own handshake.
		if err != nil {
			return nil, err
		}
		quicConns.Store(address, conn)
		stored = conn
	}
	stream, err := stored.(*quic.Conn).OpenStreamSync(ctx)
	return quicSocket{stream, stored.(*quic.Conn)}, err
}

func (s *Server) serveQUIC(ctx context.Context, address string) {
	config := s.config.Clone()
	config.ClientAuth, config.NextProtos, config.GetConfigForClient = tls.NoClientCert, []string{"wire"}, nil
	config.VerifyConnection, config.VerifyPeerCertificate = nil, nil
	listener, err := quic.ListenAddr(address, config, quicConfig)
	for err == nil {
		var conn *quic.Conn
		if conn, err = listener.Accept(ctx); err == nil {
			go func() {
				for stream, err := conn.AcceptStream(ctx); err == nil; stream, err = conn.AcceptStream(ctx) {
					go s.serveSocket(ctx, quicSocket{stream, conn})
				}
			}()
		}
	}
	s.logger.Info("QUIC listener closed", "error", err)
}
