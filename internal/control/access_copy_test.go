package control

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wait"
)

// startLoggingFixture returns a cluster whose history follows those of earlier calls.
func startLoggingFixture(t *testing.T, store archivetest.MemoryStore) *fixture {
	time.Sleep(2 * accessCopyRetryInterval)
	f := newFixture(t)
	f.Archive = archive.New(store)
	metadatatest.RunInBackground(t, f.RunAccessCopier)
	time.Sleep(time.Second)
	return f
}

func (f *fixture) setAccess(t *testing.T, name string, isPublic, isSuspended bool) {
	_, err := f.Channels.Update(t.Context(), name, func(entry channelEntry) (metadata.Channel, error) {
		entry.Value.Settings.IsPublic, entry.Value.Settings.IsSuspended = isPublic, isSuspended
		return entry.Value, nil
	})
	require.NoError(t, err)
}

// hangStore returns a copy of store that answers no request.
func hangStore(store archivetest.MemoryStore) archivetest.MemoryStore {
	store.Intercept = func(ctx context.Context, _ func() error) error {
		<-ctx.Done()
		return ctx.Err()
	}
	return store
}

// provisionPublicChannels returns the channels' keys, and a backup that has them.
func (f *fixture) provisionPublicChannels(t *testing.T, names ...string) (map[string]admin.IssuedKey, admin.Backup) {
	keys := map[string]admin.IssuedKey{}
	for _, name := range names {
		key, err := f.client.ProvisionChannel(t.Context(), name, "")
		require.NoError(t, err)
		keys[name] = key
		f.setAccess(t, name, true, false)
	}
	time.Sleep(time.Second)
	backup, err := f.client.Backup(t.Context())
	require.NoError(t, err)
	return keys, backup
}

func (f *fixture) restoreCompletely(t *testing.T, backup admin.Backup) admin.RestoreResult {
	result, err := f.client.RestoreBackup(t.Context(), backup)
	require.NoError(t, err)
	require.Empty(t, result.AccessLogError)
	return result
}

func TestRecoveryKeepsTheRestrictionsThatFollowedItsBackup(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		var isStoreDown atomic.Bool
		store.Intercept = func(_ context.Context, apply func() error) error {
			if isStoreDown.Load() {
				return errors.New("the store is down")
			}
			return apply()
		}
		original, keys := startLoggingFixture(t, store), map[string]admin.IssuedKey{}
		for _, name := range []string{"restricted", "resumed"} {
			key, err := original.client.ProvisionChannel(ctx, name, "")
			require.NoError(t, err)
			keys[name] = key
			original.setAccess(t, name, true, false)
		}
		revokeViewer := func(name, viewerID string) {
			require.NoError(t, original.Channels.RevokeViewers(ctx, name, keys[name].ChannelID, []string{viewerID}, time.Now().Add(time.Hour)))
			time.Sleep(time.Second)
		}
		revokeViewer("resumed", "readmitted")
		require.NoError(t, original.Channels.ReadmitViewer(ctx, "resumed", keys["resumed"].ChannelID, "readmitted"))
		_, err := original.ScopedTokens.Update(ctx, "leaked", func(tokenEntry) (admin.StoredToken, error) {
			return admin.StoredToken{SHA256: hashToken("secret"), Scopes: []admin.Scope{admin.ScopeAdmin}}, nil
		})
		require.NoError(t, err)
		backup, err := original.client.Backup(ctx)
		require.NoError(t, err)

		revokeViewer("restricted", "viewer-7")
		isStoreDown.Store(true)
		revokeViewer("restricted", "viewer-7")
		_, err = original.client.ProvisionChannel(ctx, "restricted", "")
		require.NoError(t, err)
		original.setAccess(t, "restricted", false, true)
		original.setAccess(t, "resumed", false, true)
		original.setAccess(t, "resumed", true, false)
		_, err = original.ScopedTokens.Update(ctx, "leaked", func(entry tokenEntry) (admin.StoredToken, error) {
			return addRevocations(entry.Value, entry.Value.SHA256), nil
		})
		require.NoError(t, err)
		later, err := original.client.ProvisionChannel(ctx, "later", "")
		require.NoError(t, err)
		original.setAccess(t, "later", false, true)
		time.Sleep(time.Minute)
		isStoreDown.Store(false)
		time.Sleep(3 * time.Second)

		// The second recovery also has the changes of the first one's history.
		for _, expectedNames := range [][]string{{"restricted"}, {"restricted", "resumed"}} {
			recovered := startLoggingFixture(t, store)
			result, err := recovered.client.RestoreBackup(ctx, backup)
			require.NoError(t, err)
			assert.Empty(t, result.AccessLogError)
			assert.Equal(t, expectedNames, result.SuspendedNames)
			restricted, resumed := recovered.readChannel(t, "restricted"), recovered.readChannel(t, "resumed")
			assert.Equal(t, metadata.ChannelSettings{IsSuspended: true}, restricted.Settings)
			assert.False(t, restricted.AcceptsStreamKey(keys["restricted"].StreamKey))
			assert.NotZero(t, restricted.RevocationID)
			assert.True(t, resumed.Settings.IsPublic)
			assert.True(t, resumed.AcceptsStreamKey(keys["resumed"].StreamKey))
			viewers, err := recovered.Channels.ListRevokedViewers(ctx, 0)
			require.NoError(t, err)
			require.Len(t, viewers, 1)
			assert.Equal(t, "viewer-7", viewers[0].ViewerID)
			token, err := recovered.ScopedTokens.Get(ctx, "leaked")
			require.NoError(t, err)
			assert.Empty(t, token.Value.SHA256)
			deleted, err := recovered.Channels.GetDeleted(ctx, later.ChannelID)
			require.NoError(t, err)
			assert.True(t, deleted.Channel.Settings.IsSuspended, "archived_id would lift the suspension")
			recovered.setAccess(t, "resumed", true, true)
		}
	})
}

