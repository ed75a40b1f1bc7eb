package proxy

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// headerTimeout bounds the wait for a header, which a proxy sends as soon as it has connected.
const headerTimeout = 10 * time.Second

// Listener requires a PROXY header of each connection from a trusted proxy, and takes any other connection as it is.
type Listener struct {
	net.Listener
	Trusted Networks
	logger  *slog.Logger
	warning rate.Sometimes

	start    sync.Once
	accepted chan net.Conn
	// failure is set before stopped is closed.
	failure error
	stopped chan struct{}
}

// NewListener returns a listener that closes with inner.
func NewListener(inner net.Listener, trusted Networks, logger *slog.Logger) *Listener {
	return &Listener{Listener: inner, Trusted: trusted, logger: logger, warning: rate.Sometimes{Interval: time.Minute}}
}

// Accept implements net.Listener. A connection's RemoteAddr is that of the client.
func (l *Listener) Accept() (net.Conn, error) {
	l.start.Do(func() {
		l.accepted, l.stopped = make(chan net.Conn), make(chan struct{})
		go l.acceptConnections()
	})
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.stopped:
		return nil, l.failure
	}
}

func (l *Listener) acceptConnections() {
	for {
		conn, err := l.Listener.Accept()
		if failure, _ := err.(interface{ Temporary() bool }); failure != nil && failure.Temporary() {
			time.Sleep(10 * time.Millisecond) // File descriptors have run out.
			continue
		} else if err != nil {
			l.failure = err
			close(l.stopped)
			return
		}
		go l.passOn(conn)
	}
}

func (l *Listener) passOn(conn net.Conn) {
	if peer, _ := netip.ParseAddrPort(conn.RemoteAddr().String()); l.Trusted.Contains(peer.Addr()) {
		client, isValid := l.ReadClient(conn)
		if !isValid {
			_ = conn.Close()
			return
		}
		if client.IsValid() {
			conn = proxiedConn{conn, net.TCPAddrFromAddrPort(client)}
		}
	}
	select {
	case l.accepted <- conn:
	case <-l.stopped:
		_ = conn.Close()
	}
}

// ReadClient is ReadHeader with a timeout. It logs a failure.
func (l *Listener) ReadClient(conn net.Conn) (client netip.AddrPort, isValid bool) {
	_ = conn.SetReadDeadline(time.Now().Add(headerTimeout)) // It fails only if the read does.
	client, err := ReadHeader(conn)
	_ = conn.SetReadDeadline(time.Time{})
	if err != nil && !errors.Is(err, io.EOF) { // A health check may only connect.
		l.warning.Do(func() {
			l.logger.Warn("a trusted proxy sent no valid PROXY header", "remote_address", conn.RemoteAddr(), "error", err)
		})
	}
	return client, err == nil
}

type proxiedConn struct {
	net.Conn
	client net.Addr
}

func (c proxiedConn) RemoteAddr() net.Addr { return c.client }

// NetConn returns the connection from the proxy.
func (c proxiedConn) NetConn() net.Conn { return c.Conn }
