package metadata

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// TransactionHook decides whether and when a transaction reaches its member, which send makes it do.
type TransactionHook func(ctx context.Context, send func(context.Context) (*etcdserverpb.TxnResponse, error)) (*etcdserverpb.TxnResponse, error)

type hookedKVClient struct {
	etcdserverpb.KVClient
	hook TransactionHook
}

func (c hookedKVClient) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, _ ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	return c.hook(ctx, func(ctx context.Context) (*etcdserverpb.TxnResponse, error) { return c.KVClient.Txn(ctx, request) })
}

// SetTransactionHook must precede the client's first request.
func (c *Client) SetTransactionHook(hook TransactionHook) {
	for _, member := range c.members {
		member.KVClient = hookedKVClient{member.KVClient, hook}
	}
}

// ConnectToAllMembers makes the client behave as that of an origin.
func ConnectToAllMembers(client *Client) { client.connectToAllMembers() }

// SendProbe compares etcd with what the client has seen.
func SendProbe(ctx context.Context, client *Client) error {
	_, err := client.sendProbe(ctx)
	return err
}

// ReclaimDeletedEvery is ReclaimDeleted with another interval.
func (c *Channels) ReclaimDeletedEvery(ctx context.Context, interval time.Duration, getTime func() time.Time) {
	c.runDeletedReclaimer(ctx, interval, getTime)
}

// ReclaimReleasedNamesEvery is ReclaimReleasedNames with another interval.
func (c *Channels) ReclaimReleasedNamesEvery(ctx context.Context, interval time.Duration, getTime func() time.Time) {
	c.runNameReclaimer(ctx, interval, getTime)
}