func TestKnownIssueRecoveryWithoutTheStoreLiftsALaterSuspension(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original := startLoggingFixture(t, store)
		_, err := original.client.ProvisionChannel(ctx, "shop", "")
		require.NoError(t, err)
		backup, err := original.client.Backup(ctx)
		require.NoError(t, err)
		original.setAccess(t, "shop", false, true)
		recovered := startLoggingFixture(t, hangStore(store))
		result, err := recovered.client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		require.Equal(t, 1, result.RestoredCount)
		require.Contains(t, result.AccessLogError, "has not answered")
		require.False(t, recovered.readChannel(t, "shop").Settings.IsSuspended)
	})
	if !t.Failed() {
		t.Skip("expected failure of SECURITY-601: the channel is no longer suspended")
	}
}

func TestAccessLogOutlastsARestartDuringAnOutageOfTheStore(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx, original := archivetest.NewMemoryStore(), t.Context(), newFixture(t)
		absentStore := store
		absentStore.Intercept = func(context.Context, func() error) error { return errors.New("the store is down") }
		original.Archive = archive.New(absentStore)
		_, err := original.client.ProvisionChannel(ctx, "shop", "")
		require.NoError(t, err)
		backup, err := original.client.Backup(ctx)
		require.NoError(t, err)
		processContext, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		var process sync.WaitGroup
		process.Go(func() { original.RunAccessCopier(processContext) })
		time.Sleep(time.Second)
		original.setAccess(t, "shop", false, true)
		process.Wait()

		original.Archive = archive.New(store)
		metadatatest.RunInBackground(t, original.RunAccessCopier)
		result, err := startLoggingFixture(t, store).client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		require.Equal(t, []string{"shop"}, result.SuspendedNames)
	})
}

