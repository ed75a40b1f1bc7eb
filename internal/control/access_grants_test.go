package control

import (
	"context"
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/memnet"
)

func TestRepeatedRestoreNamesAndSparesChannelsWithALaterGrant(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original := startLoggingFixture(t, store)
		keys, _ := original.provisionPublicChannels(t, "resumed", "public", "key", "earlier-viewer", "later-viewer", "labeled", "unchanged")
		revokeViewer := func(name string) {
			require.NoError(t, original.Channels.RevokeViewers(ctx, name, keys[name].ChannelID, []string{"ann"}, time.Now().Add(time.Hour)))
		}
		revokeViewer("earlier-viewer")
		_, backup := original.provisionPublicChannels(t)
		revokeViewer("later-viewer")
		original.setAccess(t, "resumed", true, true)
		original.setAccess(t, "labeled", true, true)
		original.setAccess(t, "public", false, false)
		original.setAccess(t, "unchanged", false, true)
		revokeViewer("unchanged")
		for _, name := range []string{"public", "unchanged"} {
			require.NoError(t, original.client.RevokeKey(ctx, name, keys[name].KeyID))
		}
		require.NoError(t, original.client.RevokeKey(ctx, "key", keys["key"].KeyID))

		time.Sleep(time.Second)
		recovered := newFixture(t)
		recovered.Archive = archive.New(hangStore(store))
		result, err := recovered.client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		require.NotEmpty(t, result.AccessLogError)
		// The operator repeats some restrictions, and lifts them.
		recovered.setAccess(t, "resumed", true, true)
		recovered.setAccess(t, "public", false, false)
		require.NoError(t, recovered.client.RevokeKey(ctx, "key", keys["key"].KeyID))
		require.NoError(t, recovered.Channels.RevokeViewers(ctx, "later-viewer", keys["later-viewer"].ChannelID, []string{"ann"}, time.Now().Add(time.Hour)))
		for name, patch := range map[string]admin.SettingsPatch{
			"resumed": {IsSuspended: new(false)}, "public": {IsPublic: new(true)}, "labeled": {Labels: &metadata.Labels{"seller": "7"}},
			"unchanged": {IsSuspended: new(false), IsPublic: new(true)},
		} {
			_, err = recovered.client.UpdateSettings(ctx, name, patch)
			require.NoError(t, err)
		}
		for _, name := range []string{"key", "unchanged"} {
			_, err = recovered.client.CreateKey(ctx, name, admin.CreateKeyRequest{StreamKey: keys[name].StreamKey})
			require.NoError(t, err)
		}
		for _, name := range []string{"earlier-viewer", "later-viewer", "unchanged"} {
			require.NoError(t, recovered.Channels.ReadmitViewer(ctx, name, keys[name].ChannelID, "ann"))
		}

		time.Sleep(time.Second)
		recovered.Archive = archive.New(store)
		result = recovered.restoreCompletely(t, backup)
		assert.Equal(t, []string{"key", "later-viewer", "public", "resumed"}, result.ConflictingNames)
		assert.Equal(t, []string{"labeled", "unchanged"}, result.SuspendedNames, "only a change grants access")
		assert.Equal(t, []string{"public", "unchanged"}, result.RestrictedNames)
		assert.Equal(t, []string{"unchanged"}, result.NamesWithRevokedViewers)
		assert.Empty(t, recovered.readChannel(t, "public").StreamKeys, "a grant spares no other restriction")
		assert.Empty(t, recovered.readChannel(t, "unchanged").StreamKeys)
		assert.False(t, recovered.readChannel(t, "unchanged").Settings.IsPublic)
		assert.False(t, recovered.readChannel(t, "resumed").Settings.IsSuspended)
		assert.True(t, recovered.readChannel(t, "public").Settings.IsPublic)
		assert.True(t, recovered.readChannel(t, "key").AcceptsStreamKey(keys["key"].StreamKey))
		viewers, err := recovered.Channels.ListRevokedViewers(ctx, 0)
		require.NoError(t, err)
		require.Len(t, viewers, 1)
		assert.Equal(t, keys["unchanged"].ChannelID, viewers[0].ChannelID)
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

// earlierKeyTime has only seconds, like the time of a key that an earlier release has created.
var earlierKeyTime = time.Unix(1_700_000_000, 0).UTC()

func (f *fixture) setKeyTimes(t *testing.T, keyTime time.Time, names ...string) {
	for _, name := range names {
		_, err := f.Channels.Update(t.Context(), name, func(entry channelEntry) (metadata.Channel, error) {
			entry.Value.StreamKeys = []metadata.StreamKey{{SHA256: entry.Value.StreamKeys[0].SHA256, CreatedAt: keyTime}}
			return entry.Value, nil
		})
		require.NoError(t, err)
	}
}

// replaceKeys makes each of secrets in turn the channel's only key. An empty secret stands for a generated one.
func (f *fixture) replaceKeys(t *testing.T, name string, secrets ...string) {
	for _, secret := range secrets {
		_, err := f.client.CreateKey(t.Context(), name, admin.CreateKeyRequest{StreamKey: secret, RevokesOthers: true})
		require.NoError(t, err)
	}
}

func TestRecoveryKeepsExactlyTheValidKeysAfterManyRevocations(t *testing.T) {
	t.Parallel()
	for name, keyTime := range map[string]time.Time{"times with nanoseconds": earlierKeyTime.Add(time.Nanosecond), "times with seconds": earlierKeyTime} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				store, ctx := archivetest.NewMemoryStore(), t.Context()
				original := startLoggingFixture(t, store)
				names := []string{"added", "deleted", "revoked", "revoked-again", "moved", "labeled"}
				keys, _ := original.provisionPublicChannels(t, names...)
				original.setKeyTimes(t, keyTime, names...)
				_, backup := original.provisionPublicChannels(t)
				original.replaceKeys(t, "revoked", "")
				original.setKeyTimes(t, keyTime, "revoked")
				time.Sleep(time.Second)
				for _, name := range []string{"added", "deleted", "revoked-again"} {
					original.replaceKeys(t, name, "", "", "", "", "", keys[name].StreamKey)
				}
				time.Sleep(time.Second)
				original.replaceKeys(t, "revoked-again", "")
				original.replaceKeys(t, "moved", keys["added"].StreamKey)
				original.setAccess(t, "labeled", true, false)
				require.NoError(t, original.client.DeleteChannel(ctx, "deleted"))

				recovered := startLoggingFixture(t, store)
				assert.Equal(t, []string{"moved", "revoked", "revoked-again"}, recovered.restoreCompletely(t, backup).RestrictedNames)
				for name, isValid := range map[string]bool{"added": true, "deleted": true, "labeled": true, "revoked": false, "revoked-again": false, "moved": false} {
					assert.Equal(t, isValid, recovered.readChannel(t, name).AcceptsStreamKey(keys[name].StreamKey), name)
				}
				shards, err := original.Archive.ReadAccessShards(ctx, 0, metadata.ParseHistoryTime(recovered.Channels.GetHistoryID()))
				require.NoError(t, err)
				stored, err := json.Marshal(shards)
				require.NoError(t, err)
				assert.NotContains(t, string(stored), backup.FingerprintSecret)
				assert.NotContains(t, string(stored), keys["added"].KeyID)
			})
		})
	}
}

