package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wait"
)

// leaseDuration is how long a dead node stays registered. No failover waits for it: peers detect a failure by their own
// heartbeats.
const leaseDuration = 6 * time.Second

// Registration keeps one node listed in the Directory, by a lease that it replaces whenever it has expired.
type Registration struct {
	client *Client

	// mutex is held across requests, so that writes of the node's key are ordered.
	mutex   sync.Mutex
	node    topology.Node
	leaseID int64
	// isWritten reports that etcd has the current node and lease, and wasWritten that it ever had.
	isWritten  bool
	wasWritten atomic.Bool
	verifiedAt time.Time
	// revision is that of this process's last write of its key.
	revision   atomic.Int64
	isEtcdFull atomic.Bool
}

// NewRegistration returns the registration of node. It takes effect in Run, and replaces that of a
// stopped or draining node of the same name. A client can hold one registration.
func NewRegistration(client *Client, node topology.Node) *Registration {
	return &Registration{client: client, node: node}
}

// Run keeps the node registered until ctx ends, and then removes it.
func (r *Registration) Run(ctx context.Context) {
	for {
		err := r.refresh(ctx)
		r.isEtcdFull.Store(errors.Is(err, rpctypes.ErrGRPCNoSpace))
		delay := r.client.calculateProbeDelay()
		if r.node.Role == topology.RoleOrigin {
			r.client.connectToAllMembers()
		}
		if status.Code(err) == codes.PermissionDenied {
			r.client.logger.Error("etcd refused the node's registration", "error", err)
		} else if err != nil {
			delay = retryDelay/2 + rand.N(retryDelay) // The directory's watch logs the outage.
		}
		if !wait.Sleep(ctx, delay) {
			break
		}
	}
	// If this fails, the lease expires by itself.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*minHedgeDelay)
	defer cancel()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leaseID == 0 {
		return
	}
	request := &etcdserverpb.LeaseRevokeRequest{ID: r.leaseID}
	_, _, _ = callMembers(ctx, r.client, func(ctx context.Context, member *member) (*etcdserverpb.LeaseRevokeResponse, error) {
		return member.LeaseRevoke(ctx, request)
	})
}

// HasRegistered reports whether the node has been written to etcd.
func (r *Registration) HasRegistered() bool { return r.wasWritten.Load() }

// IsEtcdFull reports whether the last attempt to register failed because etcd has reached its quota.
func (r *Registration) IsEtcdFull() bool { return r.isEtcdFull.Load() }

// MarkDrained removes the node from the Roster, unless a successor has its name. Revocations no longer wait for the node,
// so it must have stopped serving.
func (r *Registration) MarkDrained(ctx context.Context) error {
	table := NewTable[topology.Node](r.client, selectNodeTable(r.node.Role))
	deletion := newRoleRoster(r.client, r.node.Role).BuildDeletion(r.node.Name)
	for {
		response, _, err := r.client.commitTransaction(ctx, table.buildTransaction(r.node.Name, r.revision.Load(), []Clause{deletion}))
		if err != nil || response.Succeeded {
			return err
		}
		sleepWithJitter(ctx, retryDelay) // Run may be replacing an expired lease.
	}
}

// MarkDraining publishes that the node must receive no more work. After an error, Run keeps trying.
func (r *Registration) MarkDraining(ctx context.Context) error { return r.setDraining(ctx, true) }

// MarkResumed undoes MarkDraining. After an error, Run keeps trying.
func (r *Registration) MarkResumed(ctx context.Context) error { return r.setDraining(ctx, false) }

func (r *Registration) setDraining(ctx context.Context, isDraining bool) error {
	r.mutex.Lock()
	r.node.IsDraining, r.isWritten = isDraining, false
	r.mutex.Unlock()
	return r.refresh(ctx)
}

func (r *Registration) refresh(ctx context.Context) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leaseID != 0 {
		isAlive, err := r.client.renewLease(ctx, r.leaseID)
		if err != nil {
			return err
		}
		if !isAlive {
			r.client.logger.Warn("the node's lease expired; registering again")
			r.leaseID = 0
		}
	}
	if r.leaseID == 0 {
		leaseID := deriveLeaseID(r.node.Role, r.client.BootID())
		if err := r.client.grantLease(ctx, leaseID); err != nil {
			return err
		}
		r.leaseID, r.isWritten = leaseID, false
	}
	// A second process under the same name takes the key with it when it exits, while this one's lease stays alive.
	if r.isWritten && time.Since(r.verifiedAt) < leaseDuration {
		return nil
	}
	return r.writeNode(ctx)
}

// writeNode replaces another process of the same name only at the first write. Otherwise a process that drains, or
// resumes from a pause, would displace its successor.
func (r *Registration) writeNode(ctx context.Context) error {
	table := NewTable[topology.Node](r.client, selectNodeTable(r.node.Role))
	rosterWrite, err := newRoleRoster(r.client, r.node.Role).BuildPut(r.node.Name, r.node)
	if err != nil {
		return err
	}
	entry, err := table.Get(ctx, r.node.Name)
	if err == nil {
		r.isWritten, r.verifiedAt = r.isWritten && entry.Exists() && entry.Value.BootID == r.node.BootID, time.Now()
	}
	for err == nil && !r.isWritten {
		if r.wasWritten.Load() && entry.Exists() && entry.Value.BootID != r.node.BootID {
			r.client.logger.Error("another process is registered under this node's name", "peer_address", entry.Value.PeerAddress)
			return nil
		}
		entry, r.isWritten, err = table.swapValue(ctx, r.node.Name, r.node, r.leaseID, table.buildTransaction(r.node.Name, entry.Revision, []Clause{rosterWrite}))
	}
	if r.isWritten && err == nil {
		r.revision.Store(entry.Revision)
		r.wasWritten.Store(true)
	}
	return err
}

func (c *Client) grantLease(ctx context.Context, leaseID int64) error {
	_, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (struct{}, error) {
		_, err := member.LeaseGrant(ctx, &etcdserverpb.LeaseGrantRequest{ID: leaseID, TTL: int64(leaseDuration.Seconds())})
		if errors.Is(err, rpctypes.ErrGRPCLeaseExist) { // An earlier attempt has succeeded.
			err = nil
		}
		return struct{}{}, err
	})
	return err
}

func (c *Client) renewLease(ctx context.Context, leaseID int64) (isAlive bool, err error) {
	response, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.LeaseKeepAliveResponse, error) {
		stream, err := member.LeaseKeepAlive(ctx)
		if err != nil {
			return nil, err
		}
		if err := stream.Send(&etcdserverpb.LeaseKeepAliveRequest{ID: leaseID}); err != nil {
			return nil, err
		}
		if err := stream.CloseSend(); err != nil {
			return nil, err
		}
		return stream.Recv()
	})
	return response.GetTTL() > 0, err
}
