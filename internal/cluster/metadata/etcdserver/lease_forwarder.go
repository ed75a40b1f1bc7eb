package etcdserver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"vaselka/internal/transport/wait"
)

// etcd forwards each renewal of a lease to the leader on an HTTP/1 connection of its own, and closes that if the client leaves. A slow leader
// therefore gets a TLS handshake per node and second, which keeps it slow. Here, renewals share a few requests. See journal/etcd-admission.md.

const (
	leasePath = "/vaselka/leases"
	// maxLeaseRequestCount requests are in flight at once, so that few renewals wait for a round trip to another region.
	maxLeaseRequestCount = 4
	maxLeaseBatchSize    = 4096
)

// errNoLeaseBatches is the answer of a leader of an earlier release.
var errNoLeaseBatches = errors.New("etcd's leader does not serve " + leasePath)

// leaseForwarder collects the renewals that arrive while its requests are in flight.
type leaseForwarder struct {
	// sendBatch returns the TTL of each lease in seconds, which is 0 if it has expired.
	sendBatch    func(leaseIDs []int64) ([]int64, error)
	requestSlots chan struct{}

	mutex sync.Mutex
	// next is nil, or has not been sent.
	next *leaseBatch
}

// leaseBatch sets ttls or err, and then closes done.
type leaseBatch struct {
	leaseIDs, ttls []int64
	err            error
	done           chan struct{}
}

func newLeaseForwarder(sendBatch func(leaseIDs []int64) ([]int64, error)) *leaseForwarder {
	return &leaseForwarder{sendBatch: sendBatch, requestSlots: make(chan struct{}, maxLeaseRequestCount)}
}

func (f *leaseForwarder) forwardRenewal(ctx context.Context, leaseID int64) (ttl int64, _ error) {
	f.mutex.Lock()
	if f.next == nil || len(f.next.leaseIDs) == maxLeaseBatchSize {
		f.next = &leaseBatch{done: make(chan struct{})}
		go f.runBatch(f.next)
	}
	batch, index := f.next, len(f.next.leaseIDs)
	batch.leaseIDs = append(batch.leaseIDs, leaseID)
	f.mutex.Unlock()
	select {
	case <-batch.done:
		if batch.err != nil {
			return 0, batch.err
		}
		return batch.ttls[index], nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (f *leaseForwarder) runBatch(batch *leaseBatch) {
	f.requestSlots <- struct{}{}
	f.mutex.Lock()
	if f.next == batch {
		f.next = nil
	}
	f.mutex.Unlock()
	batch.ttls, batch.err = f.sendBatch(batch.leaseIDs)
	<-f.requestSlots
	close(batch.done)
}

// interceptRenewals takes the place of etcd's handler of LeaseKeepAlive. It must follow the interceptors that authorize requests.
func (m *Member) interceptRenewals(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	running := m.running.Load()
	if info.FullMethod != etcdserverpb.Lease_LeaseKeepAlive_FullMethodName || running == nil {
		return handle(server, stream)
	}
	for {
		var request etcdserverpb.LeaseKeepAliveRequest
		if err := stream.RecvMsg(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		header := &etcdserverpb.ResponseHeader{
			ClusterId: uint64(running.Cluster().ID()), MemberId: uint64(running.MemberID()), Revision: running.KV().Rev(), RaftTerm: running.Term(),
		}
		ttl, err := running.renewLease(stream.Context(), request.ID)
		if err != nil {
			return status.Error(codes.Unavailable, err.Error())
		}
		if err := stream.SendMsg(&etcdserverpb.LeaseKeepAliveResponse{Header: header, ID: request.ID, TTL: ttl}); err != nil {
			return err
		}
	}
}

// renewLease outlasts a change of the leader.
func (r *runningMember) renewLease(ctx context.Context, leaseID int64) (ttl int64, err error) {
	for r.Leader() != r.MemberID() {
		if ttl, err = r.leases.forwardRenewal(ctx, leaseID); errors.Is(err, errNoLeaseBatches) {
			break
		}
		if err == nil || !wait.Sleep(ctx, retryDelay/2) {
			return ttl, err
		}
	}
	return r.renewLeaseInEtcd(ctx, leaseID)
}

func (r *runningMember) renewLeaseInEtcd(ctx context.Context, leaseID int64) (ttl int64, err error) {
	if ttl, err = r.LeaseRenew(ctx, lease.LeaseID(leaseID)); errors.Is(err, lease.ErrLeaseNotFound) {
		return 0, nil
	}
	return ttl, err
}

// startLeaseForwarder returns a forwarder to the leader of running, whose connections end with it.
func startLeaseForwarder(running *runningMember, dialPeer func(ctx context.Context, address string) (net.Conn, error)) *leaseForwarder {
	transport := &http.Transport{
		MaxConnsPerHost: maxLeaseRequestCount, MaxIdleConnsPerHost: maxLeaseRequestCount, IdleConnTimeout: 2 * statusTimeout,
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dialPeer(ctx, address) },
	}
	context.AfterFunc(running.untilStop, transport.CloseIdleConnections)
	return newLeaseForwarder(func(leaseIDs []int64) ([]int64, error) {
		leaderChanged, leader := running.LeaderChangedNotify(), running.Cluster().Member(running.Leader())
		if leader == nil {
			return nil, errors.New("etcd has no leader")
		}
		ctx, cancel := context.WithTimeout(running.untilStop, 2*statusTimeout)
		defer cancel()
		go func() {
			select {
			case <-leaderChanged:
				cancel()
			case <-ctx.Done():
			}
		}()
		return postRenewals(ctx, transport, leader.PeerURLs[0], leaseIDs)
	})
}

func postRenewals(ctx context.Context, transport http.RoundTripper, peerURL string, leaseIDs []int64) (ttls []int64, _ error) {
	body, _ := json.Marshal(leaseIDs) // Integers have no error.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, peerURL+leasePath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusNotFound {
		return nil, errNoLeaseBatches
	}
	if response.StatusCode != http.StatusOK || json.Unmarshal(body, &ttls) != nil || len(ttls) != len(leaseIDs) {
		return nil, fmt.Errorf("%s answered the renewal of %d leases with %s: %.200q", peerURL, len(leaseIDs), response.Status, body)
	}
	return ttls, nil
}

func (m *Member) serveRenewals(writer http.ResponseWriter, request *http.Request) {
	var leaseIDs []int64
	if err := json.NewDecoder(request.Body).Decode(&leaseIDs); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	ttls := make([]int64, len(leaseIDs))
	err := m.useServer(request.Context(), func(ctx context.Context, running *runningMember) (err error) {
		for index := 0; index < len(leaseIDs) && err == nil; index++ {
			if running.Leader() != running.MemberID() {
				return errors.New("this member is not etcd's leader")
			}
			ttls[index], err = running.renewLeaseInEtcd(ctx, leaseIDs[index])
		}
		return err
	})
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(writer).Encode(ttls) // The follower repeats a request that fails.
}
