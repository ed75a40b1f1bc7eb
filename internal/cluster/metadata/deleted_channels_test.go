package metadata_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestDeletedChannelIsDatedAndReclaimedByTheGivenClocks(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const week = 7 * 24 * time.Hour
		channels := metadata.NewChannels(metadatatest.StartEtcdInMemory(t).NewClient(t))
		deletionTime := time.Now().UTC().Add(-4 * week)
		channels.GetDeletionTime = func() time.Time { return deletionTime }
		_, err := channels.Create(t.Context(), "shop", metadata.Channel{ID: 7})
		require.NoError(t, err)
		_, err = channels.Delete(t.Context(), "shop")
		require.NoError(t, err)
		var age atomic.Int64
		metadatatest.RunInBackground(t, func(ctx context.Context) {
			channels.ReclaimDeletedEvery(ctx, time.Second, func() time.Time { return deletionTime.Add(time.Duration(age.Load())) })
		})
		for _, currentAge := range []time.Duration{week - time.Hour, week + time.Hour} {
			age.Store(int64(currentAge))
			time.Sleep(3 * time.Second)
			deleted, err := channels.GetDeleted(t.Context(), 7)
			require.NoError(t, err)
			require.Equal(t, currentAge < week, deleted.HasState(), "age=%v", currentAge)
		}
	})
}
