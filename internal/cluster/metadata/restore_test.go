package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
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
			_, err := metadata.NewChannels(client).Restore(ctx, metadata.ChannelBackup{Channels: backup})
			require.ErrorIs(t, err, metadata.ErrUnavailable)
			_, err = other.Authenticate(t.Context(), "absent", "key")
			require.ErrorContains(t, err, "waits for its first channel or for a restore")
		}
		outcome, err := other.Restore(t.Context(), metadata.ChannelBackup{Channels: backup})
		require.NoError(t, err)
		assert.Len(t, outcome.ExistingNames, len(backup))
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
		_, err := metadata.NewChannels(etcd.NewClient(t)).Restore(t.Context(), metadata.ChannelBackup{})
		require.NoError(t, err)
		restoredAt, channels := time.Now(), metadata.NewChannels(etcd.NewClient(t))
		metadatatest.RunInBackground(t, channels.Run)
		require.NoError(t, channels.WaitUntilSettled(t.Context()))
		assert.GreaterOrEqual(t, time.Since(restoredAt), 3*time.Second)
	})
}

func TestConcurrentRestoresGiveAnIDToOneChannel(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		client, other := etcd.NewClient(t), metadata.NewChannels(etcd.NewClient(t))
		require.NoError(t, other.MarkPopulated(t.Context()))
		var once sync.Once
		client.SetTransactionHook(func(ctx context.Context, send sendFunc) (*etcdserverpb.TxnResponse, error) {
			once.Do(func() {
				_, err := other.Restore(ctx, metadata.ChannelBackup{Channels: map[string]metadata.Channel{"members": {ID: 7}}})
				assert.NoError(t, err)
			})
			return send(ctx)
		})
		outcome, err := metadata.NewChannels(client).Restore(t.Context(), metadata.ChannelBackup{Channels: map[string]metadata.Channel{"trial": {ID: 7}, "other": {ID: 8}}})
		require.NoError(t, err)
		assert.Equal(t, metadata.RestoreOutcome{RenamedNames: []string{"trial"}}, outcome)
		entries, err := other.List(t.Context())
		require.NoError(t, err)
		assert.Len(t, entries, 2)
	})
}

func TestChannelWhoseDeletionIsForgottenReturnsSuspended(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client := metadatatest.StartEtcdInMemory(t).NewClient(t)
		channels, now := metadata.NewChannels(client), time.Now()
		require.NoError(t, metadata.NewTable[metadata.DeletedChannel](client, "last-channel-states").RaiseFloor(t.Context(), func(metadata.DeletedChannel) metadata.DeletedChannel {
			return metadata.DeletedChannel{DeletedAt: now}
		}))
		for index, test := range []struct {
			backup      metadata.ChannelBackup
			isSuspended bool
		}{
			{metadata.ChannelBackup{CreatedAt: now.Add(-time.Hour)}, true},
			{metadata.ChannelBackup{CreatedAt: now.Add(time.Hour), IsOfThisHistory: true}, true},
			{metadata.ChannelBackup{CreatedAt: now.Add(time.Hour)}, false},
		} {
			name := fmt.Sprint("shop-", index)
			test.backup.Channels = map[string]metadata.Channel{name: {ID: uint64(index + 1)}}
			outcome, err := channels.Restore(t.Context(), test.backup)
			require.NoError(t, err)
			entry, err := channels.Get(t.Context(), name)
			require.NoError(t, err)
			assert.Equal(t, test.isSuspended, entry.Value.Settings.IsSuspended, name)
			assert.Equal(t, test.isSuspended, slices.Contains(outcome.SuspendedNames, name), name)
		}
	})
}

func TestRestoreTakesNoEarlierDeletionForThatOfThePreviousRelease(t *testing.T) {
	for _, isRestored := range []bool{true, false} {
		memnet.RunTest(t, func(t *testing.T) {
			channels, ctx := metadata.NewChannels(metadatatest.StartEtcdInMemory(t).NewClient(t)), t.Context()
			backup := metadata.ChannelBackup{Channels: map[string]metadata.Channel{}}
			for index := range 50 { // They exceed one transaction.
				backup.Channels[fmt.Sprint("shop-", index)] = metadata.Channel{ID: uint64(index + 1)}
			}
			_, err := channels.Restore(ctx, backup)
			require.NoError(t, err)
			for name, channel := range backup.Channels {
				_, err = channels.Delete(ctx, name)
				require.NoError(t, err)
				if !isRestored {
					_, err = channels.CreateWithUsedID(ctx, name, channel, func() error { return nil })
					require.NoError(t, err)
				}
			}
			outcome, err := channels.Restore(ctx, backup)
			require.NoError(t, err)
			require.Empty(t, outcome.SuspendedNames)
			_, err = channels.CompareAndDelete(ctx, "absent", 0, channels.BuildClearing()) // The previous release stores no last state.
			require.NoError(t, err)
			outcome, err = channels.Restore(ctx, backup)
			require.NoError(t, err)
			assert.Len(t, outcome.SuspendedNames, len(backup.Channels), "isRestored=%v", isRestored)
		})
	}
}