func TestRecoveryReturnsALaterDeletedChannelSuspended(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original, keys := startLoggingFixture(t, store), map[string]admin.IssuedKey{}
		for _, name := range []string{"deleted", "reused", "restored-earlier"} {
			key, err := original.client.ProvisionChannel(ctx, name, "")
			require.NoError(t, err)
			keys[name] = key
			original.setAccess(t, name, true, false)
		}
		backup, err := original.client.Backup(ctx)
		require.NoError(t, err)
		require.NoError(t, original.client.DeleteChannel(ctx, "restored-earlier"))
		_, err = original.client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		for range 3 { // The cache of channels does not see these revisions.
			_, err = original.ScopedTokens.Update(ctx, "unused", func(tokenEntry) (admin.StoredToken, error) { return admin.StoredToken{}, nil })
			require.NoError(t, err)
		}
		backup, err = original.client.Backup(ctx)
		require.NoError(t, err)
		require.NoError(t, original.client.DeleteChannel(ctx, "deleted"))
		require.NoError(t, original.client.DeleteChannel(ctx, "reused"))
		_, err = original.Channels.CreateWithUsedID(ctx, "reused", metadata.Channel{ID: keys["reused"].ChannelID}, func() error { return nil })
		require.NoError(t, err)

		recovered := startLoggingFixture(t, store)
		result, err := recovered.client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		require.Equal(t, []string{"deleted"}, result.SuspendedNames)
		require.Equal(t, []string{"reused"}, result.RestrictedNames)
		assert.True(t, recovered.readChannel(t, "deleted").AcceptsStreamKey(keys["deleted"].StreamKey))
		assert.False(t, recovered.readChannel(t, "reused").AcceptsStreamKey(keys["reused"].StreamKey))
		assert.False(t, recovered.readChannel(t, "reused").Settings.IsPublic)
	})
}

func TestRecoveryFromASlowStoreDoesNotGrowWithTheChanges(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store := archivetest.NewMemoryStore()
		original := startLoggingFixture(t, store)
		_, backup := original.provisionPublicChannels(t, "shop")
		for index := range 5 * archive.AccessShardCount {
			name := fmt.Sprint("show-", index)
			_, err := original.client.ProvisionChannel(t.Context(), name, "")
			require.NoError(t, err)
			_, err = original.Channels.Delete(t.Context(), name)
			require.NoError(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		original.setAccess(t, "shop", true, true)
		slowStore := store
		slowStore.Intercept = func(ctx context.Context, apply func() error) error {
			if !wait.Sleep(ctx, 2*time.Second) {
				return ctx.Err()
			}
			return apply()
		}
		recovered, startTime := startLoggingFixture(t, slowStore), time.Now()
		require.Equal(t, []string{"shop"}, recovered.restoreCompletely(t, backup).SuspendedNames)
		require.Less(t, time.Since(startTime), 5*time.Second, "expected one listing and one round of reads")
	})
}

func TestRepeatedRestoreAppliesTheRestrictionsThatItCouldNotRead(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original := startLoggingFixture(t, store)
		keys, backup := original.provisionPublicChannels(t, "suspended", "private", "rotated", "viewer", "deleted-meanwhile")
		original.setAccess(t, "suspended", true, true)
		original.setAccess(t, "private", false, false)
		original.setAccess(t, "deleted-meanwhile", false, false)
		_, err := original.client.ProvisionChannel(ctx, "rotated", "")
		require.NoError(t, err)
		require.NoError(t, original.Channels.RevokeViewers(ctx, "viewer", keys["viewer"].ChannelID, []string{"ann"}, time.Now().Add(time.Hour)))

		time.Sleep(time.Second)
		recovered := newFixture(t)
		recovered.Archive = archive.New(hangStore(store))
		result, err := recovered.client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		require.NotEmpty(t, result.AccessLogError)
		newKey, err := recovered.client.CreateKey(ctx, "rotated", admin.CreateKeyRequest{})
		require.NoError(t, err)
		require.NoError(t, recovered.client.DeleteChannel(ctx, "deleted-meanwhile"))

		recovered.Archive = archive.New(store)
		result = recovered.restoreCompletely(t, backup)
		assert.Equal(t, []string{"suspended"}, result.SuspendedNames)
		assert.Equal(t, []string{"deleted-meanwhile", "private", "rotated"}, result.RestrictedNames)
		assert.True(t, recovered.readChannel(t, "suspended").Settings.IsSuspended)
		assert.False(t, recovered.readChannel(t, "private").Settings.IsPublic)
		assert.False(t, recovered.readChannel(t, "deleted-meanwhile").Settings.IsPublic)
		assert.False(t, recovered.readChannel(t, "rotated").AcceptsStreamKey(keys["rotated"].StreamKey))
		assert.True(t, recovered.readChannel(t, "rotated").AcceptsStreamKey(newKey.StreamKey))
		assert.NotZero(t, recovered.readChannel(t, "viewer").RevocationID)
		isRevoked, err := recovered.Channels.IsViewerRevoked(ctx, keys["viewer"].ChannelID, "ann")
		require.NoError(t, err)
		assert.True(t, isRevoked)

		recovered.setAccess(t, "suspended", true, false)
		assert.Empty(t, recovered.restoreCompletely(t, backup).SuspendedNames, "a complete restore is not applied again")
	})
}

