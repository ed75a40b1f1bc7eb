package etcdserver

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata"
)

// reportQuorumAge answers metadata.Client.ReadQuorumTime.
func (m *Member) reportQuorumAge(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	transaction, _ := request.(*etcdserverpb.TxnRequest)
	if running, reads := m.running.Load(), transaction.GetSuccess(); running != nil && len(reads) == 1 && reads[0].GetRequestRange().GetSerializable() {
		now := time.Now()
		if quorumTime := running.heartbeats.findQuorumTime(running.MemberID(), running.Cluster().Members(), now); !quorumTime.IsZero() {
			metadata.ReportQuorumAge(ctx, now.Sub(quorumTime))
		}
	}
	return handle(ctx, request)
}

// findQuorumTime returns the latest time at or after which a majority of the voters has sent this member a heartbeat, or the zero time.
func (h *heartbeats) findQuorumTime(self types.ID, members []*membership.Member, now time.Time) time.Time {
	var sendTimes []time.Time
	for _, member := range members {
		switch newest := h.getNewest(member.ID); {
		case member.IsLearner:
		case member.ID == self:
			sendTimes = append(sendTimes, now)
		default:
			sendTimes = append(sendTimes, newest.receivedAt.Add(-newest.senderRoundTrip/2))
		}
	}
	if len(sendTimes) == 0 {
		return time.Time{}
	}
	slices.SortFunc(sendTimes, time.Time.Compare)
	return sendTimes[(len(sendTimes)-1)/2]
}
