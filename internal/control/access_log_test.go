package control

import (
	"context"
	"errors"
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
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
)

// startLoggingFixture returns a cluster whose history follows those of earlier calls.
func startLoggingFixture(t *testing.T, store archivetest.MemoryStore) *fixture {
	time.Sleep(2 * accessLogRetryInterval)
	f := newFixture(t)
	f.Archive = archive.New(store)
	metadatatest.RunInBackground(t, f.RunAccessLog)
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
		require.NoError(t, original.Channels.ReadmitViewer(ctx, keys["resumed"].ChannelID, "readmitted"))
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
		time.Sleep(accessSpoolRetryInterval)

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
		store.Intercept = func(ctx context.Context, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		}
		recovered := startLoggingFixture(t, store)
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
		process.Go(func() { original.RunAccessLog(processContext) })
		time.Sleep(time.Second)
		original.setAccess(t, "shop", false, true)
		process.Wait()

		original.Archive = archive.New(store)
		metadatatest.RunInBackground(t, original.RunAccessLog)
		result, err := startLoggingFixture(t, store).client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		require.Equal(t, []string{"shop"}, result.SuspendedNames)
		spooled, err := newAccessSpool(nil, original.Channels.GetClient()).batches.List(ctx)
		require.NoError(t, err)
		require.Empty(t, spooled)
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
		original.setAccess(t, "reused", false, true)
		original.setAccess(t, "reused", false, false)

		recovered := startLoggingFixture(t, store)
		result, err := recovered.client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		require.Equal(t, []string{"deleted", "reused"}, result.SuspendedNames)
		assert.True(t, recovered.readChannel(t, "deleted").AcceptsStreamKey(keys["deleted"].StreamKey))
		assert.False(t, recovered.readChannel(t, "reused").AcceptsStreamKey(keys["reused"].StreamKey))
		assert.False(t, recovered.readChannel(t, "reused").Settings.IsPublic)
	})
}