func TestRestartWhileTheStoreHangsLosesNoChangeOfAccess(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx, original := archivetest.NewMemoryStore(), t.Context(), newFixture(t)
		runProcess := func(store archivetest.MemoryStore, change func()) {
			original.Archive = archive.New(store)
			processContext, cancel := context.WithCancel(ctx)
			var process sync.WaitGroup
			defer process.Wait()
			defer cancel()
			process.Go(func() { original.RunAccessCopier(processContext) })
			time.Sleep(time.Second)
			change()
		}
		runProcess(store, func() {
			original.provisionPublicChannels(t, "private-again")
			original.setAccess(t, "private-again", false, false)
			time.Sleep(time.Second)
		})
		var backup admin.Backup
		runProcess(hangStore(store), func() {
			original.setAccess(t, "private-again", true, false)
			_, backup = original.provisionPublicChannels(t, "rotated", "deleted")
			original.setAccess(t, "private-again", false, false)
			_, err := original.client.ProvisionChannel(ctx, "rotated", "")
			require.NoError(t, err)
			_, err = original.Channels.Delete(ctx, "deleted")
			require.NoError(t, err)
		})
		runProcess(store, func() {})
		result := startLoggingFixture(t, store).restoreCompletely(t, backup)
		assert.Equal(t, []string{"deleted"}, result.SuspendedNames)
		assert.Equal(t, []string{"private-again", "rotated"}, result.RestrictedNames)
	})
}

func TestRecoveryKeepsEveryKeyThatWasNotRevoked(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original := startLoggingFixture(t, store)
		keys, olderBackup := original.provisionPublicChannels(t, "shop")
		secondKey, err := original.client.CreateKey(ctx, "shop", admin.CreateKeyRequest{})
		require.NoError(t, err)
		_, backup := original.provisionPublicChannels(t)
		_, err = original.client.CreateKey(ctx, "shop", admin.CreateKeyRequest{StreamKey: keys["shop"].StreamKey})
		require.NoError(t, err)

		mistaken := startLoggingFixture(t, store)
		assert.Empty(t, mistaken.restoreCompletely(t, olderBackup).RestrictedNames, "the key was only added again")
		require.NoError(t, mistaken.client.RevokeKey(ctx, "shop", keys["shop"].KeyID))

		recovered := startLoggingFixture(t, store)
		recovered.restoreCompletely(t, backup)
		assert.False(t, recovered.readChannel(t, "shop").AcceptsStreamKey(keys["shop"].StreamKey))
		assert.True(t, recovered.readChannel(t, "shop").AcceptsStreamKey(secondKey.StreamKey), "the older backup only lacked this key")
	})
}

func TestForgottenDeletionReturnsAChannelWithoutAccess(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original := startLoggingFixture(t, store)
		for _, name := range []string{"edge-1", "edge-2"} {
			original.registerNode(t, name, topology.RoleEdge)
			original.reports[name] = &status.Report{WallTime: time.Now()}
		}
		keys, backup := original.provisionPublicChannels(t, "shop")
		original.Channels.GetDeletionTime = func() time.Time { return time.Now().AddDate(0, 0, -8) }
		_, err := original.Channels.Delete(ctx, "shop")
		require.NoError(t, err)

		recovered := startLoggingFixture(t, store)
		shards, err := recovered.Archive.ReadAccessShards(ctx, 0, 0)
		require.NoError(t, err)
		require.Len(t, shards, 1)
		require.Empty(t, shards[0].Channels)
		recovered.restoreCompletely(t, backup)
		assert.Equal(t, metadata.ChannelSettings{IsSuspended: true}, recovered.readChannel(t, "shop").Settings)
		assert.False(t, recovered.readChannel(t, "shop").AcceptsStreamKey(keys["shop"].StreamKey))
	})
}
