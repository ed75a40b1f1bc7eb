package etcdserver

import (
	"context"
	"errors"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"vaselka/internal/cluster/metadata"
)

// A member that was stopped before it had a vote can be removed in favour of another. Its data may know no peer that would tell it so.
// See journal/bugs/hang-170-join-takes-a-single-members-quorum.md.

var errJoinCanceled = errors.New("this etcd member was removed before it had a vote")

// joinMonitor follows one run of a member.
type joinMonitor struct {
	server *etcdserver.EtcdServer
	client *metadata.Client
	// mayHaveVoted outlasts the member's removal, after which its data no longer shows whether it was a learner.
	mayHaveVoted atomic.Bool
}

// newJoinMonitor must directly follow the member's start. A joining member lists itself as a voter until it has caught up.
func newJoinMonitor(server *etcdserver.EtcdServer, client *metadata.Client, isJoining bool) *joinMonitor {
	monitor := &joinMonitor{server: server, client: client}
	monitor.mayHaveVoted.Store(!isJoining && isVoter(server) || server.IsIDRemoved(uint64(server.MemberID())))
	return monitor
}

func isVoter(server *etcdserver.EtcdServer) bool {
	own := server.Cluster().Member(server.MemberID())
	return own != nil && !own.IsLearner
}

// checkJoin returns errJoinCanceled if the member has had no vote, and a quorum of its cluster does not list it.
func (m *joinMonitor) checkJoin(ctx context.Context) error {
	if !m.mayHaveVoted.Load() && m.client.IsMemberAbsent(ctx, uint64(m.server.Cluster().ID()), uint64(m.server.MemberID())) {
		return errJoinCanceled
	}
	return nil
}
