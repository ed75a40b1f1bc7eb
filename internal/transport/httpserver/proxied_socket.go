package httpserver

import (
	"crypto/tls"
	"net"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"vaselka/internal/transport/eventloop"
	"vaselka/internal/transport/proxy"
)

func readPeerAddress(descriptor int) netip.Addr {
	peer, _ := unix.Getpeername(descriptor)
	switch peer := peer.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrFrom4(peer.Addr)
	case *unix.SockaddrInet6:
		return netip.AddrFrom16(peer.Addr)
	}
	return netip.Addr{}
}

// readProxiedClient blocks until it has consumed the socket's PROXY header. If that fails, it closes the socket.
func readProxiedClient(listener *proxy.Listener, socket *eventloop.Socket) (client netip.Addr, isValid bool) {
	file := os.NewFile(uintptr(socket.Descriptor), "socket")
	conn, err := net.FileConn(file)
	if _ = file.Close(); err != nil { // conn has a duplicate.
		return client, false
	}
	defer conn.Close()
	address, isValid := listener.ReadClient(conn)
	if isValid {
		socket.Descriptor, err = eventloop.DetachSocket(conn.(syscall.Conn))
	}
	return address.Addr(), isValid && err == nil
}

// assignProxiedSocket is assignSocket for a socket that starts with a PROXY header. It blocks.
func (s *LoopServer) assignProxiedSocket(listener *proxy.Listener, socket eventloop.Socket, tlsConfig *tls.Config) {
	client, isValid := readProxiedClient(listener, &socket)
	if !isValid {
		return
	}
	if !client.IsValid() {
		client = readPeerAddress(socket.Descriptor)
	}
	if !s.assignSocket(socket, tlsConfig, &client) {
		_ = syscall.Close(socket.Descriptor)
	}
}
