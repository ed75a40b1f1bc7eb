package wire

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"
)

// connectTimeout bounds the TCP and TLS handshakes. It is below the kernel's second SYN retransmission at 3 s, so
// that a new attempt, not a long backoff, follows the end of a partition.
const connectTimeout = 2 * time.Second

// DialSocket opens every outgoing connection. Only package memnet replaces it, in tests.
var DialSocket = new(net.Dialer).DialContext

// Dial connects to a service and completes the TLS handshake.
func Dial(ctx context.Context, address, service string, config *tls.Config, options Options) (*Conn, error) {
	transport, err := dialTransport(ctx, address, service, config)
	if err != nil {
		return nil, err
	}
	conn := newPendingConn(options)
	conn.establish(transport)
	return conn, nil
}

// Connect is Dial without waiting. Messages are queued until the handshake completes, and Receive reports its failure.
func Connect(address, service string, config *tls.Config, options Options) *Conn {
	conn := newPendingConn(options)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
		defer cancel()
		transport, err := dialTransport(ctx, address, service, config)
		if err != nil {
			conn.closeWithError(err)
			return
		}
		conn.establish(transport)
	}()
	return conn
}

func dialTransport(ctx context.Context, address, service string, config *tls.Config) (*transport, error) {
	socket, err := DialSocket(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("connect to service %q: %w", service, err)
	}
	config = config.Clone()
	config.NextProtos = []string{service}
	config.DynamicRecordSizingDisabled = true
	stream := NewTLSClient(socket, config)
	if err := stream.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("TLS handshake with service %q at %s: %w", service, address, err)
	}
	return newTransport(stream), nil
}

// Link is a connection to one service that is dialled by the first Send, and again by the first Send after a
// failure. Messages are delivered in order within a connection, and those queued at a failure are lost.
// Set the exported fields before the first Send.
type Link struct {
	Address   string
	Service   string
	TLSConfig *tls.Config
	Options   Options
	// OnMessage and OnFailure are called from the link's receiving goroutine. A new connection starts only after
	// OnFailure has been entered, so a Send from within it redials.
	OnMessage func(Message)
	OnFailure func(error)

	mutex    sync.Mutex
	conn     *Conn
	isClosed bool
}

// Send queues a message as Conn.Send does. A failure is reported through OnFailure.
func (l *Link) Send(messageType MessageType, slices ...[]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return
	}
	if l.conn == nil {
		l.conn = Connect(l.Address, l.Service, l.TLSConfig, l.Options)
		go l.receiveMessages(l.conn)
	}
	_ = l.conn.Send(messageType, slices...) // receiveMessages reports the error.
}

// Close closes the link permanently, without a call to OnFailure.
func (l *Link) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	if l.conn != nil {
		l.conn.Close()
	}
}

func (l *Link) receiveMessages(conn *Conn) {
	err := conn.ReceiveAll(func(message Message) error {
		l.OnMessage(message)
		return nil
	})
	l.mutex.Lock()
	l.conn = nil
	isClosed := l.isClosed
	l.mutex.Unlock()
	if !isClosed {
		l.OnFailure(err)
	}
}
