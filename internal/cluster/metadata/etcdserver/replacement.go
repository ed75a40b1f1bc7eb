package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"vaselka/internal/cluster/metadata"
)

// Two clusters at the addresses of one must not both run. See journal/bugs/hang-110-lone-control-node-stops-its-cluster.md.

var errWithdrawn = errors.New("this node has founded an etcd cluster without channels, and the cluster that has a member at its address has returned; " +
	"set --etcd and --etcd-members as on the other control nodes, and it joins them")

// checkReplacement returns an error if the member of the cluster clusterID must stop in favour of another cluster.
func (m *Member) checkReplacement(ctx context.Context, statuses peerStatuses, clusterID uint64, memberCount int, hasLeader bool) error {
	other, isFound := statuses.findOtherQuorum(clusterID)
	if !isFound {
		return nil
	}
	// A smaller cluster has been founded without asking every member, perhaps because its settings were missing.
	if len(other.Members) < memberCount && !other.IsPopulated {
		if hasLeader { // A recovery must outlast the return of one previous member.
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			_ = m.fetchFromPeer(ctx, other.address, fmt.Sprint(withdrawalPath, other.ClusterID), func(io.Reader) error { return nil }) // The next check repeats it.
		}
		return nil
	}
	return fmt.Errorf("%s holds the etcd cluster %x, but other control nodes have been rebuilt as the cluster %x; if that one has the right data, delete this directory, and otherwise stop those nodes",
		m.directory, clusterID, other.ClusterID)
}

func (m *Member) serveWithdrawal(_ http.ResponseWriter, request *http.Request) {
	_ = m.useServer(request.Context(), func(ctx context.Context, running *runningMember) error {
		if request.URL.Path != fmt.Sprint(withdrawalPath, uint64(running.Cluster().ID())) {
			return nil
		}
		return metadata.WithdrawIfEmpty(ctx, running)
	})
}
