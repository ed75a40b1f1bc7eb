package metadata

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	// searchInterval separates the searches of a client with PrefersNearestMember.
	searchInterval    = 5 * time.Second
	maxLocalRoundTrip = 20 * time.Millisecond
)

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
		nearest := c.pingMembers(ctx)
		if nearest.err != nil || nearest.memberIndex == int(c.preferredIndex.Load()) {
			return
		}
		if _, err := c.members[nearest.memberIndex].Range(ctx, NewTable[string](c, historyTableName).buildGetRequest(historyKey)); err == nil {
			c.preferredIndex.Store(int32(nearest.memberIndex))
		}
	}()
}

// memberRace is one call of pingMembers. done is closed once result is set.
type memberRace struct {
	startedAt time.Time
	done      chan struct{}
	result    attempt[*etcdserverpb.TxnResponse]
}

// findNearerMember returns a channel that receives the index of the first member to answer a ping, unless that is memberIndex. It shows
// within one round trip that the preferred member is silent. Concurrent writes share their pings.
func (c *Client) findNearerMember(ctx context.Context, memberIndex int) <-chan int {
	if !c.PrefersNearestMember {
		return nil
	}
	race := c.newestRace.Load()
	if race == nil || time.Since(race.startedAt) > minProbeInterval {
		race = &memberRace{startedAt: time.Now(), done: make(chan struct{})}
		c.newestRace.Store(race)
		go func() {
			defer close(race.done)
			race.result = c.pingMembers(context.WithoutCancel(ctx))
		}()
	}
	indexes := make(chan int, 1)
	go func() {
		// Members of one region answer in any order.
		if <-race.done; race.result.err == nil && race.result.memberIndex != memberIndex && time.Since(race.startedAt) > maxLocalRoundTrip {
			indexes <- race.result.memberIndex
		}
	}()
	return indexes
}

func (c *Client) pingMembers(ctx context.Context) attempt[*etcdserverpb.TxnResponse] {
	read := NewTable[string](c, historyTableName).buildGetRequest(historyKey)
	read.Serializable = true
	return c.raceMembers(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{buildReadOperation(read)}})
}

// raceMembers sends a transaction of reads to all members, and returns the first success or the last failure.
func (c *Client) raceMembers(ctx context.Context, request *etcdserverpb.TxnRequest) (result attempt[*etcdserverpb.TxnResponse]) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results := make(chan attempt[*etcdserverpb.TxnResponse], len(c.members))
	for index, member := range c.members {
		go func() {
			response, err := member.Txn(ctx, request)
			for errors.Is(err, rpctypes.ErrGRPCLeaderChanged) { // The race would otherwise wait for the members that are silent.
				response, err = member.Txn(ctx, request)
			}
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
