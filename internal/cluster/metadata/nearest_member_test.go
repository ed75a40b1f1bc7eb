package metadata_test

import (
	"context"
	"log/slog"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestClientUsesTheNearestMemberAndReturnsToIt(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		const distantDelay = 80 * time.Millisecond
		etcd := metadatatest.StartEtcdInMemory(t)
		for range 10 { // A client orders the members at random.
			near, far, farther := startProxy(t, etcd.Address), startProxy(t, etcd.Address), startProxy(t, etcd.Address)
			far.delay, farther.delay = distantDelay, 2*distantDelay
			client := newProxiedClient(t, etcd, near, far, farther)
			client.PrefersNearestMember = true
			measureProbe := func() time.Duration {
				require.NoError(t, metadata.SendProbe(t.Context(), client))
				startedAt := time.Now()
				require.NoError(t, metadata.SendProbe(t.Context(), client))
				return time.Since(startedAt)
			}
			require.Less(t, measureProbe(), distantDelay)
			near.pause()
			require.GreaterOrEqual(t, measureProbe(), distantDelay)
			near.resume()
			time.Sleep(10 * time.Second)
			require.Less(t, measureProbe(), distantDelay)
		}
	})
}

func TestSelectionDeliversANewKeyWithoutALeader(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		var hasLeader atomic.Bool
		hasLeader.Store(true)
		holdLinearizableReads := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			transaction, isTransaction := request.(*etcdserverpb.TxnRequest)
			if !hasLeader.Load() && (!isTransaction || !transaction.Success[0].GetRequestRange().GetSerializable()) {
				<-ctx.Done()
			}
			return invoke(ctx, method, request, reply, conn, options...)
		}
		etcd := metadatatest.StartEtcdInMemory(t)
		client, err := metadata.NewClient([]string{etcd.Address}, etcd.TLSConfig, slog.New(slog.DiscardHandler),
			grpc.WithContextDialer(memnet.Dial), grpc.WithUnaryInterceptor(holdLinearizableReads))
		require.NoError(t, err)
		t.Cleanup(client.Close)
		client.PrefersNearestMember = true
		_, _, err = metadata.NewTable[int](client, "numbers").CompareAndSwap(t.Context(), "a", 0, 7)
		require.NoError(t, err)
		selection := startSelection(t, client)
		selection.readConfirmedEntries(t)

		hasLeader.Store(false)
		addedAt := time.Now()
		selection.AddKey("a")
		time.Sleep(time.Second)
		selection.mutex.Lock()
		require.Equal(t, 7, selection.entries["a"].Value)
		selection.mutex.Unlock()
		require.False(t, selection.ConfirmationTime().After(addedAt), "a value that may be old was confirmed")
		hasLeader.Store(true)
		selection.readConfirmedEntries(t)
	})
}

func TestWriteLeavesASilentMemberAfterOneRoundTrip(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		const distantDelay = 40 * time.Millisecond
		etcd := metadatatest.StartEtcdInMemory(t)
		near, far := startProxy(t, etcd.Address), startProxy(t, etcd.Address)
		far.delay = distantDelay
		client := newProxiedClient(t, etcd, near, far)
		client.PrefersNearestMember = true
		require.NoError(t, metadata.SendProbe(t.Context(), client))
		time.Sleep(time.Second)
		near.pause()
		defer near.resume()
		startedAt := time.Now()
		_, isSwapped, err := metadata.NewTable[int](client, "numbers").CompareAndSwap(t.Context(), "a", 0, 7)
		require.NoError(t, err)
		require.True(t, isSwapped)
		require.Less(t, time.Since(startedAt), 200*time.Millisecond, "the write waited for its timeout")
	})
}

func TestOriginLeavesTwoSilentMembersAfterOneHedgeDelay(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		for index := range 10 { // A client orders the members at random.
			first, second, working := startProxy(t, etcd.Address), startProxy(t, etcd.Address), startProxy(t, etcd.Address)
			client := newProxiedClient(t, etcd, first, second, working)
			metadata.ConnectToAllMembers(client)
			time.Sleep(time.Second)
			first.pause()
			second.pause()
			startedAt := time.Now()
			_, isSwapped, err := metadata.NewTable[int](client, "numbers").CompareAndSwap(t.Context(), strconv.Itoa(index), 0, 7)
			first.resume()
			second.resume()
			require.NoError(t, err)
			require.True(t, isSwapped)
			require.Less(t, time.Since(startedAt), 300*time.Millisecond)
		}
	})
}

func TestWriteIsRepeatedAtTheSameMemberWhenTheLeaderChanges(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		var failureCount atomic.Int32
		failWrites := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if _, isTransaction := request.(*etcdserverpb.TxnRequest); isTransaction && failureCount.Add(1) <= 2 {
				return status.Error(codes.Unavailable, "etcdserver: leader changed")
			}
			return invoke(ctx, method, request, reply, conn, options...)
		}
		etcd := metadatatest.StartEtcdInMemory(t)
		client, err := metadata.NewClient([]string{etcd.Address}, etcd.TLSConfig, slog.New(slog.DiscardHandler), grpc.WithContextDialer(memnet.Dial), grpc.WithUnaryInterceptor(failWrites))
		require.NoError(t, err)
		t.Cleanup(client.Close)
		_, isSwapped, err := metadata.NewTable[int](client, "numbers").CompareAndSwap(t.Context(), "a", 0, 7)
		require.NoError(t, err)
		require.True(t, isSwapped)
	})
}
