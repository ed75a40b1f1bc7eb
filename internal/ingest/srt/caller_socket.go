package srt

import (
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

// sharePort lets further sockets of this user bind the same port. It is a net.Dialer.Control.
func sharePort(_, _ string, socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
	return errors.Join(err, optionError)
}

// openCallerSocket connects a socket on the listener's port to the caller, until the connection is closed. The kernel then
// queues the caller's packets separately, so that no other sender can displace them. See journal/srt-receiver.md.
func (c *Conn) openCallerSocket() error {
	c.listener.floodingPorts.closeSocket(c.peer.address)
	socket, err := c.peer.connectSocket(c.peer.address)
	if err != nil {
		return err
	}
	_ = socket.SetReadBuffer(callerBufferSize) // The kernel may cap it.
	go func() {
		<-c.closed
		_ = socket.Close()
	}()
	go c.readCallerSocket(socket)
	return nil
}

func (c *Conn) readCallerSocket(socket *net.UDPConn) {
	for datagram := make([]byte, maxDatagramSize); ; {
		size, address, err := socket.ReadFromUDPAddrPort(datagram)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		// Another error is an ICMP message. Other senders' packets can arrive between bind and connect.
		if err == nil && address.Port() == c.peer.address.Port() && address.Addr().Unmap() == c.peer.address.Addr().Unmap() {
			c.listener.handleDatagram(datagram[:size], c.peer)
		}
	}
}

// connectSocket returns a socket at the peer's local address that receives the datagrams of source.
func (p *peer) connectSocket(source netip.AddrPort) (*net.UDPConn, error) {
	localAddress := *p.socket.LocalAddr().(*net.UDPAddr)
	var message4 ipv4.ControlMessage
	var message6 ipv6.ControlMessage
	if message6.Parse(p.controlMessage) == nil && message6.Dst != nil {
		localAddress.IP = message6.Dst
	} else if message4.Parse(p.controlMessage) == nil && message4.Dst != nil {
		localAddress.IP = message4.Dst
	}
	conn, err := (&net.Dialer{LocalAddr: &localAddress, Control: sharePort}).Dial("udp", source.String())
	if err != nil {
		return nil, err
	}
	return conn.(*net.UDPConn), nil
}
