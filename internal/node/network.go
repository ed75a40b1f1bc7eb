package node

import (
	"context"
	"net"

	"vaselka/internal/transport/wire"
)

// Network opens a node's listeners and its connections to other nodes. The embedded etcd member, SRT and WHIP open their own sockets.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCPNetwork is the Network of the operating system.
type TCPNetwork struct{}

// Listen implements Network.
func (TCPNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// Dial implements Network.
func (TCPNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return wire.DialTCP(ctx, address)
}
