package metadata

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// searchInterval separates the searches of a client with PrefersNearestMember.
const searchInterval = 5 * time.Second

// startNearestMemberSearch makes the nearest member the preferred one, if it has a quorum. A distant leader would answer as soon, but a
// client of the nearest member loses no request and no watch with another region.
func (c *Client) startNearestMemberSearch(ctx context.Context) {
	previous := c.searchTime.Load()
	if !c.PrefersNearestMember || previous != nil && time.Since(*previous) < searchInterval || !c.searchTime.CompareAndSwap(previous, new(time.Now())) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		read := NewTable[string](c, historyTableName).buildGetRequest(historyKey)
		localRead := &etcdserverpb.RangeRequest{Key: read.Key, Serializable: true}
		nearest := c.raceMembers(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{buildReadOperation(localRead)}})
		if nearest.err != nil || nearest.memberIndex == int(c.preferredIndex.Load()) {
			return
		}
		if _, err := c.members[nearest.memberIndex].Range(ctx, read); err == nil {
			c.preferredIndex.Store(int32(nearest.memberIndex))
		}
	}()
}

// raceMembers sends a transaction of serializable reads to all members, and returns the first success or the last failure.
func (c *Client) raceMembers(ctx context.Context, request *etcdserverpb.TxnRequest) (result attempt[*etcdserverpb.TxnResponse]) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results := make(chan attempt[*etcdserverpb.TxnResponse], len(c.members))
	for index, member := range c.members {
		go func() {
			response, err := member.Txn(ctx, request)
			results <- attempt[*etcdserverpb.TxnResponse]{response, index, err}
		}()
	}
	for range c.members {
		if result = <-results; result.err == nil {
			break
		}
	}
	return result
}

// readNearestMember runs a transaction of serializable reads, whose results may be old.
func (c *Client) readNearestMember(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	result := c.raceMembers(ctx, request)
	if result.err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, result.err)
	}
	if actual, expected := result.response.Header.GetClusterId(), c.history.getNewest().clusterID; actual != expected {
		return nil, fmt.Errorf("%w: a member answered for the cluster %x, expected %x", ErrUnavailable, actual, expected)
	}
	return result.response, c.history.checkRefusal()
}
