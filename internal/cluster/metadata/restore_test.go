package metadata_test

import (
	"context"
	"errors"
	"fmt"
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

func TestRepeatedRestoreMakesProgress(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		client, backup := etcd.NewClient(t), map[string]metadata.Channel{}
		for index := range 120 {
			backup[fmt.Sprintf("shop-%d", index)] = metadata.Channel{ID: uint64(index + 1)}
		}
		// Each attempt ends after one transaction.
		var permitted atomic.Pointer[context.CancelFunc]
		client.SetTransactionHook(func(ctx context.Context, send sendFunc) (*etcdserverpb.TxnResponse, error) {
			if cancel := permitted.Swap(nil); cancel != nil {
				_, err := send(ctx)
				assert.NoError(t, err)
				(*cancel)()
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		other := metadata.NewChannels(etcd.NewClient(t))
		for range 3 {
			ctx, cancel := context.WithCancel(t.Context())
			permitted.Store(&cancel)
			_, err := metadata.NewChannels(client).Restore(ctx, backup)
			require.ErrorIs(t, err, metadata.ErrUnavailable)
			_, err = other.Authenticate(t.Context(), "absent", "key")
			require.ErrorContains(t, err, "waits for its first channel or for a restore")
		}
		existingNames, err := other.Restore(t.Context(), backup)
		require.NoError(t, err)
		assert.Len(t, existingNames, len(backup))
		_, err = other.Authenticate(t.Context(), "absent", "key")
		assert.NotErrorIs(t, err, metadata.ErrUnknownChannel, "hosts have had no time to return")
		require.Eventually(t, func() bool {
			_, err = other.Authenticate(t.Context(), "absent", "key")
			return errors.Is(err, metadata.ErrUnknownChannel)
		}, 30*time.Second, 100*time.Millisecond)
	})
}

func TestListAtRevisionOmitsLaterWrites(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		table := metadata.NewTable[string](metadatatest.StartEtcdInMemory(t).NewClient(t), "texts")
		require.NoError(t, appendText(t.Context(), table, "a"))
		expected, revision, err := table.ListAtRevision(t.Context(), 0)
		require.NoError(t, err)
		require.NoError(t, appendText(t.Context(), table, "b"))
		entries, _, err := table.ListAtRevision(t.Context(), revision)
		require.NoError(t, err)
		assert.Equal(t, expected, entries)
	})
}

func TestClientThatStartsAfterARestoreWaitsForRegistrations(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		_, err := metadata.NewChannels(etcd.NewClient(t)).Restore(t.Context(), nil)
		require.NoError(t, err)
		restoredAt, channels := time.Now(), metadata.NewChannels(etcd.NewClient(t))
		metadatatest.RunInBackground(t, channels.Run)
		require.NoError(t, channels.WaitUntilSettled(t.Context()))
		assert.GreaterOrEqual(t, time.Since(restoredAt), 3*time.Second)
	})
}
