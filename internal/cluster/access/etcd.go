package access

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
)

// NewEtcdInterceptors returns the options that make an embedded member authorize each request. Responses, and so
// watch events, pass no check, except a relay's with outputs. See journal/role-certificates.md.
func (a *Authorizer) NewEtcdInterceptors(listRunning metadata.RunningNodes) []grpc.ServerOption {
	a.listRunning = listRunning
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			store, _ := info.Server.(etcdserverpb.KVServer) // Only a transaction needs it.
			if err := a.authorizeEtcdRequest(ctx, request, store); err != nil {
				return nil, err
			}
			response, err := handle(ctx, request)
			if err == nil && needsOutputFilter(ctx, request) {
				return metadata.FilterOutputRange(ctx, response.(proto.Message))
			}
			return response, err
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return handle(server, &authorizedStream{ServerStream: stream, authorizer: a})
		}),
	}
}

type authorizedStream struct {
	grpc.ServerStream
	authorizer     *Authorizer
	filtersOutputs atomic.Bool
}

func needsOutputFilter(ctx context.Context, request any) bool {
	return metadata.ReadsOutputs(request) && pki.ParseRole(getClientCertificate(ctx)) != control
}

func getClientCertificate(ctx context.Context) *x509.Certificate {
	client, _ := peer.FromContext(ctx)
	return client.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0] // The listener requires one.
}

func (s *authorizedStream) SendMsg(response any) (err error) {
	if s.filtersOutputs.Load() {
		if response, err = metadata.FilterOutputEvents(s.Context(), response.(proto.Message)); err != nil {
			return err
		}
	}
	return s.ServerStream.SendMsg(response)
}

func (s *authorizedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	if needsOutputFilter(s.Context(), request) {
		if _, isWatch := request.(*etcdserverpb.WatchRequest); !isWatch {
			return status.Errorf(codes.PermissionDenied, "a stream may only watch the outputs, and has a %T", request)
		}
		s.filtersOutputs.Store(true)
	}
	return s.authorizer.authorizeEtcdRequest(s.Context(), request, nil)
}

func (a *Authorizer) authorizeEtcdRequest(ctx context.Context, request any, store etcdserverpb.KVServer) error {
	var storeError error
	denial := a.authorizeCertificate(getClientCertificate(ctx), func(identity pki.Identity) (err error) {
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