func TestRecoveryWithAnotherFingerprintSecretIdentifiesKeysByTime(t *testing.T) {
	t.Parallel()
	for _, secret := range []metadata.FingerprintSecret{"", "other"} {
		memnet.RunTest(t, func(t *testing.T) {
			store := archivetest.NewMemoryStore()
			original := startLoggingFixture(t, store)
			keys, backup := original.provisionPublicChannels(t, "added", "revoked")
			time.Sleep(time.Second)
			original.replaceKeys(t, "added", "", keys["added"].StreamKey)
			original.replaceKeys(t, "revoked", "")
			backup.FingerprintSecret = secret
			assert.Equal(t, []string{"revoked"}, startLoggingFixture(t, store).restoreCompletely(t, backup).RestrictedNames)
		})
	}
}

func TestKnownIssueRecoveryFromAnEarlierBackupDropsAKeyThatWasAddedAgain(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store := archivetest.NewMemoryStore()
		original := startLoggingFixture(t, store)
		keys, _ := original.provisionPublicChannels(t, "shop")
		original.setKeyTimes(t, earlierKeyTime, "shop")
		_, backup := original.provisionPublicChannels(t)
		original.replaceKeys(t, "shop", "", keys["shop"].StreamKey)
		backup.FingerprintSecret, backup.Revision = "", 0
		recovered := startLoggingFixture(t, store)
		recovered.restoreCompletely(t, backup)
		require.Empty(t, recovered.readChannel(t, "shop").StreamKeys, "HANG-609 has disappeared")
	})
	t.Skip("expected failure of HANG-609: the recovery has dropped a valid key")
}

