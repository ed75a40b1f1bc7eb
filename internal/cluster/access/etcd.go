package access

import (
	"context"
	"errors"
	"net"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
)

// NewEtcdInterceptors returns the options that make an embedded member authorize each request. Responses, and so
// watch events, pass no check. See journal/role-certificates.md.
func (a *Authorizer) NewEtcdInterceptors(listRunning metadata.RunningNodes) []grpc.ServerOption {
	a.listRunning = listRunning
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			store, _ := info.Server.(etcdserverpb.KVServer) // Only a transaction needs it.
			if err := a.authorizeEtcdRequest(ctx, request, store); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return handle(server, authorizedStream{stream, a})
		}),
	}
}

type authorizedStream struct {
	grpc.ServerStream
	authorizer *Authorizer
}

func (s authorizedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return s.authorizer.authorizeEtcdRequest(s.Context(), request, nil)
}

func (a *Authorizer) authorizeEtcdRequest(ctx context.Context, request any, store etcdserverpb.KVServer) error {
	client, _ := peer.FromContext(ctx)
	certificate := client.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0] // The listener requires one.
	var storeError error
	denial := a.authorizeCertificate(certificate, func(identity pki.Identity) (err error) {
		if identity.Role != control {
			err = a.authorizeIdentity(ctx, identity, request, store)
		}
		if err == nil {
			err = a.releaseGuard.AuthorizeWrite(ctx, identity.Role, request, store)
		}
		if errors.Is(err, metadata.ErrUnavailable) {
			storeError, err = status.Error(codes.Unavailable, err.Error()), nil
		}
		return err
	})
	if denial != nil {
		return status.Error(codes.PermissionDenied, denial.Error())
	}
	return storeError
}

func (a *Authorizer) authorizeIdentity(ctx context.Context, identity pki.Identity, request any, store etcdserverpb.KVServer) error {
	role := identity.Role
	if err := metadata.AuthorizeNamedNode(ctx, identity, request); err != nil {
		return err
	}
	if err := policy[role].Authorize(ctx, role, request, store); err != nil {
		return err
	}
	if err := a.listRunning.AuthorizeOwner(ctx, role, request); err != nil {
		return err
	}
	client, _ := peer.FromContext(ctx)
	address, _, _ := net.SplitHostPort(client.Addr.String()) // The listener is TCP.
	return a.writeLimiter.admitWrite(role, address, request, time.Now())
}
