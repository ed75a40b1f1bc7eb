package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestIDsOfEncodersCuesAreRecorded(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		metadatatest.RunInBackground(t, f.ReclaimCueIDs)
		f.writeState(t, partlog.State{Broadcast: partlog.Broadcast{Phase: partlog.PhaseLive, ID: 7, RecentCueIDs: []string{"old", "new"}}})
		for _, id := range []string{"new", "old"} {
			waitUntil(t, func() bool { return f.UsedCueIDs.Cached(origin.FormatCueKey("shop", 7, id)).Exists() })
		}
	})
}

func TestIDsOfManyChannelsShareTheirCommits(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const channelCount = 20
		f, state := newFixture(t), partlog.State{Broadcast: partlog.Broadcast{Phase: partlog.PhaseLive, ID: 7}}
		for index := range media.CueHistoryLength {
			state.RecentCueIDs = append(state.RecentCueIDs, fmt.Sprint("deal-", index))
		}
		for index := range channelCount {
			_, _, err := f.States.CompareAndSwap(t.Context(), fmt.Sprint("shop-", index), 0, state)
			require.NoError(t, err)
		}
		require.NoError(t, f.States.WaitUntilConfirmed(t.Context()))
		require.NoError(t, f.UsedCueIDs.WaitUntilConfirmed(t.Context()))
		_, previousRevision, err := f.UsedCueIDs.ListAtRevision(t.Context(), 0)
		require.NoError(t, err)
		require.NoError(t, f.copyRecentCueIDs(t.Context()))
		entries, revision, err := f.UsedCueIDs.ListAtRevision(t.Context(), 0)
		require.NoError(t, err)
		require.Len(t, entries, channelCount*media.CueHistoryLength)
		require.Less(t, revision-previousRevision, int64(channelCount))
	})
}
