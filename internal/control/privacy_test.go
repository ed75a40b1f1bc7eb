package control

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/token"
	"vaselka/internal/origin"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func (f *fixture) setPublic(t *testing.T, isPublic bool) error {
	_, err := f.client.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{IsPublic: &isPublic})
	return err
}

func (f *fixture) readCatalogEntry(t *testing.T, name string) metadata.CatalogEntry {
	entry, err := metadata.NewCatalog(f.Channels.GetClient()).Get(t.Context(), name)
	require.NoError(t, err)
	return entry.Value
}

func TestPrivateWaitsForTheWriterAndTheBoundButForNoEdge(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.TokenKeys = new(token.Keys)
		f.startBroadcast(t)
		f.registerNode(t, "edge-1", topology.RoleEdge) // It never reports.
		for _, isEnded := range []bool{false, true} {
			state, err := f.States.Get(t.Context(), "shop")
			require.NoError(t, err)
			state.Value.Phase = map[bool]partlog.Phase{false: partlog.PhaseLive, true: partlog.PhaseEnded}[isEnded]
			f.writeState(t, state.Value)

			f.revocationErr = errors.New("the writer does not reach etcd")
			require.ErrorIs(t, f.setPublic(t, false), admin.ErrPending)
			f.revocationErr = map[bool]error{true: origin.ErrNotLive}[isEnded]
			startTime := time.Now()
			require.NoError(t, f.setPublic(t, false))
			assert.Greater(t, time.Since(startTime), token.RevocationBound)
		}
	})
}

func TestPrivateAfterARestoreWaitsForOriginsThatRanThroughTheRecovery(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.TokenKeys = new(token.Keys)
		_, err := f.client.RestoreBackup(t.Context(), admin.Backup{Version: backupVersion, Channels: map[string]metadata.Channel{"shop": {ID: 1}}})
		require.NoError(t, err)
		assert.True(t, f.readCatalogEntry(t, "shop").RequiresToken, "a backup of an earlier release is private in a cluster with keys")
		startTime := time.Now()
		require.NoError(t, f.setPublic(t, false))
		assert.Greater(t, time.Since(startTime), 2*time.Second+token.RevocationBound)
	})
}

func TestCatalogRequiresTokensOnceAControlNodeHasHadKeys(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		createChannel := func(name string) {
			issued, err := f.client.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: name})
			require.NoError(t, err)
			channel, err := f.client.Channel(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, f.readCatalogEntry(t, name).ID, issued.ChannelID)
			require.Equal(t, issued.ChannelID, channel.ID)
		}
		createChannel("earlier")
		createChannel("shop")
		require.NoError(t, f.setPublic(t, true))
		f.TokenKeys = new(token.Keys)
		createChannel("later")
		assert.True(t, f.readCatalogEntry(t, "later").RequiresToken)
		assert.False(t, f.readCatalogEntry(t, "earlier").RequiresToken)

		require.NoError(t, f.Channels.WaitUntilConfirmed(t.Context()))
		require.NoError(t, f.Channels.EnforceTokens(t.Context()))
		assert.True(t, f.readCatalogEntry(t, "earlier").RequiresToken)
		assert.False(t, f.readCatalogEntry(t, "shop").RequiresToken)

		f.TokenKeys = nil
		require.NoError(t, f.setPublic(t, false))
		assert.True(t, f.readCatalogEntry(t, "shop").RequiresToken)
		backup, err := f.client.Backup(t.Context())
		require.NoError(t, err)
		recovered := newFixture(t)
		_, err = recovered.client.RestoreBackup(t.Context(), backup)
		require.NoError(t, err)
		assert.True(t, recovered.readCatalogEntry(t, "earlier").RequiresToken, "a restore without keys opens no channel")
	})
}
