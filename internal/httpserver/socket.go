package httpserver

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// apply sets the options on listener, from which accepted sockets inherit them.
func (o SocketOptions) apply(listener net.Listener) error {
	socket, isSocket := listener.(syscall.Conn)
	if !isSocket {
		return fmt.Errorf("listener has type %T, expected a TCP listener", listener)
	}
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlError := rawConn.Control(func(descriptor uintptr) { err = o.applyToDescriptor(int(descriptor)) })
	return errors.Join(controlError, err)
}

func (o SocketOptions) applyToDescriptor(descriptor int) error {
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
	if o.CongestionControl != "" {
		if err := setCongestionControl(descriptor, o.CongestionControl); err != nil {
			return fmt.Errorf("set congestion control to %q: %w", o.CongestionControl, err)
		}
	}
	return nil
}
