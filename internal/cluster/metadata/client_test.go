package metadata_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

type sendFunc = func(context.Context) (*etcdserverpb.TxnResponse, error)

// withholdFirstTransaction leaves the client's first transaction unanswered, and returns the function that sends it.
func withholdFirstTransaction(client *metadata.Client) <-chan sendFunc {
	var count atomic.Int32
	withheld := make(chan sendFunc, 1)
	client.SetTransactionHook(func(ctx context.Context, send sendFunc) (*etcdserverpb.TxnResponse, error) {
		if count.Add(1) > 1 {
			return send(ctx)
		}
		withheld <- send
		<-ctx.Done()
		return nil, ctx.Err()
	})
	return withheld
}

func TestWriteThatADeadLeaderLostIsRepeated(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client := metadatatest.StartEtcdInMemory(t).NewClient(t)
		withholdFirstTransaction(client)
		_, isSwapped, err := metadata.NewTable[int](client, "numbers").CompareAndSwap(t.Context(), "a", 0, 1)
		require.NoError(t, err)
		assert.True(t, isSwapped)
	})
}

func TestWriteIsNotRepeatedWhileNoMemberAnswers(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		members := []*proxy{startProxy(t, etcd.Address), startProxy(t, etcd.Address), startProxy(t, etcd.Address)}
		client := newProxiedClient(t, etcd, members...)
		var count atomic.Int32
		client.SetTransactionHook(func(ctx context.Context, send sendFunc) (*etcdserverpb.TxnResponse, error) {
			count.Add(1)
			return send(ctx)
		})
		for _, member := range members {
			member.pause()
			defer member.resume()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err := metadata.NewTable[int](client, "numbers").CompareAndSwap(ctx, "a", 0, 1)
		require.ErrorIs(t, err, metadata.ErrUnavailable)
		assert.EqualValues(t, 1, count.Load())
	})
}

func TestLateDuplicateOfACreationDoesNotUndoTheDeletion(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		require.NoError(t, metadata.NewChannels(etcd.NewClient(t)).MarkPopulated(t.Context()))
		client := etcd.NewClient(t)
		withheld, channels := withholdFirstTransaction(client), metadata.NewChannels(client)
		for id := range uint64(2) {
			isCreated, err := channels.Create(t.Context(), "shop", metadata.Channel{ID: id + 1})
			require.NoError(t, err)
			require.True(t, isCreated)
			isFound, err := channels.Delete(t.Context(), "shop")
			require.NoError(t, err)
			require.True(t, isFound)
		}
		_, err := (<-withheld)(t.Context())
		require.NoError(t, err)
		entry, err := channels.Get(t.Context(), "shop")
		require.NoError(t, err)
		assert.False(t, entry.Exists())
	})
}

func TestMemberUnderANewNameIsRefused(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		_, err := metadatatest.StartEtcdInMemory(t).NewClient(t).ReplaceMember(t.Context(), "new", map[string]string{"new": "https://localhost:0"})
		require.ErrorContains(t, err, "etcd has the member test, which --etcd-members lacks")
	})
}