// restoreDeletedChannel returns the revoked viewers of a channel that has readmitted ann, and has then been deleted and restored.
// The older backup revokes ann and bob, and the newer one also eve. isRecovered starts with a recovery from the older one.
func restoreDeletedChannel(t *testing.T, isRecovered bool, selectBackup func(older, newer admin.Backup) admin.Backup) (viewerIDs []string) {
	f, ctx := newFixture(t), t.Context()
	keys, _ := f.provisionPublicChannels(t, "shop")
	id := keys["shop"].ChannelID
	revokeAndBackUp := func(viewerIDs ...string) admin.Backup {
		require.NoError(t, f.Channels.RevokeViewers(ctx, "shop", id, viewerIDs, time.Now().Add(time.Hour)))
		_, backup := f.provisionPublicChannels(t)
		return backup
	}
	older, newer := revokeAndBackUp("ann", "bob"), revokeAndBackUp("eve")
	if isRecovered {
		f = newFixture(t)
		f.restoreCompletely(t, older)
	}
	require.NoError(t, f.Channels.ReadmitViewer(ctx, "shop", id, "ann"))
	require.NoError(t, f.client.DeleteChannel(ctx, "shop"))
	require.NoError(t, f.Channels.WaitUntilConfirmed(ctx))
	require.Equal(t, 1, f.restoreCompletely(t, selectBackup(older, newer)).RestoredCount)
	assert.NotZero(t, f.readChannel(t, "shop").RevocationID)
	viewers, err := f.Channels.ListRevokedViewers(ctx, id)
	require.NoError(t, err)
	for _, viewer := range viewers {
		viewerIDs = append(viewerIDs, viewer.ViewerID)
	}
	return viewerIDs
}

func selectOlderBackup(older, _ admin.Backup) admin.Backup { return older }

func TestRestoreOfADeletedChannelKeepsItsReadmissions(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		assert.Equal(t, []string{"bob", "eve"}, restoreDeletedChannel(t, false, selectOlderBackup))
	})
}

func TestRestoreOfADeletedChannelRevokesTheViewersOfAnotherHistory(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{0, time.Second} {
		memnet.RunTest(t, func(t *testing.T) {
			viewerIDs := restoreDeletedChannel(t, true, func(older, newer admin.Backup) admin.Backup {
				newer.CreatedAt = older.CreatedAt.Add(interval)
				return newer
			})
			assert.Equal(t, []string{"ann", "bob", "eve"}, viewerIDs, "backups %v apart", interval)
		})
	}
}

func TestKnownIssueRestoreOfADeletedChannelAfterARecoveryRevokesAReadmittedViewer(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		require.Equal(t, []string{"ann", "bob"}, restoreDeletedChannel(t, true, selectOlderBackup), "HANG-609 has disappeared")
	})
	t.Skip("expected failure of HANG-609: the restore has revoked a readmitted viewer")
}

