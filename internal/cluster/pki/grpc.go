package pki

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"
)

// grpcCredentials gives each connection of gRPC the configuration of WrapSocket.
type grpcCredentials struct {
	credentials.TransportCredentials
	source *Credentials
}

// NewGRPCCredentials returns the credentials of etcd's clients, which accept only a control node, and of its members, which accept any node.
func (c *Credentials) NewGRPCCredentials() credentials.TransportCredentials {
	return grpcCredentials{credentials.NewTLS(c.loaded.Load().config), c}
}

func (g grpcCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket, config := g.source.WrapSocket(socket, RequireControl)
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, socket) // It closes socket after a failure.
}

func (g grpcCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket, config := g.source.WrapSocket(socket, func(tls.ConnectionState) error { return nil })
	return credentials.NewTLS(config).ServerHandshake(socket)
}

func (g grpcCredentials) Clone() credentials.TransportCredentials { return g }
