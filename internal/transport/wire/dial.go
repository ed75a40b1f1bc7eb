package wire

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"
)

// connectTimeout bounds the TCP and TLS handshakes. It is below the kernel's second SYN retransmission at 3 s, so
// that a new attempt, not a long backoff, follows the end of a partition.
const connectTimeout = 2 * time.Second

// Guard returns the TLS configuration of one connection, and may close socket at any time until release is called. address is
// empty for a socket that a Server has accepted.
type Guard func(socket net.Conn, address string) (config *tls.Config, release func())

// Dialer connects to the services of other nodes.
type Dialer struct {
	TLSConfig *tls.Config
	// Guard, unless it is nil, replaces TLSConfig.
	Guard Guard
	// DialSocket opens the connection below TLS. If it is nil, that is DialTCP.
	DialSocket func(ctx context.Context, address string) (net.Conn, error)
}

// DialTCP opens a TCP connection.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Dial connects to a service and completes the TLS handshake.
func (d Dialer) Dial(ctx context.Context, address, service string, options Options) (*Conn, error) {
	socket, err := d.dialSocket(ctx, address, service)
	if err != nil {
		return nil, err
	}
	transport, release, err := d.startTLS(ctx, socket, address, service)
	if err != nil {
		return nil, err
	}
	conn := newPendingConn(options)
	conn.establish(transport)
	conn.callOnClose(release)
	return conn, nil
}

// Connect is Dial without waiting. Messages are queued until the handshake completes, and Receive reports its failure.
func (d Dialer) Connect(address, service string, options Options) *Conn {
	conn := newPendingConn(options)
	go func() {
		startTime := time.Now()
		dialContext, cancelDial := context.WithTimeout(context.Background(), connectTimeout)
		defer cancelDial()
		socket, err := d.dialSocket(dialContext, address, service)
		if err != nil {
			conn.closeWithError(err)
			return
		}
		roundTrip := time.Since(startTime)
		ctx, cancel := context.WithTimeout(context.Background(), max(connectTimeout-roundTrip, time.Duration(options.MinTimeoutRoundTripCount)*roundTrip))
		defer cancel()
		transport, release, err := d.startTLS(ctx, socket, address, service)
		if err != nil {
			conn.closeWithError(err)
			return
		}
		conn.establish(transport)
		conn.callOnClose(release)
	}()
	return conn
}

func (d Dialer) dialSocket(ctx context.Context, address, service string) (net.Conn, error) {
	if d.DialSocket == nil {
		d.DialSocket = DialTCP
	}
	socket, err := d.DialSocket(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("connect to service %q: %w", service, err)
	}
	return socket, nil
}

func (d Dialer) startTLS(ctx context.Context, socket net.Conn, address, service string) (_ *transport, release func(), _ error) {
	config, release := d.TLSConfig.Clone(), func() {}
	if d.Guard != nil {
		config, release = d.Guard(socket, address)
	}
	config.NextProtos = []string{formatProtocolName(service)}
	config.DynamicRecordSizingDisabled = true
	stream := NewTLSClient(socket, config)
	if err := stream.HandshakeContext(ctx); err != nil {
		release()
		_ = socket.Close()
		return nil, nil, fmt.Errorf("TLS handshake with service %q of protocol version %d at %s: %w", service, ProtocolVersion, address, err)
	}
	return newTransport(stream), release, nil
}
