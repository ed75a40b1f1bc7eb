package httpserver

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// configuredListener sets options on each socket that it accepts. Inheritance is not enough: Go listens with
// Multipath TCP where it can, and a plain TCP client's socket inherits nothing from such a listener.
type configuredListener struct {
	net.Listener
	options SocketOptions
}

// checkListener tries the options on listener itself, so that an invalid one is reported at start. It closes
// listener if it fails.
func (o SocketOptions) checkListener(listener net.Listener) (err error) {
	switch socket, isSocket := listener.(*net.TCPListener); {
	case o.UnsentLimit < 0 || o.SendBufferSize < 0:
		err = fmt.Errorf("unsent limit is %d and send buffer size is %d, expected no negative value", o.UnsentLimit, o.SendBufferSize)
	case !isSocket:
		err = fmt.Errorf("listener has type %T, expected *net.TCPListener", listener)
	default:
		err = o.apply(socket)
	}
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	return nil
}

func (l configuredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		// The options are valid, so this fails only if the client has already gone, which the first read reports.
		_ = l.options.apply(conn.(syscall.Conn))
	}
	return conn, err
}

func (o SocketOptions) apply(socket syscall.Conn) error {
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlError := rawConn.Control(func(descriptor uintptr) { err = o.applyToDescriptor(int(descriptor)) })
	return errors.Join(controlError, err)
}

func (o SocketOptions) applyToDescriptor(descriptor int) error {
	if err := unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1); err != nil {
		return fmt.Errorf("set TCP_NODELAY: %w", err)
	}
	if o.UnsentLimit > 0 {
		if err := unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, o.UnsentLimit); err != nil {
			return fmt.Errorf("set TCP_NOTSENT_LOWAT to %d: %w", o.UnsentLimit, err)
		}
	}
	if o.SendBufferSize > 0 {
		if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, o.SendBufferSize); err != nil {
			return fmt.Errorf("set SO_SNDBUF to %d: %w", o.SendBufferSize, err)
		}
	}
	if o.MaxRetransmissionTimeout > 0 {
		if err := setMaxRetransmissionTimeout(descriptor, o.MaxRetransmissionTimeout); err != nil {
			return fmt.Errorf("set TCP_RTO_MAX_MS to %v: %w", o.MaxRetransmissionTimeout, err)
		}
	}
	if o.CongestionControl != "" {
		if err := setCongestionControl(descriptor, o.CongestionControl); err != nil {
			return fmt.Errorf("set congestion control to %q: %w", o.CongestionControl, err)
		}
	}
	return nil
}
