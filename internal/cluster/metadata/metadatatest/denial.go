package metadatatest

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata/etcdserver"
)

// DenyRequests makes a member answer each unary request with the error of authorize, unless that is nil.
func DenyRequests(config *etcdserver.Config, authorize func(request any) error) {
	intercept := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := authorize(request); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	}
	config.Interceptors = append(config.Interceptors, grpc.ChainUnaryInterceptor(intercept))
}

// DenyStatus makes a member answer as etcd 3.6 does to a user without the role root.
func DenyStatus(config *etcdserver.Config) {
	DenyRequests(config, func(request any) error {
		if _, isStatus := request.(*etcdserverpb.StatusRequest); isStatus {
			return rpctypes.ErrGRPCPermissionDenied
		}
		return nil
	})
}
