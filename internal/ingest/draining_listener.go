package ingest

import (
	"context"
	"net"
	"time"

	"vaselka/internal/transport/wait"
)

const reopenCheckInterval = 100 * time.Millisecond

// drainingListener delays the error of a listener that a drain has closed until serveContext ends, because that error
// ends the accepted connections too. Many encoders try their next address only if the port is closed, so it listens again
// only while awaitsConnection reports that a host of this node needs a connection.
type drainingListener struct {
	net.Listener
	serveContext, drainContext context.Context
	awaitsConnection           func() bool
}

func (l drainingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	for err != nil && l.drainContext.Err() != nil && wait.Sleep(l.serveContext, reopenCheckInterval) {
		if !l.awaitsConnection() {
			continue
		}
		if socket, err := l.acceptAwaitedConnection(); err == nil {
			return socket, nil
		}
	}
	return socket, err
}

func (l drainingListener) acceptAwaitedConnection() (net.Conn, error) {
	ctx, cancel := context.WithCancel(l.serveContext)
	defer cancel()
	listener, err := new(net.ListenConfig).Listen(ctx, l.Addr().Network(), l.Addr().String())
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	go func() {
		defer listener.Close()
		for wait.Sleep(ctx, reopenCheckInterval) {
			if !l.awaitsConnection() {
				return
			}
		}
	}()
	return listener.Accept()
}
