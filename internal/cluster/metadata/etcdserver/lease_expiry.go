package etcdserver

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// etcd expires leases by its leader's clock, so a leader that resumes from a pause revokes all of them, even if it has been replaced. etcd
// therefore gets a longer TTL than a client asks for, and the leader revokes a lease once it has run, with a quorum, without a renewal of it.
// See journal/bugs/promise-609-resumed-leader-revokes-leases.md.

const (
	// leaseExtensionSeconds is added to each TTL. It is also how long a dead node stays registered under a leader of an earlier release.
	leaseExtensionSeconds = 600
	leaseCheckInterval    = 500 * time.Millisecond
	// overdueLeaseSeconds is two intervals between renewals. The rest of a lease's TTL is counted in checks, of which a pause has none.
	overdueLeaseSeconds = 2
)

// extendLeases adds leaseExtensionSeconds to each grant, and subtracts it from the answers that clients compare with their TTL. It must follow the
// interceptors that authorize requests.
func (m *Member) extendLeases(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if grant, isGrant := request.(*etcdserverpb.LeaseGrantRequest); isGrant && !m.hasMemberWithoutLeaseExpiry.Load() {
		request = &etcdserverpb.LeaseGrantRequest{ID: grant.ID, TTL: grant.TTL + leaseExtensionSeconds}
	}
	response, err := handle(ctx, request)
	if lease, isLease := response.(*etcdserverpb.LeaseTimeToLiveResponse); isLease && lease.GetGrantedTTL() > leaseExtensionSeconds {
		lease.GrantedTTL, lease.TTL = lease.GrantedTTL-leaseExtensionSeconds, max(lease.TTL-leaseExtensionSeconds, 0)
	}
	return response, err
}

// leaseServer is the part of etcdserver.EtcdServer that expireLeases uses.
type leaseServer interface {
	LinearizableReadNotify(context.Context) error
	LeaseLeases(context.Context, *etcdserverpb.LeaseLeasesRequest) (*etcdserverpb.LeaseLeasesResponse, error)
	LeaseTimeToLive(context.Context, *etcdserverpb.LeaseTimeToLiveRequest) (*etcdserverpb.LeaseTimeToLiveResponse, error)
	LeaseRevoke(context.Context, *etcdserverpb.LeaseRevokeRequest) (*etcdserverpb.LeaseRevokeResponse, error)
}

// expireLeases runs until ctx ends.
func expireLeases(ctx context.Context, server leaseServer, isLeader func() bool) {
	ticker := time.NewTicker(leaseCheckInterval)
	defer ticker.Stop()
	var overdueCounts map[int64]int
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// The read shows a leader that it has been replaced.
		if !isLeader() || server.LinearizableReadNotify(ctx) != nil || !isLeader() {
			overdueCounts = nil
			continue
		}
		overdueCounts = checkLeases(ctx, server, overdueCounts)
	}
}

// checkLeases takes and returns the number of successive checks that have found each lease overdue. It revokes those that have expired.
func checkLeases(ctx context.Context, server leaseServer, previousCounts map[int64]int) map[int64]int {
	list, _ := server.LeaseLeases(ctx, &etcdserverpb.LeaseLeasesRequest{}) // After an error, the counts start again.
	var (
		checks        sync.WaitGroup
		mutex         sync.Mutex
		overdueCounts = map[int64]int{}
	)
	for _, listed := range list.GetLeases() {
		checks.Go(func() { // Each request waits for the entries that etcd has yet to apply.
			lease, err := server.LeaseTimeToLive(ctx, &etcdserverpb.LeaseTimeToLiveRequest{ID: listed.ID})
			if err != nil || lease.GrantedTTL <= leaseExtensionSeconds || lease.GrantedTTL-lease.TTL <= overdueLeaseSeconds {
				return
			}
			mutex.Lock()
			overdueCounts[listed.ID] = previousCounts[listed.ID] + 1
			mutex.Unlock()
			silence := overdueLeaseSeconds*time.Second + time.Duration(previousCounts[listed.ID])*leaseCheckInterval
			if silence >= time.Duration(lease.GrantedTTL-leaseExtensionSeconds)*time.Second {
				_, _ = server.LeaseRevoke(ctx, &etcdserverpb.LeaseRevokeRequest{ID: listed.ID}) // The next check repeats it.
			}
		})
	}
	checks.Wait()
	return overdueCounts
}
