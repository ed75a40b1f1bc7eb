package control

import (
	"context"
	"errors"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
)

func TestRevocationIsPendingUntilTheWriterConfirmsIt(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		rotation := admin.CreateKeyRequest{RevokesOthers: true}
		key, err := f.client.CreateKey(t.Context(), "shop", rotation)
		require.NoError(t, err)
		require.False(t, key.IsPending)

		f.revocationErr = errors.New("unreachable")
		key, err = f.client.CreateKey(t.Context(), "shop", rotation)
		require.ErrorIs(t, err, admin.ErrPending)
		require.True(t, key.IsPending)
		require.NotEmpty(t, key.StreamKey)
		require.True(t, admin.IsPending(f.client.DeleteChannel(t.Context(), "shop")))

		f.revocationErr = nil
		assertStatus(t, http.StatusNotFound, f.client.DeleteChannel(t.Context(), "shop"))
	})
}

func TestChangeIsPendingUntilEtcdHasIt(t *testing.T) {
	t.Parallel()
	for name, sendRequest := range map[string]func(context.Context, *admin.Client) error{
		"sold out": func(ctx context.Context, client *admin.Client) error {
			return client.EndCue(ctx, "shop", "deal", media.CueSoldOut)
		},
		"end": func(ctx context.Context, client *admin.Client) error { return client.EndBroadcast(ctx, "shop") },
		"cue": func(ctx context.Context, client *admin.Client) error {
			cue, err := client.CreateCue(ctx, "shop", admin.CreateCueRequest{ID: "deal"})
			assert.Equal(t, []any{"deal", err != nil}, []any{cue.ID, cue.IsPending})
			return err
		},
		"rotation": func(ctx context.Context, client *admin.Client) error {
			key, err := client.CreateKey(ctx, "shop", admin.CreateKeyRequest{RevokesOthers: true})
			if key.IsPending {
				return admin.ErrPending
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				f := newFixture(t)
				f.startBroadcast(t)
				f.isWriterCutOff, f.revocationErr = true, origin.ErrNotLive
				require.True(t, admin.IsPending(sendRequest(t.Context(), f.client)))
				f.isWriterCutOff = false
				require.NoError(t, sendRequest(t.Context(), f.client))
				require.LessOrEqual(t, f.States.Cached("shop").Value.Timeline, media.TimelineID(1), "the host's next broadcast was ended too")
			})
		})
	}
}

func TestRevokedAdminTokenIsPendingUntilEveryCacheHasIt(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const pattern = "DELETE /v1/admin-tokens/read"
		f := newFixture(t)
		f.startBroadcast(t)
		f.issueToken(t, admin.ScopeRead)
		f.registerNode(t, "stale", topology.RoleControl)
		f.reports["stale"] = &status.Report{CacheRevision: f.Directory.Revision()}
		response := f.sendRequest(pattern, "Bearer "+testToken, "")
		require.Equal(t, http.StatusAccepted, response.Code)
		require.Contains(t, response.Body.String(), `"pending":true`)
		f.reports["stale"].CacheRevision = math.MaxInt64
		require.Equal(t, http.StatusNotFound, f.sendRequest(pattern, "Bearer "+testToken, "").Code)
	})
}

func TestSequenceLimitSurvivesReclamationAndRestore(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const limit = math.MaxInt32 / 2 // Decades ahead of the clock.
		f := newFixture(t)
		f.writeState(t, partlog.State{
			ChannelID:  1,
			Membership: partlog.Membership{Generation: 7},
			Numbering:  partlog.Numbering{SequenceLimit: limit, DiscontinuityLimit: 12},
		})
		_, _, err := f.States.CompareAndSwap(t.Context(), "live", 0, partlog.State{Membership: partlog.Membership{Members: []partlog.Member{{Name: "origin-1"}}}})
		require.NoError(t, err)
		metadatatest.RunInBackground(t, func(ctx context.Context) { replication.ReclaimStates(ctx, f.States, 10*time.Millisecond) })
		waitUntil(t, func() bool { return !f.States.Cached("shop").Exists() })
		require.True(t, f.States.Cached("live").Exists())
		floor, err := f.States.ReadFloor(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 12, floor.Value.DiscontinuityLimit)
		require.NoError(t, f.Channels.MarkPopulated(t.Context()))
		backup, err := f.client.Backup(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, limit, backup.SequenceLimit)

		restored := newFixture(t)
		_, err = restored.client.RestoreBackup(t.Context(), backup)
		require.NoError(t, err)
		entry, err := restored.States.CreateFromFloor(t.Context(), "shop", func(floor partlog.State) partlog.State { return floor })
		require.NoError(t, err)
		require.Greater(t, entry.Value.SequenceLimit, uint64(limit+100*24*3600))

		require.EqualValues(t, 12, backup.DiscontinuityLimit)
		backup.SequenceLimit, backup.DiscontinuityLimit, restored = 0, 100_000, newFixture(t)
		_, err = restored.client.RestoreBackup(t.Context(), backup)
		require.NoError(t, err)
		floor, err = restored.States.ReadFloor(t.Context())
		require.NoError(t, err)
		require.Greater(t, floor.Value.DiscontinuityLimit, uint64(100_000+4800))
	})
}