func TestMistakenRestorePassesOnOnlyItsOwnRestrictions(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original := startLoggingFixture(t, store)
		keys, _ := original.provisionPublicChannels(t, "inherited", "repeated", "later", "replaced")
		revokeViewers := func(f *fixture, viewerIDs ...string) {
			require.NoError(t, f.Channels.RevokeViewers(ctx, "inherited", keys["inherited"].ChannelID, viewerIDs, time.Now().Add(time.Hour)))
		}
		revokeViewers(original, "ann", "bob")
		original.setAccess(t, "inherited", false, true)
		original.setAccess(t, "repeated", false, true)
		_, olderBackup := original.provisionPublicChannels(t)
		for _, viewerID := range []string{"ann", "bob"} {
			require.NoError(t, original.Channels.ReadmitViewer(ctx, "inherited", keys["inherited"].ChannelID, viewerID))
		}
		require.NoError(t, original.client.DeleteChannel(ctx, "replaced"))
		original.provisionPublicChannels(t, "replaced")
		original.setAccess(t, "inherited", true, false)
		original.setAccess(t, "repeated", true, false)
		_, backup := original.provisionPublicChannels(t)
		original.setAccess(t, "later", false, true)

		mistaken := startLoggingFixture(t, store)
		mistaken.TokenKeys = new(token.Keys)
		mistaken.restoreCompletely(t, olderBackup)
		revokeViewers(mistaken, "ann", "carol")
		_, err := mistaken.client.UpdateSettings(ctx, "inherited", admin.SettingsPatch{Labels: &metadata.Labels{"seller": "7"}})
		require.NoError(t, err)
		_, err = mistaken.client.UpdateSettings(ctx, "repeated", admin.SettingsPatch{IsSuspended: new(true), IsPublic: new(false)})
		require.NoError(t, err)

		recovered := startLoggingFixture(t, store)
		result := recovered.restoreCompletely(t, backup)
		assert.Equal(t, []string{"later", "repeated"}, result.SuspendedNames)
		assert.Equal(t, []string{"later", "repeated"}, result.RestrictedNames)
		assert.Equal(t, backup.Channels["replaced"].NameReleaseSeconds, recovered.readChannel(t, "replaced").NameReleaseSeconds)
		viewers, err := recovered.Channels.ListRevokedViewers(ctx, 0)
		require.NoError(t, err)
		require.Len(t, viewers, 2)
		assert.Equal(t, []string{"ann", "carol"}, []string{viewers[0].ViewerID, viewers[1].ViewerID})
	})
}

// recoverAfterMistakenRestore gives a channel chosenKey between two backups. After a restore of the older one, secrets in turn become its only key.
// It then recovers from the newer one, and returns whether that accepts chosenKey and untouchedKey, which only the newer backup has had.
func recoverAfterMistakenRestore(t *testing.T, isDeleted bool, secrets ...string) (acceptsChosenKey, acceptsUntouchedKey bool) {
	store, ctx := archivetest.NewMemoryStore(), t.Context()
	original := startLoggingFixture(t, store)
	time.Sleep(time.Millisecond) // The simulated clock starts at a whole second, like the key times of earlier releases.
	_, olderBackup := original.provisionPublicChannels(t, "shop")
	original.replaceKeys(t, "shop", chosenKey)
	untouchedKey, err := original.client.CreateKey(ctx, "shop", admin.CreateKeyRequest{})
	require.NoError(t, err)
	_, backup := original.provisionPublicChannels(t)

	mistaken := startLoggingFixture(t, store)
	mistaken.restoreCompletely(t, olderBackup)
	mistaken.replaceKeys(t, "shop", secrets...)
	if isDeleted {
		require.NoError(t, mistaken.client.DeleteChannel(ctx, "shop"))
	}
	time.Sleep(time.Second)
	shards, err := mistaken.Archive.ReadAccessShards(ctx, 0, math.MaxInt64)
	require.NoError(t, err)
	stored, err := json.Marshal(shards)
	require.NoError(t, err)
	if !isDeleted {
		assert.NotContains(t, string(stored), mistaken.readChannel(t, "shop").StreamKeys[0].SHA256, "the store has the hash of a valid key")
	}

	recovered := startLoggingFixture(t, store)
	recovered.restoreCompletely(t, backup)
	channel := recovered.readChannel(t, "shop")
	return channel.AcceptsStreamKey(chosenKey), channel.AcceptsStreamKey(untouchedKey.StreamKey)
}

const chosenKey = "chosen-key-of-a-host"

