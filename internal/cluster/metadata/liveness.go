package metadata

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/internal/cluster/topology"
)

// IsRenewingLease reports whether an origin has renewed its lease within the last two renewal intervals. That shows that it
// runs, seconds before the expiry of the lease would show that it does not.
func (c *Client) IsRenewingLease(ctx context.Context, node topology.Node) (bool, error) {
	registration, err := c.readRange(ctx, NewTable[topology.Node](c, selectNodeTable(node.Role)).buildGetRequest(node.Name))
	if err != nil || len(registration.Kvs) == 0 {
		return false, err
	}
	lease, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.LeaseTimeToLiveResponse, error) {
		return member.LeaseTimeToLive(ctx, &etcdserverpb.LeaseTimeToLiveRequest{ID: registration.Kvs[0].Lease})
	})
	return lease.GetTTL() >= int64((leaseDuration - 2*probeInterval).Seconds()), err
}
