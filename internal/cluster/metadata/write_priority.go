package metadata

import (
	"context"
	"strconv"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
)

// This file has the protocol between a Client and a member's admission queue. Earlier releases ignore both headers.
const (
	priorityHeader = "vaselka-priority"
	queuedHeader   = "vaselka-queued"
)

// ErrOverloaded is a member's refusal of an attempt that it has not proposed. A Client wraps it in ErrUnavailable,
// because an earlier attempt of the same write may have been applied.
var ErrOverloaded = status.Error(codes.ResourceExhausted, "etcd is overloaded")

// WithWritePriority returns a context whose writes an overloaded member admits before those with a lower priority. The default is 0.
func WithWritePriority(ctx context.Context, priority int8) context.Context {
	return grpcmetadata.AppendToOutgoingContext(ctx, priorityHeader, strconv.Itoa(int(priority)))
}

// ReadWritePriority returns the priority of the request that a member is handling.
func ReadWritePriority(ctx context.Context) int {
	for _, value := range grpcmetadata.ValueFromIncomingContext(ctx, priorityHeader) {
		if priority, err := strconv.ParseInt(value, 10, 8); err == nil {
			return int(priority)
		}
	}
	return 0
}

// ReportQueuedWrite tells the client of the request that a member is handling that it waits behind other writes, and needs no repetition.
func ReportQueuedWrite(ctx context.Context) {
	_ = grpc.SendHeader(ctx, grpcmetadata.Pairs(queuedHeader, "true")) // It fails if the client has left.
}

// queuedFlagKey is the context key of the *atomic.Bool that queueReportHandler sets.
type queuedFlagKey struct{}

// queueReportHandler receives ReportQueuedWrite. Only a stats.Handler sees the header of a unary call before its end.
type queueReportHandler struct{}

func (queueReportHandler) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if header, isHeader := event.(*stats.InHeader); isHeader && len(header.Header[queuedHeader]) > 0 {
		if isQueued, isWrite := ctx.Value(queuedFlagKey{}).(*atomic.Bool); isWrite {
			isQueued.Store(true)
		}
	}
}

func (queueReportHandler) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	return ctx
}

func (queueReportHandler) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return ctx
}

func (queueReportHandler) HandleConn(context.Context, stats.ConnStats) {}
