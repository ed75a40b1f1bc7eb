// Package metadata keeps the cluster's small, durable state in etcd: node registrations, channels, and any other
// Table. Every reader works from a local cache, which keeps answering while etcd is unavailable.
package metadata

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"vaselka/internal/transport/wait"
)

const (
	// minHedgeDelay is the least time that a request waits for one member before it is also sent to the next.
	minHedgeDelay = 200 * time.Millisecond
	// requestTimeout bounds a request whose context has no earlier deadline.
	requestTimeout = 3 * time.Second
	// FlowControlWindowSize is fixed at both ends, because gRPC estimates a window with a ping after nearly every message.
	FlowControlWindowSize = 4 << 20
)

// ErrUnavailable is wrapped by the error of a request that no etcd member answered. A write may have been applied.
var ErrUnavailable = errors.New("etcd is unavailable")

// Client is a connection to an etcd cluster.
//
// It uses etcd's gRPC API directly. The stock client balances round-robin over every member with an open connection,
// so one paused or partitioned member stalls a third of all requests. This one stays with the member that answered
// last, and hedges. See journal/etcd-client.md.
type Client struct {
	// PrefersNearestMember is for members in several regions, and must be set before any use. A request through a distant follower
	// crosses between regions once more. In one region it would only add connections.
	PrefersNearestMember bool
	newestRace           atomic.Pointer[memberRace]
	searchTime           atomic.Pointer[time.Time]

	members []*member
	// addresses are those of members in their configured order, separated by spaces.
	addresses        string
	preferredIndex   atomic.Int32
	isConnectedToAll atomic.Bool
	// smoothedLatency is a moving average of the duration of successful attempts, in nanoseconds.
	smoothedLatency atomic.Int64
	// isPopulated is the result of the newest probe.
	isPopulated   atomic.Bool
	lastEmptyTime atomic.Pointer[time.Time]
	secret        processSecret
	history       historyTracker
	// restoreTime is when a probe first found a restored etcd, or nil.
	restoreTime atomic.Pointer[time.Time]
	// probePhase is a multiple of minProbeInterval on the wall clock, so that the periodic reads of many clients share rounds of
	// Raft's read protocol. Clocks that disagree only lose that saving.
	probePhase                      time.Duration
	periodicProbes, requestedProbes probeSchedule
	logger                          *slog.Logger
}

type member struct {
	etcdserverpb.KVClient
	etcdserverpb.WatchClient
	etcdserverpb.LeaseClient
	etcdserverpb.ClusterClient
	etcdserverpb.MaintenanceClient
	connection *grpc.ClientConn
	address    string
}

