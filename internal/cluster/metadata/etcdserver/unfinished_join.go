package etcdserver

import (
	"context"
	"errors"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"vaselka/internal/cluster/metadata"
)

// A member that was stopped before it had a vote can be removed in favour of another. Its data may know no peer that would tell it so.
// See journal/bugs/hang-170-join-takes-a-single-members-quorum.md.

var errJoinCanceled = errors.New("this etcd member was removed before it had a vote")

// checkUnfinishedJoin returns errJoinCanceled if the member's data gives it no vote, and a quorum of its cluster does not list it.
func checkUnfinishedJoin(ctx context.Context, server *etcdserver.EtcdServer, client *metadata.Client) error {
	id := server.MemberID()
	if own := server.Cluster().Member(id); own != nil && !own.IsLearner || server.IsIDRemoved(uint64(id)) {
		return nil
	}
	if client.IsMemberAbsent(ctx, uint64(server.Cluster().ID()), uint64(id)) {
		return errJoinCanceled
	}
	return nil
}