func TestRecoveryDropsAKeyThatWasAddedAndRevokedAfterAMistakenRestore(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		secrets            []string
		isDeleted, isValid bool
	}{
		"never added":             {[]string{""}, false, true},
		"added":                   {[]string{chosenKey}, false, true},
		"revoked":                 {[]string{chosenKey, ""}, false, false},
		"revoked and deleted":     {[]string{chosenKey, ""}, true, false},
		"revoked before 3 others": {[]string{chosenKey, "", "", "", ""}, false, false},
		"revoked and added again": {[]string{chosenKey, "", chosenKey}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				acceptsChosenKey, acceptsUntouchedKey := recoverAfterMistakenRestore(t, test.isDeleted, test.secrets...)
				assert.Equal(t, test.isValid, acceptsChosenKey)
				assert.True(t, acceptsUntouchedKey)
			})
		})
	}
}

func TestKnownIssueRecoveryReturnsAKeyThatAMistakenRestoreHasForgotten(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		acceptsChosenKey, _ := recoverAfterMistakenRestore(t, false, chosenKey, "", "", "", "", "")
		require.True(t, acceptsChosenKey, "SECURITY-601 has disappeared")
	})
	t.Skip("expected failure of SECURITY-601: the recovery has returned a revoked key")
}

func TestRecoveryFromAnOlderBackupGetsTheInheritedRestrictions(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, original := archivetest.NewMemoryStore(), newFixture(t) // Like an earlier release, it keeps no copy of access.
		_, olderBackup := original.provisionPublicChannels(t, "shop")
		original.setAccess(t, "shop", false, true)
		_, backup := original.provisionPublicChannels(t)
		startLoggingFixture(t, store).restoreCompletely(t, backup)
		result := startLoggingFixture(t, store).restoreCompletely(t, olderBackup)
		assert.Equal(t, []string{"shop"}, result.SuspendedNames)
		assert.Equal(t, []string{"shop"}, result.RestrictedNames)
	})
}

func TestReadmissionReachesTheCopyWithoutAWriteOfItsChannel(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original := startLoggingFixture(t, store)
		keys, backup := original.provisionPublicChannels(t, "shop")
		require.NoError(t, original.Channels.RevokeViewers(ctx, "shop", keys["shop"].ChannelID, []string{"ann", "bob"}, time.Now().Add(time.Hour)))
		time.Sleep(time.Second)
		before, err := original.Channels.Get(ctx, "shop")
		require.NoError(t, err)
		require.NoError(t, original.Channels.ReadmitViewer(ctx, "shop", keys["shop"].ChannelID, "ann"))
		after, err := original.Channels.Get(ctx, "shop")
		require.NoError(t, err)
		assert.Equal(t, before.Revision, after.Revision, "concurrent readmissions would conflict")

		recovered := startLoggingFixture(t, store)
		assert.Equal(t, []string{"shop"}, recovered.restoreCompletely(t, backup).NamesWithRevokedViewers)
		assert.Empty(t, recovered.restoreCompletely(t, backup).NamesWithRevokedViewers, "a complete restore is not applied again")
		viewers, err := recovered.Channels.ListRevokedViewers(ctx, 0)
		require.NoError(t, err)
		require.Len(t, viewers, 1)
		assert.Equal(t, "bob", viewers[0].ViewerID)
	})
}

func TestKnownIssueRecoveryAfterARollbackAppliesAStaleCopy(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, original := archivetest.NewMemoryStore(), newFixture(t)
		original.Archive = archive.New(store)
		original.provisionPublicChannels(t, "shop")
		original.setAccess(t, "shop", true, true)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		original.RunAccessCopier(ctx)
		original.setAccess(t, "shop", true, false)
		_, backup := original.provisionPublicChannels(t)
		backup.Revision = 0 // The fifth release writes none.
		require.Equal(t, []string{"shop"}, startLoggingFixture(t, store).restoreCompletely(t, backup).SuspendedNames)
	})
	if !t.Failed() {
		t.Skip("expected failure of HANG-609: the channel has a suspension that was lifted before the backup")
	}
}