// NewClient returns a client of the members at the given host:port addresses. It connects on first use.
func NewClient(addresses []string, tlsConfig *tls.Config, logger *slog.Logger, options ...grpc.DialOption) (*Client, error) {
	if len(addresses) == 0 {
		return nil, errors.New("the list of etcd addresses is empty")
	}
	client := &Client{secret: processSecret(GenerateSecret()), probePhase: rand.N(probeInterval).Truncate(minProbeInterval), logger: logger}
	client.history.changed, client.history.replaced = make(chan struct{}, 1), make(chan struct{}, 1)
	client.addresses = strings.Join(addresses, " ")
	// In a random order, the clients of a lost member spread over all others.
	for _, index := range rand.Perm(len(addresses)) {
		address := addresses[index]
		connection, err := grpc.NewClient("passthrough:///"+address, append([]grpc.DialOption{
			grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
			grpc.WithPerRPCCredentials(client.secret),
			grpc.WithNoProxy(), grpc.WithStatsHandler(queueReportHandler{}),
			grpc.WithStaticConnWindowSize(FlowControlWindowSize), grpc.WithStaticStreamWindowSize(FlowControlWindowSize),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: requestTimeout}),
			// gRPC's default backoff grows to 2 minutes, which would outlast the outage that caused it.
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
				MinConnectTimeout: requestTimeout,
			}),
		}, options...)...)
		if err != nil {
			client.Close()
			return nil, fmt.Errorf("etcd address %q: %w", address, err)
		}
		client.members = append(client.members, &member{
			KVClient:          etcdserverpb.NewKVClient(connection),
			WatchClient:       etcdserverpb.NewWatchClient(connection),
			LeaseClient:       etcdserverpb.NewLeaseClient(connection),
			ClusterClient:     etcdserverpb.NewClusterClient(connection),
			MaintenanceClient: etcdserverpb.NewMaintenanceClient(connection),
			connection:        connection,
			address:           address,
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

// connectToAllMembers keeps a takeover out of the queue of handshakes that follows the loss of a member. It does not block.
func (c *Client) connectToAllMembers() {
	c.isConnectedToAll.Store(true)
	for _, member := range c.members {
		member.connection.Connect()
	}
}

// attempt is the outcome of sending a request to one member.
type attempt[R any] struct {
	response    R
	memberIndex int
	err         error
}

// startAttempt sends request to one member, and its outcome to results unless ctx ends first.
func startAttempt[R any](ctx context.Context, client *Client, memberIndex int, request func(context.Context, *member) (R, error), results chan<- attempt[R]) {
	go func() {
		sentAt := time.Now()
		response, err := request(ctx, client.members[memberIndex])
		select {
		case results <- attempt[R]{response, memberIndex, err}:
			if err == nil {
				client.recordLatency(time.Since(sentAt))
			}
		case <-ctx.Done():
		}
	}()
}

// callMembers sends request to the preferred member, and to one more after each failure or hedge delay. It returns the
// first success and the member that gave it. request must be safe to execute more than once.
func callMembers[R any](ctx context.Context, client *Client, request func(context.Context, *member) (R, error)) (response R, answerer *member, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	memberCount, firstIndex := len(client.members), int(client.preferredIndex.Load())
	results := make(chan attempt[R])
	hedgeDelay := client.hedgeDelay()
	client.startNearestMemberSearch(ctx)
	var refusal error // It says more than the failure of a member that is down.
	for sentCount, failureCount := 0, 0; failureCount < memberCount; {
		var hedge <-chan time.Time
		if sentCount < memberCount {
			startAttempt(ctx, client, (firstIndex+sentCount)%memberCount, request, results)
			sentCount++
			hedge = time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case result := <-results:
			if err = result.err; err == nil {
				// A request that started before a change of the preferred member must not undo it.
				client.preferredIndex.CompareAndSwap(int32(firstIndex), int32(result.memberIndex))
				return result.response, client.members[result.memberIndex], nil
			}
			failureCount++
			if _, isRefused := errors.AsType[historyRefusal](refusal); !isRefused && status.Code(err) != codes.Unavailable {
				refusal = err
			}
		case <-ctx.Done():
			err, failureCount = ctx.Err(), memberCount
		}
	}
	err = cmp.Or(refusal, err)
	return response, nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
}

// commitTransaction runs a transaction that writes, which must be safe to execute more than once.
//
// A write that a member has forwarded to a dead leader is lost without an error, and so is every duplicate until the
// election ends. An overdue write is therefore repeated only after a linearizable read. The read ends with the
// election, finds a member that works, and under overload waits behind the write, which is then not repeated at all.
// The write is also repeated at once if the leader changes, and between regions if another member answers a ping first.
// It is not repeated while a member reports that it is queued, nor after ErrOverloaded.
//
// If isRepeated, a response with a failed comparison does not prove that the transaction had no effect.
func (c *Client) commitTransaction(ctx context.Context, transaction *etcdserverpb.TxnRequest) (response *etcdserverpb.TxnResponse, isRepeated bool, err error) {
	if err := c.history.checkRefusal(); err != nil {
		return nil, false, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results, previous := make(chan attempt[*etcdserverpb.TxnResponse]), c.history.getNewest()
	memberIndex := int(c.preferredIndex.Load())
	nearerIndexes := c.findNearerMember(ctx, memberIndex)
	for failureCount, repeatCount := 0, 0; ; {
		readEnded, isQueued := make(chan struct{}), new(atomic.Bool)
		startAttempt(ctx, c, memberIndex, func(ctx context.Context, member *member) (*etcdserverpb.TxnResponse, error) {
			return member.Txn(context.WithValue(ctx, queuedFlagKey{}, isQueued), transaction)
		}, results)
		readTimer := time.AfterFunc(c.hedgeDelay()<<repeatCount, func() {
			if !isQueued.Load() {
				c.selectWorkingMember(ctx)
			}
			if !isQueued.Load() {
				close(readEnded)
			}
		})
		select {
		case <-readEnded:
			memberIndex, repeatCount = int(c.preferredIndex.Load()), repeatCount+1
		case memberIndex = <-nearerIndexes:
			readTimer.Stop()
			repeatCount++
		case result := <-results:
			if readTimer.Stop(); result.err == nil {
				if failureCount+repeatCount > 0 {
					c.preferredIndex.Store(int32(result.memberIndex))
				}
				return result.response, failureCount+repeatCount > 0, c.checkResponse(ctx, result.response.Header, previous)
			}
			if errors.Is(result.err, rpctypes.ErrGRPCLeaderChanged) {
				memberIndex, repeatCount = result.memberIndex, repeatCount+1
				continue
			}
			if failureCount++; failureCount == len(c.members) || errors.Is(result.err, ErrOverloaded) {
				return nil, false, fmt.Errorf("%w: %w", ErrUnavailable, result.err)
			}
			memberIndex = (result.memberIndex + 1) % len(c.members)
		case <-ctx.Done():
			return nil, false, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// selectWorkingMember makes a member that answers a linearizable read the preferred one. A client that is connected to all asks them at once,
// because a lost zone leaves two silent. It also returns after a failure, which a change of the leader can cause.
func (c *Client) selectWorkingMember(ctx context.Context) {
	read := NewTable[string](c, historyTableName).buildGetRequest(historyKey)
	if !c.isConnectedToAll.Load() {
		_, _ = c.readRange(ctx, read)
	} else if first := c.raceMembers(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{buildReadOperation(read)}}); first.err == nil {
		c.preferredIndex.Store(int32(first.memberIndex))
	}
}

// hedgeDelay grows when all members are slow, because duplicates would then only add to their load.
func (c *Client) hedgeDelay() time.Duration {
	latency := time.Duration(c.smoothedLatency.Load())
	delay := 4 * latency
	if c.PrefersNearestMember { // The latency is mostly distance, which varies little.
		delay = min(delay, latency+minHedgeDelay)
	}
	return min(max(minHedgeDelay, delay), requestTimeout/2)
}

func (c *Client) recordLatency(latency time.Duration) {
	c.smoothedLatency.Store((3*c.smoothedLatency.Load() + int64(latency)) / 4)
}

// readRange is a linearizable read.
func (c *Client) readRange(ctx context.Context, request *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	previous := c.history.getNewest()
	response, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.RangeResponse, error) {
		return member.Range(ctx, request)
	})
	if err == nil {
		err = c.checkResponse(ctx, response.Header, previous)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// sleepWithJitter waits for 0.5 to 1.5 times delay, and reports whether ctx is still active.
func sleepWithJitter(ctx context.Context, delay time.Duration) bool {
	return wait.Sleep(ctx, delay/2+rand.N(delay))
}
