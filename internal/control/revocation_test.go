package control

import (
	"context"
	"errors"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
)

func TestRevocationIsPendingUntilTheWriterConfirmsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startBroadcast(t)
	rotation := admin.CreateKeyRequest{RevokesOthers: true}
	key, err := f.client.CreateKey(t.Context(), "shop", rotation)
	require.NoError(t, err)
	require.False(t, key.IsPending)

	f.revocationErr = errors.New("unreachable")
	key, err = f.client.CreateKey(t.Context(), "shop", rotation)
	require.NoError(t, err)
	require.True(t, key.IsPending)
	require.NotEmpty(t, key.StreamKey)
	require.True(t, admin.IsPending(f.client.DeleteChannel(t.Context(), "shop")))

	f.revocationErr = nil
	assertStatus(t, http.StatusNotFound, f.client.DeleteChannel(t.Context(), "shop"))
}

func TestSequenceLimitSurvivesReclamationAndRestore(t *testing.T) {
	t.Parallel()
	const limit = math.MaxInt32 / 2 // Decades ahead of the clock.
	f := newFixture(t)
	f.writeState(t, partlog.State{ChannelID: 1, SequenceLimit: limit, Generation: 7})
	_, _, err := f.States.CompareAndSwap(t.Context(), "live", 0, partlog.State{Members: []partlog.Member{{Name: "origin-1"}}})
	require.NoError(t, err)
	metadatatest.RunInBackground(t, func(ctx context.Context) { replication.ReclaimStates(ctx, f.States, 10*time.Millisecond) })
	waitUntil(t, func() bool { return !f.States.Cached("shop").Exists() })
	require.True(t, f.States.Cached("live").Exists())
	backup, err := f.client.Backup(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, limit, backup.SequenceLimit)

	restored := newFixture(t)
	_, err = restored.client.RestoreBackup(t.Context(), backup)
	require.NoError(t, err)
	entry, err := restored.States.CreateFromFloor(t.Context(), "shop", func(floor partlog.State) partlog.State { return floor })
	require.NoError(t, err)
	require.Greater(t, entry.Value.SequenceLimit, uint64(limit+100*24*3600))
}
