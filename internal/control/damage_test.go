package control

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestDamagedRootAffectsOnlyItsBroadcastAndCanBeDeleted(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx, store := newFixture(t), t.Context(), archivetest.NewMemoryStore()
		f.Archive = archive.New(store)
		shop := f.createRecordedChannel(t, "shop")
		intactID, damagedID := f.recordBroadcast(t, shop, 1, monthEnd, true), f.recordBroadcast(t, shop, 2, monthEnd.Add(time.Hour), true)
		f.recordBroadcast(t, f.createRecordedChannel(t, "other"), 3, monthEnd, true)
		archivetest.DamageObject(t, store, fmt.Sprintf("v1/objects/%016x/%s/root-copy", shop.ID, damagedID))
		archivetest.DamageObject(t, store, fmt.Sprintf("v1/recordings/%016x/%s", shop.ID, damagedID))
		requireListings := func(damagedIDs ...string) {
			list, err := f.client.ListBroadcasts(ctx, "shop", nil)
			require.NoError(t, err)
			require.Len(t, list.Broadcasts, 1)
			require.Equal(t, intactID, list.Broadcasts[0].ID)
			require.Equal(t, damagedIDs, list.DamagedIDs)
			usage, err := f.client.ListUsage(ctx, nil)
			require.NoError(t, err)
			require.Len(t, usage.Usage, 2)
			for _, row := range usage.Usage {
				require.InDelta(t, 600, row.ViewerSeconds, 0)
				require.Equal(t, row.ChannelName == "shop", row.IsIncomplete)
			}
		}
		requireListings(damagedID)

		setPhase := func(phase partlog.Phase) {
			_, err := f.States.Update(ctx, "shop", func(stateEntry) (partlog.State, error) {
				return partlog.State{Broadcast: partlog.Broadcast{Phase: phase, ID: 2}}, nil
			})
			require.NoError(t, err)
		}
		setPhase(partlog.PhaseLive)
		requireStatusCode(t, http.StatusConflict, f.client.DeleteBroadcast(ctx, "shop", damagedID))
		setPhase(partlog.PhaseEnded)
		require.NoError(t, f.client.DeleteBroadcast(ctx, "shop", damagedID))
		requireListings()
		earlier, err := f.client.ListUsage(ctx, url.Values{"channel": {"shop"}, "end_date": {monthEnd.Add(30 * time.Minute).Format(time.RFC3339)}})
		require.NoError(t, err)
		require.False(t, earlier.Usage[0].IsIncomplete)
	})
}

func TestDamagedChannelIsListedAndAdoptedWithTheLongestRetention(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx, store := newFixture(t), t.Context(), archivetest.NewMemoryStore()
		f.Archive = archive.New(store)
		shop := f.createRecordedChannel(t, "shop")
		f.recordBroadcast(t, shop, 1, monthEnd, true)
		require.NoError(t, f.client.DeleteChannel(ctx, "shop"))
		archivetest.DamageObject(t, store, fmt.Sprintf("v1/channels/%016x", shop.ID))
		archived, err := f.client.ListArchivedChannels(ctx)
		require.NoError(t, err)
		require.Equal(t, shop.ID, archived.Channels[0].ID)
		_, err = f.client.CreateChannel(ctx, admin.CreateChannelRequest{Name: "shop", ArchivedID: shop.ID})
		require.NoError(t, err)
		adopted, err := f.client.Channel(ctx, "shop")
		require.NoError(t, err)
		require.EqualValues(t, metadata.MaxRetentionSeconds, adopted.Settings.RetentionSeconds)
	})
}
