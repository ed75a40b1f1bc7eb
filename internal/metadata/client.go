// Package metadata keeps the cluster's small, durable state in etcd: node registrations, channels, and any other
// Table. Every reader works from a local cache, which keeps answering while etcd is unavailable.
package metadata

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"vaselka/internal/wait"
)

const (
	// minHedgeDelay is the least time that a request waits for one member before it is also sent to the next.
	minHedgeDelay = 200 * time.Millisecond
	// requestTimeout bounds a request whose context has no earlier deadline.
	requestTimeout = 3 * time.Second
)

// ErrUnavailable is wrapped by the error of a request that no etcd member answered. A write may have been applied.
var ErrUnavailable = errors.New("etcd is unavailable")

// Client is a connection to an etcd cluster.
//
// It uses etcd's gRPC API directly. The stock client balances round-robin over every member with an open connection,
// so one paused or partitioned member stalls a third of all requests. This one stays with the member that answered
// last, and hedges. See journal/etcd-client.md.
type Client struct {
	members        []*member
	preferredIndex atomic.Int32
	// smoothedLatency is a moving average of the duration of successful attempts, in nanoseconds.
	smoothedLatency atomic.Int64
	logger          *slog.Logger
}

type member struct {
	etcdserverpb.KVClient
	etcdserverpb.WatchClient
	etcdserverpb.LeaseClient
	etcdserverpb.ClusterClient
	connection *grpc.ClientConn
}

// NewClient returns a client of the members at the given host:port addresses. It connects on first use.
func NewClient(addresses []string, tlsConfig *tls.Config, logger *slog.Logger) (*Client, error) {
	if len(addresses) == 0 {
		return nil, errors.New("the list of etcd addresses is empty")
	}
	client := &Client{logger: logger}
	client.preferredIndex.Store(rand.Int32N(int32(len(addresses))))
	for _, address := range addresses {
		connection, err := grpc.NewClient("passthrough:///"+address,
			grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
			grpc.WithNoProxy(),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: requestTimeout}),
			// gRPC's default backoff grows to 2 minutes, which would outlast the outage that caused it.
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
				MinConnectTimeout: requestTimeout,
			}))
		if err != nil {
			client.Close()
			return nil, fmt.Errorf("etcd address %q: %w", address, err)
		}
		client.members = append(client.members, &member{
			KVClient:      etcdserverpb.NewKVClient(connection),
			WatchClient:   etcdserverpb.NewWatchClient(connection),
			LeaseClient:   etcdserverpb.NewLeaseClient(connection),
			ClusterClient: etcdserverpb.NewClusterClient(connection),
			connection:    connection,
		})
	}
	return client, nil
}

// Close closes the connections.
func (c *Client) Close() {
	for _, member := range c.members {
		member.connection.Close()
	}
}

// callMembers sends request to the preferred member, and to one more after each failure or hedge delay. It returns the
// first success and the member that gave it. request must be safe to execute more than once.
func callMembers[R any](ctx context.Context, client *Client, request func(context.Context, *member) (R, error)) (R, *member, error) {
	type result struct {
		response    R
		memberIndex int
		err         error
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	memberCount, firstIndex := len(client.members), int(client.preferredIndex.Load())
	results := make(chan result, memberCount)
	for sentCount, failureCount := 0, 0; ; {
		var hedge <-chan time.Time
		if sentCount < memberCount {
			index := (firstIndex + sentCount) % memberCount
			go func() {
				sentAt := time.Now()
				response, err := request(ctx, client.members[index])
				if err == nil {
					client.recordLatency(time.Since(sentAt))
				}
				results <- result{response, index, err}
			}()
			sentCount++
			hedge = time.After(client.getHedgeDelay())
		}
		select {
		case <-hedge:
		case result := <-results:
			if result.err == nil {
				client.preferredIndex.Store(int32(result.memberIndex))
				return result.response, client.members[result.memberIndex], nil
			}
			if failureCount++; failureCount == memberCount {
				return result.response, nil, fmt.Errorf("%w: %w", ErrUnavailable, result.err)
			}
		}
	}
}

// getHedgeDelay grows when all members are slow, because duplicates would then only add to their load.
func (c *Client) getHedgeDelay() time.Duration {
	return min(max(minHedgeDelay, 4*time.Duration(c.smoothedLatency.Load())), requestTimeout/2)
}

func (c *Client) recordLatency(latency time.Duration) {
	c.smoothedLatency.Store((3*c.smoothedLatency.Load() + int64(latency)) / 4)
}

// readRange is a linearizable read.
func (c *Client) readRange(ctx context.Context, request *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, *member, error) {
	return callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.RangeResponse, error) {
		return member.Range(ctx, request)
	})
}

// sleepWithJitter waits for 0.5 to 1.5 times delay, and reports whether ctx is still active.
func sleepWithJitter(ctx context.Context, delay time.Duration) bool {
	return wait.Sleep(ctx, delay/2+rand.N(delay))
}
