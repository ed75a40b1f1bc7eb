package control

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
)

// restoreEarlierRetention restores a channel with a retention of 15 s, of which the archive has one of 1,000 s.
func (f *fixture) restoreEarlierRetention(t *testing.T) (channelID uint64) {
	ctx := t.Context()
	channelID = f.createRecordedChannel(t, "shop").ID
	_, err := f.client.UpdateSettings(ctx, "shop", admin.SettingsPatch{RetentionSeconds: new(int64(15))})
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
	require.NoError(t, err)
	backup, err := f.backup(request, noBody{})
	require.NoError(t, err)
	for _, seconds := range []int64{500, 1000} {
		_, err = f.client.UpdateSettings(ctx, "shop", admin.SettingsPatch{RetentionSeconds: &seconds})
		require.NoError(t, err)
	}
	entry, err := f.Channels.Get(ctx, "shop")
	require.NoError(t, err)
	_, err = f.Channels.CompareAndDelete(ctx, "shop", entry.Revision) // Like a lost etcd, this leaves no last state.
	require.NoError(t, err)
	_, err = f.Channels.Restore(ctx, metadata.ChannelBackup{Channels: backup.Channels})
	require.NoError(t, err)
	return channelID
}

func TestRestoredChannelTakesTheArchivesLaterRetention(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newArchiveFixture(t)
		metadatatest.RunInBackground(t, f.MergeStoredRetentions)
		f.restoreEarlierRetention(t)
		time.Sleep(2 * mergeInterval)
		channel, err := f.client.Channel(t.Context(), "shop")
		require.NoError(t, err)
		require.EqualValues(t, 1000, channel.Settings.RetentionSeconds)
	})
}

func TestOnlyAChangeOfTheRetentionShortensItAfterARestore(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newArchiveFixture(t)
		channelID := f.restoreEarlierRetention(t)
		for _, step := range []struct {
			patch    admin.SettingsPatch
			expected metadata.RecordingSettings
		}{
			{admin.SettingsPatch{ThinningSeconds: new(int64(5))}, metadata.RecordingSettings{RetentionSeconds: 1000, ThinningSeconds: 5}},
			{admin.SettingsPatch{RetentionSeconds: new(int64(15))}, metadata.RecordingSettings{RetentionSeconds: 15, ThinningSeconds: 5}},
		} {
			channel, err := f.client.UpdateSettings(t.Context(), "shop", step.patch)
			require.NoError(t, err)
			require.Equal(t, step.expected, channel.Settings.RecordingSettings)
			stored, err := f.Archive.ReadChannel(t.Context(), channelID)
			require.NoError(t, err)
			require.Equal(t, step.expected, stored.Settings)
		}
	})
}

func TestRecoveredClusterExpectsTheStoreOfItsBackup(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		original, recovered, ctx := newFixture(t), newFixture(t), t.Context()
		selectStore := func(f *fixture) metadata.StoreRegistry {
			return metadata.NewStoreIdentities(f.Channels.GetClient()).SelectStore("file:///recordings")
		}
		original.createRecordedChannel(t, "shop")
		require.NoError(t, selectStore(original).CheckCreation(ctx))
		_, err := selectStore(original).RegisterIdentity(ctx, "first")
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
		require.NoError(t, err)
		backup, err := original.backup(request, noBody{})
		require.NoError(t, err)

		require.Error(t, selectStore(recovered).CheckCreation(ctx))
		_, err = recovered.restoreBackup(request, backup)
		require.NoError(t, err)
		identity, err := selectStore(recovered).RegisterIdentity(ctx, "second")
		require.NoError(t, err)
		require.Equal(t, "first", identity)
	})
}

func TestOnlyANewClusterIsKnownToHaveNoLegacyStore(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		original, recovered, ctx := newFixture(t), newFixture(t), t.Context()
		identities := metadata.NewStoreIdentities(recovered.Channels.GetClient())
		original.createRecordedChannel(t, "shop")
		require.NoError(t, metadata.NewStoreIdentities(original.Channels.GetClient()).SelectStore("file:///recordings").CheckNoLegacyStore(ctx))
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
		require.NoError(t, err)
		backup, err := original.backup(request, noBody{})
		require.NoError(t, err)

		backup.StoreIdentities = nil // An earlier release has none.
		_, err = recovered.restoreBackup(request, backup)
		require.NoError(t, err)
		recovered.createRecordedChannel(t, "other")
		require.Error(t, identities.SelectStore("file:///recordings").CheckNoLegacyStore(ctx))
		_, err = identities.SelectStore("file:///recordings").RegisterIdentity(ctx, "first")
		require.NoError(t, err)
		require.NoError(t, identities.SelectStore("file:///replacement").CheckNoLegacyStore(ctx))
	})
}

func TestRepeatedChangeOfTheRetentionNeedsNoWriteToTheArchive(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newArchiveFixture(t)
		channelID := f.createRecordedChannel(t, "shop").ID
		setRetention := func(seconds int64) metadata.RetentionRevisions {
			_, err := f.client.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{RetentionSeconds: &seconds, ThinningSeconds: new(int64(0))})
			require.NoError(t, err)
			stored, err := f.Archive.ReadChannel(t.Context(), channelID)
			require.NoError(t, err)
			return stored.Revisions
		}
		first := setRetention(1000)
		require.Equal(t, metadata.RetentionRevisions{Retention: 1, Thinning: 1}, first)
		require.Equal(t, first, setRetention(1000))
		require.Equal(t, metadata.RetentionRevisions{Retention: 2, Thinning: 1}, setRetention(15))
	})
}
