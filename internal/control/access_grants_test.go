package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
)

func TestRepeatedRestoreNamesAndSparesChannelsWithALaterGrant(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original := startLoggingFixture(t, store)
		keys, _ := original.provisionPublicChannels(t, "resumed", "public", "key", "earlier-viewer", "later-viewer", "labeled")
		revokeViewer := func(name string) {
			require.NoError(t, original.Channels.RevokeViewers(ctx, name, keys[name].ChannelID, []string{"ann"}, time.Now().Add(time.Hour)))
		}
		revokeViewer("earlier-viewer")
		_, backup := original.provisionPublicChannels(t)
		revokeViewer("later-viewer")
		original.setAccess(t, "resumed", true, true)
		original.setAccess(t, "labeled", true, true)
		original.setAccess(t, "public", false, false)
		require.NoError(t, original.client.RevokeKey(ctx, "key", keys["key"].KeyID))

		time.Sleep(time.Second)
		recovered := newFixture(t)
		recovered.Archive = archive.New(hangStore(store))
		result, err := recovered.client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		require.NotEmpty(t, result.AccessLogError)
		for name, patch := range map[string]admin.SettingsPatch{
			"resumed": {IsSuspended: new(false)}, "public": {IsPublic: new(true)}, "labeled": {Labels: &metadata.Labels{"seller": "7"}},
		} {
			_, err = recovered.client.UpdateSettings(ctx, name, patch)
			require.NoError(t, err)
		}
		_, err = recovered.client.CreateKey(ctx, "key", admin.CreateKeyRequest{StreamKey: keys["key"].StreamKey})
		require.NoError(t, err)
		for _, name := range []string{"earlier-viewer", "later-viewer"} {
			require.NoError(t, recovered.Channels.ReadmitViewer(ctx, name, keys[name].ChannelID, "ann"))
		}

		time.Sleep(time.Second)
		recovered.Archive = archive.New(store)
		result = recovered.restoreCompletely(t, backup)
		assert.Equal(t, []string{"key", "later-viewer", "public", "resumed"}, result.ConflictingNames)
		assert.Equal(t, []string{"labeled"}, result.SuspendedNames, "labels grant no access")
		assert.Empty(t, result.RestrictedNames)
		assert.False(t, recovered.readChannel(t, "resumed").Settings.IsSuspended)
		assert.True(t, recovered.readChannel(t, "public").Settings.IsPublic)
		assert.True(t, recovered.readChannel(t, "key").AcceptsStreamKey(keys["key"].StreamKey))
		viewers, err := recovered.Channels.ListRevokedViewers(ctx, 0)
		require.NoError(t, err)
		assert.Empty(t, viewers)
	})
}

func TestRecoveryKeepsAccessThatWasRevokedAndGrantedAgain(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original := startLoggingFixture(t, store)
		time.Sleep(time.Millisecond) // The simulated clock starts at a whole second, like the key times of earlier releases.
		keys, backup := original.provisionPublicChannels(t, "viewer", "key", "replaced")
		require.NoError(t, original.Channels.RevokeViewers(ctx, "viewer", keys["viewer"].ChannelID, []string{"ann", "bob"}, time.Now().Add(time.Hour)))
		time.Sleep(time.Second)
		require.NoError(t, original.Channels.ReadmitViewer(ctx, "viewer", keys["viewer"].ChannelID, "ann"))
		for name, secret := range map[string]string{"key": keys["key"].StreamKey, "replaced": ""} {
			require.NoError(t, original.client.RevokeKey(ctx, name, keys[name].KeyID))
			_, err := original.client.CreateKey(ctx, name, admin.CreateKeyRequest{StreamKey: secret})
			require.NoError(t, err)
		}

		recovered := startLoggingFixture(t, store)
		assert.Equal(t, []string{"replaced"}, recovered.restoreCompletely(t, backup).RestrictedNames)
		assert.True(t, recovered.readChannel(t, "key").AcceptsStreamKey(keys["key"].StreamKey))
		assert.Empty(t, recovered.readChannel(t, "replaced").StreamKeys)
		viewers, err := recovered.Channels.ListRevokedViewers(ctx, 0)
		require.NoError(t, err)
		require.Len(t, viewers, 1)
		assert.Equal(t, "bob", viewers[0].ViewerID)
	})
}

func TestKnownIssueMistakenRestoreRestrictsTheNextRecovery(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store := archivetest.NewMemoryStore()
		original := startLoggingFixture(t, store)
		original.provisionPublicChannels(t, "shop")
		original.setAccess(t, "shop", true, true)
		_, olderBackup := original.provisionPublicChannels(t)
		original.setAccess(t, "shop", true, false)
		_, backup := original.provisionPublicChannels(t)
		startLoggingFixture(t, store).restoreCompletely(t, olderBackup)
		require.Equal(t, []string{"shop"}, startLoggingFixture(t, store).restoreCompletely(t, backup).SuspendedNames)
	})
	if !t.Failed() {
		t.Skip("expected failure of HANG-609: the channel has the older backup's suspension")
	}
}
