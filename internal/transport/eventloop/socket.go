package eventloop

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// DetachSocket returns a duplicate of conn's socket for Loop.Listen. The caller still closes conn.
func DetachSocket(conn syscall.Conn) (descriptor int, err error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlError := rawConn.Control(func(original uintptr) {
		descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	return descriptor, errors.Join(controlError, os.NewSyscallError("fcntl", err))
}

// Adopt makes a zero conn, which may be a member of handler, the owner of socket. It closes the socket if it fails.
// With a tlsConfig, the connection is the server side of a TLS session. The caller enforces a handshake timeout.
func (l *Loop) Adopt(conn *Conn, socket Socket, tlsConfig *tls.Config, handler Handler) error {
	if err := l.register(conn, socket.Descriptor, interestRead, handler); err != nil {
		return err
	}
	if tlsConfig != nil {
		conn.tls = newTLSServer(conn, tlsConfig)
	}
	conn.conditions, conn.hasUnreadInput, conn.inputStart, conn.lastEventTime = conditionReadable, true, socket.EarliestArrival, l.now
	conn.remainingSetupEventCount = setupEventCount
	l.firstEvents.push(queuedConn{conn, socket.EarliestArrival})
	return nil
}

// DialOptions are the optional settings of an outbound connection.
type DialOptions struct {
	// TLSConfig makes the connection the client side of a TLS session.
	TLSConfig *tls.Config
	// Control is called before connecting, to set socket options or bind a source address.
	Control func(descriptor int) error
}

// Dial starts a connection. Unless it returns an error, HandleOpen or HandleClose reports the result. The caller
// enforces a timeout.
func (l *Loop) Dial(address netip.AddrPort, options DialOptions, handler Handler) (*Conn, error) {
	descriptor, err := startConnect(address, options.Control)
	if err != nil {
		return nil, fmt.Errorf("dial %v: %w", address, err)
	}
	conn := new(Conn)
	if err := l.register(conn, descriptor, interestWrite, handler); err != nil {
		return nil, err
	}
	if options.TLSConfig != nil {
		conn.tls = newTLSClient(conn, options.TLSConfig)
	}
	return conn, nil
}

func startConnect(address netip.AddrPort, control func(descriptor int) error) (int, error) {
	host, port := address.Addr().Unmap(), int(address.Port())
	family, socketAddress := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: host.As16(), Port: port})
	if host.Is4() {
		family, socketAddress = unix.AF_INET, &unix.SockaddrInet4{Addr: host.As4(), Port: port}
	}
	descriptor, err := createSocket(family)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	err = os.NewSyscallError("setsockopt", unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	if err == nil && control != nil {
		err = control(descriptor)
	}
	if err == nil {
		err = os.NewSyscallError("connect", unix.Connect(descriptor, socketAddress))
	}
	if err != nil && !errors.Is(err, unix.EINPROGRESS) {
		_ = unix.Close(descriptor)
		return 0, err
	}
	return descriptor, nil
}

// register adds a socket that opens at its first event.
func (l *Loop) register(conn *Conn, descriptor int, required interest, handler Handler) error {
	if err := l.poller.add(descriptor, required); err != nil {
		_ = unix.Close(descriptor)
		return err
	}
	if missingCount := descriptor + 1 - len(l.connections); missingCount > 0 {
		l.connections = append(l.connections, make([]*Conn, missingCount)...)
	}
	*conn = Conn{loop: l, handler: handler, descriptor: descriptor, interest: required, inputStart: l.now}
	conn.prefetcher, _ = handler.(Prefetcher)
	l.connections[descriptor] = conn
	l.connectionCount++
	return nil
}

func (c *Conn) finishConnect() {
	switch err := c.socketError(nil); {
	case err != nil:
		c.fail(os.NewSyscallError("connect", err))
	case c.tls != nil:
		c.state = stateHandshaking
		c.scheduleHandshake()
	default:
		c.open()
	}
}
