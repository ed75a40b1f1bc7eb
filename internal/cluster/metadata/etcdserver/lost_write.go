package etcdserver

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// failOnLeaderChange ends the transactions that were waiting when the leader changed. A write that was forwarded to the previous one is
// lost without an error, and its client would find that out only with a timeout and a read.
func (m *Member) failOnLeaderChange(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	running := m.running.Load()
	// Without a leader, Raft holds a proposal until there is one.
	if _, isTransaction := request.(*etcdserverpb.TxnRequest); !isTransaction || running == nil || running.Leader() == 0 {
		return handle(ctx, request)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	leaderChanged := running.LeaderChangedNotify()
	go func() {
		select {
		case <-leaderChanged:
			cancel(rpctypes.ErrGRPCLeaderChanged)
		case <-ctx.Done():
		}
	}()
	response, err := handle(ctx, request)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return response, err
}
